#include "base/text_format.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace spotps::base {

std::string format_count(double count) {
  if (count < 999.5) return fmt::format("{:.0f}", count);
  const char* suffix = "kMGT";
  for (count /= 1000; count >= 999.5 && suffix[1] != '\0'; count /= 1000) ++suffix;
  const int decimal_count = count < 9.995 ? 2 : (count < 99.95 ? 1 : 0);
  return fmt::format("{:.{}f}{}", count, decimal_count, *suffix);
}

std::string format_seconds(double seconds) {
  if (seconds < 59.95) return fmt::format("{:.1f}s", seconds);
  const int64_t whole_seconds = std::llround(std::min(seconds, 1e15));
  if (whole_seconds < 3600) return fmt::format("{}m{:02}s", whole_seconds / 60, whole_seconds % 60);
  return fmt::format("{}h{:02}m", whole_seconds / 3600, whole_seconds / 60 % 60);
}

std::string escape_for_terminal(std::string text) {
  std::replace_if(text.begin(), text.end(), absl::ascii_iscntrl, '?');
  return text;
}

}  // namespace spotps::base
