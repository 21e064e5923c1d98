#include "submit/planning/plan_network_job.h"

#include <cmath>
#include <future>

#include "models/dcn/label_balance.h"
#include "models/dcn/onednn_library.h"
#include "models/dcn/planner.h"
#include "models/dcn/shape.h"
#include "models/dcn/value_scales.h"
#include "models/input_sample.h"
#include "models/model.h"
#include "models/store/model_scorer.h"
#include "models/training/normalization.h"
#include "protocol/table_spec.h"
#include "submit/job_errors.h"
#include "submit/planning/column_grouping.h"
#include "submit/planning/plan_predictive_job.h"
#include "submit/planning/plan_units.h"

namespace spotps::submit {
namespace {

// Returns settings without fields for a cold start.
Result<pb::ModelSettings> read_initial_settings(const JobOptions& options) {
  if (!options.initial_model) return pb::ModelSettings();
  ASSIGN_OR_RETURN(const pb::ModelMetadata metadata,
                   models::read_model_metadata(options.initial_model->location));
  RETURN_IF_ERROR(name_option("--init-model", models::check_predictive(metadata)));
  return metadata.model_settings();
}

// The dense layers overfit a few rows that have most of the weight. Limiting those weights would
// bias the model if they depend on the label. See journal/bugs/dcn-with-heavy-row-weights.md.
Status check_effective_row_count(uint64_t row_count, double variance_ratio) {
  constexpr double kMaxVarianceRatio = 32;
  constexpr double kSufficientRowCount = 1e5;
  if (variance_ratio <= kMaxVarianceRatio || row_count / variance_ratio >= kSufficientRowCount)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the row weights of --data are so uneven that about {} rows have an effective "
                    "row count of {:.0f}, and dcn would overfit the heaviest; limit the weights in "
                    "the input, or use --model lr; to train anyway, as on the counts of an "
                    "aggregated log, pass --publish-inconclusive",
                    row_count, row_count / variance_ratio);
}

// A sample is too small to train a network on. So the job takes the scales, the limits and the
// order of logistic regression on the same input, whose plan also checks --validation.
Result<pb::Workload> plan_linear_job(JobOptions options, const std::string& scratch_directory,
                                     pb::Workload workload, pb::JobSpec& spec,
                                     SampleSummary& summary) {
  options.learning_rate = options.damping = std::nullopt;
  options.admission_count = std::nullopt;
  // Further epochs would only make its search longer.
  if (options.epoch_count > 2U) options.epoch_count = 2;
  workload.mutable_model()->set_kind(pb::MODEL_LR);
  RETURN_IF_ERROR(plan_predictive_job(options, scratch_directory, workload, spec, &summary,
                                      /*may_split_rows=*/true));
  if (!options.accepts_uneven_weights) {
    RETURN_IF_ERROR(check_effective_row_count(workload.manifest().estimated_row_count(),
                                              summary.weight_variance_ratio));
  }
  return workload;
}

// Over the sampled rows that have the label and a weight.
struct LabelSums {
  double row_count = 0;
  double positive_count = 0;
  double weight_sum = 0;
  double label_sum = 0;
};

struct LabelSample {
  double row_count = 0;
  std::vector<LabelSums> labels;
};

Result<LabelSample> sample_labels(const pb::Workload& workload, size_t label_count) {
  constexpr size_t kProbeCount = 256;
  constexpr size_t kRowsPerProbe = 512;
  LabelSample sample = {.labels = std::vector<LabelSums>(label_count)};
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    sample.row_count += static_cast<double>(batch.get_row_count());
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      const double weight = models::limit_row_weight(workload.training().weight_limits(),
                                                     batch.labels[row], batch.get_weight(row));
      for (size_t index = 0; index < label_count; ++index) {
        const float label = batch.get_labels(row)[index];
        if (std::isnan(label) || weight == 0) continue;
        LabelSums& sums = sample.labels[index];
        ++sums.row_count;
        sums.positive_count += label;
        sums.weight_sum += weight;
        sums.label_sum += weight * label;
      }
    }
  };
  RETURN_IF_ERROR(models::read_probes(workload.manifest(), kProbeCount, kRowsPerProbe, add_batch));
  return sample;
}

