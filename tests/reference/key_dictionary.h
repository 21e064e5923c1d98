#pragma once

#include <sys/mman.h>

#include <atomic>
#include <bit>
#include <cstdint>
#include <span>

#include "base/errors.h"
#include "base/hash.h"

namespace spotps::reference {

// A zero-filled array that takes memory only where it is written.
template <typename Element>
class LazyArray {
 public:
  explicit LazyArray(size_t size)
      : byte_count_(size * sizeof(Element)),
        address_(mmap(nullptr, byte_count_, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
    SPOTPS_CHECK(address_ != MAP_FAILED);
    madvise(address_, byte_count_, MADV_HUGEPAGE);
  }
  LazyArray(const LazyArray&) = delete;
  LazyArray& operator=(const LazyArray&) = delete;
  ~LazyArray() { munmap(address_, byte_count_); }

  Element& operator[](size_t index) const { return static_cast<Element*>(address_)[index]; }

 private:
  size_t byte_count_;
  void* address_;
};

// Gives each key a row number below max_key_count. Thread-safe, so that reading the input and
// hashing its keys stay off the sequential path.
class KeyDictionary {
 public:
  explicit KeyDictionary(size_t max_key_count)
      : max_key_count_(max_key_count),
        slot_count_(max_key_count + max_key_count / 4 + 64),
        slots_(slot_count_) {}

  void find_or_insert_keys(std::span<const uint64_t> keys, uint32_t* row_numbers) {
    constexpr size_t kPrefetchDistance = 32;
    for (size_t index = 0; index < keys.size(); ++index) {
      if (index + kPrefetchDistance < keys.size()) {
        __builtin_prefetch(&slots_[get_home_slot(keys[index + kPrefetchDistance])]);
      }
      row_numbers[index] = find_or_insert_key(keys[index]);
    }
  }

 private:
  static constexpr uint32_t kEmpty = 0;
  static constexpr uint32_t kBeingWritten = UINT32_MAX;

  struct Slot {
    uint64_t key;
    uint32_t state;  // kEmpty, kBeingWritten or the row number plus 1.
  };

  size_t get_home_slot(uint64_t key) const {
    return static_cast<__uint128_t>(base::mix64(key)) * slot_count_ >> 64;
  }

  uint32_t find_or_insert_key(uint64_t key) {
    for (size_t index = get_home_slot(key);; index = index + 1 == slot_count_ ? 0 : index + 1) {
      Slot& slot = slots_[index];
      const std::atomic_ref<uint32_t> state(slot.state);
      uint32_t value = state.load(std::memory_order_acquire);
      if (value == kEmpty && state.compare_exchange_strong(value, kBeingWritten)) {
        slot.key = key;
        value = ++key_count_;
        SPOTPS_CHECK(value <= max_key_count_ && "raise --max-keys");
        state.store(value, std::memory_order_release);
      }
      while (value == kBeingWritten) value = state.load(std::memory_order_acquire);
      if (slot.key == key) return value - 1;
    }
  }

  size_t max_key_count_;
  size_t slot_count_;
  LazyArray<Slot> slots_;
  alignas(64) std::atomic<uint32_t> key_count_ = 0;
};

}  // namespace spotps::reference
