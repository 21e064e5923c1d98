#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <type_traits>
#include <utility>

#include "base/aligned_buffer.h"

namespace spotps::base {

// A growable array for large, reused buffers. Unlike std::vector, it leaves new elements
// uninitialized, and uses huge pages.
template <typename T>
class ScratchArray {
 public:
  static_assert(std::is_trivially_copyable_v<T>);

  ScratchArray() = default;
  ScratchArray(ScratchArray&& other) noexcept { *this = std::move(other); }
  ScratchArray& operator=(ScratchArray&& other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(size_, other.size_);
    return *this;
  }

  // Keeps the first min(size, size()) elements, and never frees memory.
  void resize(size_t size) {
    if (size * sizeof(T) > memory_.size()) reallocate(2 * size);
    size_ = size;
  }

  // Like resize, but keeps no element, and expects little further growth.
  void reset(size_t size) {
    clear();
    if (size * sizeof(T) > memory_.size()) reallocate(size + size / 8);
    size_ = size;
  }

  // Adds count elements, and returns the first.
  T* extend(size_t count) {
    resize(size_ + count);
    return end() - count;
  }

  void push_back(T value) { *extend(1) = value; }
  void clear() { size_ = 0; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  T* data() const { return reinterpret_cast<T*>(memory_.data()); }
  T* begin() const { return data(); }
  T* end() const { return data() + size_; }
  T& back() const { return end()[-1]; }
  T& operator[](size_t index) const { return data()[index]; }

 private:
  void reallocate(size_t capacity) {
    if (empty()) memory_ = {};
    AlignedBuffer memory = allocate_scratch_memory(capacity * sizeof(T));
    std::copy_n(memory_.data(), size_ * sizeof(T), memory.data());
    memory_ = std::move(memory);
  }

  AlignedBuffer memory_;
  size_t size_ = 0;
};

}  // namespace spotps::base
