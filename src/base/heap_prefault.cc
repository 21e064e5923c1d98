#include "base/heap_prefault.h"

#include <algorithm>
#include <cstdlib>

#include "base/aligned_buffer.h"
#include "base/background_threads.h"
#include "base/free_memory.h"

namespace spotps::base {
namespace {

bool is_enabled = false;

}  // namespace

void enable_heap_prefault() { is_enabled = true; }

void prefault_heap(size_t byte_count) {
  if (!is_enabled || byte_count < 2 * kHugePageBytes) return;
  byte_count = std::min<size_t>(byte_count, measure_free_memory() / 4);
  void* const block = std::aligned_alloc(kHugePageBytes, round_up(byte_count, kHugePageBytes));
  if (block == nullptr) return;
  const auto touch_huge_page = [bytes = static_cast<volatile char*>(block)](size_t index) {
    for (size_t offset = 0; offset < kHugePageBytes; offset += kPageBytes) {
      bytes[index * kHugePageBytes + offset] = 0;
    }
  };
  BackgroundThreads().run_in_parallel(byte_count / kHugePageBytes, get_cpu_count(),
                                      touch_huge_page);
  std::free(block);
}

}  // namespace spotps::base
