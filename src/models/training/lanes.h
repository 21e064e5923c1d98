#pragma once

// Short vectors, which the compiler maps to the registers of each SPOTPS_VECTORIZED variant.

#include <cstddef>

namespace spotps::models {

constexpr size_t kLaneCount = 8;

using Lanes [[gnu::vector_size(kLaneCount * sizeof(float)), gnu::aligned(4)]] = float;

inline Lanes& view_lanes(float& first) { return reinterpret_cast<Lanes&>(first); }

inline float sum_lanes(const Lanes& lanes) {
  auto sums = __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3) +
              __builtin_shufflevector(lanes, lanes, 4, 5, 6, 7);
  sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1);
  return sums[0] + sums[1];
}

// Stores sum_lanes(vectors[i]) in lane i of sums, in a third of the operations.
inline void sum_lanes_of_each(const Lanes* vectors, Lanes& sums) {
  Lanes halves[4];
  for (size_t index = 0; index < 4; ++index) {
    const Lanes& left = vectors[index];
    const Lanes& right = vectors[index + 4];
    halves[index] = __builtin_shufflevector(left, right, 0, 1, 2, 3, 12, 13, 14, 15) +
                    __builtin_shufflevector(left, right, 4, 5, 6, 7, 8, 9, 10, 11);
  }
  const auto add_pairs = [](const Lanes& left, const Lanes& right, Lanes& result) {
    result = __builtin_shufflevector(left, right, 0, 2, 8, 10, 4, 6, 12, 14) +
             __builtin_shufflevector(left, right, 1, 3, 9, 11, 5, 7, 13, 15);
  };
  add_pairs(halves[0], halves[1], halves[0]);
  add_pairs(halves[2], halves[3], halves[2]);
  add_pairs(halves[0], halves[2], sums);
}

}  // namespace spotps::models
