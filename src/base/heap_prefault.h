#pragma once

#include <cstddef>

namespace spotps::base {

// Declares that all threads reuse freed heap blocks of any size. Must precede the threads.
void enable_heap_prefault();

// Makes the next byte_count bytes of allocations resident, on all CPUs. On a new virtual machine,
// page faults take up to 5 ms for each MB, and those within malloc are serialized by its lock.
// Does nothing without enable_heap_prefault. See journal/outside-training.md.
void prefault_heap(size_t byte_count);

}  // namespace spotps::base
