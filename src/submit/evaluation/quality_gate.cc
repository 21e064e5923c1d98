#include "submit/evaluation/quality_gate.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "base/step_timer.h"
#include "models/model.h"
#include "models/training/normalization.h"
#include "object_store/byte_source.h"
#include "protocol/weighted_metrics.h"
#include "submit/evaluation/custom_validation.h"
#include "submit/evaluation/label_names.h"
#include "submit/evaluation/training_sample.h"
#include "submit/evaluation/validation.h"
#include "submit/evaluation/validation_copy.h"
#include "submit/job_errors.h"
#include "submit/training/divergence.h"

namespace spotps::submit {
namespace {

// At a click rate of 1e-4, this many rows lack a click once in 20,000 inputs.
constexpr uint64_t kMinConstantLabelRowCount = 100'000;

// Unweighted.
struct SampleTotals {
  double row_count = 0;
  double label_sum = 0;
  bool has_weights = false;

  void add_batch(const data::ExampleBatch& batch, size_t label_index) {
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      const float label = batch.get_labels(row)[label_index];
      if (std::isnan(label)) continue;
      ++row_count;
      label_sum += label;
    }
    has_weights |= !batch.weights.empty();
  }

  bool has_both_labels() const { return label_sum > 0 && label_sum < row_count; }

  // Returns the factor of a row's weight that gives the sample the input's click_share.
  double get_label_weight(double label, double click_share) const {
    if (!has_both_labels()) return 1;
    const double sampled_share = label_sum / row_count;
    return std::lerp((1 - click_share) / (1 - sampled_share), click_share / sampled_share, label);
  }
};

// Returns "" unless the model is significantly worse.
std::string describe_excess_loss(const LossComparison& comparison, std::string_view row_source,
                                 const pb::Workload& workload) {
  if (!comparison.is_significantly_worse()) return "";
  return fmt::format(
      "the model is worse than a constant prediction: on {} {} rows its mean loss is {:.5g}, "
      "against {:.5g}; check the labels; if the input drifts, pass its latest rows as "
      "--validation; if training diverged, {}",
      comparison.row_count, row_source, comparison.loss, comparison.baseline_loss,
      describe_remedy(workload));
}

// A comparison with the warm-start model, and with what remains after max_regression of its gain.
struct Regression {
  LossComparison change;
  LossComparison limit;
  double constant_loss;
};

// Returns "" unless the model loses significantly more than max_regression of the gain of
// initial_model. One without a gain sets no higher bar than the constant does.
std::string describe_regression(const Regression& regression, double max_regression,
                                const std::string& initial_model) {
  const LossComparison& comparison = regression.change;
  const double initial_gain = regression.constant_loss - comparison.baseline_loss;
  if (!(initial_gain > 0) || !regression.limit.is_significantly_worse()) return "";
  return fmt::format(
      "the model is worse than {}, which it continues: on {} validation rows its mean loss is "
      "{:.5g}, against {:.5g}; it loses {:.2f} of the gain over a constant prediction, and "
      "--max-regression is {}; check the labels and features of --data",
      initial_model, comparison.row_count, comparison.loss, comparison.baseline_loss,
      (comparison.loss - comparison.baseline_loss) / initial_gain, max_regression);
}

// Returns "" unless uneven weights keep the comparison from showing whether the model is sound.
std::string describe_missing_evidence(const LossComparison& comparison, std::string_view row_source,
                                      std::string_view baseline) {
  if (!comparison.is_inconclusive()) return "";
  return fmt::format(
      "the quality gate is inconclusive: the weights of the {} {} rows are so uneven (effective "
      "row count {:.3g}) that a mean loss of {:.5g}, against {:.5g} for {}, has a noise margin of "
      "{:.3g}; check the weights, pass more rows as --validation, or pass --publish-inconclusive",
      comparison.row_count, row_source, comparison.effective_row_count, comparison.loss,
      comparison.baseline_loss, baseline, comparison.margin);
}

// A figure that could not be measured violates its limit.
std::string find_violated_limit(const QualityLimits& limits, const protocol::Json& validation,
                                const LabelNames& labels) {
  const double loss =
      find_number(validation, {"validation_log_loss", "validation_rmse", "validation_loss"});
  if (limits.max_validation_loss && !(loss <= *limits.max_validation_loss)) {
    return fmt::format("the validation loss is {:.5g}; --max-validation-loss is {}", loss,
                       *limits.max_validation_loss);
  }
  for (size_t index = 0; limits.max_calibration_error && index < labels.get_count(); ++index) {
    const double calibration = labels.find_figure(validation, index, "calibration");
    if (std::abs(calibration - 1) <= *limits.max_calibration_error) continue;
    return labels.add_name(
        index, fmt::format("predicted over actual clicks is {:.4f}; --max-calibration-error is {}",
                           calibration, *limits.max_calibration_error));
  }
  return "";
}

class QualityGate {
 public:
  QualityGate(const SubmitterOptions& options, const pb::JobReply& job,
              const pb::Workload& workload, const pb::JobStatus& status)
      : options_(options), job_(job), workload_(workload), status_(status), labels_(workload) {}

