#include "submit/planning/plan_predictive_job.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <set>

#include "data/long_rows.h"
#include "data/parallel_scan.h"
#include "data/sample_ranges.h"
#include "models/model.h"
#include "models/store/model_input.h"
#include "models/training/normalization.h"
#include "submit/job_errors.h"
#include "submit/planning/aggregated_rows.h"
#include "submit/planning/feature_coupling.h"
#include "submit/planning/initial_rows.h"
#include "submit/planning/plan_delay.h"
#include "submit/planning/plan_table.h"
#include "submit/planning/plan_units.h"
#include "submit/planning/plan_value_ranges.h"

namespace spotps::submit {
namespace {

// Factors show their use only on a larger sample, and many epochs can afford only a smaller one.
size_t choose_sample_feature_count(const pb::Workload& workload) {
  constexpr size_t kLinearFeatureCount = size_t{1} << 22;
  constexpr size_t kMaxValueCount = size_t{1} << 27;  // Bounds the memory with many factors.
  constexpr double kNegligibleFraction = 1.0 / 256;   // Of the input.
  // With fewer rows of the rarer label, most keys are noise and the search chooses too low a rate.
  constexpr double kMinMinorityRowCount = 8192;
  const pb::Manifest& manifest = workload.manifest();
  const models::Model& model = models::get_model(workload.model().kind());
  const double minority_fraction = std::min(manifest.mean_label(), 1 - manifest.mean_label());
  if (!model.has_factors()) {
    const double row_count =
        std::max(kNegligibleFraction * manifest.estimated_row_count(),
                 minority_fraction > 0 ? kMinMinorityRowCount / minority_fraction
                                       : manifest.estimated_row_count());
    return static_cast<size_t>(std::clamp<double>(row_count * manifest.mean_feature_count(),
                                                  kLinearFeatureCount, 4 * kLinearFeatureCount));
  }
  const size_t max_feature_count = kMaxValueCount / workload.model().factor_count();
  if (model.has_real_labels()) return std::min(kLinearFeatureCount / 2, max_feature_count);
  const size_t feature_count = std::min(2 * kLinearFeatureCount, max_feature_count);
  // Factors need twice as many rows of the rarer label.
  const double row_count =
      static_cast<double>(feature_count) / std::max(manifest.mean_feature_count(), 1.0);
  const bool needs_more_rows =
      minority_fraction *
      row_count<2 * kMinMinorityRowCount&& static_cast<double>(manifest.estimated_row_count())>
          row_count;
  return needs_more_rows ? 4 * feature_count : feature_count;
}

bool shares_files(const pb::Manifest& first, const pb::Manifest& second) {
  std::set<std::string_view> locations;
  for (const pb::InputFile& file : first.files()) locations.insert(file.location());
  return std::ranges::any_of(second.files(), [&](const pb::InputFile& file) {
    return locations.contains(file.location());
  });
}

Result<pb::Manifest> open_validation_input(const JobOptions& options, const pb::Workload& workload,
                                           const std::string& scratch_directory) {
  if (options.validation_locations == options.input.locations) return workload.manifest();
  return models::make_model_manifest(models::get_model_schema(workload),
                                     {.locations = options.validation_locations,
                                      .label_type = workload.manifest().label_type(),
                                      .max_bad_row_count = options.input.max_bad_row_count,
                                      .listing_filter = options.input.listing_filter},
                                     scratch_directory + "/validation");
}

void plan_value_ranges(const JobOptions& options, const SampledRows& sample, pb::Workload& workload,
                       pb::JobSpec& spec) {
  pb::ValueRanges& ranges = *workload.mutable_model()->mutable_value_ranges();
  ranges = measure_value_ranges(sample, workload.manifest().schema());
  std::vector<uint64_t> keys;
  if (options.initial_model) {
    keys = merge_value_ranges(options.initial_model->value_ranges, ranges,
                              workload.manifest().schema());
  }
  if (ranges.unlisted_limit() == 0 || data::samples_only_file_starts(workload.manifest())) {
    remove_ordinary_ranges(ranges);
  }
  if (!keys.empty()) {
    spdlog::warn(
        "{} real features were tiny in --init-model and have grown, or had only outliers, so they "
        "are trained "
        "anew; the first has the key {}",
        keys.size(), keys.front());
  }
  spec.mutable_init_reset_keys()->Assign(keys.begin(), keys.end());
}

pb::WeightLimits limit_input_weights(const JobOptions& options, const pb::Workload& workload,
                                     SampledRows& sample) {
  pb::WeightLimits limits = plan_weight_limits(sample, workload.manifest().estimated_row_count(),
                                               options.optimizer != "sgd");
  models::UnitExamples& examples = sample.examples;
  size_t limited_count = 0;
  for (size_t row = 0; row < sample.input_row_count && !examples.weights.empty(); ++row) {
    const float weight =
        models::limit_row_weight(limits, examples.labels[row], examples.weights[row]);
    limited_count += std::exchange(examples.weights[row], weight) != weight;
  }
  if (limited_count > 0) {
    spdlog::warn(
        "{} of {} sampled rows would dominate the training; row weights are limited to {:.3g}, or "
        "to {:.3g} for labels above {:.3g}",
        limited_count, sample.input_row_count, limits.low_label_limit(), limits.high_label_limit(),
        limits.label_threshold());
  }
  return limits;
}

// Epochs that suit an empty model would overfit a trained one to the job's rows. The job's load
// reports an unreadable model.
void add_initial_rows(const InitialModel& model, const pb::Workload& workload,
                      std::span<const float> key_scales, const pb::JobSpec& spec,
                      SampledRows& sample) {
  Result<InitialRows> rows = read_initial_rows(
      model.location, workload, sample.examples.keys, key_scales,
      {spec.init_reset_keys().data(), static_cast<size_t>(spec.init_reset_keys_size())});
  if (rows.ok()) {
    sample.initial_rows = *std::move(rows);
  } else {
    spdlog::warn("the search starts without --init-model: {}", rows.status().message());
  }
}

// The cap keeps heavy rows from slowing the others, but lengthens their own steps, which costs more
// if the others hold little signal. So a trial of each scale decides.
void choose_weight_scale(const JobOptions& options, SampledRows& sample, pb::Workload& workload) {
  constexpr float kMinRatio = 2;  // One step of the search covers a lower one.
  pb::TrainingSettings& training = *workload.mutable_training();
  const float ratio = training.uncapped_scale_ratio();
  if (ratio < kMinRatio) return;
  const double capped_loss = measure_default_loss(options, workload, sample);
  std::vector<float> former_weights = sample.examples.weights;
  for (float& weight : sample.examples.weights) weight /= ratio;
  if (ratio * measure_default_loss(options, workload, sample) < capped_loss) {
    training.set_weight_scale(training.weight_scale() * ratio);
    training.clear_uncapped_scale_ratio();
  } else {
    sample.examples.weights = std::move(former_weights);
  }
}

// The cap on the row weights changes the scale of all gradients, which the inherited accumulators
// must follow.
void plan_accumulator_scale(const InitialModel& model, const pb::Workload& workload,
                            SampledRows& sample, pb::JobSpec& spec) {
  const float ratio =
      std::max(workload.training().uncapped_scale_ratio(), 1.0F) / model.uncapped_scale_ratio;
  if (ratio == 1) return;
  spec.set_init_accumulator_scale(ratio * ratio);
  for (float& accumulator : sample.initial_rows.accumulators) accumulator *= ratio * ratio;
}

}  // namespace

Status plan_predictive_job(const JobOptions& options, const std::string& scratch_directory,
                           pb::Workload& workload, pb::JobSpec& spec, SampleSummary* summary,
                           bool may_split_rows) {
  SampleOptions sample_options = {
      .feature_count = choose_sample_feature_count(workload),
      .has_intercept = true,
      .keeps_whole_users = workload.manifest().label_type() == pb::LABEL_REAL};
  // A malformed validation row would otherwise be found only after the training.
  std::future<Status> validation_check;
  if (!options.validation_locations.empty()) {
    const auto validation = open_validation_input(options, workload, scratch_directory);
    RETURN_IF_ERROR(name_option("--validation", validation.status()));
    validation_check = std::async(std::launch::async, data::check_rows, *validation);
    // Training rows would make the search choose a model that memorizes.
    if (options.validation_locations != options.input.locations &&
        !shares_files(*validation, workload.manifest())) {
      sample_options.validation = *validation;
    }
  }
  ASSIGN_OR_RETURN(SampledRows sample, sample_rows(workload.manifest(), sample_options));
  data::LongRows::prefetch_footers(workload.manifest());  // They arrive during the search.
  plan_value_ranges(options, sample, workload, spec);
  const float max_copy_weight =
      may_split_rows ? split_aggregated_rows(options, workload, sample) : 0;
  // A count is no outlier.
  const pb::WeightLimits weight_limits =
      max_copy_weight > 0 ? pb::WeightLimits() : limit_input_weights(options, workload, sample);
  *workload.mutable_training() = measure_scales(sample, workload.manifest().label_type());
  *workload.mutable_training()->mutable_weight_limits() = weight_limits;
  workload.mutable_training()->set_max_copy_weight(max_copy_weight);
  if (summary != nullptr) {
    *summary = {measure_weight_variance_ratio(sample, weight_limits),
                measure_minority_fraction(sample), sample.input_row_count,
                sample_options.validation};
    for (size_t row = 0; row < sample.input_row_count; ++row) {
      const size_t label = sample.examples.labels[row] > 0.5;
      summary->has_fractional_labels |= sample.examples.labels[row] != static_cast<float>(label);
      summary->label_row_counts[label] += sample.examples.get_weight(row) > 0;
      summary->label_weight_sums[label] += sample.examples.get_weight(row);
    }
  }
  std::vector<float> weights = limit_weight_shares(sample);
  if (options.optimizer == "sgd") {
    // No accumulator shortens the step of a heavy row, so the scale and the search must count it.
    workload.mutable_training()->set_weight_scale(measure_uncapped_weight_scale(sample));
    workload.mutable_training()->clear_uncapped_scale_ratio();
    // Validation rows take no step, so their limit stays.
    if (!weights.empty()) {
      std::copy_n(sample.examples.weights.begin(), sample.input_row_count, weights.begin());
    }
  }
  sample.examples.weights = std::move(weights);
  std::vector<float> key_scales;
  models::normalize_examples(workload.training(),
                             models::ValueRanges(workload.model().value_ranges()), sample.examples,
                             key_scales);
  choose_weight_scale(options, sample, workload);
  const bool has_one_epoch = options.epoch_count
                                 ? options.epoch_count == 1
                                 : workload.manifest().label_type() != pb::LABEL_REAL;
  JobOptions search_options = options;
  // The search trains only the first label, so it would miss what time order does to the others.
  if (!options.order && sample.has_grouped_further_label) search_options.order = RowOrder::kShuffle;
  if (max_copy_weight > 0) search_options.order = RowOrder::kShuffle;
  if (options.initial_model && workload.manifest().label_type() == pb::LABEL_REAL) {
    add_initial_rows(*options.initial_model, workload, key_scales, spec, sample);
    if (const float scale = shrink_initial_rows(workload.model().factor_count(), sample);
        scale < 1) {
      spdlog::info("the ratings are {:.3g} times those of --init-model, which is rescaled", scale);
      spec.set_init_model_scale(scale);
      search_options.initial_model.reset();  // Its rates are for the former scale.
    }
  } else if (has_one_epoch) {
    merge_singleton_keys(sample);
  }
  if (options.initial_model) plan_accumulator_scale(*options.initial_model, workload, sample, spec);
  std::future<double> coupling =
      std::async(std::launch::async, measure_feature_coupling, std::cref(sample));
  const Hyperparameters parameters = search_hyperparameters(search_options, workload, sample);
  plan_damping(options, sample, coupling.get(), workload);
  workload.mutable_layout()->set_epoch_count(parameters.epoch_count);
  workload.mutable_training()->set_in_flight_fraction(
      choose_in_flight_fraction(workload, parameters.second_half_gain));
  ASSIGN_OR_RETURN(*spec.add_tables(), plan_table(options, parameters, workload));
  if (validation_check.valid())
    RETURN_IF_ERROR(name_option("--validation", validation_check.get()));
  return plan_units(options, parameters.epoch_count, parameters.order, workload, spec);
}

}  // namespace spotps::submit
