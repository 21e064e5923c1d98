#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "table/memory_pool.h"
#include "table/row_kernel.h"

namespace spotps::table {

class TableSnapshot;

// Maps every 64-bit key to a row. Not thread-safe.
//
// The table is a directory of equal-sized segments (extendible hashing), and a segment is probed
// linearly in cache-line buckets. It grows by splitting one segment, so no call takes long. A row
// of up to 8 bytes is stored in its bucket; for a wider row the bucket holds a pointer.
class RowTable {
 public:
  static constexpr size_t kMaxBatchSize = 1024;

  // salt randomizes the layout; results do not depend on it.
  RowTable(const RowKernel& kernel, MemoryPool& pool, uint64_t salt);
  RowTable(const RowTable&) = delete;
  RowTable& operator=(const RowTable&) = delete;

  const RowKernel& get_kernel() const { return kernel_; }
  uint64_t get_row_count() const { return row_count_; }
  uint64_t get_memory_bytes() const;

  // The limit on keys.size() in the two calls below; at most kMaxBatchSize.
  size_t get_batch_size() const { return batch_size_; }

  // Stores the row of keys[i], or nullptr, in rows[i]. Pointers last until the next insertion.
  void find_rows(std::span<const uint64_t> keys, const std::byte** rows) const;

  // Like find_rows, but inserts and initializes absent rows, and the caller may modify all rows.
  void find_or_insert_rows(std::span<const uint64_t> keys, std::byte** rows);

 private:
  friend class TableSnapshot;

  static constexpr uint32_t kBucketSlotCount = 4;

  // Slots fill in order. Key 0 marks an empty slot.
  struct alignas(64) Bucket {
    std::array<uint64_t, kBucketSlotCount> keys;
    std::array<std::byte*, kBucketSlotCount> payloads;
  };

  struct Segment {
    MemoryPool::Extent memory;
    uint32_t depth = 0;   // Its keys share this many leading bits of their coordinate...
    uint32_t prefix = 0;  // ...which have this value.
    uint32_t row_count = 0;

    Bucket* get_buckets() const { return reinterpret_cast<Bucket*>(memory.get()); }
  };

  struct Batch;

  uint32_t get_slot_count() const { return (bucket_mask_ + 1) * kBucketSlotCount; }
  std::byte* get_row(std::byte* const* payload) const {
    return has_wide_rows_ ? *payload
                          : reinterpret_cast<std::byte*>(const_cast<std::byte**>(payload));
  }

  // Prefetches the first used_bytes of a wide row, up to a few cache lines.
  static void prefetch_row(const std::byte* row, uint32_t used_bytes) {
    const uint32_t last_offset = std::min<uint32_t>(used_bytes, 4 * base::kCacheLineBytes) - 1;
    for (uint32_t offset = 0; offset < last_offset; offset += base::kCacheLineBytes) {
      base::prefetch_line(row + offset);
    }
    base::prefetch_line(row + last_offset);
  }

  // Numbers the slots across segments.
  uint64_t get_slot_number(uint32_t directory_index, std::byte* const* payload) const;

  void find_payloads(std::span<const uint64_t> keys, Batch& batch, std::byte** payloads) const;
  void probe_next_buckets(std::span<const uint64_t> keys, uint32_t window, Batch& batch,
                          std::byte** payloads) const;
  std::byte** insert_key(uint64_t key, uint32_t directory_index, uint32_t bucket_index);
  void initialize_row(uint64_t key, std::byte** payload);
  void preserve_rows(std::span<const uint64_t> keys, Batch& batch, std::byte* const* payloads,
                     TableSnapshot& snapshot) const;
  // Replaces the address of each payload by its row, and prefetches the first used_bytes of that.
  void resolve_wide_rows(std::span<const std::byte*> rows, uint32_t used_bytes) const;
  std::byte* allocate_wide_row();
  void split_segment(uint32_t segment_index);
  void move_rows(std::span<const Bucket> sources, std::array<Segment, 2>& children,
                 std::span<uint8_t> used_slot_counts) const;
  void double_directory();
  void register_segment(uint32_t segment_index);

  const RowKernel& kernel_;
  MemoryPool& pool_;
  const uint64_t salt_;
  const uint32_t row_bytes_;
  const bool has_wide_rows_;
  const bool has_zero_initial_rows_;
  const uint32_t bucket_mask_;
  const uint32_t split_row_count_;
  const size_t batch_size_;

  // The directory: both are indexed by the leading depth_ bits of a key's coordinate.
  std::vector<Bucket*> directory_buckets_;
  std::vector<uint32_t> directory_segments_;
  uint32_t depth_ = 0;

  std::vector<Segment> segments_;
  std::vector<uint32_t> full_segments_;
  bool has_zero_key_ = false;
  mutable std::byte* zero_key_payload_ = nullptr;
  uint64_t row_count_ = 0;

  std::vector<MemoryPool::Extent> row_extents_;
  std::span<std::byte> unused_row_memory_;
  std::vector<std::vector<std::byte>> oversized_rows_;

  std::vector<TableSnapshot*> snapshots_;
};

}  // namespace spotps::table
