#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/aligned_buffer.h"

namespace spotps::models {

// Numbers distinct keys consecutively from 0. The new keys of one insertion are numbered in a
// deterministic but unspecified order. Keeps its memory across clear.
class KeyIndexer {
 public:
  KeyIndexer();

  void clear();
  // Lets the table grow in place up to key_count keys, so that it touches no page that it later
  // frees. Requires that it has no keys.
  void reserve(size_t key_count);

  // Stores the index of keys[i] in indexes[i]. Requires fewer than 2^30 distinct keys.
  void insert_keys(std::span<const uint64_t> keys, uint32_t* indexes);

  // Valid until the next insertion.
  std::span<const uint64_t> get_distinct_keys() const { return keys_.first(key_count_); }

 private:
  void allocate_slots(size_t slot_count);
  void resize_slots(size_t slot_count);

  std::span<uint64_t> slots_;  // See SlotTable in key_indexer.cc.
  std::span<uint64_t> keys_;
  base::AlignedBuffer slot_memory_;
  base::AlignedBuffer key_memory_;
  size_t slot_capacity_ = 0;
  size_t key_count_ = 0;
};

}  // namespace spotps::models
