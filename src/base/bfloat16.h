#pragma once

#include <bit>
#include <cstdint>

namespace spotps::base {

// Rounds to nearest, ties to even. Requires a finite value.
constexpr uint16_t encode_bfloat16(float value) {
  const auto bits = std::bit_cast<uint32_t>(value);
  return static_cast<uint16_t>((bits + 0x7fff + ((bits >> 16) & 1)) >> 16);
}

constexpr float decode_bfloat16(uint16_t bits) {
  return std::bit_cast<float>(static_cast<uint32_t>(bits) << 16);
}

}  // namespace spotps::base
