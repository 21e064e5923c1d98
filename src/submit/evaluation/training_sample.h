#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "data/stored_batch.h"
#include "submit/evaluation/model_subset.h"

namespace spotps::submit {

// Runs of consecutive rows from across a job's input, which the quality gate scores.
struct TrainingSample {
  static constexpr size_t kRowsPerProbe = 256;
  static constexpr size_t kMinProbeCount = 64;
  static constexpr size_t kMaxProbeCount = 1024;

  // Passes each run and its predictions to visit. Requires a model of keys.
  void score_batches(
      const ModelSubset& model,
      absl::FunctionRef<void(const data::ExampleBatch&, std::span<const float>)> visit) const;

  std::vector<data::StoredBatch> batches;
  KeySet keys;
};

Result<TrainingSample> read_training_sample(const pb::Workload& workload, uint32_t shard_count,
                                            size_t probe_count);

// Returns whether error says that the input has been deleted or replaced, or that its URL has
// expired.
bool is_lost_input(const pb::Manifest& manifest, const Status& error);

}  // namespace spotps::submit
