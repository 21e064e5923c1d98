#include "migration/spec_conversion.h"

#include <algorithm>

#include "migration/legacy_update_rule.h"
#include "migration/unit_conversion.h"
#include "models/run_builder.h"
#include "models/workload.h"
#include "protocol/in_flight_limit.h"
#include "protocol/spec_version.h"

namespace spotps::migration {
namespace {

// Release 0.1.0 trained lr, fm and mf with summed gradients. Their stored weights and accumulators
// mean the same under the current rule, but its hyperparameters apply to normalized values.
bool sums_gradients(const pb::JobSpec& spec) {
  return spec.model() != "custom" && spec.model() != "integer" && !spec.tables(0).blends_updates();
}

void scale_rates(float rate_scale, float gradient_scale, pb::ColumnGroup& group) {
  group.set_learning_rate(group.learning_rate() * rate_scale);
  group.set_initial_accumulator(group.initial_accumulator() * gradient_scale * gradient_scale);
}

void convert_gradient_table(float value_scale, pb::TableSpec& table) {
  // A small job had this many times the rate, and a damping that does not carry over.
  constexpr float kNewtonStepScale = 3.5F;
  if (table.min_staleness_fraction() == 1) {
    scale_rates(1 / kNewtonStepScale, 1 / kNewtonStepScale, *table.mutable_column_groups(0));
  }
  for (pb::ColumnGroup& group : *table.mutable_column_groups()) {
    scale_rates(value_scale, 1 / value_scale, group);
    group.set_initial_stddev(group.initial_stddev() * value_scale);
    group.clear_damping();
  }
  clear_legacy_options(table);
  table.set_blends_updates(true);
}

double get_unit_row_count(const pb::JobSpec& spec) {
  return std::max(static_cast<double>(spec.estimated_example_count()) /
                      static_cast<double>(spec.clock_count()) / spec.partition_count(),
                  1.0);
}

// The input is not sampled again, so these settings assume coupled features and little tolerance
// for delay. See journal/converting-unfinished-jobs.md.
void convert_gradient_training(pb::Workload& workload, pb::JobSpec& spec) {
  constexpr float kStableDamping = 0.5F;
  constexpr float kFactorDamping = 0.25F;
  constexpr float kCooldownRowCount = 4096;
  const bool has_factors = workload.model().factor_count() > 0;
  pb::TrainingSettings& training = *workload.mutable_training();
  if (workload.model().kind() != pb::MODEL_MF) training.set_label_stddev(1);
  training.set_weight_scale(1);
  training.set_damping_per_feature(has_factors ? 2 * kStableDamping : kStableDamping);
  training.set_factor_damping_per_feature(has_factors ? kFactorDamping : 0);
  training.set_cooldown_row_count(kCooldownRowCount);

  constexpr double kInFlightFraction = 0.01;
  constexpr double kMaxPlainRowLength = 40;
  constexpr double kFactorSensitivity = 6;
  constexpr double kMinRowsPerPass = 16;  // For each concurrent pass.
  const double sensitivity =
      std::max(workload.manifest().mean_feature_count() / kMaxPlainRowLength, 1.0) *
      (has_factors ? kFactorSensitivity : 1);
  protocol::limit_units_in_flight(kInFlightFraction / sensitivity, spec);
  pb::SchedulingSpec& scheduling = *spec.mutable_scheduling();
  scheduling.set_ramp_fraction(scheduling.ramp_fraction() / sensitivity);
  scheduling.set_max_units_in_flight(std::min<uint64_t>(
      scheduling.max_units_in_flight(), 1 + get_unit_row_count(spec) / kMinRowsPerPass));
  scheduling.clear_min_units_in_flight();
}

// Release 0.1.0 had no runs, and 0.2.0 had none with input that it read ahead.
void enable_runs(const pb::Manifest& manifest, pb::JobSpec& spec) {
  constexpr double kMaxRunRowCount = 1 << 18;
  if (spec.scheduling().max_run_length() > 0 || spec.scheduling().policy() != pb::POLICY_REASSIGN ||
      spec.model() == "custom" || spec.settings().contains("unit-size") ||
      spec.settings().contains("partitions")) {
    return;
  }
  const double row_count =
      std::min(kMaxRunRowCount, models::kMaxRunEntryCount / (manifest.mean_feature_count() + 1));
  spec.mutable_scheduling()->set_max_run_length(row_count / get_unit_row_count(spec));
}

}  // namespace

Status convert_tables(pb::JobSpec& spec) {
  if (!protocol::needs_conversion(spec) || !sums_gradients(spec)) return {};
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  *spec.mutable_legacy_tables() = spec.tables();
  convert_gradient_table(workload.training().value_scale(), *spec.mutable_tables(0));
  return {};
}

Result<pb::JobSpec> convert_job_spec(pb::JobSpec spec,
                                     const protocol::IntervalSet& committed_units) {
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  if (sums_gradients(spec)) convert_gradient_training(workload, spec);
  RETURN_IF_ERROR(convert_tables(spec));
  if (workload.has_manifest()) {
    convert_units(committed_units, workload, spec);
    enable_runs(workload.manifest(), spec);
  }
  spec.set_workload(workload.SerializeAsString());
  spec.set_format_version(protocol::kJobSpecFormatVersion);
  return spec;
}

}  // namespace spotps::migration
