#pragma once

namespace spotps::client {

// Makes malloc keep freed request buffers instead of returning them to the kernel, whose page
// faults would cost several times the encoding itself (journal/client-encoding.md). It has no
// effect on a program that has set malloc's thresholds itself.
void raise_heap_thresholds();

}  // namespace spotps::client
