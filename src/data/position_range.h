#pragma once

#include <cstdint>

namespace spotps::data {

struct PositionRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool operator==(const PositionRange&) const = default;
};

}  // namespace spotps::data
