#pragma once

#include <array>

#include "models/store/model.pb.h"
#include "protocol/label_moments.h"
#include "protocol/status.pb.h"
#include "submit/evaluation/training_sample.h"

// Checks a warm start's labels against the model that it continues. See
// journal/bounded-influence.md and journal/one-gate.md.
namespace spotps::submit {

// The regression of labels on a model's scores. Its slope is about 1 for rows like those that the
// model was trained on, whatever their mean label, and 0 for shuffled labels.
class LabelAgreement {
 public:
  // negative_sampling_rate is that of the rows' schema.
  explicit LabelAgreement(pb::ModelKind kind, double negative_sampling_rate = 0);
  // For binary labels that workers have scored.
  LabelAgreement(const protocol::LabelMoments& moments, double negative_sampling_rate);

  // The example stands for row_count rows of this weight.
  void add_example(float prediction, float label, float weight = 1, float row_count = 1);

  uint64_t get_row_count() const;
  double get_slope() const;
  double get_mean_label() const { return mean_label_; }
  double get_mean_prediction() const { return prediction_sum_ / weight_sum_; }

  // Whether the model gives all of two or more rows the same prediction.
  bool has_constant_scores() const;

  // Whether the slope is significantly below 1/2, and not significantly above 0. Nothing
  // contradicts a model whose scores hardly vary.
  bool contradicts_model() const;

  // Whether one value of a binary label has significantly under 1/32 of its predicted weight, and
  // too few rows to show a slope above 0; or whether many real labels are all equal, although their
  // predictions vary.
  bool lacks_predicted_value() const;

 private:
  struct ValueSums {
    double row_count = 0;
    double weight_sum = 0;
  };

  double compute_curvature() const;
  double compute_standard_error() const;

  bool has_real_labels_ = false;
  double negative_sampling_rate_;
  std::array<ValueSums, 2> values_ = {};  // By binary label.
  double weight_sum_ = 0;
  double prediction_sum_ = 0;
  double mean_score_ = 0;
  double mean_label_ = 0;
  // Of the deviations from the means.
  double score_square_sum_ = 0;
  double label_square_sum_ = 0;
  double product_sum_ = 0;
  // Of the squared weight times the label to the power of the index.
  std::array<double, 3> noise_sums_ = {};
};

// Scores a sample of the job's input with the model that get_initial_model returns for its keys.
// The weights count, since they may carry the signal, but are capped so that a few hide nothing.
// Returns an element for each label.
Result<std::vector<LabelAgreement>> measure_label_agreements(
    const pb::Workload& workload, uint32_t shard_count,
    absl::FunctionRef<Result<ModelSubset>(const KeySet&)> get_initial_model);

// Records in a model the labels whose unseen rows neither its job nor an earlier one of its series
// could rank. Its scores for those are noise, which sound labels contradict too.
void store_unranked_labels(const SubmitterOptions& options, const pb::JobSpec& spec,
                           const pb::JobStatus& status, pb::ModelMetadata& metadata);

// Returns whether the job's warm-start model is readable, and has that record for the label.
bool is_unranked_by_initial_model(const SubmitterOptions& options, const pb::JobSpec& spec,
                                  size_t label_index);

}  // namespace spotps::submit