  Evaluation evaluate_custom_model() const {
    Evaluation evaluation{
        add_name_prefix("validation_",
                        describe_custom_quality(workload_, status_.validation_totals())),
        find_final_divergence(options_.quality_limits, workload_, status_)};
    const protocol::Json& validation = evaluation.validation;
    if (!evaluation.rejection_reason.empty()) return evaluation;
    if (workload_.has_validation_manifest() && validation.empty()) {
      evaluation.rejection_reason =
          "the model is not validated: no validation unit has reported a loss; call "
          "set_predictions, set_loss or set_metrics in those units (in C++, a loss_sum of 0 "
          "requires has_loss), or "
          "omit --validation";
    }
    for (size_t index = 0; index < labels_.get_count(); ++index) {
      if (const std::optional<LossComparison> comparison =
              compare_custom_label(validation, index)) {
        labels_.keep_first_reason(index, describe_excess_loss(*comparison, "validation", workload_),
                                  evaluation.rejection_reason);
      }
    }
    if (!validation.empty() && job_.spec().validates_init_model())
      add_custom_regression(evaluation);
    return evaluation;
  }

  Result<Evaluation> evaluate_predictive_model(ValidationPrefetch& prefetch) const {
    Evaluation evaluation;
    std::vector<bool> needs_training_rows(labels_.get_count(), true);
    std::vector<bool> needs_label_check(labels_.get_count(), true);
    if (!options_.validation_paths.empty()) {
      Result<ValidationInput> input = prefetch.take_input();
      Result<QualityMetrics> metrics =
          input.ok() ? validate_rows(prefetch, *input) : input.status();
      // The prefetch has met an outage, or files have been replaced since.
      if (!input.ok() || metrics.status().code() == ErrorCode::kFailedPrecondition ||
          metrics.status().code() == ErrorCode::kNotFound) {
        RETURN_IF_ERROR(options_.check_interrupt());
        input = read_validation_input(options_, job_.spec());
        RETURN_IF_ERROR(input.status());
        metrics = score_validation_rows(*input);
      }
      RETURN_IF_ERROR(name_option("--validation", metrics.status()));
      evaluation.validation =
          add_name_prefix("validation_", metrics->convert_to_json(workload_.manifest().schema()));
      for (size_t index = 0; index < labels_.get_count(); ++index) {
        const LossAccumulator& losses = metrics->get_losses()[index];
        const LossComparison comparison = losses.compare_with_constant();
        if (comparison.row_count == 0) continue;
        labels_.keep_first_reason(index, describe_excess_loss(comparison, "validation", workload_),
                                  evaluation.rejection_reason);
        labels_.keep_first_reason(index,
                                  describe_missing_evidence(comparison, "validation", "a constant"),
                                  evaluation.missing_evidence);
        if (!input->initial_model_location.empty()) {
          add_regression(index, losses, input->initial_model_location, evaluation);
          // The validation rows may show that the initial model is the one that is wrong.
          const LossComparison change = losses.compare_with_initial_model(0);
          needs_label_check[index] =
              change.baseline_loss < comparison.baseline_loss && !change.is_significantly_better();
        }
        // If the model looks worse on too few rows to be sure, the training rows decide.
        needs_training_rows[index] = comparison.loss > comparison.baseline_loss;
      }
    }
    if (absl::c_linear_search(needs_label_check, true)) {
      ASSIGN_OR_RETURN(const std::string reason, check_labels(prefetch, needs_label_check));
      if (!reason.empty()) evaluation.rejection_reason = reason;
    }
    for (size_t index = 0; index < labels_.get_count() && evaluation.rejection_reason.empty();
         ++index) {
      if (!needs_training_rows[index]) continue;
      ASSIGN_OR_RETURN(const LossComparison comparison, compare_on_training_rows(index));
      evaluation.rejection_reason =
          labels_.add_name(index, describe_excess_loss(comparison, "of its training", workload_));
      // A lower loss is no chance on the rows that the model was fitted to.
      if (comparison.loss > comparison.baseline_loss) {
        labels_.keep_first_reason(index,
                                  describe_missing_evidence(comparison, "training", "a constant"),
                                  evaluation.missing_evidence);
      }
    }
    return evaluation;
  }

