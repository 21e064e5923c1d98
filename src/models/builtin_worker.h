#pragma once

#include <cstdint>

#include "spotps/worker.h"

namespace spotps::models {

// Returns the WorkerOptions.pipeline_depth that run_builtin_worker needs: one attempt waits for its
// pull while the others compute.
constexpr uint32_t get_builtin_pipeline_depth(uint32_t thread_count) { return thread_count + 1; }

// Runs the job's built-in model until the job ends or worker is drained, and returns
// worker.finish(). Each attempt has a thread of its own. Returns kFailedPrecondition if the job's
// model is custom.
Status run_builtin_worker(Worker& worker, uint32_t max_thread_count);

}  // namespace spotps::models
