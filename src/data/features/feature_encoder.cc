#include "data/features/feature_encoder.h"

#include <array>
#include <charconv>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/vectorize.h"
#include "data/features/text_key.h"
#include "data/features/time_text.h"
#include "data/features/value_changes.h"
#include "data/text/separator_scan.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// Crosses of lists multiply their lengths.
constexpr size_t kMaxCrossFeatureCount = 1 << 16;

using NumberBuffer = std::array<char, 32>;

// Returns a typed value as an exporter writes it to CSV.
template <typename Value>
std::string_view format_value(Value value, NumberBuffer& buffer) {
  if constexpr (std::is_same_v<Value, std::monostate>) {
    return {};
  } else if constexpr (std::is_same_v<Value, std::string_view>) {
    return trim_blanks(value);
  } else if constexpr (std::is_same_v<Value, bool>) {
    return value ? "true" : "false";
  } else {
    if constexpr (std::is_floating_point_v<Value>) {
      if (std::isnan(value)) return {};
      if (std::abs(value) < 0x1p63 && value == std::trunc(value)) {
        return format_value(static_cast<int64_t>(value), buffer);
      }
    }
    return {buffer.data(), std::to_chars(buffer.begin(), buffer.end(), value).ptr};
  }
}

// Whether cell may end with an exponent of a sign and one or two digits, as "5e-04" and "1.0E-9"
// do.
[[gnu::always_inline]] inline bool may_have_signed_exponent(std::string_view cell) {
  const auto has_sign_at = [&](size_t index) {
    return (cell[index] == '-' || cell[index] == '+') &&
           absl::ascii_tolower(cell[index - 1]) == 'e';
  };
  return cell.size() >= 4 && (has_sign_at(cell.size() - 2) || has_sign_at(cell.size() - 3));
}

// Whether the key of cell is the hash of its bytes, in every reading version.
[[gnu::always_inline]] inline bool is_plain_category(std::string_view cell) {
  return !cell.empty() && is_normal_category(cell) && !may_have_signed_exponent(cell);
}

// Returns "0.0005" for "5e-04", or text if it is no number. Exporters differ in where they start to
// use exponents.
std::string expand_exponent(std::string_view text) {
  const std::optional<double> number = parse_double(text);
  std::array<char, 160> buffer;
  const auto [end, error] =
      std::to_chars(buffer.begin(), buffer.end(), number.value_or(0), std::chars_format::fixed);
  return number && error == std::errc() ? std::string(buffer.data(), end) : std::string(text);
}

// Returns nullopt unless cell is a typed number.
std::optional<float> get_number(const Cell& cell) {
  return std::visit(
      []<typename Value>(Value value) -> std::optional<float> {
        if constexpr (std::is_arithmetic_v<Value> && !std::is_same_v<Value, bool>) {
          if (!std::isnan(static_cast<float>(value))) return static_cast<float>(value);
        }
        return std::nullopt;
      },
      cell);
}

bool is_typed_fraction(const Cell& cell) {
  if (const auto* number = std::get_if<float>(&cell)) return *number != std::trunc(*number);
  const auto* number = std::get_if<double>(&cell);
  return number != nullptr && *number != std::trunc(*number);
}

// Python, and a table whose type is promoted, turn the float 0.1 into the double 0.10000000149.
Cell narrow_widened_float(const Cell& cell) {
  const auto* number = std::get_if<double>(&cell);
  if (number == nullptr || std::abs(*number) > 0x1p24 || static_cast<float>(*number) != *number) {
    return cell;
  }
  // A short double, such as 1234567.25, is what its writer meant.
  constexpr size_t kMaxShortSize = 12;
  NumberBuffer buffer;
  if (format_value(*number, buffer).size() <= kMaxShortSize) return cell;
  return static_cast<float>(*number);
}

// Returns 0 unless cell has 8 characters.
uint64_t load_characters(std::string_view cell) {
  uint64_t characters = 0;
  if (cell.size() == sizeof(characters)) std::memcpy(&characters, cell.data(), sizeof(characters));
  return characters;
}