  // A log that has lost all its clicks gives a model that is no worse than the constant 0.
  std::string describe_constant_label() const {
    if (labels_.get_count() > 1) return describe_constant_measured_label();
    const pb::UnitMetrics& totals = status_.totals();
    const uint64_t row_count = totals.example_count() / workload_.layout().epoch_count();
    const double mean_label =
        (totals.label_sum() - totals.zero_weight_label_sum()) /
        static_cast<double>(totals.example_count() - totals.zero_weight_example_count());
    if (models::get_model(workload_.model().kind()).has_real_labels() ||
        row_count < kMinConstantLabelRowCount || (mean_label > 0 && mean_label < 1)) {
      return "";
    }
    if (totals.zero_weight_example_count() == totals.example_count()) {
      return fmt::format("all {} training rows have the weight 0; check the weights", row_count);
    }
    if (totals.zero_weight_example_count() > 0) {
      return fmt::format(
          "all {} training rows have the label {} or the weight 0; check the labels and the "
          "weights",
          row_count, mean_label);
    }
    return fmt::format("all {} training rows have the label {}; check the labels", row_count,
                       mean_label);
  }

 private:
  // The job's totals have only the first label, and not its missing rows.
  std::string describe_constant_measured_label() const {
    std::string reason;
    for (int index = 0; index < status_.progressive_quality_size(); ++index) {
      const pb::QualityFigures& figures = status_.progressive_quality(index);
      const uint64_t row_count = figures.example_count() / workload_.layout().epoch_count();
      if (figures.example_count() == 0) {
        labels_.keep_first_reason(
            index, "it is missing in all measured training rows; check the labels", reason);
      } else if (row_count >= kMinConstantLabelRowCount && !figures.has_auc()) {
        labels_.keep_first_reason(
            index,
            fmt::format(
                "it has one value in all {} measured training rows with a weight; check the labels",
                row_count),
            reason);
      }
    }
    return reason;
  }

  // Returns nullopt unless the label has a log-loss.
  std::optional<LossComparison> compare_custom_label(const protocol::Json& validation,
                                                     size_t index) const {
    const double constant_loss = labels_.find_figure(validation, index, "base_log_loss");
    if (std::isnan(constant_loss)) return std::nullopt;
    return compare_mean_log_losses(
        static_cast<uint64_t>(labels_.find_figure(validation, index, "example_count")),
        labels_.find_figure(validation, index, "log_loss"), constant_loss);
  }

  void add_regression(size_t index, const LossAccumulator& losses, const std::string& initial_model,
                      Evaluation& evaluation) const {
    const double initial_loss = losses.compare_with_initial_model(0).baseline_loss;
    evaluation.validation["validation_init_model"] = initial_model;
    const bool has_real_labels = models::get_model(workload_.model().kind()).has_real_labels();
    labels_.set_figure(index, "init_model_loss",
                       has_real_labels ? std::sqrt(initial_loss) : initial_loss,
                       evaluation.validation);
    if (!evaluation.rejection_reason.empty()) return;
    const double max_regression = options_.quality_limits.max_regression;
    evaluation.rejection_reason = labels_.add_name(
        index, describe_regression({losses.compare_with_initial_model(0),
                                    losses.compare_with_initial_model(max_regression),
                                    losses.compare_with_constant().baseline_loss},
                                   max_regression, initial_model));
    if (initial_loss < losses.compare_with_constant().baseline_loss) {
      labels_.keep_first_reason(
          index,
          describe_missing_evidence(losses.compare_with_initial_model(max_regression), "validation",
                                    "--max-regression"),
          evaluation.missing_evidence);
    }
  }

