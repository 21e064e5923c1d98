#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/scratch_array.h"
#include "protocol/identifiers.h"

namespace spotps::client {

struct alignas(16) SortedKey {
  uint64_t hash;   // The result of protocol::hash_key.
  uint32_t rank;   // The shard, followed by the top bits of hash.
  uint32_t index;  // Among the sorter's input.
};

// A radix sort by shard, hash and index, which is the order of slices and makes equal keys
// adjacent. Not thread-safe; reuses its memory.
class KeySorter {
 public:
  // Receives consecutive keys of one shard, at least one. Equal keys are in the same call.
  using Consumer = absl::FunctionRef<void(protocol::ShardId, std::span<const SortedKey>)>;

  // Requires fewer than 2^32 keys.
  void sort_keys(std::span<const uint64_t> keys, uint32_t shard_count, Consumer consume_keys);

 private:
  base::ScratchArray<SortedKey> keys_;
  base::ScratchArray<SortedKey> partition_copy_;
  std::vector<uint32_t> partition_offsets_;
};

}  // namespace spotps::client
