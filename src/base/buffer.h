#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>

namespace spotps::base {

// A reference-counted byte range. Copies and slices share the storage, so a buffer must not be
// modified once it is shared.
class Buffer {
 public:
  Buffer() = default;

  // Allocates size uninitialized bytes, aligned to 16.
  explicit Buffer(size_t size) : data_(new std::byte[size]), size_(size) {}

  static Buffer copy_from(std::span<const std::byte> bytes) {
    Buffer buffer(bytes.size());
    if (!bytes.empty()) std::memcpy(buffer.data(), bytes.data(), bytes.size());
    return buffer;
  }
  static Buffer copy_from(std::string_view text) {
    return copy_from(std::as_bytes(std::span(text)));
  }

  std::byte* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<std::byte> span() const { return {data(), size_}; }
  std::string_view view() const { return {reinterpret_cast<const char*>(data()), size_}; }

  // Requires offset + size <= this->size().
  Buffer slice(size_t offset, size_t size) const {
    Buffer result;
    result.data_ = std::shared_ptr<std::byte[]>(data_, data() + offset);
    result.size_ = size;
    return result;
  }

 private:
  std::shared_ptr<std::byte[]> data_;
  size_t size_ = 0;
};

}  // namespace spotps::base
