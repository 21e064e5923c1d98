#include "models/serving/named_row_encoder.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <array>
#include <charconv>
#include <cmath>

#include "data/features/text_key.h"
#include "data/features/value_changes.h"
#include "data/text/tokens.h"
#include "models/workload.h"

namespace spotps::models {
namespace {

Status add_indexed_feature(uint64_t index, const NamedRowEncoder::Cell& cell,
                           data::BatchBuilder& builder) {
  if (index == kInterceptKey) {
    return make_error(ErrorCode::kInvalidArgument, "index {} is reserved for the intercept",
                      cell.column);
  }
  const std::string text = cell.elements.empty() ? data::format_cell(cell.value) : "[...]";
  if (text.empty() || data::is_missing_number(text)) return {};
  const std::optional<float> value = data::parse_number(text);
  if (!value || std::abs(*value) > data::kMaxFeatureValue) {
    return make_error(ErrorCode::kInvalidArgument,
                      "index {} has the value {}; expected a number of magnitude at most {}",
                      cell.column, data::quote_text(text), data::kMaxFeatureValue);
  }
  builder.add_feature(index, *value);
  return {};
}

// For a model that needs the fields of libffm.
Status add_libffm_feature(const NamedRowEncoder::Cell& cell, data::BatchBuilder& builder) {
  const size_t colon_index = cell.column.find(':');
  const auto field = data::parse_feature_index(cell.column.substr(0, colon_index));
  const auto index = data::parse_feature_index(cell.column.substr(colon_index + 1));
  if (colon_index == std::string_view::npos || !index || !field || *field > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "column is {}; a dcn model of libffm input expects FIELD:INDEX",
                      data::quote_text(cell.column));
  }
  RETURN_IF_ERROR(add_indexed_feature(*index, cell, builder));
  builder.assign_field(*field);
  return {};
}

// Reading version 0 does not list the columns that only later training files had.
void add_unlisted_category(const NamedRowEncoder::Cell& cell, data::BatchBuilder& builder) {
  const std::string text = data::format_cell(cell.value);
  if (text.empty()) return;
  builder.add_feature(data::make_text_key(base::hash_bytes(data::convert_to_lowercase(cell.column)),
                                          data::normalize_category(text, 0)));
}

// Returns a value of cell as Parquet's reader gives it before reading version 3: "1-01-01" for the
// date 0001-01-01, and "0.E-18" for the decimal 0E-18. The result may view buffer.
data::Cell restore_former_parquet_text(const NamedRowEncoder::Cell& cell, const data::Cell& value,
                                       std::string& buffer) {
  constexpr size_t kYearSize = 4;
  const auto* const text = std::get_if<std::string_view>(&value);
  if (text == nullptr) return value;
  if (cell.is_time && text->find('-') == kYearSize) {
    return text->substr(std::min(text->find_first_not_of('0'), kYearSize - 1));
  }
  const size_t exponent_index = text->starts_with('-') ? 2 : 1;
  if (!cell.is_decimal || text->find('E') != exponent_index) return value;
  return std::string_view(buffer.assign(*text).insert(exponent_index, "."));
}

// Returns the texts of a small or a large number with and without an exponent.
std::vector<std::string> list_number_spellings(double number) {
  const bool is_large = std::abs(number) >= 1e16;
  if (number == 0 || !std::isfinite(number) || (std::abs(number) >= 1e-3 && !is_large)) return {};
  std::vector<std::string> texts;
  const auto add_text = [&](auto value, std::chars_format format) {
    std::array<char, 32> buffer;
    const auto [end, error] = std::to_chars(buffer.begin(), buffer.end(), value, format);
    if (error == std::errc()) texts.emplace_back(buffer.data(), end);
  };
  add_text(number, std::chars_format::fixed);
  add_text(number, std::chars_format::scientific);
  if (is_large && static_cast<float>(number) == number)
    add_text(static_cast<float>(number), std::chars_format::scientific);
  return texts;
}

// Returns the texts of a normalized time with its trailing zeros.
std::vector<std::string> list_time_spellings(std::string_view time) {
  std::string text(time);
  if (time.find(':') == std::string_view::npos) text += " 00:00:00";
  std::vector<std::string> texts = {text};
  if (time.find('.') == std::string_view::npos) text += '.';
  for (const size_t digit_count : {3, 6, 9}) {
    const size_t size = text.find('.') + 1 + digit_count;
    if (size > text.size()) texts.push_back(text.append(size - text.size(), '0'));
  }
  return texts;
}

// pandas and Polars give a Parquet UUID as its 16 bytes.
std::vector<std::string> list_uuid_spellings(std::string_view bytes) {
  if (bytes.size() != 16) return {};
  std::string text = absl::BytesToHexString({bytes.data(), bytes.size()});
  for (const size_t index : {8, 13, 18, 23}) text.insert(index, "-");
  return {text};
}

// Returns the texts that a typed value of cell may have had in the training input.
std::vector<std::string> list_spellings(const NamedRowEncoder::Cell& cell,
                                        const data::Cell& value) {
  if (const auto* number = std::get_if<double>(&value)) return list_number_spellings(*number);
  if (const auto* number = std::get_if<float>(&value)) return list_number_spellings(*number);
  const auto* const text = std::get_if<std::string_view>(&value);
  if (text == nullptr) return {};
  if (cell.is_decimal) return list_number_spellings(data::parse_double(*text).value_or(0));
  return cell.is_time ? list_time_spellings(*text) : list_uuid_spellings(*text);
}

bool is_null(const NamedRowEncoder::Cell& cell) {
  return cell.elements.empty() && std::holds_alternative<std::monostate>(cell.value);
}

bool is_struct_member(std::string_view column_name, std::string_view struct_name) {
  return column_name.size() > struct_name.size() && column_name[struct_name.size()] == '.' &&
         data::equals_ignoring_case(column_name.substr(0, struct_name.size()), struct_name);
}

// Without a list separator, a single text may be one element of a stored list, or several. A model
// of release 0.4.0, which has element_hashes, keeps reading it as one.
pb::InputSchema forbid_contained_separators(pb::InputSchema schema) {
  for (pb::ColumnProfile& profile : *schema.mutable_profiles()) {
    if (profile.element_hashes().empty() && schema.list_separator().empty()) {
      profile.mutable_unused_separators()->append(profile.contained_separators());
    }
  }
  return schema;
}

}  // namespace

