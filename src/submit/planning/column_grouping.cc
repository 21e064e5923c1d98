#include "submit/planning/column_grouping.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <vector>

#include "data/features/columns.h"
#include "models/input_sample.h"
#include "submit/job_errors.h"
#include "submit/planning/group_drift.h"

namespace spotps::submit {
namespace {

constexpr size_t kProbeCount = FieldSample::kProbeCount;

absl::flat_hash_map<uint32_t, double> count_values(const FieldValues& values) {
  absl::flat_hash_map<uint32_t, double> counts;
  for (const uint32_t value : values) ++counts[value];
  return counts;
}

// Returns the number of rows that would differ from another one in a random order.
double count_random_mismatches(const FieldValues& values) {
  const auto row_count = static_cast<double>(values.size());
  double mismatch_count = 0;
  for (const auto& [value, count] : count_values(values)) {
    mismatch_count += count * (1 - count / row_count);
  }
  return mismatch_count;
}

// Returns whether adjacent rows nearly always have one value, and rows at the distance often do.
bool has_groups(const FieldValues& values, size_t distance) {
  constexpr double kMaxAdjacentRatio = 0.1;
  constexpr double kMaxDistantRatio = 0.75;
  constexpr double kMinMismatchCount = 64;  // Fewer rows can be adjacent by chance.
  const auto count_mismatches = [&](size_t lag) {
    double count = 0;
    for (size_t row = lag; row < values.size(); ++row) count += values[row] != values[row - lag];
    return count;
  };
  const double random_count = count_random_mismatches(values);
  return random_count >= kMinMismatchCount &&
         count_mismatches(1) < kMaxAdjacentRatio * random_count &&
         count_mismatches(distance) < kMaxDistantRatio * random_count;
}

// Returns whether the rows of each time mostly have one value, as of a holiday or a release.
bool follows_time(const FieldValues& values, const FieldValues& times) {
  constexpr double kMaxMismatchRatio = 0.25;
  absl::flat_hash_map<uint32_t, uint32_t> first_values;
  double mismatch_count = 0;
  for (size_t row = 0; row < values.size(); ++row) {
    mismatch_count += first_values.emplace(times[row], values[row]).first->second != values[row];
  }
  return mismatch_count < kMaxMismatchRatio * count_random_mismatches(values);
}

// Returns whether the validation rows are from several of the input's groups. Rows of a later time
// are from its last group, or from none.
bool validates_several_groups(const FieldValues& values, const FieldValues& validation_values) {
  constexpr double kMinFraction = 0.02;
  const absl::flat_hash_set<uint32_t> known_values(values.begin(), values.end());
  double known_count = 0;
  double max_count = 0;
  for (const auto& [value, count] : count_values(validation_values)) {
    if (!known_values.contains(value)) continue;
    known_count += count;
    max_count = std::max(max_count, count);
  }
  return known_count - max_count > kMinFraction * static_cast<double>(validation_values.size());
}

// The groups of a date and of a country look alike, so the column's type or name must tell. A
// version marks a period too.
bool is_time_column(const data::Column& column) {
  constexpr std::string_view kTimeWords[] = {
      "release", "version", "date",    "datetime", "day",    "dayofweek", "dow",  "ds",
      "dt",      "hh",      "hour",    "hr",       "minute", "month",     "time", "timestamp",
      "ts",      "week",    "weekday", "year",     "ymd",    "yyyymmdd"};
  std::vector<std::string> words(1);
  char previous = 0;
  for (const char character : column.name) {
    const bool is_letter = absl::ascii_isalpha(character);
    if (!is_letter || (absl::ascii_isupper(character) && absl::ascii_islower(previous))) {
      words.emplace_back();
    }
    if (is_letter) words.back() += absl::ascii_tolower(character);
    previous = character;
  }
  return column.has_times || std::ranges::find_first_of(words, kTimeWords) != words.end();
}

// Returns whether the column's values rise from most probes to the next, and never fall. Input that
// is sorted by a date and then by another column has too few dates for that.
bool has_rising_values(pb::Manifest manifest, const std::string& column_name) {
  manifest.mutable_schema()->clear_kept_columns();
  manifest.mutable_schema()->add_kept_columns(column_name);
  std::vector<std::string> texts;
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    texts.insert(texts.end(), batch.kept_texts.begin(), batch.kept_texts.end());
  };
  // A converted file lacks an ignored column, which is no error of the job.
  if (!models::read_probes(manifest, kProbeCount, 2, add_batch).ok()) return false;
  // Adjacent rows of a log may be out of order.
  const size_t stride = std::max<size_t>(texts.size() / (kProbeCount / 2), 1);
  const auto is_less = [](const std::string& first, const std::string& second) {
    double first_number = 0;
    double second_number = 0;
    return absl::SimpleAtod(first, &first_number) && absl::SimpleAtod(second, &second_number)
               ? first_number < second_number
               : first < second;
  };
  size_t rise_count = 0;
  for (size_t index = stride; index < texts.size(); index += stride) {
    if (is_less(texts[index], texts[index - stride])) return false;
    rise_count += is_less(texts[index - stride], texts[index]);
  }
  return 2 * rise_count * stride > texts.size();
}

// The timestamp may be an ignored or a real column, and has no groups.
bool is_sorted_by_timestamp(const pb::Manifest& manifest) {
  const pb::InputSchema& schema = manifest.schema();
  std::vector<data::Column> columns = data::make_feature_columns(schema);
  for (const auto* names : {&schema.ignored_columns(), &schema.unused_columns()}) {
    for (const std::string& name : *names) columns.push_back({.name = name});
  }
  return std::ranges::any_of(columns, [&](const data::Column& column) {
    return is_time_column(column) && has_rising_values(manifest, column.name);
  });
}

}  // namespace

