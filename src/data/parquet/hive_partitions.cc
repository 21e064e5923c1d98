#include "data/parquet/hive_partitions.h"

#include <algorithm>
#include <charconv>
#include <filesystem>

#include "data/features/column_names.h"
#include "object_store/byte_source.h"

namespace spotps::data {
namespace {

std::string decode_percent_escapes(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    unsigned char byte = 0;
    const bool is_escape =
        text.size() >= 3 && text[0] == '%' &&
        std::from_chars(text.data() + 1, text.data() + 3, byte, 16).ptr == text.data() + 3;
    result += is_escape ? static_cast<char>(byte) : text[0];
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return result;
}

// Listed files have absolute paths, which include the working directory's partitions.
std::string get_absolute_directory(const std::string& location) {
  std::error_code error;
  return (object_store::is_url(location) ? location
                                         : std::filesystem::absolute(location, error).string()) +
         "/";
}

}  // namespace

std::vector<HivePartition> parse_hive_partitions(std::string_view location,
                                                 uint32_t reading_version) {
  const bool is_http = location.starts_with("http") && object_store::is_url(location);
  if (is_http) location = location.substr(0, location.find('?'));
  std::vector<HivePartition> partitions;
  for (size_t end = 0; (end = location.find('/')) != std::string_view::npos;
       location.remove_prefix(end + 1)) {
    std::string directory(location.substr(0, end));
    // A URL escapes the directory's name, which has Hive's escapes.
    if (is_http && (reading_version >= 3 || directory.find('=') == std::string::npos)) {
      directory = decode_percent_escapes(directory);
    }
    const size_t name_size = directory.find('=');
    if (name_size == 0 || name_size == std::string::npos) continue;
    const std::string value = directory.substr(name_size + 1);
    partitions.push_back(
        {decode_percent_escapes(directory.substr(0, name_size)),
         value == "__HIVE_DEFAULT_PARTITION__" ? "" : decode_percent_escapes(value)});
  }
  return partitions;
}

std::string find_partition_value(std::string_view location, std::string_view name,
                                 uint32_t reading_version) {
  std::string value;
  for (const HivePartition& partition : parse_hive_partitions(location, reading_version)) {
    if (equals_ignoring_case(partition.name, name)) value = partition.value;
  }
  return value;
}

std::vector<HivePartition> list_selecting_partitions(const std::vector<std::string>& locations) {
  std::vector<HivePartition> common =
      parse_hive_partitions(get_absolute_directory(locations.front()));
  for (const std::string& location : locations) {
    const std::vector<HivePartition> partitions =
        parse_hive_partitions(get_absolute_directory(location));
    std::erase_if(common, [&](const HivePartition& partition) {
      return std::ranges::count(partitions, partition) == 0;
    });
  }
  return common;
}

}  // namespace spotps::data
