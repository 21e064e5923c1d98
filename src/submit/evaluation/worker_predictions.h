#pragma once

#include <vector>

#include "data/example_batch.h"
#include "data/manifest.pb.h"
#include "submit/evaluation/model_subset.h"

// Has a job's workers predict its validation rows, so that neither the model's rows nor the cost of
// its network reach the submitter. See protocol/validation.proto.
namespace spotps::submit {

// Each chunk connects to all servers and fetches the dense layers and the frequent rows again.
inline constexpr uint64_t kChunkPredictionCount = 1 << 16;

// Each row, even a malformed one, has a prediction for each label and one checksum.
struct RowPredictions {
  std::vector<float> predictions;
  std::vector<uint16_t> checksums;
};

// Appends a checksum of the features of each row.
void append_row_checksums(const data::ExampleBatch& batch, std::vector<uint16_t>& checksums);

// Returns whether the workers of this job run predict_validation_chunks.
bool has_validating_workers(const pb::JobSpec& spec);

// Waits until the job has that version of the model, and the workers have predicted all rows.
// Returns kUnavailable if no worker does.
Result<RowPredictions> collect_predictions(const SubmitterOptions& options, const pb::JobSpec& spec,
                                           ModelVersion version, const pb::Manifest& manifest);

// The worker's side. Returns once the coordinator has no more chunks for that version, or after an
// error. Uses only the cluster and the stop token of options.
void predict_validation_chunks(SubmitterOptions options, const pb::JobSpec& spec,
                               ModelVersion version, int thread_count);

}  // namespace spotps::submit
