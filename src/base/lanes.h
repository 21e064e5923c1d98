#pragma once

// Short vectors, which the compiler maps to the registers of each SPOTPS_VECTORIZED variant.

#include <cstddef>
#include <cstdint>

namespace spotps::base {

constexpr size_t kLaneCount = 8;

using Lanes [[gnu::vector_size(kLaneCount * sizeof(float)), gnu::aligned(4)]] = float;
// Slow without AVX-512.
using WideLanes [[gnu::vector_size(2 * sizeof(Lanes)), gnu::aligned(4)]] = float;
using IntegerLanes [[gnu::vector_size(sizeof(Lanes))]] = int32_t;

inline Lanes& view_lanes(float& first) { return reinterpret_cast<Lanes&>(first); }

inline float sum_lanes(const Lanes& lanes) {
  auto sums = __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3) +
              __builtin_shufflevector(lanes, lanes, 4, 5, 6, 7);
  sums += __builtin_shufflevector(sums, sums, 2, 3, 0, 1);
  return sums[0] + sums[1];
}

// Stores lanes with the same sum in result.
inline void fold_lanes(const Lanes& lanes, Lanes& result) { result = lanes; }
inline void fold_lanes(const WideLanes& lanes, Lanes& result) {
  result = __builtin_shufflevector(lanes, lanes, 0, 1, 2, 3, 4, 5, 6, 7) +
           __builtin_shufflevector(lanes, lanes, 8, 9, 10, 11, 12, 13, 14, 15);
}

inline float sum_lanes(const WideLanes& lanes) {
  Lanes folded;
  fold_lanes(lanes, folded);
  return sum_lanes(folded);
}

// Reduces the lanes of vectors[i] to lane i of vectors[0], in a third of the operations of separate
// reductions. combine(left, right) changes left. Requires aligned vectors.
template <typename Vector, typename Combine>
void reduce_each(Vector (&vectors)[kLaneCount], Combine combine) {
  for (size_t index = 0; index < 4; ++index) {
    const Vector left = vectors[index];
    vectors[index] = __builtin_shufflevector(left, vectors[index + 4], 0, 1, 2, 3, 12, 13, 14, 15);
    combine(vectors[index],
            __builtin_shufflevector(left, vectors[index + 4], 4, 5, 6, 7, 8, 9, 10, 11));
  }
  const auto combine_pairs = [&](Vector& result, const Vector& right) {
    const Vector left = result;
    result = __builtin_shufflevector(left, right, 0, 2, 8, 10, 4, 6, 12, 14);
    combine(result, __builtin_shufflevector(left, right, 1, 3, 9, 11, 5, 7, 13, 15));
  };
  combine_pairs(vectors[0], vectors[1]);
  combine_pairs(vectors[2], vectors[3]);
  combine_pairs(vectors[0], vectors[2]);
}

}  // namespace spotps::base
