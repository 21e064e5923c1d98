#pragma once

#include <array>
#include <cstdint>

namespace spotps {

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

}  // namespace spotps
