#pragma once

// The optimizers of table.proto, each applied to consecutive columns of one row. They use only
// correctly rounded operations in a fixed order, so vectorization cannot change the result.

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "base/bfloat16.h"

namespace spotps::protocol {

// A pb::ColumnGroup with its position in the row. Offsets count floats.
struct ColumnGroupParameters {
  uint32_t first_column = 0;
  uint32_t column_count = 0;
  uint32_t state_offset = 0;
  bool shares_accumulator = false;
  float learning_rate = 0;
  float initial_accumulator = 0;
  float damping = 0;
  float l1 = 0;
  float l2 = 0;
  float initial_stddev = 0;
  bool skips_zero_gradients = false;  // See JobSpec.rule_version.
};

// A view of possibly unaligned wire values. Element is float, or uint16_t for bfloat16.
template <typename Element>
struct WireValues {
  const std::byte* bytes;

  float operator[](size_t index) const {
    Element element;
    std::memcpy(&element, bytes + index * sizeof(Element), sizeof(Element));
    if constexpr (sizeof(Element) == sizeof(float)) {
      return element;
    } else {
      return base::decode_bfloat16(element);
    }
  }
  WireValues skip(size_t count) const { return {bytes + count * sizeof(Element)}; }
};

template <typename Updates>
inline float compute_mean_square(Updates updates, size_t count) {
  constexpr size_t kLaneCount = 4;
  // With an array and a constant count, GCC extracts each lane and adds scalars.
  using Lanes [[gnu::vector_size(kLaneCount * sizeof(float))]] = float;
  Lanes sums = {};
  size_t index = 0;
  for (; index + kLaneCount <= count; index += kLaneCount) {
    const Lanes values = {updates[index], updates[index + 1], updates[index + 2],
                          updates[index + 3]};
    sums += values * values;
  }
  float sum = (sums[0] + sums[1]) + (sums[2] + sums[3]);
  for (; index < count; ++index) sum += updates[index] * updates[index];
  return sum / static_cast<float>(count);
}

// The columns that share one accumulator. A rule leaves the state that it lacks untouched.
struct ColumnBlock {
  float* values;
  float* accumulator;
  float* l1_terms;  // FTRL: one for each value.
  size_t column_count;
};

struct AddRule {
  template <typename Updates>
  static void apply(const ColumnGroupParameters& /*group*/, ColumnBlock block, Updates updates,
                    float /*staleness_fraction*/) {
    for (size_t index = 0; index < block.column_count; ++index) {
      block.values[index] += updates[index];
    }
  }
};

struct SgdRule {
  template <typename Updates>
  static void apply(const ColumnGroupParameters& group, ColumnBlock block, Updates updates,
                    float /*staleness_fraction*/) {
    const float learning_rate = group.learning_rate;
    for (size_t index = 0; index < block.column_count; ++index) {
      block.values[index] -= learning_rate * updates[index];
    }
  }
};

// Plain AdaGrad is the case damping = 0.
struct AdagradRule {
  static float compute_step_size(const ColumnGroupParameters& group, float accumulator,
                                 float staleness_fraction) {
    return group.learning_rate /
           (std::sqrt(group.initial_accumulator + accumulator) +
            group.learning_rate * group.damping * staleness_fraction * accumulator);
  }

  template <typename Updates>
  static void apply(const ColumnGroupParameters& group, ColumnBlock block, Updates updates,
                    float staleness_fraction) {
    const float accumulator = *block.accumulator + compute_mean_square(updates, block.column_count);
    *block.accumulator = accumulator;
    const float step_size = compute_step_size(group, accumulator, staleness_fraction);
    for (size_t index = 0; index < block.column_count; ++index) {
      block.values[index] -= step_size * updates[index];
    }
  }
};

// Stores z + (precision + l2) * w, the part of FTRL's z that the L1 penalty cancels, instead of z.
// The weights then stay continuous when a warm start changes the hyperparameters.
struct FtrlRule {
  static float compute_precision(const ColumnGroupParameters& group, float accumulator) {
    return std::sqrt(group.initial_accumulator + accumulator) / group.learning_rate;
  }

  static void apply_proximal_step(const ColumnGroupParameters& group, float precision,
                                  float gradient, float& value, float& l1_term) {
    const float linear_term = l1_term + gradient - (precision + group.l2) * value;
    l1_term = std::clamp(linear_term, -group.l1, group.l1);
    value = (l1_term - linear_term) / (precision + group.l2);
  }

  template <typename Updates>
  static void apply(const ColumnGroupParameters& group, ColumnBlock block, Updates updates,
                    float staleness_fraction) {
    *block.accumulator += compute_mean_square(updates, block.column_count);
    const float precision = compute_precision(group, *block.accumulator);
    const float gradient_scale =
        precision / (precision + group.damping * staleness_fraction * *block.accumulator);
    for (size_t index = 0; index < block.column_count; ++index) {
      // The penalty would shrink an initial or assigned value, even a frozen one.
      if (group.skips_zero_gradients && updates[index] == 0) continue;
      apply_proximal_step(group, precision, gradient_scale * updates[index], block.values[index],
                          block.l1_terms[index]);
    }
  }
};

// Operation::kBlend, for a table with Rule's state.
template <typename Rule, typename Updates>
inline void blend_update(const ColumnGroupParameters& group, ColumnBlock block, Updates updates,
                         float squared_gradient_sum, float contraction) {
  if constexpr (std::is_same_v<Rule, AdagradRule> || std::is_same_v<Rule, FtrlRule>) {
    *block.accumulator += squared_gradient_sum;
  }
#pragma GCC unroll 1  // GCC does not vectorize the loop once it has unrolled a constant count.
  for (size_t index = 0; index < block.column_count; ++index) {
    const float change = updates[index] - contraction * block.values[index];
    if constexpr (std::is_same_v<Rule, FtrlRule>) {
      const float precision = FtrlRule::compute_precision(group, *block.accumulator);
      FtrlRule::apply_proximal_step(group, precision, -precision * change, block.values[index],
                                    block.l1_terms[index]);
    } else {
      block.values[index] += change;
    }
  }
}

}  // namespace spotps::protocol
