#include "data/features/column_contract.h"

#include <absl/algorithm/container.h>

#include <bit>
#include <charconv>

#include "base/hash.h"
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
// For each column, and for all together, since a job's specification holds them.
constexpr size_t kMaxElementHashCount = 256;
constexpr size_t kMaxTotalElementHashCount = 8192;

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

// Returns "" if no file stores the column as a list.
std::string find_unused_separators(const ColumnSample& sample) {
  if (!sample.is_list()) return "";
  std::string separators(kCustomarySeparators);
  sample.visit_files([&](const SampledFile& file, std::span<const std::string> cells) {
    if (!file.is_list()) return;
    std::erase_if(separators, [&](char separator) {
      return absl::c_any_of(
          cells, [&](const std::string& cell) { return absl::StrContains(cell, separator); });
    });
  });
  return separators;
}

uint32_t hash_element(std::string_view element) {
  return static_cast<uint32_t>(base::hash_bytes(trim_blanks(element)));
}

// Whether text has several parts between separators, and the ascending element_hashes have each.
bool joins_known_elements(std::string_view text, char separator,
                          std::span<const uint32_t> element_hashes) {
  if (text.find(separator) == std::string_view::npos) return false;
  for (size_t begin = 0, end = 0; begin <= text.size(); begin = end + 1) {
    end = std::min(text.find(separator, begin), text.size());
    if (!std::ranges::binary_search(element_hashes, hash_element(text.substr(begin, end - begin))))
      return false;
  }
  return true;
}

// Returns the ascending hashes of up to max_count of the most frequent elements.
std::vector<uint32_t> hash_frequent_elements(std::span<const std::string_view> elements,
                                             size_t max_count) {
  absl::flat_hash_map<uint32_t, size_t> counts;
  for (const std::string_view element : elements) ++counts[hash_element(element)];
  std::vector<std::pair<size_t, uint32_t>> ranking;
  ranking.reserve(counts.size());
  for (const auto& [hash, count] : counts) ranking.emplace_back(count, hash);
  absl::c_sort(ranking, std::greater());
  std::vector<uint32_t> hashes(std::min(ranking.size(), max_count));
  for (size_t index = 0; index < hashes.size(); ++index) hashes[index] = ranking[index].second;
  absl::c_sort(hashes);
  return hashes;
}

// A separator that elements contain shows joined text only between known elements.
void add_contained_separators(const ColumnSample& sample, size_t max_hash_count,
                              pb::ColumnProfile& profile) {
  if (profile.unused_separators() == kCustomarySeparators) return;
  std::vector<std::string_view> elements;
  sample.visit_files([&](const SampledFile& file, std::span<const std::string> cells) {
    if (file.is_list()) elements.insert(elements.end(), cells.begin(), cells.end());
  });
  const std::vector<uint32_t> hashes = hash_frequent_elements(elements, max_hash_count);
  if (hashes.empty()) return;
  for (const char separator : kCustomarySeparators) {
    const auto is_compound = [&](std::string_view element) {
      return joins_known_elements(element, separator, hashes);
    };
    if (!absl::StrContains(profile.unused_separators(), separator) &&
        absl::c_none_of(elements, is_compound)) {
      profile.mutable_contained_separators()->push_back(separator);
    }
  }
  if (!profile.contained_separators().empty())
    profile.mutable_element_hashes()->Assign(hashes.begin(), hashes.end());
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

// A single cell, such as "video games", may be a new element. cells are from one file.
Status check_joined_cells(const Column& column, const pb::ColumnProfile& profile,
                          char list_separator, std::span<const std::string> cells) {
  constexpr double kMinJoinedFraction = 0.05;
  if (absl::c_any_of(cells, [&](const std::string& cell) {
        return is_split_list(column, cell, list_separator);
      })) {
    return {};
  }
  const std::span<const uint32_t> hashes(profile.element_hashes().data(),
                                         profile.element_hashes_size());
  for (const char separator : profile.contained_separators()) {
    const auto is_joined = [&](const std::string& cell) {
      return joins_known_elements(cell, separator, hashes);
    };
    if (absl::c_count_if(cells, is_joined) > std::max(1.0, kMinJoinedFraction * cells.size())) {
      return make_joined_list_error(column, *absl::c_find_if(cells, is_joined), separator);
    }
  }
  return {};
}

}  // namespace

Status check_joined_lists(const pb::InputSchema& schema, const TableSample& sample) {
  const FeatureEncoder encoder(schema);
  Status error;
  for (const pb::ColumnProfile& profile : schema.profiles()) {
    const auto entry = sample.find(convert_to_lowercase(profile.name()));
    const std::optional<size_t> index = encoder.find_column(profile.name());
    if (entry == sample.end() || !index || profile.contained_separators().empty()) continue;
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
  const size_t list_count =
      absl::c_count_if(sample, [](const auto& entry) { return entry.second.is_list(); });
  const size_t max_hash_count =
      std::min(kMaxElementHashCount, kMaxTotalElementHashCount / (list_count + 1));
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
    profile.set_has_large_floats(
        column.type == ColumnType::kCategorical && schema.reading_version() >= 3 &&
        has_large_floats(entry->second, previous_columns[index].has_large_floats));
    if (column.type == ColumnType::kCategorical && !changed_names.contains(column.name)) {
      const uint32_t bit_count = profile.has_large_floats() ? 0 : count_significant_bits(cells);
      if (bit_count > std::numeric_limits<float>::digits) profile.set_integer_bit_count(bit_count);
      profile.set_unused_separators(find_unused_separators(entry->second));
      add_contained_separators(entry->second, max_hash_count, profile);
    }
    if (profile.ByteSizeLong() == 0) continue;
    profile.set_name(column.name);
    *schema.add_profiles() = std::move(profile);
  }
  for (pb::ColumnProfile profile : previous_schema.profiles()) {
    const auto entry = sample.find(convert_to_lowercase(profile.name()));
    // Only values replace what is known of the numbers. The model keeps its earlier keys anyway.
    if (entry != sample.end() && !entry->second.cells.empty()) {
      if (!profile.has_version_2_keys() && !profile.has_version_3_keys()) continue;
      profile.clear_has_large_floats();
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
