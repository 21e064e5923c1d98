#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/scratch_array.h"
#include "client/key_sorter.h"

namespace spotps::models {

// Sorts a stream of keys as client::KeySorter does, in 8 bytes for each: a key goes straight to a
// slot of its partition. Not thread-safe; reuses its memory.
class HashPartitions {
 public:
  explicit HashPartitions(uint32_t shard_count);

  void clear();

  // Stores the hash of keys[i] in a new slot, and the slot's index in slot_indexes[i].
  void add_keys(std::span<const uint64_t> keys, int32_t* slot_indexes);

  // SortedKey::index is the key's slot, which consume_keys may overwrite.
  void sort_keys(client::KeySorter::Consumer consume_keys);

  uint64_t* get_slots() const { return slots_.data(); }

 private:
  uint32_t add_chunk(uint32_t previous_end);
  void append_partition(uint32_t partition);

  uint32_t shard_count_;
  int partition_bit_count_;
  size_t key_count_ = 0;
  base::ScratchArray<uint64_t> slots_;
  // A partition is a linked list of chunks of slots, each named by its end, and 0 ends the list.
  std::vector<uint32_t> partition_ends_;
  std::vector<uint32_t> previous_ends_;  // Of each chunk.
  base::ScratchArray<client::SortedKey> sorted_keys_;
  client::KeySorter sorter_;
};

}  // namespace spotps::models
