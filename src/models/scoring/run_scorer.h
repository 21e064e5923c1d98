#pragma once

#include <memory>
#include <vector>

#include "input/run_builder.h"
#include "models/scorer.h"
#include "models/value_ranges.h"
#include "spotps/unit.h"

namespace spotps::models {

// Returns the builder of the prepared runs that RunScorer takes. settings must outlive it.
std::unique_ptr<input::RunBuilder> make_scoring_run_builder(const pb::ModelSettings& settings);

// Scores prepared runs with a predictive model whose rows are on the servers, and no longer change.
// Not thread-safe.
class RunScorer {
 public:
  using Consumer =
      absl::FunctionRef<void(const data::ExampleBatch& batch, std::span<const float> predictions)>;

  // settings must outlive the scorer.
  explicit RunScorer(const pb::ModelSettings& settings);

  // Pulls the rows of the unit's keys, and passes each of its batches to consume, in order.
  Status score_run(Unit& unit, const JobInfo& job, Consumer consume);

 private:
  Status pull_dense_rows(Unit& unit, const JobInfo& job);

  const pb::ModelSettings& settings_;
  ValueRanges value_ranges_;
  std::unique_ptr<const Scorer> scorer_;  // Null until the dense rows are pulled.
  std::vector<float> rows_;
};

}  // namespace spotps::models
