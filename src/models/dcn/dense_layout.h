#pragma once

#include <span>
#include <vector>

#include "models/dcn/shape.h"

namespace spotps::models::dcn {

constexpr size_t kMinDenseRowSize = 256;

// Returns whether dense_row_size and max_dense_block_side are in range.
bool has_valid_layout(const pb::DcnSettings& settings);

// Maps a network's parameters to the rows of kDenseTable. This is a stored format; see
// docs/model-format.md. Immutable.
//
// Each layer is cut into blocks, each of which the servers' optimizer treats as a matrix of its
// own. The weights of a later field group have rows of their own, so adding fields moves no stored
// weight. The same holds for the additive parameters, whose rows follow those of their group.
class DenseLayout {
 public:
  // Requires a valid shape, and has_valid_layout.
  explicit DenseLayout(const pb::DcnSettings& settings);

  size_t get_row_count() const { return rows_.size(); }
  size_t get_row_size() const { return row_size_; }
  size_t get_value_count() const { return rows_.size() * row_size_; }

  // These copy one row's values from and to the Shape::parameter_count parameters.
  void pack_row(size_t row_index, std::span<const float> parameters, std::span<float> row) const;
  void unpack_row(size_t row_index, std::span<const float> row, std::span<float> parameters) const;

  // Returns the parameters of all rows, which are in key order.
  std::vector<float> unpack_rows(std::span<const float> rows) const;

  // Returns the row's initial values, followed by its protocol::RowMatrix descriptors. The weights
  // of added fields start at 0, so that a warm start begins with its model's predictions.
  std::vector<float> make_initial_row(size_t row_index, uint64_t seed) const;

 private:
  struct Range {
    size_t begin;
    size_t size;
  };

  // A part of a layer, as a row-major matrix.
  struct Block {
    Layer layer;
    Range outputs;
    Range inputs;
    bool has_bias;  // As one more column.
    float step_factor = 1;
    bool is_additive = false;

    size_t get_column_count() const { return inputs.size + size_t{has_bias}; }
    size_t get_size() const { return outputs.size * get_column_count(); }
  };

  struct Row {
    std::vector<Block> blocks;  // Consecutive, from the row's start.
    size_t used_size = 0;
  };

  // These two use the rows from first_row_index.
  void split_block(const Block& block, size_t first_row_index);
  void place_block(const Block& block, size_t first_row_index);

  void add_additive_rows(size_t begin_offset, size_t end_offset);

  // Calls visit(offset in the row, offset in the parameters, count) for each contiguous range.
  template <typename Visitor>
  void visit_ranges(size_t row_index, Visitor visit) const;

  size_t row_size_;
  size_t max_block_side_;
  size_t parameter_count_;
  std::vector<Row> rows_;
  size_t first_group_row_count_ = 0;
};

}  // namespace spotps::models::dcn
