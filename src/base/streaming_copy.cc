#include "base/streaming_copy.h"

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

#include <algorithm>
#include <cstdint>

#include "base/prefetch.h"

namespace spotps::base {

void copy_bypassing_cache(std::span<const std::byte> source, std::byte* target) {
  size_t offset = 0;
#if defined(__x86_64__)
  // Non-temporal stores are fast only if they fill whole cache lines.
  offset = std::min(source.size(), -reinterpret_cast<uintptr_t>(target) % kCacheLineBytes);
  std::ranges::copy(source.first(offset), target);
  const size_t end_offset = source.size() - (source.size() - offset) % kCacheLineBytes;
#pragma GCC unroll 4
  for (; offset < end_offset; offset += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(target + offset),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(source.data() + offset)));
  }
  _mm_sfence();
#endif
  std::ranges::copy(source.subspan(offset), target + offset);
}

}  // namespace spotps::base
