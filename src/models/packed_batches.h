#pragma once

#include <vector>

#include "data/example_batch.h"

namespace spotps::models {

// Copies of batches in one buffer, with a few bytes of overhead for each. Not thread-safe.
class PackedBatches {
 public:
  void add_batch(uint64_t rank, const data::ExampleBatch& batch);

  // Passes the batches to callback by ascending rank, and those of one rank in the order of adding.
  Status read_batches(data::BatchCallback callback) const;

 private:
  std::vector<char> bytes_;
};

}  // namespace spotps::models