// Sets each label's logit offset to its log-odds. Half a row of each value keeps that finite.
void set_logit_offsets(const LabelSample& sample, pb::DcnSettings& network) {
  for (size_t index = 0; index < sample.labels.size(); ++index) {
    const LabelSums& sums = sample.labels[index];
    const double prior = sums.row_count == 0 ? 1 : sums.weight_sum / sums.row_count / 2;
    const auto offset = static_cast<float>(
        std::log((sums.label_sum + prior) / (sums.weight_sum - sums.label_sum + prior)));
    index == 0 ? network.set_logit_offset(offset)
               : network.set_further_logit_offsets(static_cast<int>(index) - 1, offset);
  }
}

// The most balanced label dominates the gradients of the shared layers.
double find_max_minority_fraction(const LabelSample& sample) {
  double count = 0;
  for (const LabelSums& sums : sample.labels) {
    count = std::max(count, std::min(sums.positive_count, sums.row_count - sums.positive_count));
  }
  return count / std::max(sample.row_count, 1.0);
}

// Each round reads the whole aggregated log, and trains on its share of the rows' copies.
Status plan_copy_rounds(JobOptions options, const SampleSummary& summary, pb::Workload& workload,
                        pb::JobSpec& spec) {
  constexpr double kMaxReadRowCount = 1e8;
  const pb::Manifest& manifest = workload.manifest();
  const auto copy_count = static_cast<double>(summary.row_count);
  models::dcn::Schedule schedule = models::dcn::plan_schedule(
      copy_count, manifest.mean_feature_count(), std::nullopt, summary.minority_fraction);
  const auto copy_epoch_count = static_cast<uint32_t>(
      std::min(schedule.window_count,
               kMaxReadRowCount / static_cast<double>(manifest.estimated_row_count())));
  const uint32_t epoch_count = copy_epoch_count * options.epoch_count.value_or(1);
  workload.mutable_training()->set_copy_epoch_count(copy_epoch_count);
  for (pb::TableSpec& table : *spec.mutable_tables())
    models::dcn::plan_wire_format(copy_count, table);
  options.admission_count = std::nullopt;
  RETURN_IF_ERROR(plan_units(options, epoch_count, RowOrder::kShuffle, workload, spec));
  workload.mutable_training()->set_admission_unit_count(copy_epoch_count);
  schedule.round_count = schedule.window_count = epoch_count;
  models::dcn::apply_schedule(schedule, /*has_runs=*/false, spec);
  return {};
}

Status plan_rounds(JobOptions options, RowOrder order, const SampleSummary& summary,
                   pb::Workload& workload, pb::JobSpec& spec) {
  const pb::Manifest& manifest = workload.manifest();
  const uint32_t epoch_count = options.epoch_count.value_or(1);
  const bool has_runs = !options.unit_size && options.policy == pb::POLICY_REASSIGN;
  const double row_count = static_cast<double>(manifest.estimated_row_count()) * epoch_count;
  for (pb::TableSpec& table : *spec.mutable_tables())
    models::dcn::plan_wire_format(row_count, table);
  const models::dcn::Schedule schedule = models::dcn::plan_schedule(
      row_count, manifest.mean_feature_count(), options.unit_size, summary.minority_fraction);
  options.unit_size = schedule.unit_row_count;
  options.partition_count = options.partition_count.value_or(schedule.partition_count);
  RETURN_IF_ERROR(plan_units(options, epoch_count, order, workload, spec));
  models::dcn::apply_schedule(schedule, has_runs, spec);
  return {};
}

}  // namespace

