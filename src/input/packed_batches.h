#pragma once

#include <vector>

#include "base/mapped_bytes.h"
#include "data/example_batch.h"

namespace spotps::input {

// Copies of batches, with a few bytes of overhead for each. Not thread-safe.
class PackedBatches {
 public:
  void add_batch(uint64_t rank, const data::ExampleBatch& batch);

  // Moves the batches out of the heap if they fill several pages.
  void move_to_mapping();

  // Passes the batches to callback by ascending rank, and those of one rank in the order of adding.
  Status read_batches(data::BatchCallback callback) const;

 private:
  base::MappedBytes mapped_bytes_;  // Whole records, which precede those of bytes_.
  std::vector<char> bytes_;
};

}  // namespace spotps::input
