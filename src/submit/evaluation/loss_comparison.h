#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "models/workload.pb.h"
#include "protocol/label_moments.h"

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
  // If the baseline predicts the true probabilities of binary labels, any model's loss is lower by
  // this much as rarely. The margin is wider, since it also holds if both are wrong.
  double likelihood_margin = INFINITY;

  bool is_significantly_worse() const { return !(loss <= baseline_loss + margin); }
  bool is_significantly_better() const { return loss < baseline_loss - margin; }
  bool refutes_baseline() const {
    return loss < baseline_loss - std::min(margin, likelihood_margin);
  }
  // Whether uneven weights leave it open that the model is over 10% worse than the baseline.
  bool is_inconclusive() const;
};

// Returns the comparison of the sums of two losses, whose noise may be fully correlated. The second
// loss is multiplied by second_factor.
LossComparison add_comparisons(const LossComparison& first, const LossComparison& second,
                               double second_factor);

// How a model compares with --init-model on the same rows.
struct Regression {
  LossComparison change;
  LossComparison limit;  // With what remains after --max-regression of that model's gain.
};

// For models whose losses are not paired by row. Takes each one's comparison with the constant. The
// margins hold if the models' deviations from the constant have a correlation of at least 1/2.
Regression compare_unpaired_models(const LossComparison& model, const LossComparison& initial_model,
                                   double max_regression);

// All that the gate judges of one label's held-out rows, for any kind of model.
struct HeldOutComparison {
  LossComparison constant;
  std::optional<Regression> regression = std::nullopt;

  // Whether the rows show that the labels have a signal, of which --init-model has less.
  bool supersedes_initial_model() const {
    return regression && regression->change.refutes_baseline() && constant.refutes_baseline();
  }
};

// Makes a paired comparison in one pass and in constant memory. See journal/quality-gate.md.
class LossAccumulator {
 public:
  // max_copy_weight is that of the job's TrainingSettings: unless it is 0, weights count events.
  explicit LossAccumulator(pb::ModelKind kind, float max_copy_weight = 0);

  // For binary labels that workers have scored. If they have reported only mean_loss, each row's
  // log-odds are assumed to deviate much from the constant's.
  explicit LossAccumulator(const protocol::LabelMoments& moments,
                           std::optional<double> mean_loss = std::nullopt);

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

  const protocol::LabelMoments& get_moments() const { return moments_; }

 private:
  double compute_loss(double prediction, double label) const;
  double compute_click_dispersion() const;

  bool has_real_labels_ = false;
  bool has_row_losses_ = true;
  float max_copy_weight_ = 0;
  // Against cancellation, real labels count from label_offset_, and their squares are subtracted
  // from the losses.
  double label_offset_ = 0;
  double squared_label_sum_ = 0;
  protocol::LabelMoments moments_;
  // As moments_.products, for the sums over each cluster.
  protocol::LabelMoments::Products cluster_products_ = {};
  protocol::LabelMoments::Terms cluster_sums_ = {};
};

// Compares a log-loss with the constant's if only the means are known. The rows count as equally
// weighted.
LossComparison compare_mean_loss(uint64_t row_count, double mean_label, double mean_loss);

}  // namespace spotps::submit
