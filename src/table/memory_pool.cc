#include "table/memory_pool.h"

#include <algorithm>
#include <bit>
#include <new>

#include "base/errors.h"
#include "base/prefetch.h"

namespace spotps::table {
namespace {

constexpr std::align_val_t kAlignment{base::kCacheLineBytes};
constexpr size_t kSlabBytes = size_t{8} << 20;
constexpr size_t kMaxReserveBytes = size_t{64} << 20;
// Below this size the pool uses small pages and keeps no reserve, so that a tiny job stays tiny.
constexpr size_t kSmallPoolBytes = size_t{8} << 20;

}  // namespace

void MemoryPool::Releaser::operator()(std::byte* memory) const {
  const std::scoped_lock lock(pool->mutex_);
  pool->used_bytes_ -= size;
  if (size == pool->extent_bytes_) {
    pool->free_extents_.push_back(memory);
  } else {
    ::operator delete(memory, kAlignment);
  }
}

MemoryPool::MemoryPool(size_t extent_bytes) : extent_bytes_(extent_bytes) {
  SPOTPS_CHECK(std::has_single_bit(extent_bytes) && extent_bytes >= 1024 &&
               extent_bytes <= base::kHugePageBytes);
}

size_t MemoryPool::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_;
}

size_t MemoryPool::get_total_bytes() const {
  const std::scoped_lock lock(mutex_);
  return used_bytes_ + free_extents_.size() * extent_bytes_;
}

MemoryPool::Allocation MemoryPool::allocate_bytes(size_t size) {
  const std::scoped_lock lock(mutex_);
  Allocation memory(size == extent_bytes_
                        ? take_extent()
                        : static_cast<std::byte*>(::operator new(size, kAlignment)),
                    {this, size});
  used_bytes_ += size;
  return memory;
}

std::byte* MemoryPool::take_extent() {
  if (free_extents_.empty()) {
    register_slab(base::AlignedBuffer(used_bytes_ < kSmallPoolBytes ? extent_bytes_ : kSlabBytes));
  }
  std::byte* const extent = free_extents_.back();
  free_extents_.pop_back();
  return extent;
}

size_t MemoryPool::count_missing_slabs() const {
  const std::scoped_lock lock(mutex_);
  if (used_bytes_ < kSmallPoolBytes) return 0;
  const size_t reserve_bytes = std::clamp(used_bytes_ / 8, kSlabBytes, kMaxReserveBytes);
  const size_t free_bytes = std::min(free_extents_.size() * extent_bytes_, reserve_bytes);
  return (reserve_bytes - free_bytes + kSlabBytes - 1) / kSlabBytes;
}

void MemoryPool::add_slab() {
  base::AlignedBuffer slab(kSlabBytes);
  for (size_t offset = 0; offset < kSlabBytes; offset += base::kPageBytes) slab.data()[offset] = {};
  const std::scoped_lock lock(mutex_);
  register_slab(std::move(slab));
}

void MemoryPool::register_slab(base::AlignedBuffer slab) {
  for (size_t end = slab.size(); end >= extent_bytes_; end -= extent_bytes_) {
    free_extents_.push_back(slab.data() + end - extent_bytes_);
  }
  slabs_.push_back(std::move(slab));
}

}  // namespace spotps::table
