#include "submit/evaluation/quality_gate.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <numeric>

#include "models/model.h"
#include "models/training/normalization.h"
#include "object_store/byte_source.h"
#include "submit/evaluation/custom_validation.h"
#include "submit/evaluation/training_sample.h"
#include "submit/evaluation/validation.h"
#include "submit/evaluation/validation_copy.h"
#include "submit/job_errors.h"
#include "submit/planning/prepare_job.h"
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

  void add_batch(const data::ExampleBatch& batch) {
    row_count += static_cast<double>(batch.get_row_count());
    label_sum = std::accumulate(batch.labels.begin(), batch.labels.end(), label_sum);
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

// Returns the first of these fields that is a number, or else NaN.
double find_number(const protocol::Json& json, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (json.contains(name) && json.at(name).is_number()) return json.at(name).get<double>();
  }
  return NAN;
}

// A figure that could not be measured violates its limit.
std::string find_violated_limit(const QualityLimits& limits, const protocol::Json& validation) {
  const double loss =
      find_number(validation, {"validation_log_loss", "validation_rmse", "validation_loss"});
  if (limits.max_validation_loss && !(loss <= *limits.max_validation_loss)) {
    return fmt::format("the validation loss is {:.5g}; --max-validation-loss is {}", loss,
                       *limits.max_validation_loss);
  }
  const double calibration = find_number(validation, {"validation_calibration"});
  if (limits.max_calibration_error &&
      !(std::abs(calibration - 1) <= *limits.max_calibration_error)) {
    return fmt::format("predicted over actual clicks is {:.4f}; --max-calibration-error is {}",
                       calibration, *limits.max_calibration_error);
  }
  return "";
}