NamedRowEncoder::NamedRowEncoder(const pb::InputSchema& schema,
                                 std::function<bool(uint64_t)> has_key)
    : encoder_(forbid_contained_separators(schema)),
      format_(schema.format()),
      is_version_0_csv_(format_ == pb::FORMAT_CSV && schema.reading_version() == 0),
      has_key_(std::move(has_key)),
      unused_names_(schema.ignored_columns()) {
  for (const std::string& name : {schema.label_column(), schema.weight_column(), {}})
    unused_names_.insert(name);
  unused_names_.insert_all(schema.unused_columns());
  unused_names_.insert_all(schema.further_label_columns());
  absent_separators_.resize(encoder_.get_columns().size());
  for (const pb::ColumnProfile& profile : schema.profiles()) {
    if (const std::optional<size_t> index = encoder_.find_column(profile.name()))
      absent_separators_[*index] = profile.absent_separators();
  }
  list_separator_ = data::get_list_separator(schema);
  const bool has_criteo_names = format_ == pb::FORMAT_CRITEO && !schema.feature_columns().empty();
  if (has_criteo_names) {
    column_names_.assign(schema.feature_columns().begin(), schema.feature_columns().end());
    return;
  }
  for (const data::Column& column : encoder_.get_columns()) column_names_.push_back(column.name);
}

std::chrono::nanoseconds NamedRowEncoder::get_duration_unit(std::string_view column_name) const {
  const std::optional<size_t> index = encoder_.find_column(column_name);
  return std::chrono::nanoseconds(index ? encoder_.get_columns()[*index].duration_unit_ns : 0);
}

Status NamedRowEncoder::add_row(std::span<const Cell> row, data::BatchBuilder& builder) {
  // Synthetic data has the same keys as Criteo and as LIBSVM.
  const bool accepts_indexes = format_ != pb::FORMAT_CRITEO && format_ != pb::FORMAT_CSV;
  std::string_view unknown_name;
  encoder_.start_row();
  for (size_t cell_index = 0; cell_index < row.size(); ++cell_index) {
    const Cell& cell = row[cell_index];
    if (format_ == pb::FORMAT_LIBSVM && builder.includes_fields()) {
      RETURN_IF_ERROR(add_libffm_feature(cell, builder));
    } else if (const auto index =
                   accepts_indexes ? data::parse_feature_index(cell.column) : std::nullopt) {
      RETURN_IF_ERROR(add_indexed_feature(*index, cell, builder));
    } else if (const ResolvedName& name = resolve_name(cell_index, cell.column);
               name.column_index) {
      RETURN_IF_ERROR(add_column_cell(*name.column_index, cell, builder));
    } else if (!name.is_known && (name.member_indexes.empty() || !is_null(cell))) {
      unknown_name = cell.column;
      if (is_version_0_csv_) add_unlisted_category(cell, builder);
    }
  }
  if (!unknown_name.empty()) RETURN_IF_ERROR(check_no_column_is_omitted(row, unknown_name));
  return encoder_.finish_row(builder);
}

const NamedRowEncoder::ResolvedName& NamedRowEncoder::resolve_name(size_t cell_index,
                                                                   std::string_view name) {
  if (cell_index >= previous_names_.size()) previous_names_.resize(cell_index + 1);
  ResolvedName& resolved = previous_names_[cell_index];
  if (resolved.name == name) return resolved;
  resolved.name = name;
  resolved.column_index = encoder_.find_column(name);
  resolved.member_indexes.clear();
  for (size_t index = 0; index < column_names_.size() && !resolved.column_index; ++index) {
    if (is_struct_member(column_names_[index], name)) resolved.member_indexes.push_back(index);
  }
  resolved.is_known = resolved.column_index || unused_names_.contains(name) ||
                      unused_names_.contains(name.substr(0, name.find('.', 1))) ||
                      data::is_customary_label_name(name);
  return resolved;
}

