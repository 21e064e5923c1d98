#include "submit/planning/plan_table.h"

#include <algorithm>
#include <cmath>

#include "models/workload.h"
#include "protocol/table_spec.h"
#include "submit/planning/pilot.h"
#include "submit/planning/small_job.h"

namespace spotps::submit {
namespace {

constexpr double kMinPlainRowLength = 32;

struct GroupDefaults {
  float learning_rate = 0;
  float initial_accumulator = 0;
  float initial_stddev = 0;
  float damping_multiplier = 1;
};

struct ModelDefaults {
  GroupDefaults weights;
  GroupDefaults factors;
  float centering = 0;
  float factor_decay = 0;
  double min_damping = 4;
};

// journal/update-rule.md has the measurements behind these values.
ModelDefaults get_model_defaults(pb::ModelKind kind) {
  switch (kind) {
    case pb::MODEL_FM:
      return {.weights = {0.08F, 4}, .factors = {0.03F, 1.5F, 0.005F, 2}, .centering = 0.9F};
    case pb::MODEL_MF:
      return {.weights = {0.1F, 1},
              .factors = {0.07F, 0.1F, 0.03F},
              .centering = 0.5F,
              .factor_decay = 0.06F,
              .min_damping = 2};
    default:
      return {.weights = {0.1F, 6}, .centering = 0.9F};
  }
}

bool is_damped(pb::OptimizerKind optimizer) {
  return optimizer == pb::OPTIMIZER_DAMPED_ADAGRAD || optimizer == pb::OPTIMIZER_FTRL;
}

// What the input and the optimizer change in every column group.
struct GroupAdjustments {
  float rate_multiplier;
  float damping;
  ValueProfile values;
};

// The steps of a row's keys add up in its score. k copies of a feature, or k times as many
// features, carry only sqrt(k) times the signal.
float choose_rate_multiplier(const InputProfile& profile, const pb::Workload& workload) {
  constexpr double kMaxPlainRowLength = 64;
  const double length_ratio = std::max(profile.median_row_length / kMaxPlainRowLength, 1.0);
  const double long_row_multiplier = std::max(1 - profile.long_row_feature_fraction,
                                              workload.model().factor_count() > 0 ? 0.5 : 0.4);
  const double multiplier =
      long_row_multiplier / std::sqrt(std::max(profile.redundancy, length_ratio));
  if (workload.model().kind() == pb::MODEL_MF) return multiplier;  // Its defaults suit short rows.
  const double mean_length =
      std::clamp<double>(workload.manifest().mean_feature_count(), 2, kMinPlainRowLength);
  return multiplier * std::sqrt(kMinPlainRowLength / mean_length);
}

GroupAdjustments choose_adjustments(const JobOptions& options, const InputProfile& profile,
                                    const pb::Workload& workload, const ModelDefaults& defaults,
                                    pb::OptimizerKind optimizer) {
  constexpr double kDampingPerFeature = 0.25;
  constexpr double kMaxDamping = 10;
  const double damping = std::clamp(kDampingPerFeature * workload.manifest().mean_feature_count(),
                                    defaults.min_damping, kMaxDamping);
  const float optimizer_multiplier = optimizer == pb::OPTIMIZER_SGD ? 0.25F : 1;
  return {.rate_multiplier = optimizer_multiplier * choose_rate_multiplier(profile, workload),
          .damping = options.damping.value_or(is_damped(optimizer) ? damping : 0),
          .values = profile.values};
}

// Workers push the gradients of a model for labels of standard deviation 1. The stored parameters
// are `scale` times those of that model.
pb::ColumnGroup make_column_group(const GroupDefaults& defaults, GroupAdjustments adjustments,
                                  std::optional<float> learning_rate, float l2, float scale) {
  pb::ColumnGroup group;
  group.set_column_count(1);
  const float magnitude = adjustments.values.typical_magnitude;
  group.set_learning_rate(
      learning_rate.value_or(defaults.learning_rate * adjustments.rate_multiplier / magnitude) *
      scale);
  group.set_initial_accumulator(defaults.initial_accumulator *
                                std::min(adjustments.rate_multiplier, 1.0F) * magnitude *
                                magnitude);
  group.set_initial_stddev(defaults.initial_stddev * scale / adjustments.values.root_mean_square);
  group.set_damping(adjustments.damping * defaults.damping_multiplier / scale);
  group.set_l2(l2 / scale);
  return group;
}

// Centring by a constant already covers features whose coupling comes from their means.
bool should_center_principal_component(pb::ModelKind kind, const ValueProfile& values) {
  constexpr double kMinCouplingRatio = 8;
  return kind != pb::MODEL_MF &&
         values.coupling > kMinCouplingRatio * std::max(values.mean_coupling, 1.0);
}

// What the input changes in one column group only.
ModelDefaults adapt_defaults(pb::ModelKind kind, const InputProfile& profile,
                             double mean_row_length) {
  ModelDefaults defaults = get_model_defaults(kind);
  // A row's pairs grow with the square of its length, so factors need a further reduction.
  constexpr float kMaxFullFactorRateRowLength = 40;
  defaults.factors.learning_rate /=
      std::max(profile.median_row_length / kMaxFullFactorRateRowLength, 1.0F);
  defaults.factors.learning_rate *= 1 - profile.long_row_feature_fraction / 2;
  // The square of a factor's gradient is proportional to the row's length.
  if (kind == pb::MODEL_FM) {
    constexpr double kMinRowLength = 4;
    defaults.factors.initial_accumulator *=
        std::clamp(mean_row_length, kMinRowLength, kMinPlainRowLength) / kMinPlainRowLength;
  }
  // Redundancy reduces every rate, which alone would leave the other keys' factors too slow.
  defaults.factors.learning_rate *= std::pow(profile.redundancy, 0.1);
  defaults.factors.initial_accumulator *= std::sqrt(profile.redundancy);
  defaults.weights.damping_multiplier *= std::pow(get_coupling_sensitivity(profile), 0.25);
  // Centring along a principal component shrinks the accumulators, and with them the damping. It
  // also slows the factors' growth from 0. See journal/fitting-the-input.md.
  if (should_center_principal_component(kind, profile.values)) {
    defaults.weights.damping_multiplier *= 2;
    defaults.factors.damping_multiplier *= 2;
    defaults.factors.learning_rate /= 3;
    defaults.factors.initial_stddev *= 3;
  }
  return defaults;
}

void add_column_groups(const JobOptions& options, const InputProfile& profile,
                       const pb::Workload& workload, pb::TableSpec& table) {
  const ModelDefaults defaults =
      adapt_defaults(workload.model().kind(), profile, workload.manifest().mean_feature_count());
  const GroupAdjustments adjustments =
      choose_adjustments(options, profile, workload, defaults, table.optimizer());
  const float scale = workload.model().kind() == pb::MODEL_MF ? profile.label_stddev : 1;
  const float l2 = options.l2.value_or(0);
  pb::ColumnGroup& weights = *table.add_column_groups();
  weights = make_column_group(defaults.weights, adjustments, options.learning_rate, l2, scale);
  weights.set_l1(options.l1.value_or(0));
  if (workload.model().factor_count() == 0) return;
  pb::ColumnGroup& factors = *table.add_column_groups();
  factors = make_column_group(defaults.factors, adjustments, options.factor_learning_rate, l2,
                              std::sqrt(scale));
  factors.set_column_count(workload.model().factor_count());
  factors.set_shares_accumulator(true);
}

// A score that is k times as large has k times the weights and sqrt(k) times the factors. Weak
// linear terms say nothing about the pairwise ones.
void multiply_learning_rates(const JobOptions& options, float multiplier, pb::TableSpec& table) {
  pb::ColumnGroup& weights = *table.mutable_column_groups(0);
  weights.set_learning_rate(weights.learning_rate() * multiplier);
  if (table.column_groups_size() == 1 || options.factor_learning_rate) return;
  pb::ColumnGroup& factors = *table.mutable_column_groups(1);
  factors.set_learning_rate(factors.learning_rate() * std::sqrt(std::max(multiplier, 1.0F)));
}

// Changes the value scale from the typical magnitude to the large one.
void use_large_magnitude(const ValueProfile& values, pb::TableSpec& table, pb::Workload& workload) {
  const float ratio = values.large_magnitude / values.typical_magnitude;
  for (pb::ColumnGroup& group : *table.mutable_column_groups()) {
    group.set_initial_accumulator(group.initial_accumulator() * ratio * ratio);
  }
  workload.mutable_training()->set_value_scale(values.large_magnitude);
}

// A rare key's magnitude in a unit is a single value, and scaling that down would give its most
// informative occurrences the smallest steps. Its steps also have to stay near their first size,
// learning_rate / sqrt(initial_accumulator), for hundreds of occurrences. The sample is large
// enough to need no extrapolation. See journal/fitting-the-input.md.
void apply_rare_value_pilot(const JobOptions& options, const SampledRows& sample,
                            const InputProfile& profile, pb::TableSpec& table,
                            pb::Workload& workload) {
  constexpr float kValueScaleMultiplier = 2;
  constexpr float kGradientScaleMultiplier = 2.5F;
  constexpr float kFactorRateMultiplier = 1.5F;
  // A stronger fit by the row length keeps the frequent keys from converging.
  constexpr float kLengthCentering = 0.5F;
  // A rate above the best one costs more than a rate below it.
  constexpr float kRateSafetyFactor = 0.9F;
  // Frequent keys need the damping at this rate even if few units are in flight.
  constexpr float kMinStalenessFraction = 0.03F;
  table.set_min_staleness_fraction(std::max(table.min_staleness_fraction(), kMinStalenessFraction));
  const ValueProfile& values = profile.values;
  workload.mutable_training()->set_value_scale(kValueScaleMultiplier * values.large_magnitude);
  workload.mutable_training()->set_length_centering(kLengthCentering);
  const float ratio = kGradientScaleMultiplier * values.large_magnitude / values.typical_magnitude;
  pb::ColumnGroup& weights = *table.mutable_column_groups(0);
  weights.set_learning_rate(weights.learning_rate() * ratio);
  weights.set_initial_accumulator(weights.initial_accumulator() * ratio * ratio);
  if (workload.model().factor_count() > 0) {
    pb::ColumnGroup& factors = *table.mutable_column_groups(1);
    factors.set_learning_rate(factors.learning_rate() * kFactorRateMultiplier);
  }
  const PilotResult result = run_pilot(sample, profile, table, workload);
  multiply_learning_rates(options, kRateSafetyFactor * result.sample_rate_multiplier, table);
}

// Scaling every key down to the typical magnitude suits columns in different units. Where a large
// value means more evidence, as in TF-IDF, only outliers should be scaled. The pilot tries both.
void apply_pilot(const JobOptions& options, const SampledRows& sample, const InputProfile& profile,
                 pb::TableSpec& table, pb::Workload& workload) {
  const ValueProfile& values = profile.values;
  if (has_rare_values(values)) {
    return apply_rare_value_pilot(options, sample, profile, table, workload);
  }
  PilotResult result = run_pilot(sample, profile, table, workload);
  if (has_varying_magnitudes(values)) {
    pb::TableSpec other_table = table;
    pb::Workload other_workload = workload;
    use_large_magnitude(values, other_table, other_workload);
    const PilotResult other_result = run_pilot(sample, profile, other_table, other_workload);
    if (other_result.loss < result.loss) {
      result = other_result;
      table = std::move(other_table);
      workload = std::move(other_workload);
    }
  }
  multiply_learning_rates(options, result.rate_multiplier, table);
}

pb::TrainingSettings plan_training(const JobOptions& options, const InputProfile& profile,
                                   pb::ModelKind kind, pb::OptimizerKind optimizer) {
  constexpr uint32_t kFullWeightLengthRatio = 4;
  const ModelDefaults defaults = get_model_defaults(kind);
  pb::TrainingSettings training;
  training.set_label_mean(profile.label_mean);
  training.set_label_stddev(profile.label_stddev);
  training.set_centering(defaults.centering);
  training.set_factor_centering(defaults.centering);
  training.set_factor_decay(options.factor_decay.value_or(defaults.factor_decay));
  training.set_averages_gradients(optimizer == pb::OPTIMIZER_SGD);
  training.set_value_scale(profile.values.typical_magnitude);
  training.set_centers_principal_component(should_center_principal_component(kind, profile.values));
  // Long rows destabilize factors, whose keys then need their own rates. Linear weights do better
  // with one rate, stronger centring and less weight on the longest rows.
  if (kind == pb::MODEL_LR) {
    training.set_length_centering(
        std::lerp(defaults.centering, 1.0F, profile.long_row_feature_fraction));
    training.set_max_full_weight_row_length(kFullWeightLengthRatio * profile.long_row_length);
  } else {
    training.set_length_centering(defaults.centering);
    if (profile.long_row_feature_fraction > 0) {
      training.set_long_row_length(profile.long_row_length);
    }
  }
  return training;
}

}  // namespace

Result<pb::TableSpec> plan_table(const JobOptions& options, const SampledRows& sample,
                                 InputProfile profile, pb::Workload& workload) {
  // The 8-bit significand of bfloat16 must resolve the intercept well within the labels' spread.
  constexpr double kMaxBfloat16MeanToStddev = 4;
  pb::TableSpec table;
  table.set_name("weights");
  table.set_dimension(1 + workload.model().factor_count());
  ASSIGN_OR_RETURN(const pb::OptimizerKind optimizer,
                   protocol::parse_optimizer_name(options.optimizer.value_or("damped-adagrad")));
  if (optimizer == pb::OPTIMIZER_ADD) {
    return make_error(ErrorCode::kInvalidArgument, "--optimizer add requires --model custom");
  }
  table.set_optimizer(optimizer);
  // An explicit rate is that of every feature whose values are at most 1.
  if (options.learning_rate || options.factor_learning_rate) {
    profile.values.typical_magnitude = profile.values.large_magnitude = 1;
  }
  *workload.mutable_training() =
      plan_training(options, profile, workload.model().kind(), optimizer);
  const bool has_ratings = workload.model().kind() == pb::MODEL_MF;
  const double mean = profile.label_mean;
  table.set_bfloat16_wire(!has_ratings ||
                          std::abs(mean) <= kMaxBfloat16MeanToStddev * profile.label_stddev);
  table.mutable_intercept()->set_key(models::kInterceptKey);
  table.mutable_intercept()->set_initial_value(has_ratings ? mean : std::log(mean / (1 - mean)));
  table.set_has_rate_multiplier(workload.training().long_row_length() > 0 ||
                                profile.values.has_real_values);
  table.set_admission_count(options.admission_count.value_or(0));
  table.set_expiry_run_count(options.expiry_run_count.value_or(0));
  add_column_groups(options, profile, workload, table);
  RETURN_IF_ERROR(protocol::validate_table_spec(table));
  if (has_ratings || !is_damped(optimizer)) return table;
  adapt_to_small_job(options, profile, table, workload);
  if (!options.learning_rate) apply_pilot(options, sample, profile, table, workload);
  return table;
}

}  // namespace spotps::submit
