#pragma once

#include <algorithm>
#include <cstdint>

namespace spotps::base {

// Returns 0 if subtrahend exceeds minuend.
constexpr uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace spotps::base
