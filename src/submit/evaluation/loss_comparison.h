#pragma once

#include <cstdint>
#include <optional>

#include "models/workload.pb.h"

namespace spotps::submit {

// A model's mean loss against that of a baseline on the same rows.
struct LossComparison {
  uint64_t row_count = 0;
  double loss = 0;
  double baseline_loss = 0;
  double margin = 0;  // Sampling noise exceeds this difference about once in 1,000 comparisons.
  double effective_row_count = 0;  // The number of equal weights with the same noise.
  // Whether the weights raise the variance of one label's rows over fourfold.
  bool has_uneven_weights = false;

  bool is_significantly_worse() const { return !(loss <= baseline_loss + margin); }
  bool is_significantly_better() const { return loss < baseline_loss - margin; }
  // Whether uneven weights leave it open that the model is over 10% worse than the baseline.
  bool is_inconclusive() const;
};

// Makes a paired comparison in one pass and in constant memory. See journal/quality-gate.md.
class LossAccumulator {
 public:
  explicit LossAccumulator(pb::ModelKind kind) : kind_(kind) {}

  // initial_prediction is that of the warm-start model, for every example or for none.
  void add_example(float prediction, float label, float weight,
                   std::optional<float> initial_prediction = std::nullopt);
  // The same, for a prediction whose loss is known.
  void add_loss(double loss, float label, float weight, std::optional<float> initial_prediction);

  // Marks the examples since the last call as consecutive rows of a sample, which may be
  // correlated. unsampled_share is the part of the input that the sample lacks.
  void end_cluster(double unsampled_share);

  // The baseline is the best constant prediction. All losses are 0 if no example has a weight.
  LossComparison compare_with_constant() const { return compare_with_initial_model(1); }

  // The baseline has lost lost_share of the warm-start model's gain over the best constant.
  LossComparison compare_with_initial_model(double lost_share) const;

 private:
  double compute_click_dispersion() const;

  struct WeightSums {
    double count = 0;  // Of the weights that are not 0.
    double sum = 0;
    double square_sum = 0;
  };

  pb::ModelKind kind_;
  WeightSums label_weights_[2];  // By binary label.
  uint64_t row_count_ = 0;
  double label_offset_ = 0;  // Subtracted from real labels, against cancellation.
  double weight_sum_ = 0;
  double max_weight_ = 0;
  double loss_sum_ = 0;
  double initial_loss_sum_ = 0;
  double label_sum_ = 0;
  double squared_label_sum_ = 0;
  // The sum of the outer products of weight * (1, label, loss term, initial loss term). Whatever
  // the baseline, a row's difference of the two losses is a linear function of that vector.
  static constexpr int kTermCount = 4;
  double moments_[kTermCount][kTermCount] = {};
  // The same for the sums of that vector over each cluster.
  double cluster_moments_[kTermCount][kTermCount] = {};
  double cluster_terms_[kTermCount] = {};
};

// Compares log-losses that are known only as means, with a conservative margin.
LossComparison compare_mean_log_losses(uint64_t row_count, double loss, double constant_loss);

}  // namespace spotps::submit
