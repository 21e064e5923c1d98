#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "data/batch_builder.h"
#include "data/features/cell.h"
#include "data/features/columns.h"

namespace spotps::data {

// Returns the text of cell; empty for null.
std::string format_cell(const Cell& cell);

// Keys have 48 bits, so the bitwise OR of some keys shows whether this is among them.
inline constexpr uint64_t kUnknownKey = UINT64_MAX;

// For the label and weight columns, only value is used.
struct Feature {
  uint64_t key;
  float value;

  bool operator==(const Feature&) const = default;
};

// Turns the cells of a table's rows into labels, weights and features. It is the one definition of
// keys for Criteo, CSV, Parquet and serving. Not thread-safe; copy it for each thread.
//
//   FeatureEncoder encoder(model_schema);
//   encoder.start_row();
//   RETURN_IF_ERROR(encoder.add_cell(*encoder.find_column("site"), "example.org"sv, builder));
//   RETURN_IF_ERROR(encoder.finish_row(builder));
//
// A column without a cell is null. Errors are kInvalidArgument and name the column and the value;
// the caller then calls builder.discard_row().
class FeatureEncoder {
 public:
  // For rows whose cells correspond to columns. schema must be resolved.
  FeatureEncoder(const pb::InputSchema& schema, std::vector<Column> columns,
                 pb::LabelType label_type);

  // For unlabeled rows with the columns of make_feature_columns.
  explicit FeatureEncoder(const pb::InputSchema& schema)
      : FeatureEncoder(schema, make_feature_columns(schema), pb::LABEL_IGNORED) {}

  const std::vector<Column>& get_columns() const { return columns_; }
  uint32_t get_reading_version() const { return reading_version_; }

  // Returns the index of the column with this name, in any letter case.
  std::optional<size_t> find_column(std::string_view name) const;

  // Takes the text of a typed number, which has a point whatever the schema's decimal separator.
  // Returns the cell to encode for it.
  Cell convert_decimal(size_t column_index, const Cell& cell) const;

  void start_row();

  // Text in a list column is split into elements.
  Status add_cell(size_t column_index, const Cell& cell, BatchBuilder& builder);

  // Adds the crosses and ends the row.
  Status finish_row(BatchBuilder& builder);

  // Adds a whole row, with one cell for each column.
  Status add_text_row(std::span<const std::string_view> cells, BatchBuilder& builder);

  // As add_text_row, while splitting row. Returns false, and adds nothing, if row is malformed or
  // has none of several labels.
  bool add_unquoted_row(std::string_view row, char separator, BatchBuilder& builder);

  // add_cell in two steps, for values that repeat, and for the elements of a list that the caller
  // has split. The first two append to features. The third takes those of a whole cell.
  Status encode_cell(size_t column_index, const Cell& cell, std::vector<Feature>& features) const;
  Status encode_element(size_t column_index, const Cell& element,
                        std::vector<Feature>& features) const;
  void add_features(size_t column_index, std::span<const Feature> features, BatchBuilder& builder);

  // Whether a cell has at most one feature, of value 1 and in no cross. The caller may then add its
  // key and field index to the builder without add_features.
  bool has_single_keys(size_t column_index) const;

  // A shorter path than encode_cell for a column with single keys. Stores the key of each text that
  // needs no normalization or check, and kUnknownKey for the others.
  void encode_plain_texts(size_t column_index, std::span<const std::string_view> texts,
                          uint64_t* keys) const;

 private:
  struct Cross {
    std::vector<size_t> column_indexes;
    uint32_t field_index;
  };

  template <typename CellSource>
  Result<size_t> add_text_cells(CellSource visit_cells, BatchBuilder& builder);
  bool add_text_cell(size_t column_index, std::string_view cell, BatchBuilder& builder,
                     Status& error);
  bool lacks_all_labels() const;
  void resolve_crosses(const pb::InputSchema& schema);
  uint64_t make_category_key(const Column& column, std::string_view text) const;
  Status encode_text(const Column& column, std::string_view text,
                     std::vector<Feature>& features) const;
  Status encode_number_text(const Column& column, std::string_view text,
                            std::vector<Feature>& features) const;
  Status encode_label_text(const Column& column, std::string_view text,
                           std::vector<Feature>& features) const;
  bool encode_number(const Column& column, float number, std::vector<Feature>& features) const;
  Status add_cross(const Cross& cross, BatchBuilder& builder);

  std::vector<Column> columns_;
  absl::flat_hash_map<std::string, size_t> column_indexes_;
  std::vector<Cross> crosses_;
  std::vector<uint8_t> is_crossed_;      // By column index.
  std::vector<uint64_t> plain_seeds_;    // 0 unless a column's cell is only normalized and hashed.
  std::vector<uint64_t> integer_seeds_;  // Replaces plain_seeds_ in a column of integers.
  pb::LabelType label_type_;
  uint32_t reading_version_;
  char list_separator_;
  bool has_decimal_comma_;
  bool has_weight_column_ = false;

  // The current row.
  // A label is NaN until a cell sets it. all_labels_ is empty unless there are several, and gets
  // label_ at the row's end.
  float label_ = 0;
  std::vector<float> all_labels_;
  std::optional<float> weight_;
  std::vector<std::vector<Feature>> crossed_features_;  // By column index.
  std::vector<Feature> features_;
  std::vector<Feature> combinations_;
};

}  // namespace spotps::data
