#include <charconv>
#include <cmath>
#include <cstring>
#include <limits>

#include "data/features/cell_text.h"
#include "data/features/format_rules.h"
#include "data/text/libsvm_dialect.h"
#include "data/text/row_parser.h"
#include "data/text/separator_scan.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

// Parses 1 to 8 digits without a branch. Sets bits of errors if a character is no digit.
inline uint64_t parse_digits(const char* text, size_t count, uint64_t& errors) {
  constexpr uint64_t kEveryByte = 0x0101010101010101;
  uint64_t digits = 0;
  std::memcpy(&digits, text, sizeof(digits));  // Within the padding.
  digits = (digits ^ '0' * kEveryByte) << (64 - 8 * count);
  errors |= (digits | (digits + 0x76 * kEveryByte)) & 0x80 * kEveryByte;
  digits = (digits * (10 << 8 | 1) >> 8) & 0x00ff00ff00ff00ff;
  digits = (digits * (100 << 16 | 1) >> 16) & 0x0000ffff0000ffff;
  return digits * (uint64_t{10000} << 32 | 1) >> 32;
}

// Parses 9 to 16 digits.
inline uint64_t parse_long_digits(const char* text, size_t count, uint64_t& errors) {
#ifdef __SSE2__
  const __m128i zero = _mm_setzero_si128();
  const __m128i zero_digits = _mm_set1_epi8('0');
  const __m128i digits =
      _mm_unpacklo_epi64(_mm_sll_epi64(_mm_xor_si128(_mm_loadu_si64(text), zero_digits),
                                       _mm_cvtsi32_si128(128 - 8 * count)),
                         _mm_xor_si128(_mm_loadu_si64(text + count - 8), zero_digits));
  errors |= _mm_movemask_epi8(_mm_adds_epu8(digits, _mm_set1_epi8(0x76)));
  const __m128i pairs = _mm_srli_epi16(_mm_mullo_epi16(digits, _mm_set1_epi16(10 << 8 | 1)), 8);
  const __m128i quads = _mm_madd_epi16(pairs, _mm_set1_epi32(1 << 16 | 100));
  const uint64_t halves = _mm_cvtsi128_si64(
      _mm_madd_epi16(_mm_packs_epi32(quads, zero), _mm_set1_epi32(1 << 16 | 10000)));
  return (halves & UINT32_MAX) * 100'000'000 + (halves >> 32);
#else
  return parse_digits(text, count - 8, errors) * 100'000'000 +
         parse_digits(text + count - 8, 8, errors);
#endif
}

// Parses an index of at most 16 digits.
inline bool parse_short_index(const char* text, size_t count, uint64_t& index) {
  if (count - 1 >= 16) return false;
  uint64_t errors = 0;
  index = count <= 8 ? parse_digits(text, count, errors) : parse_long_digits(text, count, errors);
  return errors == 0;
}

inline bool parse_binary_feature(std::string_view token, uint64_t& index) {
  return token.ends_with(":1") && parse_short_index(token.data(), token.size() - 2, index);
}

// Removes the text before the first colon, and the colon. Returns "" if there is none.
std::string_view take_until_colon(std::string_view& text) {
  const size_t size = text.find(':');
  return size == kNotFound ? "" : std::exchange(text, text.substr(size + 1)).substr(0, size);
}

class LibsvmParser final : public RowParser {
 public:
  LibsvmParser(const pb::InputSchema& schema, const pb::TextLayout& layout,
               pb::LabelType label_type)
      : layout_(layout),
        label_type_(label_type),
        reserves_intercept_key_(schema.reserves_intercept_key()),
        max_value_(schema.reading_version() == 0 ? std::numeric_limits<float>::max()
                                                 : kMaxFeatureValue) {
    if (layout.has_undecided_start()) undecided_schema_ = schema;
  }

  Status parse_row(std::string_view row, BatchBuilder& builder) override {
    const size_t comment_index = row.find('#');
    row = trim_blanks(row.substr(0, comment_index));
    // In a file without labels, a blank line is a row without features.
    const bool is_ignored = label_type_ == pb::LABEL_IGNORED;
    if (row.empty() && (!is_ignored || layout_.has_label() || comment_index != kNotFound))
      return {};
    std::string_view features = row;
    std::string_view label_text = take_token(features);
    if (undecided_schema_ && has_two_predictions(label_text, *undecided_schema_)) {
      return make_row_start_error(label_text);
    }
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
    // Keys are written through a local pointer, which stays in a register.
    const size_t max_key_count = text.size() / 2 + 1;
    uint64_t* next_key = builder.reserve_keys(max_key_count);
    Status status;
    visit_parts(text, ' ', [&](std::string_view part) {
      if (is_standard && parse_binary_feature(part, *next_key)) {
        ++next_key;
        return true;
      }
      if (part.empty()) return true;
      builder.commit_keys_through(next_key);
      if (!is_standard || !add_regular_feature(part, builder)) status = parse_tokens(part, builder);
      next_key = builder.reserve_keys(max_key_count);
      return status.ok();
    });
    builder.commit_keys_through(next_key);
    builder.assign_field(0);
    return status;
  }

  // Returns false unless token is a valid INDEX:VALUE with a short index.
  [[gnu::noinline]] bool add_regular_feature(std::string_view token, BatchBuilder& builder) const {
    const std::string_view index_text = take_until_colon(token);
    uint64_t index = 0;
    if (!parse_short_index(index_text.data(), index_text.size(), index)) return false;
    const std::optional<float> value = parse_number(token);
    if (!value || std::abs(*value) > max_value_) return false;
    builder.add_feature(index, *value);
    return true;
  }

  [[gnu::noinline]] Status parse_tokens(std::string_view text, BatchBuilder& builder) const {
    for (std::string_view token; !(token = take_token(text)).empty();) {
      RETURN_IF_ERROR(parse_feature(token, builder));
    }
    return {};
  }

  Status parse_feature(std::string_view token, BatchBuilder& builder) const {
    const bool has_field = layout_.feature_syntax() == pb::FEATURE_FIELD_INDEX_VALUE;
    const bool has_value = layout_.feature_syntax() != pb::FEATURE_INDEX;
    std::string_view text = token;
    const std::optional<uint64_t> field_index =
        has_field ? parse_feature_index(take_until_colon(text)) : 0;
    const std::optional<uint64_t> index =
        parse_feature_index(has_value ? take_until_colon(text) : text);
    if (!index || !field_index || *field_index > UINT16_MAX ||
        (layout_.version() == 0 && token.starts_with('-'))) {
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
    builder.add_feature(*index, *value);
    builder.assign_field(*field_index);
    return {};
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
  std::optional<pb::InputSchema> undecided_schema_;  // Set with layout_.has_undecided_start.
};

}  // namespace

std::unique_ptr<RowParser> make_libsvm_parser(const pb::InputSchema& schema,
                                              const pb::TextLayout& layout,
                                              pb::LabelType label_type) {
  return std::make_unique<LibsvmParser>(schema, layout, label_type);
}

}  // namespace spotps::data
