#pragma once

#include <atomic>
#include <cstdint>

namespace spotps::base {

// Increases while file I/O by or for this process makes progress, and is constant while it hangs.
inline std::atomic<uint64_t> file_progress_count = 0;

inline void record_file_progress() { file_progress_count.fetch_add(1, std::memory_order_relaxed); }

// Records that a file system call has returned result, and returns result. Preserves errno.
template <typename Value>
Value count_file_call(Value result) {
  record_file_progress();
  return result;
}

}  // namespace spotps::base
