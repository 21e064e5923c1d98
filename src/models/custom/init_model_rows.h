#pragma once

#include <memory>

#include "client/runtime/worker_runtime.h"

namespace spotps::models {

// Returns null unless the job validates --init-model. Reads nothing until the first use.
std::unique_ptr<client::InitModelRows> make_init_model_rows(const JobInfo& job);

}  // namespace spotps::models
