#include "submit/planning/small_job.h"

#include <algorithm>
#include <cmath>

// Each adjustment parameter runs from 0 (none) to 1 (full). journal/small-inputs.md has the
// measurements behind the constants.

namespace spotps::submit {
namespace {

// Of the linear weights' learning rate and the square root of their initial accumulator.
constexpr float kNewtonStepScale = 3.5F;
constexpr float kNewtonDampingScale = 0.1F;

bool has_newton_steps(const pb::TableSpec& table) { return table.min_staleness_fraction() == 1; }

// Keeps the size of a key's first step, learning_rate / sqrt(initial_accumulator).
void rescale_steps(float step_scale, float damping_scale, pb::TableSpec& table) {
  pb::ColumnGroup& linear_group = *table.mutable_column_groups(0);
  linear_group.set_learning_rate(linear_group.learning_rate() * step_scale);
  linear_group.set_initial_accumulator(linear_group.initial_accumulator() * step_scale *
                                       step_scale);
  for (pb::ColumnGroup& group : *table.mutable_column_groups()) {
    group.set_damping(group.damping() * damping_scale);
  }
}

// Correlated features and long rows do worse with them.
bool allows_newton_steps(const JobOptions& options, const InputProfile& profile,
                         const pb::TableSpec& table, const pb::Workload& workload) {
  constexpr double kMaxLongRowFeatureFraction = 0.25;
  return !options.learning_rate && !options.damping &&
         table.optimizer() == pb::OPTIMIZER_DAMPED_ADAGRAD &&
         !workload.training().centers_principal_component() &&
         profile.long_row_feature_fraction <= kMaxLongRowFeatureFraction;
}

// Makes the step size about 1 / (prior precision + H), whatever the delay. One pass then comes
// close to the batch solution with a normal prior.
void use_newton_steps(pb::TableSpec& table) {
  table.set_min_staleness_fraction(1);
  rescale_steps(kNewtonStepScale, kNewtonDampingScale, table);
}

// Centring slows the intercept and the frequent keys, and a small job ends before they converge.
// Features that move together oscillate without it, even with 2 units in flight.
void weaken_centering(const InputProfile& profile, float adjustment,
                      pb::TrainingSettings& training) {
  constexpr float kMinCentering = 0.75F;
  constexpr double kMaxCoupling = 4;
  if (profile.values.coupling > kMaxCoupling) return;
  training.set_centering(std::lerp(training.centering(), kMinCentering, adjustment));
  training.set_length_centering(std::lerp(training.length_centering(), kMinCentering, adjustment));
}

// In a unit with few rows per factor, the fit by the factor sums absorbs much of the signal. The
// pairwise terms remain mostly unlearnt and act as noise, so the weights take shorter first steps.
void adapt_factorization_machine(const InputProfile& profile, float adjustment,
                                 pb::ColumnGroup& linear_group, pb::TrainingSettings& training) {
  constexpr float kMinFactorCentering = 0.3F;
  constexpr float kMaxAccumulatorMultiplier = 3.5F;
  adjustment /= std::pow(get_coupling_sensitivity(profile), 2);
  training.set_factor_centering(
      std::lerp(training.factor_centering(), kMinFactorCentering, adjustment));
  linear_group.set_initial_accumulator(linear_group.initial_accumulator() *
                                       std::lerp(1.0F, kMaxAccumulatorMultiplier, adjustment));
}

// The rate that redundant features tolerate in a long job is too low for a short one.
void raise_redundant_feature_rate(const InputProfile& profile, float adjustment,
                                  pb::ColumnGroup& linear_group) {
  constexpr double kMaxRateMultiplier = 1.75;
  const double multiplier = std::min(std::sqrt(profile.redundancy), kMaxRateMultiplier);
  linear_group.set_learning_rate(linear_group.learning_rate() * std::pow(multiplier, adjustment));
}

}  // namespace

double get_unit_size_limit(double total_row_count, const pb::TableSpec& table) {
  constexpr double kMinUnitCount = 400;
  const double min_row_count = has_newton_steps(table) ? 32 : 16;
  return std::max(total_row_count / kMinUnitCount, min_row_count);
}

void adapt_to_small_job(const JobOptions& options, const InputProfile& profile,
                        pb::TableSpec& table, pb::Workload& workload) {
  constexpr double kMaxRowCount = 400'000;
  constexpr double kMaxNewtonRowCount = 20'000;
  const double total_row_count = static_cast<double>(workload.manifest().estimated_row_count()) *
                                 options.epoch_count.value_or(1);
  if (total_row_count >= kMaxRowCount) return;
  const float adjustment = 1 - total_row_count / kMaxRowCount;
  pb::ColumnGroup& linear_group = *table.mutable_column_groups(0);
  weaken_centering(profile, adjustment, *workload.mutable_training());
  if (workload.model().kind() == pb::MODEL_FM) {
    adapt_factorization_machine(profile, adjustment, linear_group, *workload.mutable_training());
  }
  if (!options.learning_rate && !has_rare_values(profile.values)) {
    raise_redundant_feature_rate(profile, adjustment, linear_group);
  }
  if (total_row_count <= kMaxNewtonRowCount &&
      allows_newton_steps(options, profile, table, workload)) {
    use_newton_steps(table);
  }
}

void remove_min_staleness(pb::TableSpec& table) {
  if (has_newton_steps(table)) rescale_steps(1 / kNewtonStepScale, 1 / kNewtonDampingScale, table);
  table.clear_min_staleness_fraction();
}

}  // namespace spotps::submit
