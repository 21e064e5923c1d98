#include "base/aligned_buffer.h"

#include <sys/mman.h>

#include "base/errors.h"

namespace spotps::base {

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

}  // namespace spotps::base
