#pragma once

#include <cstddef>
#include <cstdlib>
#include <memory>
#include <span>

#include "base/prefetch.h"

namespace spotps::base {

constexpr size_t kPageBytes = 4096;
constexpr size_t kHugePageBytes = size_t{2} << 20;

constexpr size_t round_up(size_t value, size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

// Uninitialized page-aligned memory; on huge pages if size is at least kHugePageBytes.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size)
      : AlignedBuffer(size, size >= kHugePageBytes ? kHugePageBytes : kPageBytes) {}
  // With a smaller alignment, the ends may be on small pages.
  AlignedBuffer(size_t size, size_t alignment);

  // Returns a huge page outside the heap, where it would stay resident after its use.
  static AlignedBuffer map_huge_page();

  std::byte* data() const { return data_.get(); }
  size_t size() const { return size_; }
  std::span<std::byte> span() const { return {data(), size_}; }

 private:
  struct Deleter {
    void operator()(std::byte* data) const;

    void* mapping;  // Null for heap memory.
  };

  std::unique_ptr<std::byte, Deleter> data_;
  size_t size_ = 0;
};

// Returns at least size bytes. A size that would cause TLB misses is rounded up to a huge page.
inline AlignedBuffer allocate_for_random_access(size_t size) {
  constexpr size_t kMaxSmallPageBytes = 512 << 10;
  return AlignedBuffer(size >= kMaxSmallPageBytes ? round_up(size, kHugePageBytes) : size);
}

// Larger alignments fragment the heap when arrays of many sizes come and go.
inline AlignedBuffer allocate_scratch_memory(size_t size) { return {size, kCacheLineBytes}; }

}  // namespace spotps::base
