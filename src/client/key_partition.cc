#include "client/key_partition.h"

#include "base/vectorize.h"
#include "client/key_sorter.h"

namespace spotps::client {
namespace {

// A thread keeps its memory for sorting, unless it has just sorted more keys than this.
constexpr size_t kMaxRetainedKeyCount = size_t{1} << 20;

struct SortMemory {
  KeySorter sorter;
  KeyList list;
};

// Returns the number of keys that remain.
size_t remove_duplicates(KeyPartition::Duplicates duplicates, std::span<uint64_t> hashes,
                         uint32_t* indexes) {
  if (duplicates == KeyPartition::Duplicates::kKeepAll) return hashes.size();
  size_t count = 0;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (count > 0 && hashes[index] == hashes[count - 1]) {
      if (duplicates == KeyPartition::Duplicates::kKeepFirst) continue;
      --count;
    }
    hashes[count] = hashes[index];
    indexes[count++] = indexes[index];
  }
  return count;
}

SPOTPS_VECTORIZED bool are_hashes_of_keys(std::span<const uint64_t> hashes, const uint64_t* keys,
                                          const uint32_t* indexes) {
  uint64_t differences = 0;
  for (size_t index = 0; index < hashes.size(); ++index) {
    differences |= protocol::restore_key(hashes[index]) ^ keys[indexes[index]];
  }
  return differences == 0;
}

}  // namespace

KeyPartition::KeyPartition(uint32_t table, std::span<const uint64_t> keys, uint32_t shard_count,
                           const BlockFormat& read_format, Duplicates duplicates)
    : indexes_(std::make_unique_for_overwrite<uint32_t[]>(keys.size())) {
  thread_local SortMemory memory;
  KeyList& list = memory.list;
  list.clear(shard_count);
  uint64_t* const hashes = list.hashes.extend(keys.size());
  size_t total_count = 0;
  memory.sorter.sort_keys(keys, shard_count, [&](auto shard, std::span<const SortedKey> sorted) {
    uint64_t* const shard_hashes = hashes + total_count;
    uint32_t* const indexes = indexes_.get() + total_count;
    size_t count = sorted.size();
    for (size_t index = 0; index < count; ++index) {
      shard_hashes[index] = sorted[index].hash;
      indexes[index] = sorted[index].index;
    }
    if (std::adjacent_find(shard_hashes, shard_hashes + count) != shard_hashes + count) {
      has_duplicates_ = true;
      count = remove_duplicates(duplicates, {shard_hashes, count}, indexes);
    }
    list.shard_key_counts[shard] += count;
    total_count += count;
  });
  list.hashes.resize(total_count);
  slices_ = KeySlices(table, {&list, 1}, {&read_format, 1});
  if (keys.size() > kMaxRetainedKeyCount) memory = {};
}

std::vector<uint64_t> KeyPartition::decode_keys() const {
  std::vector<uint64_t> keys(get_key_count());
  const uint32_t* index = indexes_.get();
  slices_.decode_hashes([&](std::span<const uint64_t> hashes) {
    for (const uint64_t hash : hashes) keys[*index++] = protocol::restore_key(hash);
  });
  return keys;
}

bool KeyPartition::matches_keys(std::span<const uint64_t> keys) const {
  if (keys.size() != get_key_count()) return false;
  bool is_match = true;
  const uint32_t* indexes = indexes_.get();
  slices_.decode_hashes([&](std::span<const uint64_t> hashes) {
    is_match = is_match && are_hashes_of_keys(hashes, keys.data(), indexes);
    indexes += hashes.size();
  });
  return is_match;
}

}  // namespace spotps::client
