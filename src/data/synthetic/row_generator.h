#pragma once

#include <bit>
#include <cstdint>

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

}  // namespace spotps::data