// Returns kUnknownKey unless all characters are lowercase hexadecimal digits.
[[gnu::always_inline]] inline uint64_t make_hexadecimal_key(uint64_t field, uint64_t characters) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  uint64_t digits = ((characters & 15 * kOnes) + 9 * (characters >> 6 & kOnes)) & 15 * kOnes;
  const uint64_t letter_flags = (digits + 6 * kOnes) >> 4 & kOnes;
  const bool is_valid = digits + '0' * kOnes + ('a' - '0' - 10) * letter_flags == characters;
  digits = (digits << 4 | digits >> 8) & 0x00ff00ff00ff00ff;
  digits = (digits << 8 | digits >> 16) & 0x0000ffff0000ffff;
  digits = (digits << 16 | digits >> 32) & 0x00000000ffffffff;
  return is_valid ? make_field_key(field, 0) | digits : kUnknownKey;
}

SPOTPS_VECTORIZED void convert_to_hexadecimal_keys(uint64_t field, std::span<uint64_t> cells) {
  for (uint64_t& cell : cells) cell = make_hexadecimal_key(field, cell);
}

uint64_t make_criteo_categorical_key(uint64_t field, std::string_view cell) {
  const uint64_t key = make_hexadecimal_key(field, load_characters(cell));
  return key == kUnknownKey ? make_text_key(field, cell) : key;
}

std::string_view respell_boolean(std::string_view text, const BooleanSpelling& target) {
  if (text == target.true_text || text == target.false_text) return text;
  const BooleanSpelling* spelling = find_boolean_spelling(text);
  if (spelling == nullptr) return text;
  return equals_ignoring_case(text, spelling->true_text) ? target.true_text : target.false_text;
}

inline std::string_view get_category_text(const Column& column, std::string_view cell,
                                          uint32_t reading_version) {
  if (!is_normal_category(cell)) cell = normalize_category(trim_blanks(cell), reading_version);
  if (column.has_numbers && is_missing_number(cell)) return {};
  return column.boolean_spelling ? respell_boolean(cell, *column.boolean_spelling) : cell;
}

Status make_number_error(const Column& column, std::string_view text, bool has_decimal_comma) {
  std::string expectation = fmt::format("a finite number such as 1234{}5, or an empty cell",
                                        has_decimal_comma ? ',' : '.');
  if (column.type == ColumnType::kWeight) {
    expectation = fmt::format("a row weight from 0 to {}", kMaxFeatureValue);
  } else if (column.type == ColumnType::kReal) {
    expectation += fmt::format("; the largest magnitude is {}", kMaxFeatureValue);
  } else if (column.is_inferred) {
    expectation +=
        " (the column's other cells are numbers; --categorical-columns or "
        "--list-columns at training reads it as text)";
  }
  if (text.find(has_decimal_comma ? '.' : ',') != std::string_view::npos) {
    expectation += " (--decimal-separator selects a point or a comma)";
  }
  return make_error(ErrorCode::kInvalidArgument, "column {} is {}; expected {}",
                    quote_text(column.name), quote_text(text), expectation);
}

}  // namespace

FeatureEncoder::FeatureEncoder(const pb::InputSchema& schema, std::vector<Column> columns,
                               pb::LabelType label_type)
    : columns_(std::move(columns)),
      is_crossed_(columns_.size()),
      label_type_(label_type),
      reading_version_(schema.reading_version()),
      list_separator_(get_list_separator(schema)),
      has_decimal_comma_(schema.decimal_separator() == ","),
      crossed_features_(columns_.size()) {
  if (label_type != pb::LABEL_IGNORED && count_labels(schema) > 1)
    all_labels_.resize(count_labels(schema));
  for (size_t index = 0; index < columns_.size(); ++index) {
    Column& column = columns_[index];
    if (label_type == pb::LABEL_IGNORED && !column.is_feature()) column.type = ColumnType::kIgnored;
    has_weight_column_ |= column.type == ColumnType::kWeight;
    column_indexes_.emplace(convert_to_lowercase(column.name), index);
    if (schema.format() == pb::FORMAT_CRITEO && column.is_feature() &&
        schema.feature_columns_size() == kCriteoFieldCount) {
      column_indexes_.emplace(convert_to_lowercase(schema.feature_columns(column.field_index)),
                              index);
    }
  }
  if (!schema.crosses().empty()) resolve_crosses(schema);
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    const bool is_plain = has_single_keys(index) && column.type == ColumnType::kCategorical &&
                          column.boolean_spelling == nullptr && !column.has_times &&
                          !column.ignores_leading_zeros && !column.has_large_floats &&
                          column.unused_separators.empty();
    const bool has_integers = column.buckets_fractions || column.integer_bit_count > 0;
    plain_seeds_.push_back(is_plain && !has_integers ? column.seed : 0);
    integer_seeds_.push_back(is_plain && has_integers ? column.seed : 0);
  }
}

