#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "data/features/cell_text.h"

// Directories of the form NAME=VALUE, which hold the value of a column that the files omit.
namespace spotps::data {

struct HivePartition {
  std::string name;
  std::string value;  // Empty for null.

  bool operator==(const HivePartition&) const = default;
};

std::vector<HivePartition> parse_hive_partitions(std::string_view location,
                                                 uint32_t reading_version = kReadingVersion);

// Returns the value of the innermost partition with this name, in any letter case.
std::string find_partition_value(std::string_view location, std::string_view name,
                                 uint32_t reading_version);

// Returns the partitions that every one of the --data locations spells out. They
// select the input, as in `--data clicks/day=23`, and are no columns unless an option names them.
std::vector<HivePartition> list_selecting_partitions(const std::vector<std::string>& locations);

}  // namespace spotps::data
