#pragma once

#include "submit/evaluation/training_sample.h"

// Checks a warm start's training labels against the model that it continues. See
// journal/bounded-influence.md.
namespace spotps::submit {

// The regression of labels on a model's scores. Its slope is about 1 for rows like those that the
// model was trained on, whatever their mean label, and 0 for shuffled labels.
class LabelAgreement {
 public:
  explicit LabelAgreement(pb::ModelKind kind) : kind_(kind) {}

  void add_example(float prediction, float label, float weight = 1);

  uint64_t get_row_count() const { return row_count_; }
  double get_slope() const;

  // Whether the slope is significantly below 1/2, and not significantly above 0. Nothing
  // contradicts a model whose scores hardly vary.
  bool contradicts_model() const;

 private:
  double compute_curvature() const;

  pb::ModelKind kind_;
  uint64_t row_count_ = 0;
  double weight_sum_ = 0;
  double mean_score_ = 0;
  double mean_label_ = 0;
  // Of the deviations from the means.
  double score_square_sum_ = 0;
  double label_square_sum_ = 0;
  double product_sum_ = 0;
  double noise_sums_[3] = {};  // Of the squared weight times the label to the power of the index.
};

// Scores a sample of the job's input with the model that get_initial_model returns for its keys.
// The weights count, since they may carry the signal, but are capped so that a few hide nothing.
// Returns an element for each label.
Result<std::vector<LabelAgreement>> measure_label_agreements(
    const pb::Workload& workload, uint32_t shard_count,
    absl::FunctionRef<Result<ModelSubset>(const KeySet&)> get_initial_model);

}  // namespace spotps::submit
