#pragma once

#include <malloc.h>

namespace spotps::cli {

// The first touch of a page is expensive, so a busy process keeps freed buffers in the heap.
// malloc_trim does not shrink the other threads' heaps: only a free call without retention does.
inline void set_heap_retention(bool is_retained) {
  mallopt(M_MMAP_THRESHOLD, is_retained ? 32 << 20 : 128 << 10);
  mallopt(M_TRIM_THRESHOLD, is_retained ? 64 << 20 : 128 << 10);
}

// Makes all threads reuse freed blocks of any size, in huge pages, and never returns them to the
// kernel. For processes that read input; must precede their threads. See journal/splits-input.md.
void retain_whole_heap();

// Calls retain_whole_heap, unless RLIMIT_AS or RLIMIT_DATA is set. Those count free blocks and
// untouched stack pages, so it then reduces both. Must precede the worker's threads.
void configure_worker_memory();

// Makes later threads share one heap, and have small stacks.
void reduce_address_space();

}  // namespace spotps::cli
