#pragma once

#include <CLI/CLI.hpp>

#include "submit/planning/plan_job.h"

namespace spotps::cli {

// Adds the input options, --model, --workers, --servers, --staleness, --policy, --compute-time-ms
// and every other field of options. options must outlive command.
void add_job_options(CLI::App& command, submit::JobOptions& options);

}  // namespace spotps::cli
