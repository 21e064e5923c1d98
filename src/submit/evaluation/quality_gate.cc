#include "submit/evaluation/quality_gate.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <cmath>

#include "base/step_timer.h"
#include "models/model.h"
#include "object_store/byte_source.h"
#include "protocol/weighted_metrics.h"
#include "submit/evaluation/custom_validation.h"
#include "submit/evaluation/label_names.h"
#include "submit/evaluation/linear_baseline.h"
#include "submit/evaluation/recorded_quality.h"
#include "submit/evaluation/training_sample.h"
#include "submit/evaluation/validation.h"
#include "submit/evaluation/validation_copy.h"
#include "submit/job_errors.h"
#include "submit/training/divergence.h"
#include "submit/training/init_model.h"

namespace spotps::submit {
namespace {

// At a click rate of 1e-4, this many rows lack a click once in 20,000 inputs.
constexpr uint64_t kMinConstantLabelRowCount = 100'000;

enum SampleKind { kSmallSample, kLargeSample, kStratifiedSample, kSampleKindCount };

// Unweighted.
struct SampleTotals {
  double row_count = 0;
  double label_sum = 0;
  bool has_weights = false;

  explicit SampleTotals(std::span<const SampledLabel> rows) {
    for (const SampledLabel& row : rows) {
      row_count += row.row_count;
      label_sum += double{row.row_count} * row.label;
      has_weights |= row.weight != 1;
    }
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

// Returns "" unless the model loses significantly more than max_regression of the gain of
// initial_model. If the rows show no gain, the model may be no worse than that one.
std::string describe_regression(const Regression& regression, double constant_loss,
                                double max_regression, const std::string& initial_model) {
  const LossComparison& change = regression.change;
  const double initial_gain = constant_loss - change.baseline_loss;
  if (initial_gain > 0 ? !regression.limit.is_significantly_worse()
                       : max_regression >= 1 || !change.is_significantly_worse()) {
    return "";
  }
  return fmt::format(
      "the model is worse than {}, which it continues: on {} validation rows its mean loss is "
      "{:.5g}, against {:.5g}; it loses {} of the gain over a constant prediction, and "
      "--max-regression is {}; check the labels and features of --data",
      initial_model, change.row_count, change.loss, change.baseline_loss,
      initial_gain > 0 ? fmt::format("{:.2f}", (change.loss - change.baseline_loss) / initial_gain)
                       : "all",
      max_regression);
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

  Result<Evaluation> evaluate_custom_model() const {
    const pb::UnitMetrics& totals = status_.validation_totals();
    Evaluation evaluation{
        add_name_prefix("validation_", describe_custom_quality(workload_, totals)),
        find_final_divergence(options_.quality_limits, workload_, status_)};
    if (!evaluation.rejection_reason.empty() || !workload_.has_validation_manifest())
      return evaluation;
    if (evaluation.validation.empty()) {
      evaluation.rejection_reason =
          "the model is not validated: no validation unit has reported a loss; call "
          "set_predictions, set_loss or set_metrics in those units (in C++, a loss_sum of 0 "
          "requires has_loss), or omit --validation";
      return evaluation;
    }
    std::vector<HeldOutComparison> comparisons;
    for (const LossComparison& comparison : compare_custom_losses(workload_, totals))
      comparisons.push_back({comparison});
    if (job_.spec().validates_init_model()) add_custom_regressions(comparisons, evaluation);
    const LabelNames labels = has_predictions(totals) ? labels_ : labels_.merge_labels();
    judge_held_out_rows(comparisons, labels, evaluation);
    // No unit scores the training rows with --init-model.
    if (!comparisons.empty() && comparisons.front().regression) {
      judge_labels(list_custom_agreements(workload_, status_.init_model_totals()), comparisons,
                   "--validation", evaluation);
    }
    if (!evaluation.rejection_reason.empty()) return evaluation;
    ASSIGN_OR_RETURN(const std::vector<std::string> reasons,
                     describe_lost_signals(options_, job_.spec(), workload_, status_, comparisons));
    for (size_t index = 0; index < reasons.size(); ++index) {
      if (reasons[index].empty()) continue;
      labels.keep_first_reason(index,
                               reasons[index] + "; if they are right, pass --max-regression inf",
                               evaluation.rejection_reason);
    }
    return evaluation;
  }

  Result<Evaluation> evaluate_predictive_model(ValidationPrefetch& prefetch) {
    Evaluation evaluation;
    std::vector<HeldOutComparison> comparisons(labels_.get_count());
    std::optional<pb::Manifest> validation_manifest;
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
      validation_manifest = input->manifest;
      pb::InputSchema schema = workload_.manifest().schema();
      schema.set_negative_sampling_rate(schema.validation_negative_sampling_rate());
      evaluation.validation = add_name_prefix("validation_", metrics->convert_to_json(schema));
      const bool has_initial_model = !input->initial_model_location.empty();
      if (has_initial_model)
        evaluation.validation["validation_init_model"] = input->initial_model_location;
      for (size_t index = 0; index < labels_.get_count(); ++index) {
        const LossAccumulator& losses = metrics->get_losses()[index];
        comparisons[index].constant = losses.compare_with_constant();
        if (!has_initial_model) continue;
        comparisons[index].regression = {
            losses.compare_with_initial_model(0),
            losses.compare_with_initial_model(options_.quality_limits.max_regression)};
      }
      judge_held_out_rows(comparisons, labels_, evaluation);
    }
    std::vector<LabelAgreement> agreements;
    if (!absl::c_all_of(comparisons, std::mem_fn(&HeldOutComparison::supersedes_initial_model))) {
      ASSIGN_OR_RETURN(agreements, take_label_agreements(prefetch));
      judge_labels(agreements, comparisons, "--data", evaluation);
    }
    for (size_t index = 0; index < labels_.get_count() && evaluation.rejection_reason.empty();
         ++index) {
      // If the model looks worse on too few validation rows to be sure, the training rows decide.
      const LossComparison& held_out = comparisons[index].constant;
      if (held_out.row_count == 0 || held_out.loss > held_out.baseline_loss)
        RETURN_IF_ERROR(judge_training_rows(index, evaluation));
    }
    // The continuation of a dead network has no more of a standard than a first model.
    if (!has_warm_start(job_.spec()) ||
        (!agreements.empty() && agreements.front().has_constant_scores())) {
      RETURN_IF_ERROR(judge_network(validation_manifest, evaluation));
    }
    ASSIGN_OR_RETURN(std::string reason, labels_.get_count() > 1
                                             ? describe_constant_measured_label()
                                             : describe_constant_label());
    if (!reason.empty()) evaluation.rejection_reason = std::move(reason);
    return evaluation;
  }

 private:
  // The same for every kind of model. Also reports the losses of --init-model.
  void judge_held_out_rows(std::span<const HeldOutComparison> comparisons, const LabelNames& labels,
                           Evaluation& evaluation) const {
    const double max_regression = options_.quality_limits.max_regression;
    for (size_t index = 0; index < comparisons.size(); ++index) {
      const auto& [constant, regression] = comparisons[index];
      if (constant.row_count == 0) continue;
      labels.keep_first_reason(index, describe_excess_loss(constant, "validation", workload_),
                               evaluation.rejection_reason);
      labels.keep_first_reason(index,
                               describe_missing_evidence(constant, "validation", "a constant"),
                               evaluation.missing_evidence);
      if (!regression) continue;
      const double initial_loss = regression->change.baseline_loss;
      labels.set_figure(index, "init_model_loss",
                        has_real_labels() ? std::sqrt(initial_loss) : initial_loss,
                        evaluation.validation);
      if (std::isinf(max_regression)) continue;
      labels.keep_first_reason(
          index,
          describe_regression(*regression, constant.baseline_loss, max_regression,
                              evaluation.validation.at("validation_init_model")),
          evaluation.rejection_reason);
      if (initial_loss >= constant.baseline_loss) continue;
      labels.keep_first_reason(
          index, describe_missing_evidence(regression->limit, "validation", "--max-regression"),
          evaluation.missing_evidence);
    }
  }

  // The same for every kind of model. A label's contradiction explains any other rejection, so it
  // replaces that reason. option_name is the source of the rows of agreements.
  void judge_labels(std::span<const LabelAgreement> agreements,
                    std::span<const HeldOutComparison> comparisons, std::string_view option_name,
                    Evaluation& evaluation) const {
    if (std::isinf(options_.quality_limits.max_regression)) return;
    for (size_t index = 0; index < std::min(agreements.size(), comparisons.size()); ++index) {
      const LabelAgreement& agreement = agreements[index];
      if (comparisons[index].supersedes_initial_model()) continue;
      std::string evidence;
      if (agreement.lacks_predicted_value()) {
        evidence =
            fmt::format("all or nearly all are equal, with a mean of {:.5g}; expected about {:.3g}",
                        agreement.get_mean_label(), agreement.get_mean_prediction());
      } else if (agreement.contradicts_model() &&
                 !is_unranked_by_initial_model(options_, job_.spec(), index)) {
        evidence = fmt::format("the slope of their regression is {:.2f}; expected about 1",
                               agreement.get_slope());
      } else {
        continue;
      }
      evaluation.rejection_reason = labels_.add_name(
          index,
          fmt::format("the labels of {0} are unrelated or opposed to the predictions of "
                      "--init-model: on {1} rows {2}; check the labels and features of {0}; if "
                      "they are right, pass enough rows as --validation to show the new model's "
                      "gain, or --max-regression inf",
                      option_name, agreement.get_row_count(), evidence));
      return;
    }
  }

  Status judge_training_rows(size_t index, Evaluation& evaluation) {
    ASSIGN_OR_RETURN(const LossComparison comparison, compare_on_training_rows(index));
    evaluation.rejection_reason =
        labels_.add_name(index, describe_excess_loss(comparison, "of its training", workload_));
    // A lower loss is no chance on the rows that the model was fitted to.
    if (comparison.loss > comparison.baseline_loss) {
      labels_.keep_first_reason(index,
                                describe_missing_evidence(comparison, "training", "a constant"),
                                evaluation.missing_evidence);
    }
    return {};
  }

  Status judge_network(const std::optional<pb::Manifest>& validation,
                       Evaluation& evaluation) const {
    if (!models::get_model(workload_.model().kind()).has_network() ||
        !evaluation.rejection_reason.empty() ||
        std::isinf(options_.quality_limits.max_regression)) {
      return {};
    }
    const Result<std::string> reason =
        describe_lost_linear_gain(options_, job_, workload_, validation ? &*validation : nullptr);
    if (is_lost_input(workload_.manifest(), reason.status())) {
      spdlog::warn("the model is not compared with lr: {}", reason.status().message());
      return {};
    }
    RETURN_IF_ERROR(reason.status());
    evaluation.rejection_reason = labels_.add_name(0, *reason);
    return {};
  }

  bool has_real_labels() const {
    return models::get_model(workload_.model().kind()).has_real_labels();
  }

  // A log that has lost all its clicks gives a model that is no worse than the constant 0.
  std::string describe_constant_label() const {
    const pb::UnitMetrics& totals = status_.totals();
    const uint64_t row_count = totals.example_count() / workload_.layout().epoch_count();
    const double mean_label =
        (totals.label_sum() - totals.zero_weight_label_sum()) /
        static_cast<double>(totals.example_count() - totals.zero_weight_example_count());
    if (has_real_labels() || row_count < kMinConstantLabelRowCount ||
        (mean_label > 0 && mean_label < 1)) {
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

  // The job's totals have only the first label, and not its missing rows.
  Result<std::string> describe_constant_measured_label() {
    for (int index = 0; index < status_.progressive_quality_size(); ++index) {
      const pb::QualityFigures& figures = status_.progressive_quality(index);
      if (figures.example_count() == 0) {
        return labels_.add_name(index,
                                "it is missing in all measured training rows; check the labels");
      }
      if (figures.has_auc()) continue;
      uint64_t row_count = figures.example_count() / workload_.layout().epoch_count();
      // The measured units of a large job have few rows with a label that is mostly missing.
      if (row_count < kMinConstantLabelRowCount &&
          get_input_row_count() >= kMinConstantLabelRowCount) {
        const Status status = score_sample(kStratifiedSample);
        if (is_lost_input(workload_.manifest(), status)) continue;
        RETURN_IF_ERROR(status);
        const SampleTotals totals(samples_[kStratifiedSample][index]);
        row_count = totals.has_both_labels() ? 0 : std::llround(totals.row_count);
      }
      if (row_count < kMinConstantLabelRowCount) continue;
      return labels_.add_name(
          index,
          fmt::format(
              "it has one value in all {} measured training rows with a weight; check the labels",
              row_count));
    }
    return std::string();
  }

  // Other units have scored --init-model, so the losses are not paired by row.
  void add_custom_regressions(std::vector<HeldOutComparison>& comparisons,
                              Evaluation& evaluation) const {
    const pb::UnitMetrics& totals = status_.validation_totals();
    const pb::UnitMetrics& initial_totals = status_.init_model_totals();
    const protocol::Json initial = describe_custom_quality(workload_, initial_totals);
    const uint64_t row_count = protocol::get_weighted_metrics(totals).example_count();
    const uint64_t initial_row_count =
        protocol::get_weighted_metrics(initial_totals).example_count();
    const double max_regression = options_.quality_limits.max_regression;
    const std::vector<LossComparison> initial_comparisons =
        initial.empty() ? std::vector<LossComparison>()
                        : compare_custom_losses(workload_, initial_totals);
    if (initial.empty() || initial_row_count != row_count ||
        initial_comparisons.size() != comparisons.size()) {
      const std::string reason = fmt::format(
          "the workers have scored {} validation rows with the model, and {} with --init-model",
          row_count, initial_row_count);
      if (comparisons.empty() || std::isinf(max_regression)) {
        spdlog::warn("the model is not compared with --init-model: {}", reason);
        return;
      }
      evaluation.missing_evidence = fmt::format(
          "the quality gate is inconclusive: {}; every worker must be able to read that model, "
          "and must report the same figures for it, without NaN; otherwise pass --max-regression "
          "inf or --publish-inconclusive",
          reason);
      return;
    }
    evaluation.validation["validation_init_model"] =
        object_store::redact_location(job_.spec().init_model_location());
    evaluation.validation["validation_init_model_loss"] = initial.at("loss");
    for (size_t index = 0; index < comparisons.size(); ++index) {
      comparisons[index].regression = compare_unpaired_models(
          comparisons[index].constant, initial_comparisons[index], max_regression);
    }
  }

  Result<std::vector<LabelAgreement>> take_label_agreements(ValidationPrefetch& prefetch) const {
    Result<std::vector<LabelAgreement>> agreements = prefetch.take_label_agreements();
    if (agreements.ok()) return agreements;
    if (is_lost_input(workload_.manifest(), agreements.status())) {
      spdlog::warn("the labels are not checked against --init-model: {}",
                   agreements.status().message());
      return std::vector<LabelAgreement>();
    }
    return make_error(agreements.status().code(),
                      "cannot check the labels against --init-model: {}; repeat the command, or "
                      "pass --max-regression inf",
                      agreements.status().message());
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

  Result<LossComparison> compare_on_training_rows(size_t label_index) {
    // The small sample can only accept a model. It does so for nearly every job.
    Result<LossComparison> comparison = compare_on_sample(label_index, kSmallSample);
    if (comparison.ok() && !comparison->is_significantly_better() &&
        comparison->row_count < workload_.manifest().estimated_row_count()) {
      comparison = compare_on_sample(label_index, kLargeSample);
      // The rows of a rare label may be too few to decide.
      if (comparison.ok() && !(comparison->loss < comparison->baseline_loss) &&
          !comparison->is_significantly_worse()) {
        comparison = compare_on_sample(label_index, kStratifiedSample);
      }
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

  // Sets samples_[kind], unless it is set.
  Status score_sample(SampleKind kind) {
    if (!samples_[kind].empty()) return {};
    const auto read_sample =
        kind == kStratifiedSample ? read_stratified_sample : read_training_sample;
    ASSIGN_OR_RETURN(const TrainingSample sample,
                     read_sample(workload_, job_.spec().shard_count(),
                                 kind == kSmallSample ? TrainingSample::kMinProbeCount
                                                      : TrainingSample::kMaxProbeCount));
    ASSIGN_OR_RETURN(const ModelSubset model,
                     fetch_model_subset(options_, job_, ModelVersion::kSealed, sample.keys));
    samples_[kind] = sample.score_rows(model, workload_);
    return {};
  }

  Result<LossComparison> compare_on_sample(size_t label_index, SampleKind kind) {
    RETURN_IF_ERROR(score_sample(kind));
    const std::vector<SampledLabel>& rows = samples_[kind][label_index];
    const SampleTotals totals(rows);
    const double unsampled_share = std::max(1 - totals.row_count / get_input_row_count(), 0.0);
    const bool has_clicks = !has_real_labels();
    // The job's totals give that share only for a single label.
    const bool has_share = labels_.get_count() == 1;
    const double click_share = status_.totals().label_sum() / status_.totals().example_count();
    LossAccumulator losses(workload_.model().kind(), workload_.training().max_copy_weight());
    for (size_t index = 0; index < rows.size(); ++index) {
      const SampledLabel& row = rows[index];
      const double factor =
          has_clicks && has_share ? totals.get_label_weight(row.label, click_share) : 1;
      losses.add_example(row.prediction, row.label, row.limited_weight * row.row_count * factor);
      if (index + 1 == rows.size() || rows[index + 1].batch_index != row.batch_index)
        losses.end_cluster(unsampled_share);
    }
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
    if (has_real_labels()) {
      return {row_count, loss, std::pow(workload_.training().label_stddev(), 2)};
    }
    return compare_mean_loss(row_count, totals.label_sum() / row_count, loss);
  }

  const SubmitterOptions& options_;
  const pb::JobReply& job_;
  const pb::Workload& workload_;
  const pb::JobStatus& status_;
  const LabelNames labels_;
  std::array<ScoredSample, kSampleKindCount> samples_;  // Of the training rows, once scored.
};

}  // namespace

Result<Evaluation> evaluate_model(const SubmitterOptions& options, const pb::JobReply& job,
                                  const pb::Workload& workload, const pb::JobStatus& status,
                                  ValidationPrefetch& prefetch) {
  const base::StepTimer timer("the validation and the quality gate");
  // A job that was stopped early has not seen all of its input.
  if (!status.failure_reason().empty())
    return Evaluation{.rejection_reason = status.failure_reason()};
  QualityGate gate(options, job, workload, status);
  Evaluation evaluation;
  if (models::get_model(workload.model().kind()).is_predictive()) {
    ASSIGN_OR_RETURN(evaluation, gate.evaluate_predictive_model(prefetch));
  } else {
    ASSIGN_OR_RETURN(evaluation, gate.evaluate_custom_model());
  }
  if (!evaluation.validation.value("validation_is_weighted", true)) {
    spdlog::warn("the validation is unweighted: its rows have no weights in the column \"{}\"",
                 workload.manifest().schema().weight_column());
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
