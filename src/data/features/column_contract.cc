#include "data/features/column_contract.h"

#include <absl/algorithm/container.h>

#include <bit>
#include <charconv>

#include "data/features/column_inheritance.h"
#include "data/features/duration_units.h"
#include "data/features/feature_encoder.h"
#include "data/features/field_coverage.h"
#include "data/features/value_changes.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

// A sparser column may well be null throughout one file.
constexpr float kMinDenseFraction = 0.5F;
constexpr std::string_view kCustomarySeparators = "|,; \t\x02";

// Returns 0 unless every cell with a digit is a number.
uint32_t count_significant_bits(std::span<const std::string> cells) {
  uint32_t bit_count = 0;
  for (const std::string& cell : cells) {
    const char* const end = cell.data() + cell.size();
    uint64_t number = 0;
    if (std::from_chars(cell.data() + cell.starts_with('-'), end, number).ptr != end) {
      if (contains_digit(cell) && !parse_number(cell)) return 0;
    } else if (number != 0) {
      bit_count = std::max<uint32_t>(bit_count, std::bit_width(number >> std::countr_zero(number)));
    }
  }
  return bit_count;
}

// Whether a file or an earlier input has stored large numbers as floats, and every large number of
// sample may be a float's text.
bool has_large_floats(const ColumnSample& sample, bool had_large_floats) {
  bool has_floats = had_large_floats;
  sample.visit_files([&](const SampledFile& file, std::span<const std::string> cells) {
    has_floats |= file.kind == StoredKind::kFloat && absl::c_any_of(cells, [](const auto& cell) {
                    return exceeds_float_precision(parse_double(cell).value_or(0));
                  });
  });
  return has_floats && absl::c_all_of(sample.cells, [](const std::string& cell) {
           const double number = parse_double(cell).value_or(0);
           return !exceeds_float_precision(number) || restore_float(number);
         });
}

// Whether cells may all be the texts of floats, and one is not the float's exact value.
bool has_float_texts(std::span<const std::string> cells) {
  bool is_inexact = false;
  for (const std::string& cell : cells) {
    const std::optional<double> number = contains_digit(cell) ? parse_double(cell) : 0;
    if (number && !exceeds_float_precision(*number)) continue;
    const std::optional<float> value = number ? restore_float(*number) : std::nullopt;
    if (!value) return false;
    is_inexact |= *value != *number;
  }
  return is_inexact;
}

// Divides the customary separators by whether an element of a stored list contains them.
void add_list_separators(const ColumnSample& sample, pb::ColumnProfile& profile) {
  if (!sample.is_list()) return;
  for (const char separator : kCustomarySeparators) {
    bool is_contained = false;
    sample.visit_files([&](const SampledFile& file, std::span<const std::string> cells) {
      is_contained |= file.is_list() && absl::c_any_of(cells, [&](const std::string& cell) {
                        return absl::StrContains(cell, separator);
                      });
    });
    (is_contained ? profile.mutable_contained_separators() : profile.mutable_unused_separators())
        ->push_back(separator);
  }
}

// Returns the customary separators that no element of a list in text contains, or "" unless some
// cell is split.
std::string find_absent_separators(const Column& column, const pb::InputSchema& schema,
                                   const ColumnSample& sample) {
  const char list_separator = get_list_separator(schema);
  std::string separators(kCustomarySeparators);
  bool has_split_cell = false;
  const auto visit_element = [&](std::string_view element) {
    element = trim_blanks(element);
    std::erase_if(separators,
                  [&](char separator) { return element.find(separator) != element.npos; });
    return Status();
  };
  for (const std::string& cell : sample.cells) {
    has_split_cell |= is_split_list(column, cell, list_separator);
    // Reading the rows reports a malformed cell.
    static_cast<void>(split_list(cell, list_separator, schema.reading_version(), visit_element));
  }
  return has_split_cell ? separators : "";
}

