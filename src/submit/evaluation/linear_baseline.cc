#include "submit/evaluation/linear_baseline.h"

#include <cmath>
#include <numeric>

#include "base/step_timer.h"
#include "models/input_sample.h"
#include "models/model.h"
#include "models/training/local_pass.h"
#include "models/training/normalization.h"
#include "submit/evaluation/label_check.h"
#include "submit/evaluation/loss_comparison.h"

namespace spotps::submit {
namespace {

constexpr size_t kProbeCount = 128;
constexpr double kMaxLostShare = 0.5;
// On labels without combinations of fields, a sound network may be this much worse.
constexpr double kMaxLossRatio = 1.04;

struct SampleSize {
  double training_feature_count;
  double held_out_row_count;
};

// The smallest and the largest sample of the planner's search.
constexpr SampleSize kSmallSample = {1 << 22, 1 << 14};
constexpr SampleSize kLargeSample = {1 << 24, 1 << 18};

using Batches = std::vector<data::StoredBatch>;

struct LinearComparison {
  LossComparison constant;
  Regression regression;  // Against logistic regression.
  bool has_constant_scores;
};

// Keeps the rows that have the first label.
Result<Batches> read_labeled_rows(const pb::Workload& workload, const pb::Manifest& manifest,
                                  double row_count) {
  RETURN_IF_ERROR(check_has_file_list(manifest));
  Batches batches;
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    batches.push_back(
        select_rows(batch, [&](size_t row) { return !std::isnan(batch.get_labels(row)[0]); }));
  };
  RETURN_IF_ERROR(models::read_probes(
      manifest, kProbeCount, std::max<size_t>(row_count / kProbeCount, 2), add_batch,
      models::get_model(workload.model().kind()).get_reader_options()));
  return batches;
}

// Removes and returns about row_count rows, and at most a quarter. A model of a job in time order
// is for the last ones.
Batches hold_out_rows(double row_count, bool is_shuffled, Batches& batches) {
  double total_row_count = 1;
  for (const data::StoredBatch& batch : batches)
    total_row_count += static_cast<double>(batch.get_batch().get_row_count());
  const auto stride = static_cast<size_t>(std::max(total_row_count / row_count, 4.0));
  Batches training_batches;
  Batches held_out_batches;
  for (size_t index = 0; index < batches.size(); ++index) {
    const size_t later_count = batches.size() - 1 - index;
    const bool is_held_out =
        is_shuffled ? later_count % stride == 0 : later_count * stride < batches.size();
    (is_held_out ? held_out_batches : training_batches).push_back(std::move(batches[index]));
  }
  batches = std::move(training_batches);
  return held_out_batches;
}

// Returns a prediction for each row of held_out_batches, after one pass over training_batches.
Result<std::vector<float>> predict_linearly(const pb::Workload& workload,
                                            const Batches& training_batches,
                                            const Batches& held_out_batches) {
  models::UnitExamples examples;
  models::ExampleCollector collector;
  collector.start_examples(examples);
  for (const data::StoredBatch& batch : training_batches)
    collector.append_batch(batch.get_batch(), examples);
  const size_t training_row_count = examples.get_row_count();
  for (const data::StoredBatch& batch : held_out_batches)
    collector.append_batch(batch.get_batch(), examples);
  if (examples.get_row_count() == training_row_count) return std::vector<float>();
  RETURN_IF_ERROR(collector.finish_examples(/*has_intercept=*/true, examples));
  const pb::TrainingSettings& training = workload.training();
  models::limit_row_weights(training.weight_limits(), examples);
  std::vector<float> key_scales;
  models::normalize_examples(training, models::ValueRanges(workload.model().value_ranges()),
                             examples, key_scales);

  models::LocalModel model(
      {.learning_rate = training.linear_learning_rate(),
       .mean_row_length = static_cast<float>(workload.manifest().mean_feature_count())});
  model.resize(examples.keys.size());
  for (size_t key = 0; key < examples.keys.size(); ++key)
    model.get_states(key)[0] = {.accumulator = training.linear_initial_accumulator()};
  const models::Model& kind = models::get_model(pb::MODEL_LR);
  model.get_states(examples.keys.size() - 1)->initial_weight =
      static_cast<float>(kind.compute_score(training.label_mean()));
  std::vector<uint32_t> rows(examples.get_row_count());
  std::iota(rows.begin(), rows.end(), 0);
  const std::span training_rows = std::span(rows).first(training_row_count);
  if (workload.layout().shuffle_block_size() > 0) models::shuffle_rows(1, training_rows);
  if (!training_rows.empty()) model.train(examples, training_rows, {});

  std::vector<float> scores(rows.size());
  model.row_scores = scores.data();
  model.evaluate(examples, std::span(rows).subspan(training_row_count));
  std::vector<float> predictions;
  for (const float score : std::span(scores).subspan(training_row_count))
    predictions.push_back(kind.compute_prediction(score));
  return predictions;
}

Result<LinearComparison> compare_on_sample(const SubmitterOptions& options, const pb::JobReply& job,
                                           const pb::Workload& workload,
                                           const pb::Manifest* validation, SampleSize size) {
  const pb::Manifest& manifest = workload.manifest();
  ASSIGN_OR_RETURN(Batches training_batches,
                   read_labeled_rows(
                       workload, manifest,
                       size.training_feature_count / std::max(manifest.mean_feature_count(), 2.0)));
  TrainingSample held_out;
  if (validation != nullptr) {
    ASSIGN_OR_RETURN(held_out.batches,
                     read_labeled_rows(workload, *validation, size.held_out_row_count));
  } else {
    held_out.batches = hold_out_rows(size.held_out_row_count,
                                     workload.layout().shuffle_block_size() > 0, training_batches);
  }
  ASSIGN_OR_RETURN(const std::vector<float> linear_predictions,
                   predict_linearly(workload, training_batches, held_out.batches));
  held_out.collect_keys(job.spec().shard_count());
  ASSIGN_OR_RETURN(const ModelSubset model,
                   fetch_model_subset(options, job, ModelVersion::kSealed, held_out.keys));
  const ScoredSample scored = held_out.score_rows(model, workload);
  SPOTPS_CHECK(scored.front().size() == linear_predictions.size());
  LossAccumulator losses(workload.model().kind());
  LabelAgreement agreement(workload.model().kind());
  for (size_t index = 0; index < linear_predictions.size(); ++index) {
    const SampledLabel& row = scored.front()[index];
    losses.add_example(row.prediction, row.label,
                       validation != nullptr ? row.weight : row.limited_weight,
                       linear_predictions[index]);
    agreement.add_example(row.prediction, row.label);
  }
  return LinearComparison{
      losses.compare_with_constant(),
      {losses.compare_with_initial_model(0), losses.compare_with_initial_model(kMaxLostShare)},
      agreement.has_constant_scores()};
}

}  // namespace

