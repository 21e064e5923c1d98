#include "data/text/tokens.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <fast_float/fast_float.h>

#include <charconv>
#include <cmath>

namespace spotps::data {

std::optional<float> parse_number(std::string_view text) {
  if (text.size() == 1 && text[0] >= '0' && text[0] <= '9') return text[0] - '0';  // Most labels.
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  float number = 0;
  const char* text_end = text.data() + text.size();
  const auto [parse_end, error] = fast_float::from_chars(text.data(), text_end, number);
  if (error == std::errc::invalid_argument || parse_end != text_end || std::isnan(number)) {
    return std::nullopt;
  }
  return number;
}

std::optional<uint64_t> parse_feature_index(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  const char* text_end = text.data() + text.size();
  uint64_t magnitude = 0;
  const auto [parse_end, error] = std::from_chars(text.data() + is_negative, text_end, magnitude);
  if (error != std::errc() || parse_end != text_end ||
      (is_negative && magnitude > uint64_t{1} << 63)) {
    return std::nullopt;
  }
  return is_negative ? -magnitude : magnitude;
}

std::optional<float> convert_label(float number, pb::LabelType label_type) {
  if (label_type != pb::LABEL_BINARY) {
    return std::isfinite(number) ? std::optional(number) : std::nullopt;
  }
  if (number == 1) return 1;
  if (number == 0 || number == -1) return 0;
  return std::nullopt;
}

Result<float> parse_label(std::string_view text, pb::LabelType label_type) {
  if (label_type == pb::LABEL_IGNORED) return 0;
  if (const std::optional<float> number = parse_number(text)) {
    if (const std::optional<float> label = convert_label(*number, label_type)) return *label;
  }
  const absl::string_view word(text.data(), text.size());
  if (absl::EqualsIgnoreCase(word, "true") || absl::EqualsIgnoreCase(word, "t")) return 1;
  if (absl::EqualsIgnoreCase(word, "false") || absl::EqualsIgnoreCase(word, "f")) return 0;
  return make_label_error(text, label_type);
}

Status make_label_error(std::string_view text, pb::LabelType label_type) {
  return make_error(ErrorCode::kInvalidArgument, "label is {}; expected {}", quote_text(text),
                    label_type == pb::LABEL_BINARY ? "0, 1 or -1" : "a finite number");
}

std::string quote_text(std::string_view text) {
  constexpr size_t kMaxQuotedSize = 120;
  return fmt::format("\"{}\"{}",
                     absl::CHexEscape({text.data(), std::min(text.size(), kMaxQuotedSize)}),
                     text.size() > kMaxQuotedSize ? "..." : "");
}

}  // namespace spotps::data
