#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <cstdint>

#include "base/background_threads.h"
#include "base/errors.h"

namespace spotps::base {

using Completion = absl::AnyInvocable<Status()>;

// For small tasks that may wait for remote storage.
inline constexpr int kIoThreadCount = 16;

// Calls run_task(task_index, thread_index) for each task_index below task_count on thread_count
// threads, and the returned completions one at a time in task order. A few tasks per thread are
// outstanding at most. Stops at the first error in task order and returns it.
Status run_ordered_tasks(uint64_t task_count, int thread_count,
                         absl::FunctionRef<Result<Completion>(uint64_t, int)> run_task);

// As run_ordered_tasks, for tasks without a completion.
Status run_parallel_tasks(uint64_t task_count, int thread_count,
                          absl::FunctionRef<Status(uint64_t)> run_task);

}  // namespace spotps::base
