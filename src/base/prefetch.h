#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace spotps::base {

constexpr size_t kCacheLineBytes = 64;

// Starts loading the cache line at address.
inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // Without a side effect, GCC deletes calls of functions that only prefetch.
}

// Starts loading up to the first max_bytes of bytes into the cache.
inline void prefetch_bytes(std::span<const std::byte> bytes, size_t max_bytes) {
  for (size_t offset = 0; offset < std::min(bytes.size(), max_bytes); offset += kCacheLineBytes) {
    prefetch_line(bytes.data() + offset);
  }
}

}  // namespace spotps::base
