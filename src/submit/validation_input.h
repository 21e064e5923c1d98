#pragma once

#include <atomic>
#include <optional>

#include "submit/background_task.h"
#include "submit/model_subset.h"

namespace spotps::submit {

// What the validation of a predictive model needs, besides the trained values.
struct ValidationInput {
  pb::Manifest manifest;
  KeySet keys;
  // Both are set if the model is compared with --init-model.
  std::string initial_model_location;
  std::optional<ModelSubset> initial_model;
};

// Reads --validation, and the files of the warm-start model. Requires options.validation_paths.
Result<ValidationInput> read_validation_input(const RunOptions& options, const pb::JobSpec& spec);

// Prepares the ValidationInput of a submitted job in the background. It fetches the warm start's
// values from the servers, between the load and the training, and reads the model's files only if
// it misses that interval.
class ValidationPrefetch {
 public:
  // Does nothing unless the job is predictive and has --validation. spec must outlive it.
  ValidationPrefetch(const RunOptions& options, const pb::JobSpec& spec,
                     const pb::Workload& workload);

  // Returns whether the training should wait.
  bool needs_initial_rows() const { return needs_initial_rows_; }

  // Waits for the result. Call it at most once.
  Result<ValidationInput> take_input();

 private:
  std::atomic<bool> needs_initial_rows_ = false;
  std::optional<BackgroundTask<Result<ValidationInput>>> task_;
};

}  // namespace spotps::submit
