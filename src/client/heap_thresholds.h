#pragma once

namespace spotps::client {

// Makes malloc keep freed request buffers instead of returning them to the kernel, whose page
// faults would cost several times the encoding itself (journal/client-encoding.md). It has no
// effect on a program that has set malloc's thresholds itself.
//
// Under RLIMIT_AS or RLIMIT_DATA, it instead makes malloc use one arena and return every large
// block, since each thread's arena would count against the limit.
void raise_heap_thresholds();

}  // namespace spotps::client