bool NamedRowEncoder::has_feature(size_t column_index, const data::Cell& value) const {
  std::vector<data::Feature> features;
  return encoder_.encode_element(column_index, value, features).ok() && !features.empty() &&
         has_key_(features.front().key);
}

// Text with a separator that no training element had is one new element, or a joined list. Both
// give the same prediction unless the model has one of the parts.
Status NamedRowEncoder::check_is_not_joined_list(size_t column_index,
                                                 const data::Cell& value) const {
  const auto* const text = std::get_if<std::string_view>(&value);
  if (text == nullptr) return {};
  const data::Column& column = encoder_.get_columns()[column_index];
  for (const char separator : absent_separators_[column_index]) {
    if (text->find(separator) == text->npos || has_feature(column_index, value)) continue;
    const absl::string_view joined_text(text->data(), text->size());
    for (const absl::string_view part : absl::StrSplit(joined_text, separator)) {
      if (!has_feature(column_index, data::trim_blanks({part.data(), part.size()}))) continue;
      data::Column split_column = column;
      split_column.unused_separators = separator;
      return data::check_list_text(split_column, *text, list_separator_);
    }
  }
  return {};
}

// Returns a text of value whose key the model has, if it lacks that of value.
std::optional<std::string> NamedRowEncoder::find_known_spelling(size_t column_index,
                                                                const Cell& cell,
                                                                const data::Cell& value) const {
  const data::Column& column = encoder_.get_columns()[column_index];
  if (column.type != data::ColumnType::kCategorical) return std::nullopt;
  const std::vector<std::string> texts = list_spellings(cell, value);
  std::vector<data::Feature> features;
  // An invalid value keeps its error.
  if (texts.empty() || !encoder_.encode_element(column_index, value, features).ok() ||
      features.empty() || has_key_(features.front().key)) {
    return std::nullopt;
  }
  for (const std::string& text : texts) {
    if (has_feature(column_index, std::string_view(text))) return text;
  }
  return std::nullopt;
}

Status NamedRowEncoder::add_column_cell(size_t column_index, const Cell& cell,
                                        data::BatchBuilder& builder) {
  if (is_version_0_csv_ && std::holds_alternative<bool>(cell.value)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "column {} is a boolean; a model of reading version 0 expects the text that "
                      "its training input had",
                      data::quote_text(cell.column));
  }
  std::string buffer;
  const auto convert_value = [&](data::Cell value) {
    // Only its keys show whether such a model was trained on Parquet or on CSV.
    if (encoder_.get_reading_version() < 3 && (cell.is_time || cell.is_decimal)) {
      const data::Cell former_value = restore_former_parquet_text(cell, value, buffer);
      if (former_value != value && has_feature(column_index, former_value)) value = former_value;
    }
    if (cell.is_decimal) value = encoder_.convert_decimal(column_index, value);
    if (auto text = find_known_spelling(column_index, cell, value))
      value = std::string_view(buffer = *std::move(text));
    return value;
  };
  const data::Column& column = encoder_.get_columns()[column_index];
  if (column.is_scalar && cell.elements.size() > 1) return data::make_several_values_error(column);
  features_.clear();
  for (const data::Cell& element : cell.elements) {
    RETURN_IF_ERROR(encoder_.encode_element(column_index, convert_value(element), features_));
  }
  const data::Cell value = convert_value(cell.value);
  RETURN_IF_ERROR(check_is_not_joined_list(column_index, value));
  Status status = encoder_.encode_cell(column_index, value, features_);
  // Text that may be a joined list is one element if the model was trained on that element.
  if (!status.ok() && !column.unused_separators.empty() &&
      std::holds_alternative<std::string_view>(value) && has_feature(column_index, value)) {
    status = encoder_.encode_element(column_index, value, features_);
  }
  if (status.ok()) encoder_.add_features(column_index, features_, builder);
  return status;
}

Status NamedRowEncoder::check_no_column_is_omitted(std::span<const Cell> row,
                                                   std::string_view unknown_name) const {
  if (format_ == pb::FORMAT_LIBSVM) {
    return make_error(ErrorCode::kInvalidArgument,
                      "column is {}; a model of LIBSVM input expects a 64-bit integer index",
                      data::quote_text(unknown_name));
  }
  const std::vector<data::Column>& columns = encoder_.get_columns();
  std::vector<bool> is_present(columns.size());
  for (size_t index = 0; index < std::min(row.size(), previous_names_.size()); ++index) {
    const ResolvedName& resolved = previous_names_[index];
    if (resolved.name != row[index].column) continue;
    if (resolved.column_index) is_present[*resolved.column_index] = true;
    if (!is_null(row[index])) continue;
    for (const size_t member_index : resolved.member_indexes) is_present[member_index] = true;
  }
  const auto omitted = std::ranges::find(is_present, false);
  if (omitted == is_present.end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the model has no column {}, and its column {} is missing; correct the name, "
                    "or pass a null value",
                    data::quote_text(unknown_name),
                    data::quote_text(columns[omitted - is_present.begin()].name));
}

}  // namespace spotps::models
