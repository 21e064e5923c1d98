#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/prefetch.h"
#include "protocol/slice.h"
#include "table/memory_pool.h"

namespace spotps::table {

// An append-only array of packed (key, row) pairs, indexed by row ID. It consists of equal-sized
// blocks, the first of which grows by doubling. Not thread-safe.
class RowArray {
 public:
  static constexpr size_t kKeyBytes = sizeof(uint64_t);

  // Computes addresses until the next append. A loop keeps a local copy in registers.
  struct View {
    std::byte* const* blocks;
    size_t packed_row_bytes;
    uint64_t block_row_count;
    uint64_t reciprocal;  // UINT64_MAX / block_row_count.

    std::byte* get_packed_row(uint64_t row_id) const {
      const auto block = static_cast<uint64_t>(__uint128_t{row_id + 1} * reciprocal >> 64);
      return blocks[block] + (row_id - block * block_row_count) * packed_row_bytes;
    }
  };

  static uint64_t load_key(const std::byte* packed_row) {
    uint64_t key = 0;
    std::memcpy(&key, packed_row, sizeof(key));
    return key;
  }

  // Prefetches size bytes, up to a few cache lines. A narrow row seldom spans two.
  static void prefetch_row(const std::byte* bytes, size_t size) {
    if (size <= 16) return base::prefetch_line(bytes);
    const size_t last_offset = std::min(size, 4 * base::kCacheLineBytes) - 1;
    for (size_t offset = 0; offset < last_offset; offset += base::kCacheLineBytes) {
      base::prefetch_line(bytes + offset);
    }
    base::prefetch_line(bytes + last_offset);
  }

  RowArray(MemoryPool& pool, uint32_t row_bytes);

  protocol::RowId get_row_count() const { return row_count_; }
  size_t get_packed_row_bytes() const { return packed_row_bytes_; }
  uint64_t get_memory_bytes() const { return capacity_ * packed_row_bytes_; }
  View get_view() const {
    return {blocks_.data(), packed_row_bytes_, block_row_count_, reciprocal_};
  }

  // The new row is zeroed.
  void append_row(uint64_t key) {
    if (row_count_ == capacity_) add_capacity();
    std::memcpy(get_view().get_packed_row(row_count_++), &key, kKeyBytes);
  }

  // Fills output with the packed rows from first_row_id on.
  void copy_packed_rows(protocol::RowId first_row_id, std::span<std::byte> output) const;

 private:
  void add_capacity();

  MemoryPool& pool_;
  const size_t packed_row_bytes_;
  const size_t block_bytes_;
  const uint64_t block_row_count_;
  const uint64_t reciprocal_;
  std::vector<MemoryPool::Allocation> allocations_;
  std::vector<std::byte*> blocks_;  // The address of each of allocations_.
  protocol::RowId row_count_ = 0;
  uint64_t capacity_ = 0;
};

}  // namespace spotps::table