  // Different units score the two models, so only their mean losses can be compared.
  void add_custom_regression(Evaluation& evaluation) const {
    protocol::Json& validation = evaluation.validation;
    const protocol::Json initial = add_name_prefix(
        "validation_", describe_custom_quality(workload_, status_.init_model_totals()));
    const auto count_rows = [](const pb::UnitMetrics& totals) {
      return protocol::get_weighted_metrics(totals).example_count();
    };
    if (initial.empty() ||
        count_rows(status_.init_model_totals()) != count_rows(status_.validation_totals())) {
      spdlog::warn("the model is not compared with --init-model, which some worker could not read");
      return;
    }
    const std::string initial_model =
        object_store::redact_location(job_.spec().init_model_location());
    validation["validation_init_model"] = initial_model;
    validation["validation_init_model_loss"] = find_number(initial, {"validation_loss"});
    const double max_regression = options_.quality_limits.max_regression;
    for (size_t index = 0; index < labels_.get_count(); ++index) {
      const double initial_loss = labels_.find_figure(initial, index, "log_loss");
      std::optional<LossComparison> change = compare_custom_label(validation, index);
      if (std::isnan(initial_loss) || !change) continue;
      labels_.set_figure(index, "init_model_loss", initial_loss, validation);
      if (!compares_with_initial_model(options_, job_.spec())) continue;
      const double constant_loss = std::exchange(change->baseline_loss, initial_loss);
      LossComparison limit = *change;
      limit.baseline_loss = std::lerp(initial_loss, constant_loss, max_regression);
      labels_.keep_first_reason(
          index,
          describe_regression({*change, limit, constant_loss}, max_regression, initial_model),
          evaluation.rejection_reason);
    }
  }

  // Returns "" unless a checked label of the training rows contradicts the warm-start model.
  Result<std::string> check_labels(ValidationPrefetch& prefetch,
                                   const std::vector<bool>& is_checked) const {
    const Result<std::vector<LabelAgreement>> agreements = prefetch.take_label_agreements();
    if (is_lost_input(workload_.manifest(), agreements.status())) {
      spdlog::warn("the labels are not checked against --init-model: {}",
                   agreements.status().message());
      return std::string();
    }
    if (!agreements.ok()) {
      return make_error(agreements.status().code(),
                        "cannot check the labels against --init-model: {}; repeat the command, or "
                        "pass --max-regression inf",
                        agreements.status().message());
    }
    for (size_t index = 0; index < agreements->size(); ++index) {
      const LabelAgreement& agreement = (*agreements)[index];
      if (!is_checked[index] || !agreement.contradicts_model()) continue;
      return labels_.add_name(
          index,
          fmt::format(
              "the labels of --data are unrelated or opposed to the predictions of --init-model: "
              "on {} rows the slope of their regression is {:.2f}; expected about 1; check the "
              "labels and features of --data; if they are right, pass --validation or "
              "--max-regression inf",
              agreement.get_row_count(), agreement.get_slope()));
    }
    return std::string();
  }

  Result<QualityMetrics> validate_rows(ValidationPrefetch& prefetch, ValidationInput& input) const {
    const Result<RowPredictions> rows = prefetch.take_worker_predictions();
    if (rows.ok()) {
      Result<QualityMetrics> metrics =
          validate_predictions(options_, workload_.model().kind(), *rows, input);
      if (metrics.ok()) {
        spdlog::info("the workers have predicted {} validation rows", rows->checksums.size());
      }
      return metrics;
    }
    if (rows.status().code() != ErrorCode::kNotFound) {
      spdlog::info("this machine validates the model: {}", rows.status().message());
    }
    return score_validation_rows(input);
  }

  Result<QualityMetrics> score_validation_rows(ValidationInput& input) const {
    RETURN_IF_ERROR(add_keys(options_, job_.spec().shard_count(), input));
    ASSIGN_OR_RETURN(const ModelSubset model,
                     fetch_model_subset(options_, job_, ModelVersion::kSealed, input.keys));
    return validate_model(options_, workload_.model(), model, input);
  }

  Result<LossComparison> compare_on_training_rows(size_t label_index) const {
    // The small sample can only accept a model. It does so for nearly every job.
    Result<LossComparison> comparison =
        compare_on_sample(label_index, TrainingSample::kMinProbeCount);
    if (comparison.ok() && !comparison->is_significantly_better() &&
        comparison->row_count < workload_.manifest().estimated_row_count()) {
      comparison = compare_on_sample(label_index, TrainingSample::kMaxProbeCount);
    }
    const Status error = comparison.status();
    if (!is_lost_input(workload_.manifest(), error)) return comparison;
    if (const LossComparison reported = compare_reported_loss();
        !reported.is_significantly_worse()) {
      spdlog::warn("the model is judged by its training loss alone: {}", error.message());
      return reported;
    }
    return make_error(error.code(),
                      "cannot check the model: {}; restore the input or add --validation",
                      error.message());
  }

