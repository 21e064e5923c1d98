#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "data/stored_batch.h"
#include "submit/evaluation/model_subset.h"

namespace spotps::submit {

// One label of a sampled row, with a model's prediction.
struct SampledLabel {
  float prediction = 0;
  float label = 0;
  float weight = 1;
  float limited_weight = 1;  // As in the training.
  float row_count = 1;       // The number of probed rows that this one stands for.
  uint32_t batch_index = 0;
};

// By label, without the rows that lack it.
using ScoredSample = std::vector<std::vector<SampledLabel>>;

// Runs of consecutive rows from across a job's input, which the quality gate scores.
struct TrainingSample {
  static constexpr size_t kRowsPerProbe = 256;
  static constexpr size_t kMinProbeCount = 64;
  static constexpr size_t kMaxProbeCount = 1024;

  // Sets keys from batches.
  void collect_keys(uint32_t shard_count);

  // Requires a model of keys.
  ScoredSample score_rows(const ModelSubset& model, const pb::Workload& workload) const;

  std::vector<data::StoredBatch> batches;
  // Empty, or SampledLabel::row_count for each label of each batch's rows; 0 omits that label.
  std::vector<std::vector<float>> row_counts;
  KeySet keys;
};

Result<TrainingSample> read_training_sample(const pb::Workload& workload, uint32_t shard_count,
                                            size_t probe_count);

// The same, unless that sample has too few rows with one value of some binary label. It then reads
// up to some million rows, and thins each frequent value to the size of that sample.
Result<TrainingSample> read_stratified_sample(const pb::Workload& workload, uint32_t shard_count,
                                              size_t probe_count);

// Copies the rows of batch for which is_selected holds. It is called once for each row, in order.
data::StoredBatch select_rows(const data::ExampleBatch& batch,
                              absl::FunctionRef<bool(size_t)> is_selected);

// Returns kNotFound if a resumed job could not recover the files of manifest.
Status check_has_file_list(const pb::Manifest& manifest);

// Returns whether error says that the input has been deleted or replaced, or that its URL has
// expired.
bool is_lost_input(const pb::Manifest& manifest, const Status& error);

}  // namespace spotps::submit
