#include "models/training/hash_partitions.h"

#include <algorithm>
#include <bit>

#include "base/prefetch.h"

namespace spotps::models {
namespace {

constexpr int kMinPartitionBitCount = 11;
constexpr uint32_t kChunkSize = 128;
constexpr size_t kLineSlotCount = base::kCacheLineBytes / sizeof(uint64_t);
// Adjacent partitions are sorted together, in groups of about this many keys.
constexpr size_t kGroupKeyCount = 1024;

uint32_t get_chunk(uint32_t end) { return (end - 1) / kChunkSize; }

}  // namespace

HashPartitions::HashPartitions(uint32_t shard_count)
    : shard_count_(shard_count),
      partition_bit_count_(std::max<int>(std::bit_width(shard_count - 1), kMinPartitionBitCount)) {
  clear();
}

void HashPartitions::clear() {
  key_count_ = 0;
  slots_.resize(kChunkSize);
  previous_ends_.assign(1, 0);
  partition_ends_.assign(size_t{1} << partition_bit_count_, 0);
}

// Returns the index of the chunk's first slot.
[[gnu::noinline]] uint32_t HashPartitions::add_chunk(uint32_t previous_end) {
  previous_ends_.push_back(previous_end);
  const uint64_t* const chunk = slots_.extend(kChunkSize);
  base::prefetch_line(slots_.end());
  return chunk - slots_.data();
}

void HashPartitions::add_keys(std::span<const uint64_t> keys, int32_t* slot_indexes) {
  key_count_ += keys.size();
  const int shift = 32 - partition_bit_count_;
  uint32_t* const ends = partition_ends_.data();
  client::visit_hashed_keys(keys, shard_count_, [=, this](client::SortedKey key) {
    uint32_t index = ends[key.rank >> shift];
    if (index % kChunkSize == 0) [[unlikely]] {
      index = add_chunk(index);
    }
    ends[key.rank >> shift] = index + 1;
    slot_indexes[key.index] = static_cast<int32_t>(index);
    slots_[index] = key.hash;
    // There are more streams than the hardware prefetcher follows.
    base::prefetch_line(&slots_[index] + kLineSlotCount / 4);
  });
}

void HashPartitions::append_partition(uint32_t partition) {
  const int shard_bit_count = std::bit_width(shard_count_ - 1);
  const uint32_t first_rank = partition << (32 - partition_bit_count_);
  const uint64_t* const slots = slots_.data();
  // The chunks of the next partition are prefetched one at a time.
  uint32_t next_end = partition_ends_[(partition + 1) % partition_ends_.size()];
  for (uint32_t end = partition_ends_[partition]; end != 0; end = previous_ends_[get_chunk(end)]) {
    if (next_end != 0) {
      const std::span chunk(slots + size_t{get_chunk(next_end)} * kChunkSize, slots + next_end);
      base::prefetch_bytes(std::as_bytes(chunk), chunk.size_bytes());
      next_end = previous_ends_[get_chunk(next_end)];
    }
    const uint32_t begin = get_chunk(end) * kChunkSize;
    client::SortedKey* key = sorted_keys_.extend(end - begin);
#pragma GCC unroll 4
    for (uint32_t index = begin; index < end; ++index) {
      const uint64_t hash = slots[index];
      *key++ = {hash, first_rank | static_cast<uint32_t>(hash >> (32 + shard_bit_count)), index};
    }
  }
}

void HashPartitions::sort_keys(client::KeySorter::Consumer consume_keys) {
  const int group_bit_count =
      std::min<int>(std::bit_width(key_count_ / kGroupKeyCount), partition_bit_count_);
  const uint32_t group_size = 1U << (partition_bit_count_ - group_bit_count);
  for (uint32_t first = 0; first < partition_ends_.size(); first += group_size) {
    sorted_keys_.clear();
    for (uint32_t offset = 0; offset < group_size; ++offset) append_partition(first + offset);
    sorter_.sort_partition(sorted_keys_, group_bit_count, shard_count_, consume_keys);
  }
}

}  // namespace spotps::models
