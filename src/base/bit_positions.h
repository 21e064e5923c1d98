#pragma once

#include <array>
#include <cstdint>
#include <cstring>

namespace spotps::base {

// For each mask of 8 bits, the positions of its set bits in ascending order, one per byte.
inline constexpr auto kBitPositions = [] {
  std::array<uint64_t, 256> table{};
  for (size_t mask = 0; mask < table.size(); ++mask) {
    for (int bit = 7; bit >= 0; --bit) {
      if (mask >> bit & 1) table[mask] = table[mask] << 8 | bit;
    }
  }
  return table;
}();

// Returns a mask whose bit i is flags[i]. Reads 8 flags, each 0 or 1.
[[gnu::always_inline]] inline uint64_t pack_flags(const uint8_t* flags) {
  uint64_t word = 0;
  std::memcpy(&word, flags, sizeof(word));
  return word * 0x0102040810204080 >> 56;
}

}  // namespace spotps::base
