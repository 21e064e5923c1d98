#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace spotps::data {

inline constexpr size_t kScanBlockSize = 64;

// Returns a bit for each of kScanBlockSize bytes that equals character.
inline uint64_t match_block(const char* bytes, char character) {
  uint64_t mask = 0;
#ifdef __SSE2__
  for (size_t index = 0; index < kScanBlockSize; index += sizeof(__m128i)) {
    const __m128i vector = _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + index));
    const uint64_t matches = _mm_movemask_epi8(_mm_cmpeq_epi8(vector, _mm_set1_epi8(character)));
    mask |= matches << index;
  }
#else
  for (size_t index = 0; index < kScanBlockSize; ++index) {
    mask |= uint64_t{bytes[index] == character} << index;
  }
#endif
  return mask;
}

// Passes each part of text between separators to visit_part, until that returns false. Finding the
// separators by block keeps the parts independent of each other, so that the CPU overlaps their
// processing. separator is not NUL.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_parts(std::string_view text, char separator,
                                               Visitor visit_part) {
  size_t begin = 0;
  for (size_t offset = 0; offset <= text.size(); offset += kScanBlockSize) {
    const size_t size = text.size() - offset;
    uint64_t mask = 0;
    if (size >= kScanBlockSize) {
      mask = match_block(text.data() + offset, separator);
    } else if (offset > 0) {
      mask = match_block(text.data() + text.size() - kScanBlockSize, separator) >> 1 >>
             (kScanBlockSize - 1 - size);
    } else {
      std::array<char, kScanBlockSize> block{};
      text.copy(block.data(), size);
      mask = match_block(block.data(), separator);
    }
    if (size < kScanBlockSize) mask |= uint64_t{1} << size;
    for (; mask != 0; mask &= mask - 1) {
      const size_t end = offset + std::countr_zero(mask);
      if (!visit_part(std::string_view(text.data() + begin, end - begin))) return;
      begin = end + 1;
    }
  }
}

}  // namespace spotps::data
