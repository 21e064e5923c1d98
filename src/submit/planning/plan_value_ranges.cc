#include "submit/planning/plan_value_ranges.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "models/value_ranges.h"

namespace spotps::submit {
namespace {

constexpr size_t kMaxListedKeyCount = 4096;  // Bounds the JobSpec, with the number of columns.
constexpr uint32_t kMinValueCount = 32;      // Fewer nonzero values say little about a range.
constexpr float kMaxGrowth = 4;              // From one warm start to the next.
// A sparse column's limit that exceeds the measured one by this factor came from outliers.
constexpr float kMinOutlierLimitRatio = 100;
// A feature with a lower limit is tiny: only its listed magnitude can scale it up.
constexpr float kMinOrdinaryLimit = 1e-3;

float get_limit(float min_value, float max_value) { return std::max(-min_value, max_value); }

void set_limit(float limit, pb::ValueRange& range) {
  range.set_min_value(-limit);
  range.set_max_value(limit);
}

// Returns the range of values, within 16 times the absolute value that only 1 in 1,000 nonzero
// ones, and at least one, exceed.
pb::ValueRange measure_range(std::vector<float> values) {
  constexpr size_t kOutlierDivisor = 1000;
  constexpr float kMaxOutlierRatio = 16;
  pb::ValueRange range;
  if (values.empty()) return range;
  const auto [min_value, max_value] = std::ranges::minmax(values);
  std::erase(values, 0);
  if (values.empty()) return range;
  const size_t rank = std::min(1 + values.size() / kOutlierDivisor, values.size() - 1);
  std::ranges::nth_element(values, values.begin() + rank, std::greater(),
                           [](float value) { return std::abs(value); });
  const float limit = kMaxOutlierRatio * std::abs(values[rank]);
  range.set_min_value(std::max(min_value, -limit));
  range.set_max_value(std::min(max_value, limit));
  double square_sum = 0;
  for (const double value : values) square_sum += std::min(value * value, double{limit} * limit);
  range.set_magnitude(std::sqrt(square_sum / values.size()));
  return range;
}

// Calls visit(key index, value) for each feature of an input row that has a weight.
template <typename Visitor>
void visit_values(const SampledRows& sample, Visitor visit) {
  const models::UnitExamples& examples = sample.examples;
  for (size_t row = 0; row < sample.input_row_count; ++row) {
    if (examples.get_weight(row) == 0) continue;
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      visit(examples.key_indexes[offset], examples.values[offset]);
    }
  }
}

}  // namespace

pb::ValueRanges measure_value_ranges(const SampledRows& sample, const pb::InputSchema& schema) {
  const models::UnitExamples& examples = sample.examples;
  pb::ValueRanges ranges;
  ranges.set_unlisted_limit(1);
  if (examples.values.empty()) return ranges;
  std::vector<uint32_t> counts(examples.keys.size());
  std::vector<uint8_t> is_real(examples.keys.size());
  const absl::flat_hash_set<uint64_t> column_keys = models::list_real_column_keys(schema);
  std::vector<uint8_t> is_column(examples.keys.size());
  for (uint32_t index = 0; index < counts.size(); ++index) {
    is_column[index] = column_keys.contains(examples.keys[index]);
  }
  // An element of a list with mean pooling may have any value up to 1, whatever the sample shows.
  const bool has_means = std::ranges::any_of(schema.list_rules(), &pb::ListRule::is_mean);
  visit_values(sample, [&](uint32_t index, float value) {
    counts[index] += value != 0;
    is_real[index] |= has_means && !is_column[index] ? value < 0 || value > 1 : value != 1;
  });
  std::vector<uint32_t> listed_indexes;
  for (uint32_t index = 0; index < counts.size(); ++index) {
    if (is_real[index] && !is_column[index] && counts[index] >= kMinValueCount)
      listed_indexes.push_back(index);
  }
  std::ranges::stable_sort(listed_indexes, std::greater(),
                           [&](uint32_t index) { return counts[index]; });
  listed_indexes.resize(std::min(listed_indexes.size(), kMaxListedKeyCount));
  for (uint32_t index = 0; index < counts.size(); ++index) {
    if (is_real[index] && is_column[index] && counts[index] > 0) listed_indexes.push_back(index);
  }

  // The last group has the values of all unlisted keys.
  std::vector<std::vector<float>> groups(listed_indexes.size() + 1);
  std::vector<uint32_t> group_indexes(counts.size(), listed_indexes.size());
  for (uint32_t group = 0; group < listed_indexes.size(); ++group) {
    group_indexes[listed_indexes[group]] = group;
  }
  bool has_indicators = has_means;
  visit_values(sample, [&](uint32_t index, float value) {
    has_indicators |= !is_real[index];
    if (is_real[index]) groups[group_indexes[index]].push_back(value);
  });
  const size_t row_count =
      sample.input_row_count -
      std::ranges::count(std::span(examples.weights)
                             .first(std::min(examples.weights.size(), sample.input_row_count)),
                         0);
  const auto is_sparse = [&](uint32_t group) {
    return counts[listed_indexes[group]] < kMinValueCount;
  };
  for (uint32_t group = 0; group < listed_indexes.size(); ++group) {
    if (is_sparse(group))
      groups.back().insert(groups.back().end(), groups[group].begin(), groups[group].end());
  }
  const pb::ValueRange unlisted = measure_range(std::move(groups.back()));
  const float limit = get_limit(unlisted.min_value(), unlisted.max_value());
  if (limit > (has_indicators ? 1 : 0)) ranges.set_unlisted_limit(limit);
  for (uint32_t group = 0; group < listed_indexes.size(); ++group) {
    if (groups[group].size() < row_count) groups[group].push_back(0);  // Of the absent features.
    pb::ValueRange& range = *ranges.add_listed() = measure_range(std::move(groups[group]));
    range.set_key(examples.keys[listed_indexes[group]]);
    if (!is_sparse(group)) continue;
    // Its few values give a column only a limit, which those of other keys cannot lower.
    set_limit(std::max(get_limit(range.min_value(), range.max_value()), ranges.unlisted_limit()),
              range);
    range.clear_magnitude();
  }
  return ranges;
}

