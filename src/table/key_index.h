#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "table/row_array.h"

namespace spotps::table {

// Maps the keys of a RowArray to their row IDs, in under 7 bytes each. Not thread-safe.
//
// It is a directory of equal-sized segments (extendible hashing), and a segment is probed linearly
// in cache-line buckets. The first segment doubles up to the size of an extent; from then on the
// index grows by splitting one segment, so no call takes long. A slot has 1 + a row ID in its low
// bits, and a tag from the key's hash in the rest. The key itself is only in the array.
class KeyIndex {
 public:
  static constexpr size_t kMaxBatchSize = 512;

  // salt randomizes the layout; results do not depend on it.
  KeyIndex(RowArray& rows, MemoryPool& pool, uint64_t salt)
      : rows_(rows), pool_(pool), salt_(salt) {}

  uint64_t get_memory_bytes() const { return segments_.size() * get_segment_bytes(); }

  // Stores the ID of keys[i] in row_ids[i] and its row in rows[i], or kNoRowId and nullptr.
  // Prefetches the first used_bytes of each row. Requires at most kMaxBatchSize keys.
  void find_keys(std::span<const uint64_t> keys, uint32_t used_bytes, protocol::RowId* row_ids,
                 const std::byte** rows) const;

  // Stores the ID of keys[i] in row_ids[i], and appends a row for each absent key, in order.
  void find_or_insert_keys(std::span<const uint64_t> keys, protocol::RowId* row_ids);

 private:
  static constexpr uint32_t kBucketSlotCount = 16;

  struct Bucket;
  struct Probes;

  struct Segment {
    MemoryPool::Allocation memory;
    uint32_t depth = 0;   // Its keys share this many leading bits of their coordinate...
    uint32_t prefix = 0;  // ...which have this value.
    uint32_t key_count = 0;
  };

  struct DirectoryEntry {
    Bucket* buckets = nullptr;
    uint32_t id_mask = 0;  // The bits of the segment's slots that are not tag.
    uint32_t segment_index = 0;
  };

  size_t get_segment_bytes() const { return size_t{bucket_mask_ + 1} * base::kCacheLineBytes; }
  uint32_t get_max_key_count() const { return (bucket_mask_ + 1) * kBucketSlotCount / 8 * 7; }

  template <typename GetIndex>
  size_t advance_probes(const uint64_t* keys, size_t probe_count, GetIndex get_index,
                        Probes& probes) const;
  protocol::RowId insert_key(uint64_t key, protocol::RowId min_row_id);
  void widen_row_ids(uint32_t segment_index, uint32_t previous_id_mask, uint32_t id_mask);
  void grow_segment(DirectoryEntry entry);
  void insert_rows(std::span<const protocol::RowId> row_ids, uint32_t id_mask,
                   std::span<Segment> targets, std::span<uint8_t> used_slot_counts) const;
  void double_directory();
  void register_segment(uint32_t segment_index, uint32_t id_mask);

  RowArray& rows_;
  MemoryPool& pool_;
  const uint64_t salt_;
  uint32_t bucket_mask_ = 0;

  // Indexed by the leading depth_ bits of a key's coordinate. Empty until the first insertion.
  std::vector<DirectoryEntry> directory_;
  uint32_t depth_ = 0;
  std::vector<Segment> segments_;
};

}  // namespace spotps::table
