#include "base/aligned_buffer.h"

#include <sys/mman.h>

#include "base/errors.h"

namespace spotps::base {
namespace {

constexpr size_t kMappingBytes = 2 * kHugePageBytes;  // Contains an aligned huge page.

}  // namespace

AlignedBuffer::AlignedBuffer(size_t size, size_t alignment) : size_(size) {
  const size_t capacity = round_up(size, alignment);
  data_.reset(static_cast<std::byte*>(std::aligned_alloc(alignment, capacity)));
  const bool has_enough_memory = data_ != nullptr;
  SPOTPS_CHECK(has_enough_memory);
  if (size < kHugePageBytes) return;
  const size_t page_offset = reinterpret_cast<uintptr_t>(data()) % kPageBytes;
  // Without transparent huge pages this fails, and the memory is merely slower.
  ::madvise(data() - page_offset, page_offset + capacity, MADV_HUGEPAGE);
}

AlignedBuffer AlignedBuffer::map_huge_page() {
  void* mapping =
      ::mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const bool has_enough_memory = mapping != MAP_FAILED;
  SPOTPS_CHECK(has_enough_memory);
  void* page = mapping;
  size_t available_size = kMappingBytes;
  std::align(kHugePageBytes, kHugePageBytes, page, available_size);
  ::madvise(page, kHugePageBytes, MADV_HUGEPAGE);
  AlignedBuffer buffer;
  buffer.data_ = {static_cast<std::byte*>(page), Deleter{mapping}};
  buffer.size_ = kHugePageBytes;
  return buffer;
}

void AlignedBuffer::Deleter::operator()(std::byte* data) const {
  if (mapping != nullptr) {
    ::munmap(mapping, kMappingBytes);
  } else {
    std::free(data);
  }
}

}  // namespace spotps::base
