#include <bit>
#include <charconv>
#include <cmath>
#include <cstring>
#include <limits>

#include "data/features/cell_text.h"
#include "data/features/format_rules.h"
#include "data/text/row_parser.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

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

// Removes an integer and the terminator after it, or the end of text, from the front of text.
template <typename Integer>
bool take_integer(std::string_view& text, std::string_view terminator, Integer& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(end - text.data());
  if (error != std::errc() || text.substr(0, 1) != terminator) return false;
  text.remove_prefix(terminator.size());
  return true;
}

class LibsvmParser final : public RowParser {
 public:
  LibsvmParser(const pb::InputSchema& schema, const pb::TextLayout& layout,
               pb::LabelType label_type)
      : layout_(layout),
        label_type_(label_type),
        reserves_intercept_key_(schema.reserves_intercept_key()),
        max_value_(schema.reading_version() == 0 ? std::numeric_limits<float>::max()
                                                 : kMaxFeatureValue) {}

  Status parse_row(std::string_view row, BatchBuilder& builder) override {
    const size_t comment_index = row.find('#');
    row = trim_blanks(row.substr(0, comment_index));
    // In a file without labels, a blank line is a row without features.
    const bool is_ignored = label_type_ == pb::LABEL_IGNORED;
    if (row.empty() && (!is_ignored || layout_.has_label() || comment_index != kNotFound))
      return {};
    std::string_view features = row;
    std::string_view label_text = take_token(features);
    ASSIGN_OR_RETURN(const float weight, take_weight(label_text));
    // An ignored label must still be valid, or text of another format would pass as rows.
    if (is_ignored && !parse_number(label_text) && !find_boolean_spelling(label_text)) {
      features = row;
    }
    const Result<float> label = parse_label(label_text, label_type_);
    if (!label.ok()) return explain_label_error(label_text, label.status());
    RETURN_IF_ERROR(parse_features(features, builder));
    builder.finish_row(*label, weight);
    return {};
  }

 private:
  static Status explain_label_error(std::string_view text, const Status& status) {
    std::string message = status.message();
    if (text.find(':') != kNotFound) {
      message += fmt::format(" (for LABEL:WEIGHT, pass --weight-column {})", kLibsvmWeightColumn);
    } else if (text.find(',') != kNotFound) {
      message += " (multilabel rows are not supported)";
    }
    return {status.code(), message};
  }

  // Removes ":WEIGHT" from label_text.
  Result<float> take_weight(std::string_view& label_text) const {
    const size_t colon_index = layout_.has_label_weights() ? label_text.find(':') : kNotFound;
    if (colon_index == kNotFound) return 1;
    const std::string_view text = label_text.substr(colon_index + 1);
    label_text = label_text.substr(0, colon_index);
    const std::optional<float> weight = parse_number(text);
    if (weight && *weight >= 0 && *weight <= kMaxFeatureValue) return *weight;
    return make_error(ErrorCode::kInvalidArgument, "weight is {}; expected a number from 0 to {}",
                      quote_text(text), kMaxFeatureValue);
  }

  Status parse_features(std::string_view text, BatchBuilder& builder) const {
    const bool is_standard = layout_.feature_syntax() == pb::FEATURE_INDEX_VALUE;
    while (!text.empty()) {
      if (is_blank(text.front())) {
        text.remove_prefix(1);
      } else if (!is_standard || !take_binary_feature(text, builder)) {
        RETURN_IF_ERROR(parse_feature(take_token(text), builder));
      }
    }
    builder.assign_field(0);
    return {};
  }

  Status parse_feature(std::string_view token, BatchBuilder& builder) const {
    const bool has_field = layout_.feature_syntax() == pb::FEATURE_FIELD_INDEX_VALUE;
    const bool has_value = layout_.feature_syntax() != pb::FEATURE_INDEX;
    std::string_view text = token;
    uint16_t field_index = 0;
    uint64_t index = 0;
    if ((has_field && !take_integer(text, ":", field_index)) ||
        !take_index(text, has_value ? ":" : "", index)) {
      return token.starts_with("qid:") ? Status() : make_feature_error(token);
    }
    const std::optional<float> value = !has_value || text == "1" ? 1 : parse_number(text);
    if (!value || std::abs(*value) > max_value_) {
      return layout_.version() > 0 && is_missing_number(text) ? Status()
                                                              : make_feature_error(token);
    }
    if (index == UINT64_MAX && reserves_intercept_key_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "feature is {}, whose index is reserved for the intercept",
                        quote_text(token));
    }
    builder.add_feature(index, *value);
    builder.assign_field(field_index);
    return {};
  }

  // A negative index, as Java and SQL hash functions return, is taken modulo 2^64.
  bool take_index(std::string_view& text, std::string_view terminator, uint64_t& index) const {
    if (!text.starts_with('-') || layout_.version() == 0) {
      return take_integer(text, terminator, index);
    }
    int64_t signed_index = 0;
    const bool is_valid = take_integer(text, terminator, signed_index);
    index = signed_index;
    return is_valid;
  }

  Status make_feature_error(std::string_view token) const {
    constexpr const char* kForms[] = {"INDEX:VALUE", "libffm's FIELD:INDEX:VALUE", "INDEX"};
    return make_error(ErrorCode::kInvalidArgument,
                      "feature is {}; expected {} with a 64-bit integer INDEX and a VALUE of "
                      "magnitude at most {}{}",
                      quote_text(token), kForms[layout_.feature_syntax() % std::size(kForms)],
                      max_value_,
                      token.starts_with('|') ? " (Vowpal Wabbit's format is not supported)" : "");
  }

  pb::TextLayout layout_;
  pb::LabelType label_type_;
  bool reserves_intercept_key_;
  float max_value_;
};

}  // namespace

std::unique_ptr<RowParser> make_libsvm_parser(const pb::InputSchema& schema,
                                              const pb::TextLayout& layout,
                                              pb::LabelType label_type) {
  return std::make_unique<LibsvmParser>(schema, layout, label_type);
}

}  // namespace spotps::data
