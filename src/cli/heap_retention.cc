#include "cli/heap_retention.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <fstream>

#include "base/free_memory.h"
#include "base/heap_prefault.h"

namespace spotps::cli {
namespace {

// Whether untouched address space counts against no limit.
bool is_address_space_free() {
  if (base::has_address_space_limit()) return false;
  constexpr int kStrictOvercommitMode = 2;
  int mode = kStrictOvercommitMode;
  return std::ifstream("/proc/sys/vm/overcommit_memory") >> mode && mode != kStrictOvercommitMode;
}

}  // namespace

void retain_whole_heap() {
  // Only the main arena can hold blocks above 64 MiB.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_TRIM_THRESHOLD, -1);
  // A sanitizer's allocator refuses the option.
  if (mallopt(M_MMAP_MAX, 0) != 1 || !is_address_space_free()) return;
  // The heap keeps the extent of this untouched block, and with it the advice.
  const uint64_t size = base::measure_free_memory() / 2;
  char* volatile block = static_cast<char*>(std::malloc(size));
  if (block == nullptr) return;
  madvise(block - reinterpret_cast<uintptr_t>(block) % getpagesize(), size, MADV_HUGEPAGE);
  std::free(block);
  base::enable_heap_prefault();
}

void configure_worker_memory() {
  if (!base::has_address_space_limit()) return retain_whole_heap();
  set_heap_retention(false);
  reduce_address_space();
}

// Each arena of malloc reserves 64 MiB of address space when a new thread first allocates, and its
// peak size counts against RLIMIT_DATA even after a trim. So does the stack of an idle thread.
void reduce_address_space() {
  mallopt(M_ARENA_MAX, 1);
  constexpr size_t kStackSize = 2 << 20;  // glibc's default if RLIMIT_STACK is unlimited.
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  size_t default_size = kStackSize;
  pthread_attr_getstacksize(&attributes, &default_size);
  pthread_attr_setstacksize(&attributes, std::min(default_size, kStackSize));
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace spotps::cli
