#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace spotps::input {

// Counts bytes towards a shared total for as long as it exists. The total must outlive it.
class MemoryReservation {
 public:
  explicit MemoryReservation(std::atomic<uint64_t>& total_size) : total_size_(total_size) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { set_size(0); }

  uint64_t get_size() const { return size_; }
  void set_size(uint64_t size) { total_size_ += size - std::exchange(size_, size); }

 private:
  std::atomic<uint64_t>& total_size_;
  uint64_t size_ = 0;
};

}  // namespace spotps::input