void FeatureEncoder::resolve_crosses(const pb::InputSchema& schema) {
  auto field_indexes = map_field_indexes(schema);
  for (const pb::ColumnCross& names : schema.crosses()) {
    Cross cross = {{}, field_indexes[describe_cross(names)]};
    for (const std::string& name : names.columns()) {
      if (const auto index = find_column(name)) cross.column_indexes.push_back(*index);
    }
    if (std::ssize(cross.column_indexes) < names.columns_size()) continue;
    for (const size_t index : cross.column_indexes) is_crossed_[index] = true;
    crosses_.push_back(std::move(cross));
  }
}

std::optional<size_t> FeatureEncoder::find_column(std::string_view name) const {
  const auto entry = column_indexes_.find(convert_to_lowercase(name));
  return entry == column_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

Cell FeatureEncoder::convert_decimal(size_t column_index, const Cell& cell) const {
  const Column& column = columns_[column_index];
  const auto* text = std::get_if<std::string_view>(&cell);
  if (!has_decimal_comma_ || text == nullptr || column.type == ColumnType::kCriteoCategorical) {
    return cell;
  }
  if (column.type != ColumnType::kCategorical) {
    const std::optional<float> number = parse_number(*text);
    return number ? Cell(*number) : cell;
  }
  const Cell number = parse_double(*text).value_or(0);
  return column.buckets_fractions && reading_version_ >= 3 && is_typed_fraction(number) ? number
                                                                                        : cell;
}

void FeatureEncoder::start_row() {
  label_ = NAN;
  if (!all_labels_.empty()) [[unlikely]]
    std::ranges::fill(all_labels_, NAN);
  weight_.reset();
  for (const Cross& cross : crosses_) {
    for (const size_t index : cross.column_indexes) crossed_features_[index].clear();
  }
}

Status FeatureEncoder::add_cell(size_t column_index, const Cell& cell, BatchBuilder& builder) {
  features_.clear();
  RETURN_IF_ERROR(encode_cell(column_index, cell, features_));
  add_features(column_index, features_, builder);
  return {};
}

[[gnu::noinline]] Status FeatureEncoder::finish_row(BatchBuilder& builder) {
  if (std::isnan(label_) && all_labels_.empty()) {
    if (label_type_ != pb::LABEL_IGNORED) return make_label_error("", label_type_);
    label_ = 0;
  }
  if (!weight_ && has_weight_column_) {
    return make_number_error(*std::ranges::find(columns_, ColumnType::kWeight, &Column::type), "",
                             has_decimal_comma_);
  }
  for (const Cross& cross : crosses_) RETURN_IF_ERROR(add_cross(cross, builder));
  if (all_labels_.empty()) [[likely]] {
    builder.finish_row(label_, weight_.value_or(1));
  } else {
    all_labels_.front() = label_;
    builder.finish_row(all_labels_, weight_.value_or(1));
  }
  return {};
}

[[gnu::noinline]] bool FeatureEncoder::lacks_all_labels() const {
  return std::isnan(label_) &&
         std::ranges::all_of(all_labels_, [](float label) { return std::isnan(label); });
}

// visit_cells passes each cell to its argument until that returns false. Returns the cell count.
template <typename CellSource>
Result<size_t> FeatureEncoder::add_text_cells(CellSource visit_cells, BatchBuilder& builder) {
  // The common case uses only local variables, which stay in registers.
  const size_t column_count = columns_.size();
  const size_t seed_count = builder.includes_fields() ? 0 : column_count;
  const uint64_t* const seeds = plain_seeds_.data();
  uint64_t* next_key = builder.reserve_keys(column_count);
  size_t cell_count = 0;
  Status status;
  start_row();
  visit_cells([&](std::string_view cell) {
    const size_t index = cell_count++;
    if (index < seed_count && seeds[index] != 0 && is_plain_category(cell)) [[likely]] {
      *next_key++ = make_text_key(seeds[index], cell);
      return true;
    }
    if (index == column_count) return false;
    if (cell.empty()) return true;
    if (index < seed_count && integer_seeds_[index] != 0 && lacks_fraction_characters(cell)) {
      *next_key++ = make_text_key(integer_seeds_[index], cell);
      return true;
    }
    builder.commit_keys_through(next_key);
    const bool is_valid = add_text_cell(index, cell, builder, status);
    next_key = builder.reserve_keys(column_count);
    return is_valid;
  });
  builder.commit_keys_through(next_key);
  if (!status.ok()) return status;
  return cell_count;
}

// As add_cell, with shorter paths for the most frequent cells. Sets error if it returns false.
[[gnu::noinline]] bool FeatureEncoder::add_text_cell(size_t column_index, std::string_view cell,
                                                     BatchBuilder& builder, Status& error) {
  const Column& column = columns_[column_index];
  if (column.type == ColumnType::kLabel && (cell == "0" || cell == "1")) {
    label_ = cell.front() - '0';
  } else if (column.type == ColumnType::kCategorical && has_single_keys(column_index) &&
             !column.has_value_checks()) {
    const std::string_view text = get_category_text(column, cell, reading_version_);
    if (!text.empty()) builder.add_feature(make_category_key(column, text));
    builder.assign_field(column.field_index);
  } else if (column.type != ColumnType::kIgnored) {
    Status status = add_cell(column_index, cell, builder);
    if (!status.ok()) error = std::move(status);
  }
  return error.ok();
}

[[gnu::flatten]] Status FeatureEncoder::add_text_row(std::span<const std::string_view> cells,
                                                     BatchBuilder& builder) {
  const auto visit_cells = [&](auto visit_cell) {
    for (const std::string_view cell : cells) {
      if (!visit_cell(cell)) break;
    }
  };
  RETURN_IF_ERROR(add_text_cells(visit_cells, builder).status());
  return finish_row(builder);
}

[[gnu::flatten]] bool FeatureEncoder::add_unquoted_row(std::string_view row, char separator,
                                                       BatchBuilder& builder) {
  const auto visit_cells = [&](auto visit_cell) { visit_parts(row, separator, visit_cell); };
  const Result<size_t> cell_count = add_text_cells(visit_cells, builder);
  // The parser skips a row of empty cells, which several labels would make valid.
  const bool may_be_empty = !all_labels_.empty() && lacks_all_labels();
  if (cell_count.ok() && *cell_count == columns_.size() && !may_be_empty &&
      finish_row(builder).ok())
    return true;
  builder.discard_row();
  return false;
}

bool FeatureEncoder::has_single_keys(size_t column_index) const {
  const Column& column = columns_[column_index];
  return column.is_feature() && column.type != ColumnType::kReal && !column.is_list &&
         !is_crossed_[column_index];
}

[[gnu::flatten]] void FeatureEncoder::encode_plain_texts(size_t column_index,
                                                         std::span<const std::string_view> texts,
                                                         uint64_t* keys) const {
  const Column& column = columns_[column_index];
  if (column.type == ColumnType::kCriteoCategorical) {
    std::ranges::transform(texts, keys, load_characters);
    return convert_to_hexadecimal_keys(column.seed, {keys, texts.size()});
  }
  const uint64_t plain_seed = plain_seeds_[column_index];
  for (const std::string_view text : texts) {
    *keys++ =
        plain_seed != 0 && is_plain_category(text) ? make_text_key(plain_seed, text) : kUnknownKey;
  }
}

Status FeatureEncoder::encode_cell(size_t column_index, const Cell& cell,
                                   std::vector<Feature>& features) const {
  const Column& column = columns_[column_index];
  const auto* text = std::get_if<std::string_view>(&cell);
  if (text == nullptr) return encode_element(column_index, cell, features);
  RETURN_IF_ERROR(check_list_text(column, trim_blanks(*text), list_separator_));
  if (!column.is_list) return encode_text(column, trim_blanks(*text), features);
  return split_list(trim_blanks(*text), list_separator_, reading_version_,
                    [&](std::string_view element) {
                      return encode_text(column, trim_blanks(element), features);
                    });
}

Status FeatureEncoder::encode_element(size_t column_index, const Cell& element,
                                      std::vector<Feature>& features) const {
  const Column& column = columns_[column_index];
  const std::optional<float> number = get_number(element);
  if (number && encode_number(column, *number, features)) return {};
  if (number && column.buckets_fractions && is_typed_fraction(element) && column.is_feature()) {
    features.push_back({make_bucket_key(column.seed, *number), 1});
    return {};
  }
  if (column.integer_bit_count > 0) RETURN_IF_ERROR(check_exact_integer(column, element));
  NumberBuffer buffer;
  return encode_text(column,
                     std::visit([&](auto value) { return format_value(value, buffer); },
                                reading_version_ >= 2 ? narrow_widened_float(element) : element),
                     features);
}

void FeatureEncoder::add_features(size_t column_index, std::span<const Feature> features,
                                  BatchBuilder& builder) {
  const Column& column = columns_[column_index];
  if (column.is_feature()) {
    if (column.max_length > 0 && features.size() > column.max_length)
      features = features.last(column.max_length);
    const float factor =
        column.is_mean && !features.empty() ? 1 / static_cast<float>(features.size()) : 1;
    for (const Feature& feature : features)
      builder.add_feature(feature.key, factor * feature.value);
    builder.assign_field(column.field_index);
    if (!is_crossed_[column_index]) return;
    std::vector<Feature>& crossed_features = crossed_features_[column_index];
    crossed_features.insert(crossed_features.end(), features.begin(), features.end());
  } else if (!features.empty()) {
    const float value = features.front().value;
    if (column.type == ColumnType::kWeight) {
      weight_ = value;
    } else {
      (column.type == ColumnType::kLabel ? label_ : all_labels_[column.field_index]) = value;
    }
  }
}

// The key of every categorical value, whatever its format and type. text is not empty.
uint64_t FeatureEncoder::make_category_key(const Column& column, std::string_view text) const {
  if (column.has_times) {
    std::string buffer;
    return make_text_key(column.seed,
                         normalize_time(text, reading_version_, buffer).value_or(text));
  }
  if (column.ignores_leading_zeros) text = remove_leading_zeros(text);
  NumberBuffer buffer;
  if (column.has_large_floats) {
    const double number = parse_double(text).value_or(0);
    const auto value = exceeds_float_precision(number) ? restore_float(number) : std::nullopt;
    if (value) return make_text_key(column.seed, format_value(*value, buffer));
  }
  if (column.buckets_fractions && !lacks_fraction_characters(text)) {
    const std::optional<float> fraction = parse_fractional_number(text, has_decimal_comma_);
    if (fraction) return make_bucket_key(column.seed, *fraction);
    if (const auto number = parse_scientific_number(text); number && reading_version_ >= 2) {
      text = format_value(*number, buffer);
    } else if (const auto integer = parse_exponent_integer(text);
               integer && reading_version_ >= 3) {
      text = format_value(*integer, buffer);
    }
  }
  if (reading_version_ >= 3 && may_have_signed_exponent(text)) {
    return make_text_key(column.seed, expand_exponent(text));
  }
  return make_text_key(column.seed, text);
}

Status FeatureEncoder::encode_text(const Column& column, std::string_view text,
                                   std::vector<Feature>& features) const {
  if (text.empty()) return {};
  switch (column.type) {
    case ColumnType::kIgnored:
      return {};
    case ColumnType::kCategorical:
      if (column.integer_bit_count > 0) RETURN_IF_ERROR(check_exact_integer(column, text));
      text = get_category_text(column, text, reading_version_);
      if (text.empty()) return {};
      features.push_back({make_category_key(column, text), 1});
      return {};
    case ColumnType::kCriteoCategorical:
      if (reading_version_ >= 3 && normalize_category(text, reading_version_).empty()) return {};
      features.push_back({make_criteo_categorical_key(column.seed, text), 1});
      return {};
    default:
      return encode_number_text(column, text, features);
  }
}

Status FeatureEncoder::encode_number_text(const Column& column, std::string_view text,
                                          std::vector<Feature>& features) const {
  const std::optional<float> number = parse_cell_number(text, has_decimal_comma_);
  if (number && encode_number(column, *number, features)) return {};
  if (column.is_label()) return encode_label_text(column, text, features);
  if (column.type != ColumnType::kWeight && is_missing_number(text)) return {};
  if (!column.is_inferred || !is_placeholder(text)) {
    return make_number_error(column, text, has_decimal_comma_);
  }
  features.push_back({make_text_key(column.seed, text), 1});
  return {};
}

Status FeatureEncoder::encode_label_text(const Column& column, std::string_view text,
                                         std::vector<Feature>& features) const {
  if (!all_labels_.empty() && is_missing_label(text)) return {};
  const Result<float> label = parse_label(text, label_type_);
  if (label.ok()) features.push_back({0, *label});
  if (label.ok() || all_labels_.empty()) return label.status();
  return make_error(ErrorCode::kInvalidArgument, "column {}: {}", quote_text(column.name),
                    label.status().message());
}

// Returns false if column does not take number.
bool FeatureEncoder::encode_number(const Column& column, float number,
                                   std::vector<Feature>& features) const {
  const float max_value =
      reading_version_ == 0 ? std::numeric_limits<float>::max() : kMaxFeatureValue;
  std::optional<Feature> feature;
  if (column.type == ColumnType::kCriteoInteger) {
    feature = {make_field_key(column.seed, get_number_bucket(number)), 1};
  } else if (column.type == ColumnType::kNumeric) {
    feature = {make_bucket_key(column.seed, number, column.bucket_shift), 1};
  } else if (column.type == ColumnType::kReal && std::abs(number) <= max_value) {
    feature = {make_hashed_key(column.seed), number};
  } else if (column.type == ColumnType::kWeight && number >= 0 && number <= kMaxFeatureValue) {
    feature = {0, number};
  } else if (column.is_label()) {
    if (const auto label = convert_label(number, label_type_)) feature = {0, *label};
  }
  if (feature) features.push_back(*feature);
  return feature.has_value();
}

// The key is symmetric in the columns, so their order in the option does not matter.
Status FeatureEncoder::add_cross(const Cross& cross, BatchBuilder& builder) {
  combinations_.assign(1, {0, 1});
  for (const size_t index : cross.column_indexes) {
    const std::vector<Feature>& factors = crossed_features_[index];
    if (combinations_.size() * factors.size() > kMaxCrossFeatureCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the cross with column {} has {} combinations; expected at most {}",
                        quote_text(columns_[index].name), combinations_.size() * factors.size(),
                        kMaxCrossFeatureCount);
    }
    // Columns of one table have the same keys, but not in a cross.
    const Column& column = columns_[index];
    const uint64_t salt =
        column.table.empty() ? 0 : base::hash_bytes(convert_to_lowercase(column.name));
    features_.clear();
    for (const Feature& combination : combinations_) {
      for (const Feature& factor : factors) {
        const float value = combination.value * factor.value;
        if (std::abs(value) > kMaxFeatureValue) {
          return make_error(
              ErrorCode::kInvalidArgument,
              "the cross with column {} has the value {}; the largest magnitude is {}",
              quote_text(columns_[index].name), value, kMaxFeatureValue);
        }
        features_.push_back({combination.key + base::mix64(factor.key ^ salt), value});
      }
    }
    combinations_.swap(features_);
  }
  for (const Feature& combination : combinations_) {
    builder.add_feature(make_hashed_key(base::mix64(combination.key)), combination.value);
  }
  builder.assign_field(cross.field_index);
  return {};
}

std::string format_cell(const Cell& cell) {
  NumberBuffer buffer;
  return std::string(std::visit([&](auto value) { return format_value(value, buffer); }, cell));
}

}  // namespace spotps::data
