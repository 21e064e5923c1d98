#include "submit/planning/plan_table.h"

#include <cmath>

#include "models/model.h"
#include "models/training/factor_schedule.h"
#include "models/training/wire_row_codec.h"
#include "protocol/table_spec.h"
#include "submit/planning/feature_coupling.h"
#include "submit/planning/plan_units.h"

namespace spotps::submit {
namespace {

void add_column_groups(const JobOptions& options, const Hyperparameters& parameters,
                       const pb::Workload& workload, pb::TableSpec& table) {
  const auto add_group = [&](float learning_rate, float initial_accumulator) -> pb::ColumnGroup& {
    const float scale = models::get_label_scale(workload.training(), table.column_groups_size());
    pb::ColumnGroup& group = *table.add_column_groups();
    group.set_learning_rate(learning_rate * scale);
    group.set_initial_accumulator(initial_accumulator);
    group.set_l2(options.l2.value_or(0) / scale);
    return group;
  };
  pb::ColumnGroup& weights = add_group(parameters.learning_rate, parameters.initial_accumulator);
  weights.set_column_count(1);
  weights.set_l1(options.l1.value_or(0));
  if (workload.model().factor_count() == 0) return;
  // A large job can grow its factors from less noise, which then stays out of the rare keys.
  const float stddev_divisor = std::sqrt(models::get_initial_factor_rate_ratio(workload));
  pb::ColumnGroup& factors =
      add_group(parameters.factor_learning_rate, parameters.factor_initial_accumulator);
  factors.set_column_count(workload.model().factor_count());
  factors.set_initial_stddev(parameters.get_factor_stddev() / stddev_divisor *
                             models::get_label_scale(workload.training(), 1));
  factors.set_shares_accumulator(true);
}

}  // namespace

// Delayed blending is stable if it assumes at least half of the true curvature in every direction,
// which d = 1/2 always does. Amplification covers the directions of frequent keys. That leaves
// those of coupled features and of a single pair. Factors take half of the weights' margin.
// journal/amplified-pass.md derives the formula.
void plan_damping(const JobOptions& options, const SampledRows& sample, double coupling,
                  pb::Workload& workload) {
  constexpr double kMinDamping = 1.0 / 8;
  constexpr double kStableDamping = 1.0 / 2;
  const double pass_row_count = get_min_pass_row_count(options, workload);
  const double row_length = 1 + workload.manifest().mean_feature_count();
  const double scale = options.damping ? 2 * *options.damping / row_length : 1;
  // A table without accumulators has no history, so its passes are not amplified.
  if (options.optimizer == "sgd") coupling = 1;
  // The amplified intercept takes at least 2 * row_length rows to absorb a residual that all rows
  // share. Until then the other keys correct it too.
  const double unabsorbed_fraction = 2 * row_length / pass_row_count;
  const double damping =
      scale * std::clamp(std::max({coupling, 1 / row_length, unabsorbed_fraction}), kMinDamping,
                         kStableDamping);
  pb::TrainingSettings& training = *workload.mutable_training();
  if (workload.model().factor_count() == 0) return training.set_damping_per_feature(damping);
  training.set_damping_per_feature(2 * damping);
  // Factors have no intercept. Unless some keys are frequent enough for their c to saturate in the
  // shortest pass, the damping must also cover the direction that all keys share.
  const double occurrence_count = pass_row_count * measure_dominant_frequency(sample);
  const double shared_damping = std::min(2 / occurrence_count, kStableDamping);
  training.set_factor_damping_per_feature(
      scale * std::max({coupling * coupling, 1 / row_length, shared_damping}));
}

Result<pb::TableSpec> plan_table(const JobOptions& options, const Hyperparameters& parameters,
                                 pb::Workload& workload) {
  pb::TrainingSettings& training = *workload.mutable_training();
  training.set_factor_decay(parameters.factor_decay);
  training.set_cooldown_row_count(parameters.cooldown_row_count);
  training.set_linear_learning_rate(parameters.learning_rate);
  training.set_linear_initial_accumulator(parameters.initial_accumulator);

  pb::TableSpec table;
  table.set_name("weights");
  table.set_dimension(1 + workload.model().factor_count());
  ASSIGN_OR_RETURN(const pb::OptimizerKind optimizer,
                   protocol::parse_optimizer_name(options.optimizer.value_or("damped-adagrad")));
  table.set_optimizer(optimizer);
  table.set_blends_updates(true);
  // The noise of binary labels hides rounding errors, but real labels may have little noise.
  table.set_bfloat16_wire(!models::get_model(workload.model().kind()).has_real_labels());
  table.mutable_intercept()->set_key(models::kInterceptKey);
  table.mutable_intercept()->set_initial_value(
      models::get_model(workload.model().kind()).compute_score(training.label_mean()));
  table.set_admission_count(options.admission_count.value_or(0));
  table.set_expiry_run_count(options.expiry_run_count.value_or(0));
  add_column_groups(options, parameters, workload, table);
  RETURN_IF_ERROR(protocol::validate_table_spec(table));
  return table;
}

}  // namespace spotps::submit