class QualityGate {
 public:
  QualityGate(const RunOptions& options, const pb::JobReply& job, const pb::Workload& workload,
              const pb::JobStatus& status)
      : options_(options), job_(job), workload_(workload), status_(status) {}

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
    } else if (validation.contains("validation_base_log_loss")) {
      const LossComparison comparison = compare_mean_log_losses(
          validation.at("validation_example_count"), validation.at("validation_log_loss"),
          validation.at("validation_base_log_loss"));
      evaluation.rejection_reason = describe_excess_loss(comparison, "validation", workload_);
    }
    if (!validation.empty() && job_.spec().validates_init_model())
      add_custom_regression(evaluation);
    return evaluation;
  }

  Result<Evaluation> evaluate_predictive_model(ValidationPrefetch& prefetch) const {
    Evaluation evaluation;
    bool needs_training_rows = true;
    bool needs_label_check = true;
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
      const LossComparison comparison = metrics->get_losses().compare_with_constant();
      evaluation = {
          add_name_prefix("validation_", metrics->convert_to_json(workload_.manifest().schema())),
          describe_excess_loss(comparison, "validation", workload_),
          describe_missing_evidence(comparison, "validation", "a constant")};
      if (!input->initial_model_location.empty()) {
        add_regression(metrics->get_losses(), input->initial_model_location, evaluation);
        // The validation rows may show that the initial model is the one that is wrong.
        const LossComparison change = metrics->get_losses().compare_with_initial_model(0);
        needs_label_check =
            change.baseline_loss < comparison.baseline_loss && !change.is_significantly_better();
      }
      // If the model looks worse on too few rows to be sure, the training rows decide.
      needs_training_rows = comparison.loss > comparison.baseline_loss;
    }
    if (needs_label_check) {
      ASSIGN_OR_RETURN(const std::string reason, check_labels(prefetch));
      if (!reason.empty()) evaluation.rejection_reason = reason;
    }
    if (!needs_training_rows || !evaluation.rejection_reason.empty()) return evaluation;
    ASSIGN_OR_RETURN(const LossComparison comparison, compare_on_training_rows());
    evaluation.rejection_reason = describe_excess_loss(comparison, "of its training", workload_);
    // A lower loss is no chance on the rows that the model was fitted to.
    if (evaluation.missing_evidence.empty() && comparison.loss > comparison.baseline_loss) {
      evaluation.missing_evidence = describe_missing_evidence(comparison, "training", "a constant");
    }
    return evaluation;
  }

  // A log that has lost all its clicks gives a model that is no worse than the constant 0.
  std::string describe_constant_label() const {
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
  void add_regression(const LossAccumulator& losses, const std::string& initial_model,
                      Evaluation& evaluation) const {
    const double initial_loss = losses.compare_with_initial_model(0).baseline_loss;
    evaluation.validation["validation_init_model"] = initial_model;
    evaluation.validation["validation_init_model_loss"] =
        models::get_model(workload_.model().kind()).has_real_labels() ? std::sqrt(initial_loss)
                                                                      : initial_loss;
    if (!evaluation.rejection_reason.empty()) return;
    const double max_regression = options_.quality_limits.max_regression;
    evaluation.rejection_reason = describe_regression(
        {losses.compare_with_initial_model(0), losses.compare_with_initial_model(max_regression),
         losses.compare_with_constant().baseline_loss},
        max_regression, initial_model);
    if (evaluation.missing_evidence.empty() &&
        initial_loss < losses.compare_with_constant().baseline_loss) {
      evaluation.missing_evidence = describe_missing_evidence(
          losses.compare_with_initial_model(max_regression), "validation", "--max-regression");
    }
  }

  // Different units score the two models, so only their mean losses can be compared.
  void add_custom_regression(Evaluation& evaluation) const {
    protocol::Json& validation = evaluation.validation;
    const protocol::Json initial = describe_custom_quality(workload_, status_.init_model_totals());
    const uint64_t row_count = validation.at("validation_example_count");
    if (initial.value("example_count", uint64_t{0}) != row_count) {
      spdlog::warn("the model is not compared with --init-model, which some worker could not read");
      return;
    }
    const std::string initial_model =
        object_store::redact_location(job_.spec().init_model_location());
    const double initial_loss = find_number(initial, {"log_loss", "loss"});
    validation["validation_init_model"] = initial_model;
    validation["validation_init_model_loss"] = initial_loss;
    if (!evaluation.rejection_reason.empty() || !initial.contains("log_loss") ||
        !compares_with_initial_model(options_, job_.spec())) {
      return;
    }
    const double max_regression = options_.quality_limits.max_regression;
    const double constant_loss = validation.at("validation_base_log_loss");
    LossComparison change =
        compare_mean_log_losses(row_count, validation.at("validation_log_loss"), constant_loss);
    change.baseline_loss = initial_loss;
    LossComparison limit = change;
    limit.baseline_loss = std::lerp(initial_loss, constant_loss, max_regression);
    evaluation.rejection_reason =
        describe_regression({change, limit, constant_loss}, max_regression, initial_model);
  }

  // Returns "" unless the training labels contradict the warm-start model.
  Result<std::string> check_labels(ValidationPrefetch& prefetch) const {
    const Result<LabelAgreement> agreement = prefetch.take_label_agreement();
    if (is_lost_input(workload_.manifest(), agreement.status())) {
      spdlog::warn("the labels are not checked against --init-model: {}",
                   agreement.status().message());
      return std::string();
    }
    if (!agreement.ok()) {
      return make_error(agreement.status().code(),
                        "cannot check the labels against --init-model: {}; repeat the command, or "
                        "pass --max-regression inf",
                        agreement.status().message());
    }
    if (!agreement->contradicts_model()) return std::string();
    return fmt::format(
        "the labels of --data are unrelated or opposed to the predictions of --init-model: on {} "
        "rows the slope of their regression is {:.2f}; expected about 1; check the labels and "
        "features of --data; if they are right, pass --validation or --max-regression inf",
        agreement->get_row_count(), agreement->get_slope());
  }

  Result<QualityMetrics> validate_rows(ValidationPrefetch& prefetch, ValidationInput& input) const {
    const Result<RowPredictions> rows = prefetch.take_worker_predictions();
    if (rows.ok()) {
      Result<QualityMetrics> metrics =
          validate_predictions(options_, workload_.model().kind(), *rows, input);
      if (metrics.ok()) {
        spdlog::info("the workers have predicted {} validation rows", rows->predictions.size());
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

  Result<LossComparison> compare_on_training_rows() const {
    // The small sample can only accept a model. It does so for nearly every job.
    Result<LossComparison> comparison = compare_on_sample(TrainingSample::kMinProbeCount);
    if (comparison.ok() && !comparison->is_significantly_better() &&
        comparison->row_count < workload_.manifest().estimated_row_count()) {
      comparison = compare_on_sample(TrainingSample::kMaxProbeCount);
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

  Result<LossComparison> compare_on_sample(size_t probe_count) const {
    ASSIGN_OR_RETURN(const TrainingSample sample,
                     read_training_sample(workload_, job_.spec().shard_count(), probe_count));
    ASSIGN_OR_RETURN(const ModelSubset model,
                     fetch_model_subset(options_, job_, ModelVersion::kSealed, sample.keys));
    SampleTotals totals;
    for (const data::StoredBatch& batch : sample.batches) totals.add_batch(batch.get_batch());
    const double unsampled_share = std::max(1 - totals.row_count / get_input_row_count(), 0.0);
    const bool has_clicks = !models::get_model(workload_.model().kind()).has_real_labels();
    const double click_share = status_.totals().label_sum() / status_.totals().example_count();
    LossAccumulator losses(workload_.model().kind());
    sample.score_batches(model, [&](const data::ExampleBatch& batch, auto predictions) {
      for (size_t row = 0; row < batch.get_row_count(); ++row) {
        const float label = batch.labels[row];
        const double factor = has_clicks ? totals.get_label_weight(label, click_share) : 1;
        const float weight = models::limit_row_weight(workload_.training().weight_limits(), label,
                                                      batch.get_weight(row));
        losses.add_example(predictions[row], label, weight * factor);
      }
      losses.end_cluster(unsampled_share);
    });
    LossComparison comparison = losses.compare_with_constant();
    // On a sample with one label, the best constant has no loss. The model may have as much as the
    // input's constant, which the job's totals give only without weights.
    if (has_clicks && !totals.has_both_labels() && click_share > 0 && click_share < 1) {
      comparison.margin += totals.has_weights ? INFINITY : compute_entropy(click_share);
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

  const RunOptions& options_;
  const pb::JobReply& job_;
  const pb::Workload& workload_;
  const pb::JobStatus& status_;
};

}  // namespace

Result<Evaluation> evaluate_model(const RunOptions& options, const pb::JobReply& job,
                                  const pb::Workload& workload, const pb::JobStatus& status,
                                  ValidationPrefetch& prefetch) {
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
        find_violated_limit(options.quality_limits, evaluation.validation);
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
