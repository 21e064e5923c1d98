#pragma once

#include <cstdint>
#include <vector>

#include "data/stored_batch.h"

namespace spotps::models {

// Returns into how many equal copies a row is split, so that none has over max_copy_weight.
uint32_t count_row_copies(float weight, float max_copy_weight);

// Splits heavy rows into copies that share their weight. A shuffled pass then takes many short
// steps for a row of an aggregated log, as it would for its events. Not thread-safe.
class RowSplitter {
 public:
  // With a max_copy_weight of 0, it splits no row.
  explicit RowSplitter(float max_copy_weight) : max_copy_weight_(max_copy_weight) {}

  // The results of these two are valid until the next call, and as long as their arguments are.
  data::ExampleBatch split_rows(const data::ExampleBatch& batch);

  // Returns one epoch's share of the rows' copies, shuffled. Any epoch_count consecutive epochs
  // have each copy once. Requires a positive max_copy_weight.
  data::ExampleBatch select_copies(std::span<const data::StoredBatch> batches, uint64_t epoch_index,
                                   uint32_t epoch_count);

 private:
  void clear_rows();
  void append_copy(const data::ExampleBatch& batch, size_t row);
  data::ExampleBatch get_batch() const;

  float max_copy_weight_;
  std::vector<float> labels_;
  std::vector<float> weights_;
  std::vector<uint32_t> row_offsets_;
  std::vector<uint64_t> keys_;
  std::vector<float> values_;
  std::vector<uint32_t> fields_;
  std::vector<float> all_labels_;
};

}  // namespace spotps::models
