#include "submit/planning/pilot.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/background_threads.h"
#include "base/hash.h"
#include "models/training/gradient.h"
#include "protocol/update_rules.h"
#include "submit/planning/small_job.h"

namespace spotps::submit {
namespace {

// Candidate i multiplies the rate by 2^(i + kMinExponent).
constexpr int kMinExponent = -2;
constexpr int kCandidateCount = 7;
constexpr double kMaxRowsPerUnit = 128;

using Losses = std::array<double, kCandidateCount>;

// Neighbouring rows may repeat each other, which must not reward memorization. So a probe is scored
// before any of it is trained on. Grouped labels need units that mix the probes, as in the job:
// there the even probes are only trained on, and the odd ones only scored.
std::vector<uint32_t> order_rows(const SampledRows& sample, bool is_grouped_by_label) {
  std::vector<uint32_t> rows(sample.get_row_count());
  std::vector<uint64_t> sort_keys(rows.size());
  std::iota(rows.begin(), rows.end(), 0);
  for (size_t probe = 1; probe < sample.probe_offsets.size(); ++probe) {
    for (size_t row = sample.probe_offsets[probe - 1]; row < sample.probe_offsets[probe]; ++row) {
      sort_keys[row] =
          is_grouped_by_label ? (probe % 2 << 63) + (base::mix64(row) >> 1) : base::mix64(probe);
    }
  }
  std::ranges::stable_sort(rows, {}, [&](size_t row) { return sort_keys[row]; });
  return rows;
}

// A unit's keys are the sample's key indexes, and the intercept's key is sample.key_count.
// unit_indexes maps the sample's key indexes to the unit's, and may hold stale entries.
models::UnitExamples make_unit(const SampledRows& sample, std::span<const uint32_t> rows,
                               std::vector<uint32_t>& unit_indexes) {
  models::UnitExamples unit;
  unit.row_offsets = {0};
  for (const uint32_t row : rows) {
    for (const uint32_t key : sample.get_row(row)) {
      uint32_t& index = unit_indexes[key];
      if (index >= unit.keys.size() || unit.keys[index] != key) {
        index = unit.keys.size();
        unit.keys.push_back(key);
      }
      unit.key_indexes.push_back(index);
    }
    if (!sample.values.empty()) {
      unit.values.insert(unit.values.end(), sample.values.begin() + sample.row_offsets[row],
                         sample.values.begin() + sample.row_offsets[row + 1]);
    }
    unit.labels.push_back(sample.labels[row]);
    unit.row_offsets.push_back(unit.key_indexes.size());
  }
  unit.keys.push_back(sample.key_count);
  return unit;
}

std::vector<models::UnitExamples> make_units(const SampledRows& sample, bool is_grouped_by_label,
                                             size_t rows_per_unit) {
  const std::vector<uint32_t> rows = order_rows(sample, is_grouped_by_label);
  std::vector<uint32_t> unit_indexes(sample.key_count);
  std::vector<models::UnitExamples> units;
  for (size_t first_row = 0; first_row < rows.size(); first_row += rows_per_unit) {
    const size_t row_count = std::min(rows_per_unit, rows.size() - first_row);
    units.push_back(make_unit(sample, std::span(rows).subspan(first_row, row_count), unit_indexes));
  }
  return units;
}

// Returns the loss of the second half of the units, each from before its own update. The first half
// would reward the fastest start, not the best final model.
double train_candidate(std::span<const models::UnitExamples> units, bool is_grouped_by_label,
                       const pb::JobSpec& spec, const pb::Workload& workload,
                       float rate_multiplier) {
  constexpr float kStalenessFraction = 0.1F;  // Damps the frequent keys as in the job.
  const pb::TableSpec& table = spec.tables(0);
  const pb::ColumnGroup& weights = table.column_groups(0);
  const protocol::ColumnGroupParameters group = {
      .learning_rate = weights.learning_rate() * rate_multiplier,
      .initial_accumulator = weights.initial_accumulator(),
      .damping = weights.damping()};
  struct Row {
    float weight = 0;
    float accumulator = 0;
  };
  std::vector<Row> rows(units.front().keys.back() + 1);
  rows.back().weight = table.intercept().initial_value();
  models::GradientComputer gradient(spec, workload);
  std::vector<float> pulled_weights;
  std::vector<float> updates;
  double loss_sum = 0;
  for (size_t index = 0; index < units.size(); ++index) {
    const models::UnitExamples& unit = units[index];
    pulled_weights.resize(unit.keys.size());
    std::ranges::transform(unit.keys, pulled_weights.begin(),
                           [&](uint64_t key) { return rows[key].weight; });
    const Result<double> loss = gradient.compute_updates(unit, pulled_weights, updates);
    if (!loss.ok()) return HUGE_VAL;
    const bool is_scored = index >= units.size() / 2;
    if (is_scored) loss_sum += *loss;
    if (is_scored && is_grouped_by_label) continue;
    const float* update = updates.data();
    for (const uint64_t key : unit.keys) {
      const float key_gradient = *update++;
      const protocol::ColumnGroupParameters key_group =
          table.has_rate_multiplier() ? protocol::apply_rate_multiplier(group, *update++) : group;
      Row& row = rows[key];
      protocol::AdagradRule::apply(key_group, {&row.weight, &row.accumulator, nullptr, 1},
                                   &key_gradient,
                                   std::max(kStalenessFraction, table.min_staleness_fraction()));
    }
  }
  return loss_sum;
}

// Returns a fractional index: the vertex of the parabola through the least loss and its neighbours.
double locate_minimum(const Losses& losses) {
  const size_t best = std::ranges::min_element(losses) - losses.begin();
  if (best == 0 || best == losses.size() - 1) return best;
  const double left_excess = losses[best - 1] - losses[best];
  const double right_excess = losses[best + 1] - losses[best];
  const double offset = (left_excess - right_excess) / (left_excess + right_excess) / 2;
  return best + (std::isfinite(offset) ? offset : 0);
}

// A normal prior on the exponent, in nats. It is stronger for a smaller and noisier sample. The
// pilot has no delay, so an increase needs more evidence where delay does more harm.
double compute_prior_loss(const SampledRows& sample, const InputProfile& profile, double exponent) {
  constexpr double kLossTimesRowCount = 32768;
  constexpr double kMaxLoss = 4;
  const double sensitivity =
      std::max({std::pow(profile.redundancy, 1.5), get_coupling_sensitivity(profile),
                get_drift_sensitivity(profile)});
  const double loss = std::min(kLossTimesRowCount / sample.get_row_count(), kMaxLoss);
  return (exponent > 0 ? sensitivity : 1) * loss * exponent * exponent;
}

// The pilot underestimates large rates and those for long rows, because most keys recur only in
// an input that is much larger than the sample. Small increases are ignored. See
// journal/fitting-the-input.md.
double extrapolate_exponent(double exponent, double input_to_sample_ratio,
                            const InputProfile& profile, pb::ModelKind kind) {
  constexpr double kIncreaseSlope = 1.4;
  constexpr double kIncreaseMargin = 0.35;
  constexpr double kLongRowExponent = 0.8;
  constexpr double kFullSlopeRatio = 16;
  const double slope =
      std::lerp(1.0, kIncreaseSlope, std::min(input_to_sample_ratio / kFullSlopeRatio, 1.0));
  if (exponent > 0) exponent = std::max(slope * exponent - kIncreaseMargin, 0.0);
  const double long_row_fraction = kind == pb::MODEL_LR ? profile.long_row_feature_fraction : 0;
  return exponent + kLongRowExponent * long_row_fraction;
}

}  // namespace

PilotResult run_pilot(const SampledRows& sample, const InputProfile& profile, pb::TableSpec table,
                      pb::Workload workload) {
  if (sample.get_row_count() == 0) return {};
  workload.mutable_model()->set_factor_count(0);
  table.set_dimension(1);
  table.mutable_column_groups()->DeleteSubrange(1, table.column_groups_size() - 1);
  table.clear_admission_count();
  pb::JobSpec spec;
  *spec.add_tables() = std::move(table);
  const double input_row_count = workload.manifest().estimated_row_count();
  const std::vector<models::UnitExamples> units =
      make_units(sample, profile.is_grouped_by_label,
                 std::min(get_unit_size_limit(input_row_count, spec.tables(0)), kMaxRowsPerUnit));
  Losses losses;
  base::BackgroundThreads().run_in_parallel(
      kCandidateCount, kCandidateCount, [&](size_t candidate) {
        const double exponent = kMinExponent + static_cast<double>(candidate);
        losses[candidate] = train_candidate(units, profile.is_grouped_by_label, spec, workload,
                                            std::exp2(exponent)) +
                            compute_prior_loss(sample, profile, exponent);
      });
  const double sample_exponent = kMinExponent + locate_minimum(losses);
  const float exponent = extrapolate_exponent(
      sample_exponent, input_row_count / sample.get_row_count(), profile, workload.model().kind());
  return {.rate_multiplier = std::exp2(exponent),
          .sample_rate_multiplier = static_cast<float>(std::exp2(sample_exponent)),
          .loss = std::ranges::min(losses)};
}

}  // namespace spotps::submit
