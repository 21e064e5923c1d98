#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/errors.h"
#include "data/manifest.pb.h"

namespace spotps::data {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

constexpr bool is_blank(char character) { return character == ' ' || character == '\t'; }

constexpr std::string_view trim_blanks(std::string_view text) {
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

// Removes the carriage returns at the end of a line, and the byte-order mark that starts a line
// where files were concatenated.
constexpr std::string_view trim_line(std::string_view line) {
  while (line.ends_with('\r')) line.remove_suffix(1);
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  return line;
}

// Parses all of text as a decimal number. The result is infinite on overflow and never NaN.
std::optional<float> parse_number(std::string_view text);

// Returns the label as label_type defines it, or nullopt if label_type does not admit it.
std::optional<float> convert_label(float number, pb::LabelType label_type);

Result<float> parse_label(std::string_view text, pb::LabelType label_type);

// Returns the start of text in double quotes, with every unprintable byte escaped.
std::string quote_text(std::string_view text);

}  // namespace spotps::data
