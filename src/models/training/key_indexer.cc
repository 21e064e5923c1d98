#include "models/training/key_indexer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/bit_positions.h"
#include "base/prefetch.h"
#include "base/vectorize.h"

namespace spotps::models {
namespace {

constexpr size_t kChunkSize = 2048;
constexpr size_t kBlockSize = 256;  // An offset within a block fits a byte.

// A bijection, so equal hashes mean equal keys.
inline uint64_t hash_key(uint64_t key) { return (key ^ (key >> 29)) * 0x9e3779b97f4a7c15; }

// A view of 2^b slots with linear probing. The top b bits of a hash select its home slot. A slot is
// 0 if it is empty. Otherwise it holds, from the top, the other 64 - b bits of the hash, one bit
// that is set unless this is the home slot, and 1 + the key's index. A key in its home slot is thus
// recognized from that slot alone. Requires indexes below 2^(b - 1) - 1.
struct SlotTable {
  explicit SlotTable(std::span<uint64_t> all_slots)
      : slots(all_slots.data()),
        bit_count(std::countr_zero(all_slots.size())),
        displaced_bit(all_slots.size() / 2) {}

  size_t get_home_slot(uint64_t hash) const { return hash >> (64 - bit_count); }
  size_t get_next_slot(size_t slot) const { return (slot + 1) & (2 * displaced_bit - 1); }
  uint64_t get_tag(uint64_t hash) const { return hash << bit_count; }
  uint64_t get_index_limit() const { return displaced_bit - 1; }

  // Returns the index of key; a new key is appended to keys.
  [[gnu::always_inline]] uint32_t find_or_insert(uint64_t key, uint64_t* keys,
                                                 size_t& key_count) const {
    const uint64_t hash = hash_key(key);
    uint64_t tag = get_tag(hash);
    size_t slot = get_home_slot(hash);
    for (; slots[slot] != 0; slot = get_next_slot(slot), tag |= displaced_bit) {
      const uint64_t index = (slots[slot] ^ tag) - 1;
      if (index < get_index_limit() && keys[index] == key) return index;
    }
    keys[key_count++] = key;
    slots[slot] = tag | key_count;
    return key_count - 1;
  }

