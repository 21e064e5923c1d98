#include "submit/evaluation/recorded_quality.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "models/input_sample.h"
#include "models/store/stored_model.h"
#include "submit/evaluation/custom_validation.h"
#include "submit/evaluation/training_sample.h"
#include "submit/evaluation/validation_copy.h"
#include "submit/training/init_model.h"

namespace spotps::submit {
namespace {

constexpr std::string_view kGainShareFigure = "gain-share";  // Of the constant's loss.
constexpr std::string_view kAucFigure = "auc";
// A share of the gain falls to about 0.55 of itself if the click rate falls 20-fold.
constexpr double kMinKeptFraction = 0.5;

std::string get_setting_name(std::string_view figure, size_t label_index) {
  return fmt::format("validated-{}-{}", figure, label_index);
}

// Returns NaN if the model has no such record.
double find_figure(const pb::ModelMetadata& metadata, std::string_view figure, size_t label_index) {
  const auto entry = metadata.job_settings().find(get_setting_name(figure, label_index));
  double value = 0;
  return entry != metadata.job_settings().end() && absl::SimpleAtod(entry->second, &value) ? value
                                                                                           : NAN;
}

double find_auc(const google::protobuf::RepeatedPtrField<pb::QualityFigures>& labels,
                size_t label_index) {
  const auto index = static_cast<int>(label_index);
  return index < labels.size() && labels[index].has_auc() ? labels[index].auc() : NAN;
}

double compute_gain_share(const LossComparison& constant) {
  return 1 - constant.loss / constant.baseline_loss;
}

std::string describe_lost_gain(const LossComparison& constant, double recorded_share) {
  const double max_share = compute_gain_share(constant) + constant.margin / constant.baseline_loss;
  if (constant.is_significantly_better() || !(constant.baseline_loss > 0) ||
      !(max_share < kMinKeptFraction * recorded_share)) {
    return "";
  }
  return fmt::format(
      "the model has no gain over a constant prediction: on {} validation rows its mean loss is "
      "{:.5g}, against {:.5g}, and --init-model had {:.1f}% less loss than a constant in its job; "
      "check the labels and features of --data and --validation",
      constant.row_count, constant.loss, constant.baseline_loss, 100 * recorded_share);
}

// Returns the standard error of the AUC of row_count rows whose labels are unrelated to their
// predictions. A sample of the input gives the distribution of their weights.
Result<double> estimate_auc_error(const pb::Manifest& manifest, size_t label_index,
                                  uint64_t row_count) {
  std::array<protocol::LabelMoments::WeightSums, 2> sums = {};
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      const float label = batch.get_labels(row)[label_index];
      const double weight = batch.get_weight(row);
      if (std::isnan(label)) continue;
      ++sums[label > 0.5].count;
      sums[label > 0.5].sum += weight;
      sums[label > 0.5].square_sum += weight * weight;
    }
  };
  RETURN_IF_ERROR(check_has_file_list(manifest));
  RETURN_IF_ERROR(models::read_probes(manifest, TrainingSample::kMaxProbeCount,
                                      TrainingSample::kRowsPerProbe, add_batch));
  double variance = 0;
  for (const auto& [count, sum, square_sum] : sums) variance += square_sum / (sum * sum) / 12;
  return std::sqrt(variance * (sums[0].count + sums[1].count) / static_cast<double>(row_count));
}

// The limits are those of LabelAgreement::contradicts_model. Like its slope, the AUC does not
// depend on the mean label.
Result<std::string> describe_lost_ranking(const pb::Workload& workload, const pb::JobStatus& status,
                                          size_t label_index, double recorded_auc) {
  const double auc = find_auc(status.progressive_quality(), label_index);
  const double min_excess = kMinKeptFraction * (recorded_auc - 0.5);
  if (!(auc - 0.5 < min_excess)) return std::string();
  const uint64_t row_count =
      status.progressive_quality(static_cast<int>(label_index)).example_count();
  const Result<double> error = estimate_auc_error(workload.manifest(), label_index, row_count);
  if (is_lost_input(workload.manifest(), error.status())) {
    spdlog::warn("the labels are not checked against --init-model: {}", error.status().message());
    return std::string();
  }
  RETURN_IF_ERROR(error.status());
  if (!(auc - 0.5 < std::min(min_excess - 3 * *error, 4 * *error))) return std::string();
  return fmt::format(
      "the labels of --data are unrelated to the predictions: on {} training rows the AUC is "
      "{:.3f}, and --init-model had {:.3f} in its job; check the labels and features of --data",
      row_count, auc, recorded_auc);
}

}  // namespace

void store_validated_quality(const pb::Workload& workload, const pb::JobStatus& status,
                             pb::ModelMetadata& metadata) {
  if (workload.model().kind() != pb::MODEL_CUSTOM || !has_loss(status.validation_totals())) return;
  const std::vector<LossComparison> comparisons =
      compare_custom_losses(workload, status.validation_totals());
  for (size_t index = 0; index < comparisons.size(); ++index) {
    if (!comparisons[index].is_significantly_better()) continue;
    const auto store_figure = [&](std::string_view figure, double value) {
      (*metadata.mutable_job_settings())[get_setting_name(figure, index)] =
          fmt::format("{:.4g}", value);
    };
    store_figure(kGainShareFigure, compute_gain_share(comparisons[index]));
    // Later epochs raise the first, and easier validation rows the second.
    const double training_auc = find_auc(status.progressive_quality(), index);
    const double validation_auc = find_auc(status.validation_quality(), index);
    if (std::isnan(training_auc + validation_auc)) continue;
    store_figure(kAucFigure, std::min(training_auc, validation_auc));
  }
}

Result<std::vector<std::string>> describe_lost_signals(
    const SubmitterOptions& options, const pb::JobSpec& spec, const pb::Workload& workload,
    const pb::JobStatus& status, std::span<const HeldOutComparison> comparisons) {
  std::vector<std::string> reasons(comparisons.size());
  if (!compares_with_initial_model(options, spec)) return reasons;
  const Result<std::string> location = locate_planned_init_model(options, spec);
  const Result<pb::ModelMetadata> metadata =
      location.ok() ? models::read_model_metadata(*location) : location.status();
  if (!metadata.ok()) {  // A job may outlive a model it has loaded.
    spdlog::warn("the labels are not checked against --init-model: {}",
                 metadata.status().message());
    return reasons;
  }
  for (size_t index = 0; index < comparisons.size(); ++index) {
    const auto& [constant, regression] = comparisons[index];
    reasons[index] = describe_lost_gain(constant, find_figure(*metadata, kGainShareFigure, index));
    const bool has_improved =
        regression && regression->change.loss <= regression->change.baseline_loss;
    if (!reasons[index].empty() || has_improved) continue;
    ASSIGN_OR_RETURN(
        reasons[index],
        describe_lost_ranking(workload, status, index, find_figure(*metadata, kAucFigure, index)));
  }
  return reasons;
}

}  // namespace spotps::submit
