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

}  // namespace

std::optional<std::string_view> normalize_time(std::string_view text, std::string& buffer) {
  std::string_view rest = text;
  const std::string_view date = take_pattern(rest, kDatePattern);
  const bool has_letter = !date.empty() && rest.starts_with('T');
  if (!date.empty() && take_pattern(rest, has_letter ? "T" : " ").empty()) return std::nullopt;
  const std::string_view time = take_pattern(rest, kTimePattern);
  if (time.empty()) return std::nullopt;
  const size_t fraction_offset = text.size() - rest.size();
  const std::string_view fraction = take_fraction(rest);
  const bool is_utc = rest.empty() || rest == "Z" || rest == "+00:00" || rest == " UTC";
  if (is_utc && !has_letter) return text.substr(0, fraction_offset + fraction.size());
  buffer.assign(date).append(" ").append(time);
  if (!is_utc) {
    absl::Time instant;
    if (!absl::ParseTime("%Y-%m-%d %H:%M:%S %Ez", buffer.append(rest), &instant, nullptr)) {
      return std::nullopt;
    }
    buffer = absl::FormatTime("%E4Y-%m-%d %H:%M:%S", instant, absl::UTCTimeZone());
  }
  return buffer.append(fraction);
}

}  // namespace spotps::data