Result<std::vector<uint32_t>> list_grouped_fields(const pb::Manifest& manifest,
                                                  const FieldSample& sample,
                                                  const std::optional<pb::Manifest>& validation,
                                                  const pb::DcnSettings& network) {
  const bool has_names = manifest.schema().format() == pb::FORMAT_CSV;
  if (!has_names && !validation) return std::vector<uint32_t>();
  const std::vector<FieldValues>& fields = sample.fields;
  const size_t probe_length = std::max<size_t>(fields.front().size() / kProbeCount, 2);
  std::vector<uint32_t> time_fields;
  std::vector<uint32_t> grouped_fields;
  // Without validation rows, groups below 1% of the input could be the requests of a log.
  const size_t distance = validation ? probe_length / 2 : probe_length;
  for (const data::Column& column : data::make_feature_columns(manifest.schema())) {
    const uint32_t field = column.field_index;
    if (!has_names || field >= fields.size() || column.type == data::ColumnType::kReal) continue;
    if (!is_time_column(column)) {
      grouped_fields.push_back(field);
    } else if (has_groups(fields[field], probe_length)) {
      time_fields.push_back(field);
    }
  }
  for (uint32_t field = 0; !has_names && field < fields.size(); ++field) {
    grouped_fields.push_back(field);
  }
  std::erase_if(grouped_fields, [&](uint32_t field) {
    return !has_groups(fields[field], distance) ||
           std::ranges::any_of(time_fields, [&](uint32_t time_field) {
             return follows_time(fields[field], fields[time_field]);
           });
  });
  if (grouped_fields.empty()) return grouped_fields;
  if (!validation) {
    if (is_sorted_by_timestamp(manifest)) return std::vector<uint32_t>();
    ASSIGN_OR_RETURN(const bool is_log, drifts_through_groups(manifest, network, grouped_fields));
    return is_log ? std::vector<uint32_t>() : grouped_fields;
  }
  const Result<FieldSample> validation_sample = sample_fields(*validation, network);
  RETURN_IF_ERROR(name_option("--validation", validation_sample.status()));
  std::erase_if(grouped_fields, [&](uint32_t field) {
    return !validates_several_groups(fields[field], validation_sample->fields[field]);
  });
  return grouped_fields;
}

}  // namespace spotps::submit
