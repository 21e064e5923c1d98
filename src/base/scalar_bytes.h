#pragma once

#include <cstring>
#include <string>
#include <string_view>

namespace spotps::base {

template <typename T>
void append_scalar(std::string& bytes, T value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

// Removes value from the front of bytes. Returns false if bytes is too short.
template <typename T>
bool take_scalar(std::string_view& bytes, T& value) {
  if (bytes.size() < sizeof(T)) return false;
  std::memcpy(&value, bytes.data(), sizeof(T));
  bytes.remove_prefix(sizeof(T));
  return true;
}

}  // namespace spotps::base
