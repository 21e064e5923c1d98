#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "base/aligned_buffer.h"

namespace spotps::table {

// Hands out equal-sized extents of huge-page memory, and reuses the released ones. The first touch
// of a page can take milliseconds, so the owner keeps a reserve by calling add_slab in the
// background. Thread-safe. Must outlive its allocations.
class MemoryPool {
 public:
  struct Releaser {
    MemoryPool* pool = nullptr;
    size_t size = 0;
    void operator()(std::byte* memory) const;
  };
  using Allocation = std::unique_ptr<std::byte[], Releaser>;

  // extent_bytes is a power of two, at least 1024.
  explicit MemoryPool(size_t extent_bytes);

  size_t get_extent_bytes() const { return extent_bytes_; }

  size_t get_used_bytes() const;
  // The unused extents are included.
  size_t get_total_bytes() const;

  // Returns uninitialized memory, aligned to a cache line. Any size but an extent's comes from the
  // heap.
  Allocation allocate_bytes(size_t size);

  // Returns how many calls of add_slab would restore the reserve.
  size_t count_missing_slabs() const;

  // Allocates a slab and touches its pages. Blocks for tens of milliseconds.
  void add_slab();

 private:
  std::byte* take_extent();
  void register_slab(base::AlignedBuffer slab);

  const size_t extent_bytes_;
  mutable std::mutex mutex_;
  std::vector<base::AlignedBuffer> slabs_;
  std::vector<std::byte*> free_extents_;
  size_t used_bytes_ = 0;
};

}  // namespace spotps::table
