#pragma once

#include <atomic>
#include <cstdint>

#include "input/input_traits.h"
#include "input/memory_reservation.h"

namespace spotps::input {

// The memory of one entry: in a builder, which keeps it; and in a prepared run, at most.
inline constexpr uint64_t kBuilderEntrySize = 24;
inline constexpr uint64_t kPreparedEntrySize = 8;

// A pipeline's memory, and the limits that follow from it. Thread-safe, except that the calls which
// change the entry limit must not overlap.
class InputBudget {
 public:
  // A byte_count of 0 selects the default for a worker with thread_count threads.
  InputBudget(uint64_t byte_count, uint32_t thread_count);

  uint64_t get_size() const { return size_; }
  uint64_t get_used_size() const { return used_size_; }
  bool has_room(uint64_t byte_count) const { return used_size_ + byte_count <= size_; }

  // The budget must outlive the result.
  MemoryReservation make_reservation() { return MemoryReservation(used_size_); }
  // For a prepared run, which may outlive the budget.
  void add_run(uint64_t byte_count) { used_size_ += byte_count; }
  void remove_run(uint64_t byte_count) { used_size_ -= byte_count; }

  // Returns the most entries of one run. It drops after a run with too many keys, and then
  // recovers.
  uint64_t get_entry_limit() const { return entry_limit_; }
  void lower_entry_limit(uint64_t entry_count);
  void raise_entry_limit();

  // Returns the memory for the rows that a scan for units takes along for other streams.
  uint64_t get_companion_capacity(const InputTraits& traits, UnitRange units) const;

 private:
  const uint64_t size_;
  const uint64_t max_entry_count_;
  std::atomic<uint64_t> used_size_ = 0;
  std::atomic<uint64_t> entry_limit_;
};

}  // namespace spotps::input
