#include "data/features/time_text.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>

#include <algorithm>

namespace spotps::data {
namespace {

// In a pattern, 0 stands for any digit.
constexpr std::string_view kDatePattern = "0000-00-00";
constexpr std::string_view kTimePattern = "00:00:00";

// Removes a prefix that matches pattern from text and returns it; "" if there is none.
std::string_view take_pattern(std::string_view& text, std::string_view pattern) {
  const std::string_view prefix = text.substr(0, pattern.size());
  const auto matches_character = [](char actual, char expected) {
    return expected == '0' ? absl::ascii_isdigit(actual) : actual == expected;
  };
  if (!std::ranges::equal(prefix, pattern, matches_character)) return {};
  text.remove_prefix(prefix.size());
  return prefix;
}

// Removes the fraction of a second from text, and returns it without trailing zeros.
std::string_view take_fraction(std::string_view& text) {
  if (!text.starts_with('.')) return {};
  const std::string_view fraction = text.substr(0, text.find_first_not_of("0123456789", 1));
  text.remove_prefix(fraction.size());
  return fraction.substr(0, fraction.find_last_not_of(".0") + 1);
}

// Converts a local time with the offset zone to UTC. date may be empty.
std::optional<std::string> convert_to_utc(std::string_view date, std::string_view time,
                                          std::string_view zone) {
  std::string text(date.empty() ? "2000-01-01" : date);
  text.append(" ").append(time).append(zone);
  absl::Time instant;
  if (!absl::ParseTime("%Y-%m-%d %H:%M:%S %Ez", text, &instant, nullptr)) return std::nullopt;
  return absl::FormatTime(date.empty() ? "%H:%M:%S" : "%E4Y-%m-%d %H:%M:%S", instant,
                          absl::UTCTimeZone());
}

std::optional<std::string_view> normalize_spelling(std::string_view text, uint32_t reading_version,
                                                   std::string& buffer) {
  std::string_view rest = text;
  const std::string_view date = take_pattern(rest, kDatePattern);
  if (reading_version >= 3 && !date.empty() && rest.empty()) return date;
  const bool has_letter = !date.empty() && rest.starts_with('T');
  if (!date.empty() && take_pattern(rest, has_letter ? "T" : " ").empty()) return std::nullopt;
  const std::string_view time = take_pattern(rest, kTimePattern);
  if (time.empty()) {
    // "10:00-11:00" is an interval, so only a timestamp with a T may have a zone without seconds.
    if (reading_version < 3 || take_pattern(rest, "00:00").empty() || rest.starts_with('.') ||
        (!has_letter && !rest.empty())) {
      return std::nullopt;
    }
    const std::string full_text = std::string(text).insert(text.size() - rest.size(), ":00");
    const auto result = normalize_spelling(full_text, reading_version, buffer);
    if (!result) return std::nullopt;
    return buffer = std::string(*result);
  }
  const size_t fraction_offset = text.size() - rest.size();
  const std::string_view fraction = take_fraction(rest);
  const bool is_utc = rest.empty() || rest == "Z" || rest == "+00:00" || rest == " UTC";
  if (is_utc && !has_letter) return text.substr(0, fraction_offset + fraction.size());
  if (is_utc) return buffer.assign(date).append(" ").append(time).append(fraction);
  constexpr size_t kMaxZoneSize = std::string_view("+00:00").size();
  if (date.empty() && (reading_version < 3 || rest.size() > kMaxZoneSize)) return std::nullopt;
  const std::optional<std::string> utc_text = convert_to_utc(date, time, rest);
  if (!utc_text) return std::nullopt;
  return buffer.assign(*utc_text).append(fraction);
}

}  // namespace

std::optional<std::string_view> normalize_time(std::string_view text, uint32_t reading_version,
                                               std::string& buffer) {
  constexpr std::string_view kMidnight = " 00:00:00";
  std::optional<std::string_view> time = normalize_spelling(text, reading_version, buffer);
  if (reading_version >= 3 && time && time->ends_with(kMidnight)) {
    time->remove_suffix(kMidnight.size());
  }
  return time;
}

}  // namespace spotps::data
