#include "data/synthetic/click_kernels.h"

#include <algorithm>
#include <cmath>

#include "base/vectorize.h"
#include "data/feature_keys.h"
#include "data/synthetic/row_generator.h"

namespace spotps::data {
namespace {

// The MurmurHash3 finalizer: a bijection on 32-bit integers.
constexpr uint32_t mix32(uint32_t value) {
  value = (value ^ (value >> 16)) * 0x85ebca6b;
  value = (value ^ (value >> 13)) * 0xc2b2ae35;
  return value ^ (value >> 16);
}

constexpr uint32_t hash_key(uint32_t seed, uint64_t key) {
  return mix32(static_cast<uint32_t>(key) + static_cast<uint32_t>(key >> 32) * 0x9e3779b9 + seed);
}

}  // namespace

double get_zipf_range(uint32_t cardinality) { return 1 - std::pow(cardinality + 1.0, -0.1); }

SPOTPS_VECTORIZED void draw_hashes(uint64_t seed, Lanes<uint64_t>& hashes) {
  for (uint64_t lane = 0; lane < kLaneCount; ++lane) {
    hashes[lane] = base::mix64(seed + lane * 0x9e3779b97f4a7c15);
  }
}

SPOTPS_VECTORIZED void draw_value_indexes(const FieldDistributions& distributions,
                                          const Lanes<uint32_t>& shifts,
                                          const Lanes<uint64_t>& hashes,
                                          Lanes<uint32_t>& __restrict value_indexes) {
  for (int lane = 0; lane < kLaneCount; ++lane) {
    const uint32_t cardinality = distributions.cardinalities[lane];
    const uint32_t rank =
        compute_zipf_rank(convert_to_uniform(hashes[lane]), distributions.zipf_ranges[lane]);
    const uint32_t is_shifted =
        static_cast<uint32_t>(hashes[lane] & 0xfff) < distributions.shift_probabilities[lane];
    const uint32_t index = rank + (shifts[lane] & -is_shifted);
    value_indexes[lane] = std::min(index, index - cardinality);  // index modulo cardinality.
  }
}

SPOTPS_VECTORIZED void convert_to_keys(const Lanes<uint32_t>& value_indexes,
                                       Lanes<uint64_t>& __restrict keys) {
  for (uint32_t lane = 0; lane < kLaneCount; ++lane) {
    const uint32_t index = value_indexes[lane];
    // Index i of an integer field is the i-th bucket that contains an integer.
    const uint32_t exact_part = std::min(index, 16U);
    const auto exact_number = static_cast<float>(static_cast<int32_t>(exact_part));
    const uint32_t bucket =
        (std::bit_cast<uint32_t>(exact_number) >> kBucketShift) + index - exact_part;
    const uint32_t integer_mask = -static_cast<uint32_t>(lane < kCriteoIntegerCount);
    const uint32_t token = mix32(index + lane * 0x9e3779b9);
    keys[lane] = make_field_key(lane + 1, (bucket & integer_mask) | (token & ~integer_mask));
  }
}

SPOTPS_VECTORIZED int32_t sum_weights(uint32_t model_seed, std::span<const uint64_t> keys) {
  int32_t sum = 0;
  for (const uint64_t key : keys) {
    const uint32_t hash = hash_key(model_seed, key);
    for (int index = 0; index < 4; ++index) sum += get_centered_byte(hash, index);
  }
  return sum;
}

SPOTPS_VECTORIZED double sum_pairwise_terms(uint32_t model_seed, std::span<const uint64_t> keys) {
  std::array<int32_t, 4> vector_sum = {};
  int32_t square_sum = 0;
  for (const uint64_t key : keys) {
    const uint32_t hash = hash_key(~model_seed, key);
    for (int index = 0; index < 4; ++index) {
      const int32_t component = get_centered_byte(hash, index);
      vector_sum[index] += component;
      square_sum += component * component;
    }
  }
  double result = -square_sum;
  for (const double component : vector_sum) result += component * component;
  return result;
}

}  // namespace spotps::data
