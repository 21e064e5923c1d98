#pragma once

#include <cstdint>

#include "spotps/worker.h"

namespace spotps::models {

// The WorkerOptions.pipeline_depth that run_builtin_worker needs.
constexpr uint32_t kBuiltinPipelineDepth = 2;

// Runs the job's built-in model until the job ends or worker is drained, and returns
// worker.finish(). Returns kFailedPrecondition if the job's model is custom.
Status run_builtin_worker(Worker& worker);

}  // namespace spotps::models
