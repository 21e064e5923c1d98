#pragma once

#include <atomic>
#include <cstdint>
#include <shared_mutex>

namespace spotps::base {

// A shared mutex for one writer and for readers that never wait. std::shared_mutex admits readers
// while a writer waits, so overlapping ones would starve it. This one admits only a few, which
// then need not wait for a preempted reader. See journal/bugs/overlapping-reads-starve-updates.md.
class SharedMutex {
 public:
  static constexpr uint32_t kMaxBypassingReaderCount = 16;

  void lock() {
    if (mutex_.try_lock()) return;
    bypassing_reader_count_ = 0;
    is_writer_waiting_ = true;
    mutex_.lock();
    is_writer_waiting_ = false;
  }
  void unlock() { mutex_.unlock(); }

  bool try_lock_shared() {
    if (is_writer_waiting_ && bypassing_reader_count_++ >= kMaxBypassingReaderCount) return false;
    return mutex_.try_lock_shared();
  }
  void unlock_shared() { mutex_.unlock_shared(); }

 private:
  std::shared_mutex mutex_;
  std::atomic<bool> is_writer_waiting_ = false;
  std::atomic<uint64_t> bypassing_reader_count_ = 0;
};

}  // namespace spotps::base
