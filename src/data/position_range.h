#pragma once

#include <cstdint>

namespace spotps::data {

struct PositionRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  uint64_t get_length() const { return end - begin; }
  bool operator==(const PositionRange&) const = default;
};

// Returns the start of part `index` when [0, length) is divided into part_count even parts.
constexpr uint64_t get_part_offset(uint64_t length, uint64_t index, uint64_t part_count) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(length) * index / part_count);
}

// Returns the index of the part that contains offset. Requires offset < length.
constexpr uint64_t find_part_index(uint64_t length, uint64_t offset, uint64_t part_count) {
  return static_cast<uint64_t>((static_cast<__uint128_t>(offset + 1) * part_count - 1) / length);
}

// Returns the first of item_count items that starts at or after position, if they divide
// [0, position_count) evenly.
constexpr uint64_t find_first_item(uint64_t position_count, uint64_t position,
                                   uint64_t item_count) {
  return item_count - get_part_offset(item_count, position_count - position, position_count);
}

}  // namespace spotps::data
