#include "client/heap_thresholds.h"

#include <malloc.h>

#include <cstdlib>

#include "base/free_memory.h"

namespace spotps::client {

void raise_heap_thresholds() {
  if (base::has_address_space_limit()) {
    // Setting glibc's initial threshold disables its adjustment.
    mallopt(M_MMAP_THRESHOLD, 128 << 10);
    // Each further arena reserves 64 MiB of address space.
    mallopt(M_ARENA_MAX, 1);
    return;
  }
  // When glibc frees a mapped block of up to 32 MiB, it raises M_MMAP_THRESHOLD to that size and
  // M_TRIM_THRESHOLD to twice that size; see mallopt(3). The block is never touched.
  void* volatile block = std::malloc(size_t{31} << 20);
  std::free(block);
}

}  // namespace spotps::client
