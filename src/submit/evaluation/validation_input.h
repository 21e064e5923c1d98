#pragma once

#include <atomic>
#include <optional>

#include "data/stored_batch.h"
#include "submit/background_task.h"
#include "submit/evaluation/label_check.h"
#include "submit/evaluation/model_subset.h"

namespace spotps::submit {

struct IndexedBatch {
  data::StoredBatch rows;  // Without keys.
  std::vector<uint32_t> key_indexes;
};

// What the validation of a predictive model needs, besides the trained values.
struct ValidationInput {
  pb::Manifest manifest;
  data::ReaderOptions reader_options;  // What the model needs of manifest.
  KeySet keys;
  // All rows, with indexes into keys. If it is empty, the validation reads them again.
  std::vector<std::vector<IndexedBatch>> chunks;
  // Both are set if the model is compared with --init-model.
  std::string initial_model_location;
  std::optional<ModelSubset> initial_model;
  // If the job drops features of --init-model, these are its predictions with them. One for each
  // row, malformed ones included; NaN for a row that it cannot read.
  std::vector<float> initial_predictions;
};

// Reads the pinned rows of --validation, which spec must have, and the warm-start model's files.
Result<ValidationInput> read_validation_input(const RunOptions& options, const pb::JobSpec& spec);

// Prepares the ValidationInput of a submitted job in the background. It fetches the warm start's
// values from the servers, between the load and the training, and reads the model's files only if
// it misses that interval. It keeps the rows in memory if they fit.
class ValidationPrefetch {
 public:
  // Does nothing unless the job is predictive. spec must outlive it.
  ValidationPrefetch(const RunOptions& options, const pb::JobSpec& spec,
                     const pb::Workload& workload);

  // Returns whether the training should wait.
  bool needs_initial_rows() const { return needs_initial_rows_ || label_check_needs_initial_rows_; }

  // Waits for the result. Call it at most once.
  Result<ValidationInput> take_input();

  // The same for the label check. The result has no rows if the job needs none.
  Result<LabelAgreement> take_label_agreement();

 private:
  std::atomic<bool> needs_initial_rows_ = false;
  std::atomic<bool> label_check_needs_initial_rows_ = false;
  std::optional<BackgroundTask<Result<ValidationInput>>> task_;
  std::optional<BackgroundTask<Result<LabelAgreement>>> label_task_;
};

}  // namespace spotps::submit