// A night whose text shows no list syntax keeps what is known of it, unless it contradicts that.
void inherit_list_separators(const pb::ColumnProfile& previous_profile, const ColumnSample& sample,
                             pb::InputSchema& schema) {
  std::string separators = previous_profile.absent_separators();
  if (separators.empty()) separators = previous_profile.unused_separators();
  std::erase_if(separators, [&](char separator) {
    return absl::c_any_of(
        sample.cells, [&](const std::string& cell) { return absl::StrContains(cell, separator); });
  });
  if (separators.empty() || sample.is_list()) return;
  pb::ColumnProfile& profile = find_or_add_profile(previous_profile.name(), schema);
  if (profile.absent_separators().empty()) profile.set_absent_separators(separators);
}

// Whether the encoders give other features to some cell. A malformed cell has none.
bool have_other_keys(const FeatureEncoder& encoder, const FeatureEncoder& other_encoder,
                     size_t column_index, std::span<const std::string> cells) {
  std::vector<Feature> features;
  std::vector<Feature> other_features;
  return absl::c_any_of(cells, [&](const std::string& cell) {
    features.clear();
    other_features.clear();
    static_cast<void>(encoder.encode_cell(column_index, cell, features));
    static_cast<void>(other_encoder.encode_cell(column_index, cell, other_features));
    return features != other_features;
  });
}

Status check_sampled_cell(const Column& column, char list_separator, StoredKind kind,
                          const std::string& cell) {
  if (kind == StoredKind::kFloat)
    return check_exact_integer(column, parse_number(cell).value_or(0));
  if (kind == StoredKind::kDouble)
    return check_exact_integer(column, parse_double(cell).value_or(0));
  if (kind != StoredKind::kScalar) return {};
  RETURN_IF_ERROR(check_list_text(column, cell, list_separator));
  return check_exact_integer(column, cell);
}

// "video games" is one element only if another of the file's cells shows its list syntax.
Status check_joined_cells(Column column, const pb::ColumnProfile& profile, char list_separator,
                          std::span<const std::string> cells) {
  column.unused_separators = profile.contained_separators() + profile.absent_separators();
  Status status;
  for (const std::string& cell : cells) {
    if (is_split_list(column, cell, list_separator)) return {};
    if (status.ok()) status = check_list_text(column, cell, list_separator);
  }
  return status;
}

}  // namespace

Status check_joined_lists(const pb::InputSchema& schema, const TableSample& sample) {
  const FeatureEncoder encoder(schema);
  Status error;
  for (const pb::ColumnProfile& profile : schema.profiles()) {
    const auto entry = sample.find(convert_to_lowercase(profile.name()));
    const std::optional<size_t> index = encoder.find_column(profile.name());
    if (entry == sample.end() || !index) continue;
    if (profile.contained_separators().empty() && profile.absent_separators().empty()) continue;
    entry->second.visit_files([&](const SampledFile& file, std::span<const std::string> cells) {
      if (!error.ok() || file.kind != StoredKind::kScalar) return;
      const Status status = check_joined_cells(encoder.get_columns()[*index], profile,
                                               get_list_separator(schema), cells);
      if (!status.ok())
        error = make_error(status.code(), "{}: {}", file.location, status.message());
    });
  }
  return error;
}

Status check_column_profiles(const pb::InputSchema& schema, const TableSample& sample) {
  Status error;
  for (const Column& column : make_feature_columns(schema)) {
    const auto entry = sample.find(convert_to_lowercase(column.name));
    if (entry == sample.end() || !column.has_value_checks()) continue;
    entry->second.visit_files([&](const SampledFile& file, std::span<const std::string> cells) {
      for (size_t index = 0; index < cells.size() && error.ok(); ++index) {
        const Status status =
            check_sampled_cell(column, get_list_separator(schema), file.kind, cells[index]);
        if (!status.ok())
          error = make_error(status.code(), "{}: {}", file.location, status.message());
      }
    });
  }
  return error.ok() ? check_joined_lists(schema, sample) : error;
}

