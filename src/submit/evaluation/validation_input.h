#pragma once

#include <atomic>
#include <optional>

#include "data/stored_batch.h"
#include "submit/background_task.h"
#include "submit/evaluation/label_check.h"
#include "submit/evaluation/model_subset.h"
#include "submit/evaluation/worker_predictions.h"

namespace spotps::submit {

struct IndexedBatch {
  data::StoredBatch rows;  // Without keys.
  std::vector<uint32_t> key_indexes;
};

// What the validation of a predictive model needs, besides the trained values.
struct ValidationInput {
  pb::Manifest manifest;
  data::ReaderOptions reader_options;  // What the model needs of manifest.
  float max_copy_weight = 0;           // That of the job.
  KeySet keys;  // Empty until add_keys is called, if workers are to predict the rows.
  // All rows, with indexes into keys. If it is empty, the validation reads them again.
  std::vector<std::vector<IndexedBatch>> chunks;
  std::string initial_model_location;  // Set if the model is compared with --init-model.
  // That model's predictions: one for each label of each row, malformed ones included. Otherwise
  // empty, or NaN for a row that initial_model is to predict.
  std::vector<float> initial_predictions;
  std::vector<uint16_t> initial_checksums;  // Of the rows that workers have made them for.
  std::optional<ModelSubset> initial_model;
};

// Reads the pinned rows of --validation, which spec must have, and the warm-start model's files.
Result<ValidationInput> read_validation_input(const SubmitterOptions& options,
                                              const pb::JobSpec& spec);

// Sets input.keys, unless it has them.
Status add_keys(const SubmitterOptions& options, uint32_t shard_count, ValidationInput& input);

// Prepares the ValidationInput of a submitted job in the background. It fetches the warm start's
// values from the servers, between the load and the training, and reads the model's files only if
// it misses that interval. It keeps the rows in memory if they fit.
//
// If the rows are many and the model has a network, it has the workers predict them instead.
class ValidationPrefetch {
 public:
  // Does nothing unless the job is predictive. spec must outlive it.
  ValidationPrefetch(const SubmitterOptions& options, const pb::JobSpec& spec,
                     const pb::Workload& workload);

  // Returns whether the training should wait.
  bool needs_initial_rows() const { return needs_initial_rows_ || label_check_needs_initial_rows_; }

  // Waits for the result. Call it at most once.
  Result<ValidationInput> take_input();

  // The same for the trained model's predictions, after take_input. Returns kNotFound if the
  // workers were not asked.
  Result<RowPredictions> take_worker_predictions();

  // The same for the label check. The result is empty if the job needs none.
  Result<std::vector<LabelAgreement>> take_label_agreements();

 private:
  Result<ValidationInput> prepare_input(const SubmitterOptions& options, const pb::JobSpec& spec);

  const SubmitterOptions options_;
  std::atomic<bool> needs_initial_rows_ = false;
  std::atomic<bool> label_check_needs_initial_rows_ = false;
  std::optional<BackgroundTask<Result<RowPredictions>>> prediction_task_;  // task_ starts it.
  std::optional<BackgroundTask<Result<ValidationInput>>> task_;
  std::optional<BackgroundTask<Result<std::vector<LabelAgreement>>>> label_task_;
};

}  // namespace spotps::submit
