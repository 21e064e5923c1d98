#pragma once

#include <array>
#include <cstdint>
#include <span>

// The vectorized inner loops of the click generator. Their results do not depend on the
// instruction set.
namespace spotps::data {

// The 39 fields, padded to a whole number of vectors.
inline constexpr int kLaneCount = 48;

template <typename T>
using Lanes = std::array<T, kLaneCount>;

// Each field's distribution: Zipf with exponent 1.1, rotated by a cluster's shift in some rows.
struct FieldDistributions {
  Lanes<uint32_t> cardinalities;
  Lanes<double> zipf_ranges;            // get_zipf_range(cardinality).
  Lanes<uint32_t> shift_probabilities;  // In 4096ths.
};

double get_zipf_range(uint32_t cardinality);

// The inverse CDF of the density x^-1.1 on [1, cardinality + 1), minus 1.
inline int32_t compute_zipf_rank(double uniform, double zipf_range) {
  const double base = 1 - uniform * zipf_range;
  const double square = base * base;
  const double fourth_power = square * square;
  return static_cast<int32_t>(1 / (fourth_power * fourth_power * square)) - 1;
}

// Sets hashes[i] to output i of the SplitMix64 sequence that starts at seed.
void draw_hashes(uint64_t seed, Lanes<uint64_t>& hashes);

// Turns each field's hash into the index of its value.
void draw_value_indexes(const FieldDistributions& distributions, const Lanes<uint32_t>& shifts,
                        const Lanes<uint64_t>& hashes, Lanes<uint32_t>& value_indexes);

// Returns the keys that the Criteo parser derives from the values' text.
void convert_to_keys(const Lanes<uint32_t>& value_indexes, Lanes<uint64_t>& keys);

// Returns the sum of the keys' planted weights, each of mean 0 and standard deviation about 300.
int32_t sum_weights(uint32_t model_seed, std::span<const uint64_t> keys);

// Returns twice the sum, over all pairs of keys, of the dot product of their planted vectors.
double sum_pairwise_terms(uint32_t model_seed, std::span<const uint64_t> keys);

}  // namespace spotps::data
