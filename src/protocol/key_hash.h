#pragma once

#include <cstdint>

// The order of the keys within a shard. Stored formats depend on these values.

namespace spotps::protocol {
namespace key_hash_internal {

constexpr uint32_t kUpperMultiplier = 0x9e3779b1;
constexpr uint32_t kFirstMultiplier = 0x85ebca6b;
constexpr uint32_t kSecondMultiplier = 0xc2b2ae35;
constexpr uint32_t kFirstInverse = 0xa5cb9243;
constexpr uint32_t kSecondInverse = 0x7ed1b41d;

static_assert(kFirstMultiplier * kFirstInverse == 1 && kSecondMultiplier * kSecondInverse == 1);

}  // namespace key_hash_internal

// A bijection, so a hash stands for its key. Its upper half is uniform within every shard. Its
// lower half is the key's upper half, so a narrow key keeps the zero bits that a hash list omits.
constexpr uint64_t hash_key(uint64_t key) {
  using namespace key_hash_internal;
  const auto upper = static_cast<uint32_t>(key >> 32);
  uint32_t mixed = static_cast<uint32_t>(key) + upper * kUpperMultiplier;
  mixed = (mixed ^ mixed >> 16) * kFirstMultiplier;
  mixed = (mixed ^ mixed >> 16) * kSecondMultiplier;
  return uint64_t{mixed} << 32 | upper;
}

// The inverse of hash_key.
constexpr uint64_t restore_key(uint64_t hash) {
  using namespace key_hash_internal;
  const auto upper = static_cast<uint32_t>(hash);
  uint32_t mixed = static_cast<uint32_t>(hash >> 32) * kSecondInverse;
  mixed = (mixed ^ mixed >> 16) * kFirstInverse;
  return uint64_t{upper} << 32 | ((mixed ^ mixed >> 16) - upper * kUpperMultiplier);
}

}  // namespace spotps::protocol