void update_column_profiles(const TableSample& sample, pb::InputSchema& schema) {
  const pb::InputSchema previous_schema = schema;
  schema.clear_profiles();
  pb::InputSchema version_1_schema = schema;
  version_1_schema.set_reading_version(std::min(schema.reading_version(), 1U));
  pb::InputSchema version_2_schema = schema;
  version_2_schema.set_reading_version(std::min(schema.reading_version(), 2U));
  const FeatureEncoder encoder(schema);
  const FeatureEncoder version_1_encoder(version_1_schema);
  const FeatureEncoder version_2_encoder(version_2_schema);
  const NameSet changed_names(schema.changed_columns());
  const std::vector<Column> previous_columns = make_feature_columns(previous_schema);
  for (size_t index = 0; index < encoder.get_columns().size(); ++index) {
    const Column& column = encoder.get_columns()[index];
    auto entry = sample.find(convert_to_lowercase(column.name));
    if (entry == sample.end() && schema.format() == pb::FORMAT_CRITEO &&
        schema.feature_columns_size() == kCriteoFieldCount) {
      entry = sample.find(convert_to_lowercase(schema.feature_columns(column.field_index)));
    }
    if (entry == sample.end()) continue;
    const std::vector<std::string>& cells = entry->second.cells;
    pb::ColumnProfile profile;
    profile.set_duration_unit_ns(entry->second.duration_unit_ns);
    profile.set_has_version_2_keys(have_other_keys(encoder, version_1_encoder, index, cells));
    profile.set_has_version_3_keys(have_other_keys(encoder, version_2_encoder, index, cells));
    const bool is_categorical = column.type == ColumnType::kCategorical;
    const bool had_large_floats = previous_columns[index].has_large_floats;
    profile.set_has_large_floats(is_categorical && schema.reading_version() >= 3 &&
                                 ((had_large_floats && schema.is_declared()) ||
                                  has_large_floats(entry->second, had_large_floats)));
    if (is_categorical && !changed_names.contains(column.name)) {
      if (!profile.has_large_floats()) {
        constexpr uint32_t kFloatBitCount = std::numeric_limits<float>::digits;
        profile.set_has_float_texts(schema.reading_version() >= 3 && has_float_texts(cells));
        const uint32_t bit_count = std::max(count_significant_bits(cells),
                                            profile.has_float_texts() ? kFloatBitCount + 1 : 0);
        if (bit_count > kFloatBitCount) profile.set_integer_bit_count(bit_count);
      }
      add_list_separators(entry->second, profile);
      if (column.is_list && !entry->second.is_list())
        profile.set_absent_separators(find_absent_separators(column, schema, entry->second));
    }
    if (profile.ByteSizeLong() == 0) continue;
    profile.set_name(column.name);
    *schema.add_profiles() = std::move(profile);
  }
  for (pb::ColumnProfile profile : previous_schema.profiles()) {
    const auto entry = sample.find(convert_to_lowercase(profile.name()));
    inherit_list_separators(profile, entry == sample.end() ? ColumnSample() : entry->second,
                            schema);
    profile.clear_absent_separators();
    // Only values replace what is known of the numbers. The model keeps its earlier keys anyway.
    if (entry != sample.end() && !entry->second.cells.empty()) {
      if (!profile.has_version_2_keys() && !profile.has_version_3_keys()) continue;
      profile.clear_has_large_floats();
      profile.clear_has_float_texts();
      profile.clear_integer_bit_count();
    }
    if (schema.format() == pb::FORMAT_CSV) merge_column_profile(profile, schema);
  }
  inherit_duration_units(previous_schema, schema);
}

Status check_empty_columns(const std::map<std::string, std::string>& locations_by_column,
                           InputOptions& options) {
  if (options.is_scoring) return {};
  pb::InputSchema& schema = options.schema;
  const pb::InputSchema model_schema = options.model_schema.value_or(pb::InputSchema());
  const FilledFractions model_fractions(model_schema);
  NameSet exempt_names(model_schema.partly_empty_columns());
  exempt_names.insert_all(schema.changed_columns());
  const FeatureEncoder encoder(schema);
  schema.clear_partly_empty_columns();
  for (const auto& [name, location] : locations_by_column) {
    const std::optional<size_t> index = encoder.find_column(name);
    if (!index) continue;
    schema.add_partly_empty_columns(name);
    const float fraction = model_fractions.get_fraction(encoder.get_columns()[*index].name);
    if (fraction < kMinDenseFraction || exempt_names.contains(name)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: column {} is null in every row, and had a value in {:.0f}% of the rows "
                      "that the model was last trained on; {}",
                      location, quote_text(name), 100 * fraction,
                      describe_change_options(name, schema.format()));
  }
  return {};
}

}  // namespace spotps::data
