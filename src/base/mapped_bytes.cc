#include "base/mapped_bytes.h"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "base/aligned_buffer.h"

namespace spotps::base {
namespace {

constexpr int kMaxMappingCount = 16'384;  // A quarter of the default vm.max_map_count.

std::atomic<int> mapping_count = 0;

}  // namespace

MappedBytes::~MappedBytes() {
  if (mapping_.empty()) return;
  ::munmap(mapping_.data(), mapping_.size());
  --mapping_count;
}

bool MappedBytes::try_append(std::span<const char> bytes) {
  if (size_ + bytes.size() > mapping_.size()) {
    if (mapping_.empty() && mapping_count >= kMaxMappingCount) return false;
    const size_t capacity = round_up((size_ + bytes.size()) * 9 / 8, kPageBytes);
    void* const address =
        mapping_.empty()
            ? ::mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
            : ::mremap(mapping_.data(), mapping_.size(), capacity, MREMAP_MAYMOVE);
    if (address == MAP_FAILED) return false;
    if (mapping_.empty()) ++mapping_count;
    mapping_ = {static_cast<char*>(address), capacity};
  }
  std::ranges::copy(bytes, mapping_.data() + size_);
  size_ += bytes.size();
  return true;
}

}  // namespace spotps::base
