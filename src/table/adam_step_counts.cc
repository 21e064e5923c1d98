#include "table/adam_step_counts.h"

#include <bit>

namespace spotps::table {
namespace {

constexpr int kCountBitCount = std::bit_width(kMaxAdamStepCount);
constexpr uint32_t kSignBit = uint32_t{1} << 31;

double compute_power(double base, uint32_t exponent) {
  double power = 1;
  for (; exponent != 0 && power > 0x1p-64; exponent >>= 1, base *= base) {
    if (exponent % 2 != 0) power *= base;
  }
  return power;
}

}  // namespace

float encode_step_counts(AdamStepCounts counts) {
  return std::bit_cast<float>(kSignBit | counts[0] << kCountBitCount | counts[1]);
}

std::optional<AdamStepCounts> decode_step_counts(float value) {
  const auto bits = std::bit_cast<uint32_t>(value);
  if ((bits & kSignBit) == 0) return std::nullopt;
  return AdamStepCounts{bits >> kCountBitCount & kMaxAdamStepCount, bits & kMaxAdamStepCount};
}

std::array<float, 2> compute_bias_corrections(uint32_t step_count) {
  return {static_cast<float>(1 - compute_power(kAdamBetas[0], step_count)),
          static_cast<float>(1 - compute_power(kAdamBetas[1], step_count))};
}

uint32_t find_step_count(float bias_correction) {
  // Half a step's decay makes the search round to nearest.
  const double min_power = (1 - double{bias_correction}) * (1 + kAdamBetas[1]) / 2;
  uint32_t step_count = 0;
  for (uint32_t bit = 1 << (kCountBitCount - 1); bit != 0; bit >>= 1) {
    if (compute_power(kAdamBetas[1], step_count | bit) >= min_power) step_count |= bit;
  }
  return step_count;
}

}  // namespace spotps::table
