#pragma once

#include <google/protobuf/repeated_field.h>

#include <vector>

#include "protocol/range_map.h"

namespace spotps::coordinator {

inline uint32_t count_units(const std::vector<protocol::UnitRange>& ranges) {
  uint32_t unit_count = 0;
  for (const protocol::UnitRange units : ranges) unit_count += units.size();
  return unit_count;
}

// Ignores units if they overlap ranges or exceed valid_units.
inline void add_range(protocol::UnitRange units, protocol::UnitRange valid_units,
                      protocol::RangeSet& ranges) {
  if (valid_units.contains(units) && !ranges.overlaps(units)) ranges.insert(units);
}

inline void add_ranges(const google::protobuf::RepeatedField<int64_t>& bounds,
                       protocol::UnitRange valid_units, protocol::RangeSet& ranges) {
  for (int index = 0; index + 1 < bounds.size(); index += 2) {
    add_range({bounds[index], bounds[index + 1]}, valid_units, ranges);
  }
}

}  // namespace spotps::coordinator
