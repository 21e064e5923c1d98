#include "client/key_partition.h"

#include "client/key_sorter.h"

namespace spotps::client {
namespace {

// A thread keeps its memory for sorting, unless it has just sorted more keys than this.
constexpr size_t kMaxRetainedKeyCount = size_t{1} << 20;

struct SortMemory {
  KeySorter sorter;
  KeyList list;
};

}  // namespace

KeyPartition::KeyPartition(uint32_t table, std::span<const uint64_t> keys, uint32_t shard_count,
                           size_t pull_bytes, Duplicates duplicates)
    : indexes_(std::make_unique_for_overwrite<uint32_t[]>(keys.size())) {
  thread_local SortMemory memory;
  KeyList& list = memory.list;
  list.clear(shard_count);
  uint64_t* const hashes = list.hashes.extend(keys.size());
  size_t total_count = 0;
  memory.sorter.sort_keys(keys, shard_count, [&](auto shard, std::span<const SortedKey> sorted) {
    uint64_t* const shard_hashes = hashes + total_count;
    uint32_t* const indexes = indexes_.get() + total_count;
    size_t count = 0;
    for (size_t index = 0; index < sorted.size(); ++index) {
      if (index > 0 && sorted[index].hash == sorted[index - 1].hash) {
        has_duplicates_ = true;
        if (duplicates == Duplicates::kKeepFirst) continue;
        if (duplicates == Duplicates::kKeepLast) --count;
      }
      shard_hashes[count] = sorted[index].hash;
      indexes[count++] = sorted[index].index;
    }
    list.shard_key_counts[shard] += count;
    total_count += count;
  });
  list.hashes.resize(total_count);
  const BlockFormat format = {protocol::Operation::kRead, pull_bytes};
  slices_ = KeySlices(table, {&list, 1}, {&format, 1});
  if (keys.size() > kMaxRetainedKeyCount) memory = {};
}

}  // namespace spotps::client
