#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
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

// Stores the hash and the rank that each of keys has as a SortedKey.
void hash_keys(std::span<const uint64_t> keys, uint32_t shard_count, uint64_t* hashes,
               uint32_t* ranks);

// Calls visit_key(SortedKey) for each of keys.
template <typename Visitor>
void visit_hashed_keys(std::span<const uint64_t> keys, uint32_t shard_count, Visitor visit_key) {
  constexpr size_t kChunkSize = 256;
  std::array<uint64_t, kChunkSize> hashes;
  std::array<uint32_t, kChunkSize> ranks;
  for (size_t first_index = 0; first_index < keys.size(); first_index += kChunkSize) {
    const size_t count = std::min(kChunkSize, keys.size() - first_index);
    hash_keys(keys.subspan(first_index, count), shard_count, hashes.data(), ranks.data());
#pragma GCC unroll 4
    for (size_t offset = 0; offset < count; ++offset) {
      visit_key({hashes[offset], ranks[offset], static_cast<uint32_t>(first_index + offset)});
    }
  }
}

// A radix sort by shard, hash and index, which is the order of slices and makes equal keys
// adjacent. Not thread-safe; reuses its memory.
class KeySorter {
 public:
  // Receives consecutive keys of one shard, at least one. Equal keys are in the same call.
  using Consumer = absl::FunctionRef<void(protocol::ShardId, std::span<const SortedKey>)>;

  // Requires fewer than 2^32 keys.
  void sort_keys(std::span<const uint64_t> keys, uint32_t shard_count, Consumer consume_keys);

  // The same for hashed keys whose ranks agree in their top partition_bit_count bits, at most 20.
  void sort_partition(std::span<SortedKey> keys, int partition_bit_count, uint32_t shard_count,
                      Consumer consume_keys);

 private:
  base::ScratchArray<SortedKey> keys_;
  base::ScratchArray<SortedKey> partition_copy_;
  std::vector<uint32_t> partition_offsets_;
};

}  // namespace spotps::client