std::vector<uint64_t> merge_value_ranges(const pb::ValueRanges& initial_ranges,
                                         pb::ValueRanges& ranges, const pb::InputSchema& schema) {
  const models::ValueRanges initial(initial_ranges);
  const absl::flat_hash_set<uint64_t> column_keys = models::list_real_column_keys(schema);
  absl::flat_hash_set<uint64_t> initial_keys;
  for (const pb::ValueRange& range : initial_ranges.listed()) initial_keys.insert(range.key());
  // A limit of 0 stays, because the values that such a model has seen are unknown.
  ranges.set_unlisted_limit(std::clamp(ranges.unlisted_limit(), initial_ranges.unlisted_limit(),
                                       kMaxGrowth * initial_ranges.unlisted_limit()));
  std::vector<uint64_t> reset_keys;
  absl::flat_hash_set<uint64_t> keys;
  size_t listed_count = initial_ranges.listed_size();
  google::protobuf::RepeatedPtrField<pb::ValueRange> merged;
  for (pb::ValueRange range : ranges.listed()) {
    const models::ValueRange& former = initial.find_range(range.key());
    const bool was_listed = former.magnitude > 0;
    const bool is_new = !initial_keys.contains(range.key());
    if (is_new && !column_keys.contains(range.key()) && ++listed_count > kMaxListedKeyCount)
      continue;
    const float former_limit = get_limit(former.min_value, former.max_value);
    const bool has_grown =
        former_limit < kMinOrdinaryLimit && range.magnitude() > kMaxGrowth * former_limit;
    // The key's accumulators and its scale fit those outliers, so it would not learn.
    const float limit =
        std::max(get_limit(range.min_value(), range.max_value()), ranges.unlisted_limit());
    const bool had_only_outliers =
        !was_listed && !is_new && former_limit > kMinOutlierLimitRatio * limit;
    if (range.magnitude() == 0) {
      // A few values extend no measured range. They replace the shared limit, unless that is tiny,
      // and so are the column's weights huge.
      if (was_listed) continue;
      const bool is_bounded = !is_new || former_limit < kMinOrdinaryLimit;
      set_limit(std::clamp(range.max_value(), former_limit,
                           is_bounded ? kMaxGrowth * former_limit : HUGE_VALF),
                range);
    } else if (has_grown || had_only_outliers) {
      reset_keys.push_back(range.key());
    } else if (was_listed) {
      range.set_min_value(std::min(range.min_value(), former.min_value));
      range.set_max_value(std::max(range.max_value(), former.max_value));
      // Scaling up an input of residue would give huge steps to a feature with a wide range.
      if (range.magnitude() < kMinOrdinaryLimit) {
        range.set_magnitude(std::max(range.magnitude(), former.magnitude));
      }
    }
    keys.insert(range.key());
    *merged.Add() = range;
  }
  for (const pb::ValueRange& range : initial_ranges.listed()) {
    if (!keys.contains(range.key())) *merged.Add() = range;
  }
  *ranges.mutable_listed() = std::move(merged);
  std::ranges::sort(reset_keys);
  return reset_keys;
}

void remove_ordinary_ranges(pb::ValueRanges& ranges) {
  ranges.set_unlisted_limit(0);
  auto& listed = *ranges.mutable_listed();
  const auto is_ordinary = [](const pb::ValueRange& range) {
    return get_limit(range.min_value(), range.max_value()) >= kMinOrdinaryLimit;
  };
  listed.erase(std::remove_if(listed.begin(), listed.end(), is_ordinary), listed.end());
}

}  // namespace spotps::submit