Status plan_network_job(const JobOptions& options, const std::string& scratch_directory,
                        pb::Workload& workload, pb::JobSpec& spec) {
  RETURN_IF_ERROR(models::dcn::load_onednn());  // The gate scores the model in this process.
  ASSIGN_OR_RETURN(const pb::ModelSettings initial_settings, read_initial_settings(options));
  ASSIGN_OR_RETURN(
      pb::DcnSettings network,
      models::dcn::plan_network(options.shape, workload.manifest(),
                                options.initial_model ? &initial_settings.dcn() : nullptr));
  std::future<Result<FieldSample>> pending_field_sample =
      std::async(std::launch::async, sample_fields, std::cref(workload.manifest()), network);
  // The scales read a sample of their own, and need the linear plan only for its reset keys.
  const auto add_value_scales = [&] {
    return models::dcn::add_value_scales(
        workload.manifest(), initial_settings,
        {spec.init_reset_keys().data(), static_cast<size_t>(spec.init_reset_keys_size())}, network);
  };
  std::future<Status> value_scales = std::async(
      options.initial_model ? std::launch::deferred : std::launch::async, add_value_scales);
  pb::JobSpec linear_spec = spec;
  SampleSummary summary;
  ASSIGN_OR_RETURN(const pb::Workload linear_job,
                   plan_linear_job(options, scratch_directory, workload, linear_spec, summary));
  if (options.initial_model) *spec.mutable_init_reset_keys() = linear_spec.init_reset_keys();
  RETURN_IF_ERROR(value_scales.get());
  ASSIGN_OR_RETURN(const FieldSample field_sample, pending_field_sample.get());
  set_filled_fields(field_sample, workload.manifest(), initial_settings.dcn(), network);
  *workload.mutable_training() = linear_job.training();
  *workload.mutable_model()->mutable_value_ranges() = linear_job.model().value_ranges();
  if (network.further_logit_offsets().empty() && workload.training().max_copy_weight() == 0 &&
      !summary.has_fractional_labels) {
    models::dcn::plan_label_balance(summary.label_row_counts, summary.label_weight_sums,
                                    *workload.mutable_training());
  }
  if (!network.further_logit_offsets().empty()) {
    ASSIGN_OR_RETURN(const LabelSample sample,
                     sample_labels(workload, 1 + network.further_logit_offsets_size()));
    if (!options.initial_model) set_logit_offsets(sample, network);
    summary.minority_fraction =
        std::max(summary.minority_fraction, find_max_minority_fraction(sample));
  } else if (!options.initial_model) {
    network.set_logit_offset(
        static_cast<float>(models::get_model(workload.model().kind())
                               .compute_score(workload.training().label_mean())));
  }
  const models::dcn::OptimizerOptions optimizers = {
      options.learning_rate, options.dense_learning_rate, options.damping,
      options.admission_count.value_or(0), options.expiry_run_count.value_or(0)};
  for (pb::TableSpec& table : models::dcn::plan_tables(optimizers, network, workload.manifest())) {
    RETURN_IF_ERROR(protocol::validate_table_spec(table));
    *spec.add_tables() = std::move(table);
  }
  bool is_shuffled = linear_job.layout().shuffle_block_size() > 0;
  network.clear_last_group_keys();
  if (!is_shuffled && !options.order) {
    ASSIGN_OR_RETURN(
        const std::vector<uint32_t> grouped_fields,
        list_grouped_fields(workload.manifest(), field_sample, summary.validation, network));
    is_shuffled = !grouped_fields.empty();
    // Without validation rows the groups may still be periods. A new value is then in every row
    // that the model serves, while a new country is in few.
    for (const uint32_t field : grouped_fields) {
      if (summary.validation || field_sample.filled_rows[field].row_count == 0) continue;
      pb::DcnSettings::FieldKey& entry = *network.add_last_group_keys();
      entry.set_field_index(field);
      entry.set_key(field_sample.filled_rows[field].last_key);
    }
  }
  *workload.mutable_model()->mutable_dcn() = std::move(network);
  if (workload.training().max_copy_weight() > 0)
    return plan_copy_rounds(options, summary, workload, spec);
  return plan_rounds(options, is_shuffled ? RowOrder::kShuffle : RowOrder::kTime, summary, workload,
                     spec);
}

}  // namespace spotps::submit
