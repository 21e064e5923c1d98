#pragma once

#include <cstdint>
#include <vector>

#include "data/example_batch.h"

namespace spotps::models {

// Returns into how many equal copies a row is split, so that none has over max_copy_weight.
uint32_t count_row_copies(float weight, float max_copy_weight);

// Splits heavy rows into copies that share their weight. A shuffled pass then takes many short
// steps for a row of an aggregated log, as it would for its events. Not thread-safe.
class RowSplitter {
 public:
  // With a max_copy_weight of 0, it splits no row.
  explicit RowSplitter(float max_copy_weight) : max_copy_weight_(max_copy_weight) {}

  // The result is valid until the next call, and as long as batch is.
  data::ExampleBatch split_rows(const data::ExampleBatch& batch);

 private:
  float max_copy_weight_;
  std::vector<float> labels_;
  std::vector<float> weights_;
  std::vector<uint32_t> row_offsets_;
  std::vector<uint64_t> keys_;
  std::vector<float> values_;
};

}  // namespace spotps::models
