#pragma once

#include <cstdint>

#include "models/workload.pb.h"

namespace spotps::submit {

// A model's mean loss against that of the best constant prediction on the same rows.
struct LossComparison {
  uint64_t row_count = 0;
  double loss = 0;
  double constant_loss = 0;
  double margin = 0;  // Sampling noise exceeds this difference about once in 1,000 comparisons.

  bool is_significantly_worse() const { return !(loss <= constant_loss + margin); }
  bool is_significantly_better() const { return loss < constant_loss - margin; }
};

// Makes a paired comparison in one pass and in constant memory. See journal/quality-gate.md.
class LossAccumulator {
 public:
  explicit LossAccumulator(pb::ModelKind kind) : kind_(kind) {}

  void add_example(float prediction, float label, float weight);

  // All losses are 0 if no example has a weight.
  LossComparison compare_with_constant() const;

 private:
  pb::ModelKind kind_;
  uint64_t row_count_ = 0;
  double label_offset_ = 0;  // Subtracted from real labels, against cancellation.
  double weight_sum_ = 0;
  double loss_sum_ = 0;
  double label_sum_ = 0;
  double squared_label_sum_ = 0;
  // The sum of the outer products of weight * (1, label, loss term). Whatever the constant, a row's
  // difference of the two losses is a linear function of that vector.
  double moments_[3][3] = {};
};

// Compares log-losses that are known only as means, with a conservative margin.
LossComparison compare_mean_log_losses(uint64_t row_count, double loss, double constant_loss);

}  // namespace spotps::submit