  Result<LossComparison> compare_on_sample(size_t label_index, size_t probe_count) const {
    ASSIGN_OR_RETURN(const TrainingSample sample,
                     read_training_sample(workload_, job_.spec().shard_count(), probe_count));
    ASSIGN_OR_RETURN(const ModelSubset model,
                     fetch_model_subset(options_, job_, ModelVersion::kSealed, sample.keys));
    SampleTotals totals;
    for (const data::StoredBatch& batch : sample.batches)
      totals.add_batch(batch.get_batch(), label_index);
    const double unsampled_share = std::max(1 - totals.row_count / get_input_row_count(), 0.0);
    const bool has_clicks = !models::get_model(workload_.model().kind()).has_real_labels();
    // The job's totals give that share only for a single label.
    const bool has_share = labels_.get_count() == 1;
    const double click_share = status_.totals().label_sum() / status_.totals().example_count();
    LossAccumulator losses(workload_.model().kind());
    sample.score_batches(model, [&](const data::ExampleBatch& batch, auto predictions) {
      for (size_t row = 0; row < batch.get_row_count(); ++row) {
        const float label = batch.get_labels(row)[label_index];
        if (std::isnan(label)) continue;
        const double factor =
            has_clicks && has_share ? totals.get_label_weight(label, click_share) : 1;
        const float weight = models::limit_row_weight(workload_.training().weight_limits(),
                                                      batch.labels[row], batch.get_weight(row));
        losses.add_example(predictions[row * labels_.get_count() + label_index], label,
                           weight * factor);
      }
      losses.end_cluster(unsampled_share);
    });
    LossComparison comparison = losses.compare_with_constant();
    // On a sample with one label, the best constant has no loss. The model may have as much as the
    // input's constant, which the job's totals give only without weights.
    if (has_clicks && !totals.has_both_labels() &&
        (!has_share || (click_share > 0 && click_share < 1))) {
      comparison.margin +=
          totals.has_weights || !has_share ? INFINITY : compute_entropy(click_share);
    }
    return comparison;
  }

  double get_input_row_count() const {
    return static_cast<double>(status_.totals().example_count()) / workload_.layout().epoch_count();
  }

  LossComparison compare_reported_loss() const {
    const pb::UnitMetrics& totals = status_.totals();
    const uint64_t row_count = totals.example_count();
    const double loss = totals.loss_sum() / row_count;
    if (models::get_model(workload_.model().kind()).has_real_labels()) {
      return {row_count, loss, std::pow(workload_.training().label_stddev(), 2)};
    }
    return compare_mean_log_losses(row_count, loss,
                                   compute_entropy(totals.label_sum() / row_count));
  }

  const SubmitterOptions& options_;
  const pb::JobReply& job_;
  const pb::Workload& workload_;
  const pb::JobStatus& status_;
  const LabelNames labels_;
};

}  // namespace

Result<Evaluation> evaluate_model(const SubmitterOptions& options, const pb::JobReply& job,
                                  const pb::Workload& workload, const pb::JobStatus& status,
                                  ValidationPrefetch& prefetch) {
  const base::StepTimer timer("the validation and the quality gate");
  // A job that was stopped early has not seen all of its input.
  if (!status.failure_reason().empty())
    return Evaluation{.rejection_reason = status.failure_reason()};
  const QualityGate gate(options, job, workload, status);
  Evaluation evaluation;
  if (models::get_model(workload.model().kind()).is_predictive()) {
    ASSIGN_OR_RETURN(evaluation, gate.evaluate_predictive_model(prefetch));
    if (std::string reason = gate.describe_constant_label(); !reason.empty()) {
      evaluation.rejection_reason = std::move(reason);
    }
  } else {
    evaluation = gate.evaluate_custom_model();
  }
  if (evaluation.rejection_reason.empty()) {
    evaluation.rejection_reason =
        find_violated_limit(options.quality_limits, evaluation.validation, LabelNames(workload));
  }
  if (!evaluation.rejection_reason.empty()) {
    evaluation.missing_evidence.clear();
  } else if (!options.quality_limits.publishes_inconclusive) {
    evaluation.rejection_reason = evaluation.missing_evidence;
  }
  return evaluation;
}

Status validate_quality_limits(const QualityLimits& limits, const pb::JobSpec& spec) {
  if (!limits.max_calibration_error || spec.model() == "lr" || spec.model() == "fm" ||
      spec.model() == "dcn" || spec.model() == "custom")
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--max-calibration-error requires --model lr, fm, dcn or custom, not {}",
                    spec.model());
}

}  // namespace spotps::submit
