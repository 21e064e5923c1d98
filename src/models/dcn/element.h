#pragma once

// The types in which a network keeps its parameters and activations: float and Bfloat16.

#include <cstddef>
#include <cstdint>

#include "base/bfloat16.h"
#include "base/vectorize.h"

namespace spotps::models::dcn {

using Bfloat16 = uint16_t;

inline float load_value(float element) { return element; }
inline float load_value(Bfloat16 element) { return base::decode_bfloat16(element); }

inline void store_value(float value, float& element) { element = value; }
inline void store_value(float value, Bfloat16& element) { element = base::encode_bfloat16(value); }

// Calls visit(offset, column) for each element of a matrix. The calls of one row must be
// independent.
template <typename Visitor>
SPOTPS_VECTORIZED [[gnu::flatten]] void visit_elements(size_t row_count, size_t column_count,
                                                       Visitor visit) {
  for (size_t row = 0; row < row_count; ++row) {
#pragma GCC ivdep
    for (size_t column = 0; column < column_count; ++column) {
      visit(row * column_count + column, column);
    }
  }
}

template <typename Element>
void convert_values(const float* values, size_t count, Element* elements) {
  visit_elements(1, count,
                 [=](size_t offset, size_t) { store_value(values[offset], elements[offset]); });
}

}  // namespace spotps::models::dcn
