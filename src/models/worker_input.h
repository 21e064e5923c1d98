#pragma once

#include <memory>

#include "client/runtime/worker_runtime.h"

namespace spotps::models {

// Prepares the splits that are assigned to runtime, until the returned object is destroyed. Returns
// null if the job has no input.
Result<std::shared_ptr<void>> start_worker_input(std::shared_ptr<client::WorkerRuntime> runtime,
                                                 const WorkerOptions& options);

}  // namespace spotps::models
