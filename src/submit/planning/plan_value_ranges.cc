#include "submit/planning/plan_value_ranges.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

#include "data/features/columns.h"
#include "models/value_ranges.h"

namespace spotps::submit {
namespace {

constexpr size_t kMaxListedKeyCount = 4096;  // Bounds the size of the JobSpec.
constexpr uint32_t kMinValueCount = 32;      // Fewer nonzero values say little about a range.
constexpr float kMaxGrowth = 4;              // From one warm start to the next.
// A feature with a lower limit is tiny: only its listed magnitude can scale it up.
constexpr float kMinOrdinaryLimit = 1e-3;

float get_limit(float min_value, float max_value) { return std::max(-min_value, max_value); }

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

pb::ValueRanges measure_value_ranges(const SampledRows& sample) {
  const models::UnitExamples& examples = sample.examples;
  pb::ValueRanges ranges;
  ranges.set_unlisted_limit(1);
  if (examples.values.empty()) return ranges;
  std::vector<uint32_t> counts(examples.keys.size());
  std::vector<uint8_t> is_real(examples.keys.size());
  visit_values(sample, [&](uint32_t index, float value) {
    counts[index] += value != 0;
    is_real[index] |= value != 1;
  });
  std::vector<uint32_t> listed_indexes;
  for (uint32_t index = 0; index < counts.size(); ++index) {
    if (is_real[index] && counts[index] >= kMinValueCount) listed_indexes.push_back(index);
  }
  std::ranges::stable_sort(listed_indexes, std::greater(),
                           [&](uint32_t index) { return counts[index]; });
  listed_indexes.resize(std::min(listed_indexes.size(), kMaxListedKeyCount));

  // The last group has the values of all unlisted keys.
  std::vector<std::vector<float>> groups(listed_indexes.size() + 1);
  std::vector<uint32_t> group_indexes(counts.size(), listed_indexes.size());
  for (uint32_t group = 0; group < listed_indexes.size(); ++group) {
    group_indexes[listed_indexes[group]] = group;
  }
  bool has_indicators = false;
  visit_values(sample, [&](uint32_t index, float value) {
    has_indicators |= !is_real[index];
    if (is_real[index]) groups[group_indexes[index]].push_back(value);
  });
  const size_t row_count =
      sample.input_row_count -
      std::ranges::count(std::span(examples.weights)
                             .first(std::min(examples.weights.size(), sample.input_row_count)),
                         0);
  for (uint32_t group = 0; group < listed_indexes.size(); ++group) {
    if (groups[group].size() < row_count) groups[group].push_back(0);  // Of the absent features.
    pb::ValueRange& range = *ranges.add_listed() = measure_range(std::move(groups[group]));
    range.set_key(examples.keys[listed_indexes[group]]);
  }
  const pb::ValueRange unlisted = measure_range(std::move(groups.back()));
  const float limit = get_limit(unlisted.min_value(), unlisted.max_value());
  if (limit > (has_indicators ? 1 : 0)) ranges.set_unlisted_limit(limit);
  return ranges;
}

void remove_mean_ranges(const pb::InputSchema& schema, pb::ValueRanges& ranges) {
  if (std::ranges::none_of(schema.list_rules(), &pb::ListRule::is_mean)) return;
  absl::flat_hash_set<uint64_t> real_keys;
  for (const data::Column& column : data::make_feature_columns(schema)) {
    if (column.type == data::ColumnType::kReal)
      real_keys.insert(data::make_hashed_key(column.seed));
  }
  data::remove_elements(*ranges.mutable_listed(), [&](const pb::ValueRange& range) {
    return range.min_value() >= 0 && range.max_value() <= 1 && !real_keys.contains(range.key());
  });
  ranges.set_unlisted_limit(std::max(ranges.unlisted_limit(), 1.0F));
}

std::vector<uint64_t> merge_value_ranges(const pb::ValueRanges& initial_ranges,
                                         pb::ValueRanges& ranges) {
  const models::ValueRanges initial(initial_ranges);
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
    if (!was_listed && ++listed_count > kMaxListedKeyCount) continue;
    const float former_limit = get_limit(former.min_value, former.max_value);
    if (former_limit < kMinOrdinaryLimit && range.magnitude() > kMaxGrowth * former_limit) {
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
