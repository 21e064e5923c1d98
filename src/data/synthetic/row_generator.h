#pragma once

#include <bit>
#include <cstdint>
#include <numbers>

#include "base/hash.h"
#include "data/batch_builder.h"
#include "data/manifest.pb.h"

namespace spotps::data {

// Computes any row of a synthetic data set from its index.
class RowGenerator {
 public:
  virtual ~RowGenerator() = default;

  virtual void generate_row(uint64_t row_index, BatchBuilder& builder) = 0;
};

// Returns the counter from which all of a row's random numbers derive. Held-out rows have the top
// bit set, which no training row has.
inline uint64_t get_row_counter(const pb::SyntheticSpec& spec, uint64_t row_index) {
  return (spec.first_row() + row_index) | uint64_t{spec.held_out()} << 63;
}

// Maps the top 52 bits of hash to [0, 1).
constexpr double convert_to_uniform(uint64_t hash) {
  return std::bit_cast<double>(std::bit_cast<uint64_t>(1.0) | hash >> 12) - 1;
}

// Returns an approximately standard normal number: the scaled sum of four uniform ones.
constexpr double convert_to_normal(uint64_t hash) {
  int sum = 0;
  for (int shift = 0; shift < 64; shift += 16) sum += static_cast<uint16_t>(hash >> shift);
  return (sum / 65535.0 - 2) * std::numbers::sqrt3;
}

// Returns byte index of hash as an odd number in [-255, 255].
template <typename Hash>
constexpr int32_t get_centered_byte(Hash hash, int index) {
  return 2 * static_cast<int32_t>(hash >> (8 * index) & 0xff) - 255;
}

}  // namespace spotps::data