  uint64_t* slots;
  int bit_count;
  uint64_t displaced_bit;
};

SPOTPS_VECTORIZED void compute_probes(SlotTable table, std::span<const uint64_t> keys,
                                      uint32_t* __restrict home_slots, uint64_t* __restrict tags) {
  for (size_t offset = 0; offset < keys.size(); ++offset) {
    const uint64_t hash = hash_key(keys[offset]);
    home_slots[offset] = table.get_home_slot(hash);
    tags[offset] = table.get_tag(hash);
  }
}

// Stores the offsets of the flags that are 1 without a branch, and returns their number. The other
// flags are 0, up to the next multiple of 8.
[[gnu::always_inline]] inline size_t list_set_flags(const uint8_t* flags, size_t flag_count,
                                                    uint8_t* offsets) {
  size_t count = 0;
  for (size_t offset = 0; offset < flag_count; offset += 8) {
    const uint64_t mask = base::pack_flags(flags + offset);
    const uint64_t word = base::kBitPositions[mask] + offset * 0x0101010101010101;
    std::memcpy(offsets + count, &word, sizeof(word));
    count += std::popcount(mask);
  }
  return count;
}

// Prefetches the byte_count bytes that follow the next byte_count. They need not be allocated.
inline void prefetch_next_output(const void* output, size_t byte_count) {
  for (size_t offset = byte_count; offset < 2 * byte_count; offset += base::kCacheLineBytes) {
    base::prefetch_line(static_cast<const char*>(output) + offset);
  }
}

// Handles the keys in three passes, each with predictable branches: those in their home slots,
// those whose home slots are empty, and the few others. Prefetches the slots of the next
// kBlockSize elements of home_slots. Returns the new number of distinct keys.
[[gnu::always_inline]] inline size_t insert_block(SlotTable table, std::span<const uint64_t> keys,
                                                  const uint32_t* home_slots, const uint64_t* tags,
                                                  uint32_t* __restrict indexes,
                                                  uint64_t* distinct_keys, size_t key_count) {
  // A store that misses the cache delays all later ones.
  prefetch_next_output(indexes, kBlockSize * sizeof(uint32_t));
  prefetch_next_output(distinct_keys + key_count, kBlockSize / 4 * sizeof(uint64_t));
  uint64_t slots[kBlockSize];
#pragma GCC unroll 8
  for (size_t offset = 0; offset < keys.size(); ++offset) {
    base::prefetch_line(table.slots + home_slots[offset + kBlockSize]);
    slots[offset] = table.slots[home_slots[offset]];
  }
  uint8_t is_empty[kBlockSize] = {};
  uint8_t has_other_key[kBlockSize] = {};
  for (size_t offset = 0; offset < keys.size(); ++offset) {
    const uint64_t index = (slots[offset] ^ tags[offset]) - 1;
    indexes[offset] = index;
    is_empty[offset] = slots[offset] == 0;
    has_other_key[offset] = (index >= table.get_index_limit()) - is_empty[offset];
  }
  uint8_t new_offsets[kBlockSize];
  uint8_t collision_offsets[kBlockSize];
  const size_t new_count = list_set_flags(is_empty, keys.size(), new_offsets);
  size_t collision_count = list_set_flags(has_other_key, keys.size(), collision_offsets);
  for (const uint8_t offset : std::span(new_offsets, new_count)) {
    uint64_t& slot = table.slots[home_slots[offset]];
    if (slot != 0) [[unlikely]] {
      collision_offsets[collision_count++] = offset;
      continue;
    }
    indexes[offset] = key_count;
    distinct_keys[key_count++] = keys[offset];
    slot = tags[offset] | key_count;
  }
  for (const uint8_t offset : std::span(collision_offsets, collision_count)) {
    indexes[offset] = table.find_or_insert(keys[offset], distinct_keys, key_count);
  }
  return key_count;
}

// Returns the new number of distinct keys.
SPOTPS_VECTORIZED size_t insert_chunk(SlotTable table, std::span<const uint64_t> keys,
                                      uint32_t* indexes, uint64_t* distinct_keys,
                                      size_t key_count) {
  uint32_t home_slots[kChunkSize + kBlockSize];
  uint64_t tags[kChunkSize];
  compute_probes(table, keys, home_slots, tags);
  std::fill_n(home_slots + keys.size(), kBlockSize, 0);
  for (size_t offset = 0; offset < kBlockSize; ++offset) {
    base::prefetch_line(table.slots + home_slots[offset]);
  }
  for (size_t begin = 0; begin < keys.size(); begin += kBlockSize) {
    key_count =
        insert_block(table, keys.subspan(begin, std::min(kBlockSize, keys.size() - begin)),
                     home_slots + begin, tags + begin, indexes + begin, distinct_keys, key_count);
  }
  return key_count;
}

}  // namespace

KeyIndexer::KeyIndexer() { resize_slots(4 * kChunkSize); }

void KeyIndexer::clear() {
  std::ranges::fill(slots_, 0);
  key_count_ = 0;
}

void KeyIndexer::reserve(size_t key_count) {
  const size_t slot_count = std::bit_ceil(2 * key_count);
  if (slot_count <= slot_capacity_) return;
  allocate_slots(slot_count);
  resize_slots(slots_.size());
}

void KeyIndexer::insert_keys(std::span<const uint64_t> keys, uint32_t* indexes) {
  for (size_t offset = 0; offset < keys.size(); offset += kChunkSize) {
    if (key_count_ + kChunkSize >= keys_.size()) resize_slots(2 * slots_.size());
    key_count_ = insert_chunk(SlotTable(slots_),
                              keys.subspan(offset, std::min(kChunkSize, keys.size() - offset)),
                              indexes + offset, keys_.data(), key_count_);
  }
}

void KeyIndexer::allocate_slots(size_t slot_count) {
  slot_capacity_ = slot_count;
  slot_memory_ = base::allocate_for_random_access(slot_count * sizeof(uint64_t));
  key_memory_ = base::allocate_for_random_access(slot_count / 2 * sizeof(uint64_t));
}

void KeyIndexer::resize_slots(size_t slot_count) {
  const std::span<const uint64_t> old_keys = get_distinct_keys();
  base::AlignedBuffer old_memory;
  if (slot_count > slot_capacity_) {
    old_memory = std::move(key_memory_);
    allocate_slots(slot_count);
  }
  slots_ = {reinterpret_cast<uint64_t*>(slot_memory_.data()), slot_count};
  keys_ = {reinterpret_cast<uint64_t*>(key_memory_.data()), slot_count / 2};
  clear();
  const SlotTable table(slots_);
  for (const uint64_t key : old_keys) table.find_or_insert(key, keys_.data(), key_count_);
}

}  // namespace spotps::models