Result<std::string> describe_lost_linear_gain(const SubmitterOptions& options,
                                              const pb::JobReply& job, const pb::Workload& workload,
                                              const pb::Manifest* validation) {
  // An earlier release has planned the job.
  if (workload.training().linear_learning_rate() == 0) return std::string();
  const base::StepTimer timer("the comparison with lr");
  // The small sample can only accept a model.
  ASSIGN_OR_RETURN(LinearComparison comparison,
                   compare_on_sample(options, job, workload, validation, kSmallSample));
  const auto& [change, limit] = comparison.regression;
  if (comparison.constant.is_significantly_better() && limit.loss < limit.baseline_loss)
    return std::string();
  ASSIGN_OR_RETURN(comparison, compare_on_sample(options, job, workload, validation, kLargeSample));
  const double constant_loss = comparison.constant.baseline_loss;
  if (!(change.baseline_loss < constant_loss) || !limit.is_significantly_worse() ||
      (change.loss <= kMaxLossRatio * change.baseline_loss && !comparison.has_constant_scores)) {
    return std::string();
  }
  return fmt::format(
      "the network {}: on {} {} rows its mean loss is {:.5g}, against {:.5g} for logistic "
      "regression on a sample of --data and {:.5g} for a constant prediction; use wider "
      "--hidden-units, lower learning rates, more --epochs or --model lr; --max-regression inf "
      "skips this comparison",
      comparison.has_constant_scores ? "gives every row the same prediction"
                                     : "keeps under half of the gain of a linear model",
      change.row_count, validation != nullptr ? "validation" : "of its training", change.loss,
      change.baseline_loss, constant_loss);
}

}  // namespace spotps::submit
