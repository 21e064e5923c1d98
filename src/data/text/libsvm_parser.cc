#include <bit>
#include <charconv>
#include <cmath>
#include <cstring>

#include "data/text/row_parser.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// Removes the first blank-delimited token from text and returns it; empty at the end of text.
std::string_view take_token(std::string_view& text) {
  size_t begin = 0;
  while (begin < text.size() && is_blank(text[begin])) ++begin;
  size_t end = begin;
  while (end < text.size() && !is_blank(text[end])) ++end;
  const std::string_view token = text.substr(begin, end - begin);
  text.remove_prefix(end);
  return token;
}

// Parses up to 8 leading digits of text, without a branch per digit. Returns how many.
size_t append_digits(std::string_view text, uint64_t& number) {
  constexpr uint64_t kEveryByte = 0x0101010101010101;
  static constexpr uint32_t kPowersOfTen[] = {1,      10,      100,      1000,     10000,
                                              100000, 1000000, 10000000, 100000000};
  uint64_t digits = 0;
  std::memcpy(&digits, text.data(), sizeof(digits));  // Within the padding.
  digits ^= '0' * kEveryByte;
  const uint64_t non_digits = (digits | (digits + 0x76 * kEveryByte)) & 0x80 * kEveryByte;
  const size_t count = std::min<size_t>(std::countr_zero(non_digits) / 8, text.size());
  digits = digits << (32 - 4 * count) << (32 - 4 * count);
  digits = (digits * 10 + (digits >> 8)) & 0x00ff00ff00ff00ff;
  digits = (digits * 100 + (digits >> 16)) & 0x0000ffff0000ffff;
  number = number * kPowersOfTen[count] + static_cast<uint32_t>(digits * 10000 + (digits >> 32));
  return count;
}

// Removes "INDEX:1 ", with at most 16 digits, from the front of text if it is there.
bool take_binary_feature(std::string_view& text, BatchBuilder& builder) {
  uint64_t index = 0;
  size_t size = append_digits(text, index);
  if (size == 8) size += append_digits(text.substr(8), index);
  if (size == 0 || !text.substr(size).starts_with(":1 ")) return false;
  builder.add_keys({&index, 1});
  text.remove_prefix(size + 3);
  return true;
}

// Removes the first token from text, which must start with one.
Status parse_feature(std::string_view& text, BatchBuilder& builder) {
  const char* text_end = text.data() + text.size();
  uint64_t index = 0;
  const auto [index_end, error] = std::from_chars(text.data(), text_end, index);
  std::string_view remainder(index_end, text_end);
  if (error == std::errc() && remainder.size() >= 2 && remainder[0] == ':' &&
      !is_blank(remainder[1])) {
    remainder.remove_prefix(1);
    const std::string_view value_text = take_token(remainder);
    const std::optional<float> value = value_text == "1" ? 1 : parse_number(value_text);
    if (value && std::isfinite(*value)) {
      builder.add_feature(index, *value);
      text = remainder;
      return {};
    }
  }
  const std::string_view token = take_token(text);
  if (token.starts_with("qid:")) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "feature is {}; expected INDEX:VALUE with an unsigned 64-bit INDEX and a finite "
      "32-bit floating-point VALUE",
      quote_text(token));
}

class LibsvmParser final : public RowParser {
 public:
  explicit LibsvmParser(pb::LabelType label_type) : label_type_(label_type) {}

  Status parse_row(std::string_view row, BatchBuilder& builder) override {
    row = trim_blanks(row.substr(0, row.find('#')));
    if (row.empty()) return {};
    std::string_view features = row;
    const std::string_view label_text = take_token(features);
    // An ignored label must still be a number, or text of another format would pass as rows.
    const bool is_ignored = label_type_ == pb::LABEL_IGNORED;
    if (is_ignored && !parse_number(label_text)) features = row;
    ASSIGN_OR_RETURN(const float label, parse_label(label_text, label_type_));
    while (!features.empty()) {
      if (is_blank(features.front())) {
        features.remove_prefix(1);
      } else if (!take_binary_feature(features, builder)) {
        RETURN_IF_ERROR(parse_feature(features, builder));
      }
    }
    builder.assign_field(0);
    builder.finish_row(label);
    return {};
  }

 private:
  pb::LabelType label_type_;
};

}  // namespace

std::unique_ptr<RowParser> make_libsvm_parser(pb::LabelType label_type) {
  return std::make_unique<LibsvmParser>(label_type);
}

}  // namespace spotps::data
