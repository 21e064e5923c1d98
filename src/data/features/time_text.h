#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace spotps::data {

// Returns an ISO 8601 timestamp in UTC as "2024-01-31 23:59:00.5", and a time as "23:59:00.5": the
// text of Parquet's values. Returns nullopt for other text. The result views text or buffer.
// From reading version 3, seconds are optional, and a timestamp at midnight is its date.
std::optional<std::string_view> normalize_time(std::string_view text, uint32_t reading_version,
                                               std::string& buffer);

}  // namespace spotps::data
