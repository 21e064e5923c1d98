#pragma once

// The types in which a network keeps its parameters and activations: float and Bfloat16.

#include <cstdint>

#include "base/bfloat16.h"

namespace spotps::models::dcn {

using Bfloat16 = uint16_t;

inline float load_value(float element) { return element; }
inline float load_value(Bfloat16 element) { return base::decode_bfloat16(element); }

inline void store_value(float value, float& element) { element = value; }
inline void store_value(float value, Bfloat16& element) { element = base::encode_bfloat16(value); }

}  // namespace spotps::models::dcn
