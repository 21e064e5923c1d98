#pragma once

#include <algorithm>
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

// Removes the first line from text, and returns it as trim_line does.
constexpr std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return trim_line(line);
}

// Removes the first blank-delimited token from text and returns it; empty at the end of text.
constexpr std::string_view take_token(std::string_view& text) {
  size_t begin = 0;
  while (begin < text.size() && is_blank(text[begin])) ++begin;
  size_t end = begin;
  while (end < text.size() && !is_blank(text[end])) ++end;
  const std::string_view token = text.substr(begin, end - begin);
  text.remove_prefix(end);
  return token;
}

// Parses all of text as a decimal number. The result is infinite on overflow and never NaN.
std::optional<float> parse_number(std::string_view text);

// Parses a LIBSVM index. A negative one, as Java and SQL hash functions return, is taken modulo
// 2^64.
std::optional<uint64_t> parse_feature_index(std::string_view text);

// Returns the label as label_type defines it, or nullopt if label_type does not admit it.
std::optional<float> convert_label(float number, pb::LabelType label_type);

Result<float> parse_label(std::string_view text, pb::LabelType label_type);

Status make_label_error(std::string_view text, pb::LabelType label_type);

// Returns the start of text in double quotes, with every unprintable byte escaped.
std::string quote_text(std::string_view text);

}  // namespace spotps::data
