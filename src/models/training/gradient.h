#pragma once

#include <span>
#include <vector>

#include "models/training/sparse_products.h"
#include "models/training/unit_examples.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Computes the update of one unit for lr, fm and mf. Not thread-safe; reuses its buffers.
class GradientComputer {
 public:
  GradientComputer(const pb::JobSpec& spec, const pb::Workload& workload);

  // Takes the pulled row of each of examples.keys, replaces updates with the row to push for each,
  // and returns the sum of the losses. Requires at least one example. Returns kFailedPrecondition
  // if the loss or an update is not finite.
  Result<double> compute_updates(const UnitExamples& examples, std::span<const float> rows,
                                 std::vector<float>& updates);

 private:
  void compute_scores(const UnitExamples& examples, std::span<const float> rows);
  double compute_logistic_residuals(std::span<const float> labels);
  double compute_squared_residuals(std::span<const float> labels);
  void weight_rows_by_length(const UnitExamples& examples);
  void center_residuals(const UnitExamples& examples);
  void center_principal_component(const UnitExamples& examples);
  void write_updates(const UnitExamples& examples, std::span<const float> rows, float factor_decay,
                     std::vector<float>& updates);
  void write_factor_gradients(const UnitExamples& examples, std::span<const float> rows,
                              float decay, std::vector<float>& updates);
  void compute_rate_multipliers(const UnitExamples& examples);
  void compute_expected_accumulators(const UnitExamples& examples);

  pb::ModelKind kind_;
  pb::TrainingSettings training_;
  size_t factor_count_;
  size_t push_dimension_;
  bool has_rate_multiplier_;
  bool has_expected_accumulator_;
  bool has_admission_;
  double initial_example_count_;

  // For each row.
  std::vector<float> scores_;
  std::vector<float> residuals_;
  std::vector<float> curvatures_;
  std::vector<float> row_lengths_;
  std::vector<float> factor_sums_;
  std::vector<float> length_ratios_;
  // For each key.
  std::vector<float> self_scales_;
  std::vector<float> occurrence_counts_;
  std::vector<float> nonzero_counts_;
  std::vector<float> rate_multipliers_;
  std::vector<float> expected_accumulators_;
  std::vector<float> linear_gradients_;
};

}  // namespace spotps::models
