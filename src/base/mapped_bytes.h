#pragma once

#include <cstddef>
#include <span>
#include <utility>

namespace spotps::base {

// Bytes in an anonymous mapping, which grows without copying and returns to the system when it is
// destroyed. Freed heap memory instead stays in the arena of the thread that allocated it.
class MappedBytes {
 public:
  MappedBytes() = default;
  MappedBytes(MappedBytes&& other) noexcept
      : mapping_(std::exchange(other.mapping_, {})), size_(std::exchange(other.size_, 0)) {}
  MappedBytes& operator=(MappedBytes&& other) noexcept {
    std::swap(mapping_, other.mapping_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~MappedBytes();

  // Returns false, without effect, if the process has too many of these mappings or too little
  // memory.
  [[nodiscard]] bool try_append(std::span<const char> bytes);

  std::span<const char> get_bytes() const { return mapping_.first(size_); }

 private:
  std::span<char> mapping_;
  size_t size_ = 0;
};

}  // namespace spotps::base
