#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "models/scorer.h"
#include "models/workload.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Scores examples with a trained lr, fm or mf model. Not thread-safe; cheap to construct.
class Predictor {
 public:
  explicit Predictor(const pb::ModelSettings& model);

  // Appends one prediction for each row: a probability for lr and fm, a label for mf.
  void predict(const data::ExampleBatch& batch, RowLookup look_up_rows,
               std::vector<float>& predictions);

 private:
  // Excludes the intercept. values is nullptr if every value is 1.
  float compute_score(const float* rows, size_t feature_count, const float* values);

  pb::ModelKind kind_;
  size_t dimension_;
  std::vector<float> rows_;
  std::vector<float> factor_sums_;
  std::vector<float> interactions_;
};

}  // namespace spotps::models
