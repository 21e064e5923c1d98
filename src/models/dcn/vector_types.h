#pragma once

// Vectors of 32-bit lanes, in the vector extension of GCC and Clang.

#include <cstddef>
#include <cstdint>

namespace spotps::models::dcn {

// GCC drops the attribute from an alias template.
template <typename Lane, size_t kLaneCount>
struct VectorOf {
  using Type [[gnu::vector_size(kLaneCount * sizeof(Lane))]] = Lane;
};

template <size_t kLaneCount>
using Floats = typename VectorOf<float, kLaneCount>::Type;
template <size_t kLaneCount>
using Integers = typename VectorOf<int32_t, kLaneCount>::Type;
template <size_t kLaneCount>
using Words = typename VectorOf<uint32_t, kLaneCount>::Type;

}  // namespace spotps::models::dcn
