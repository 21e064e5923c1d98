#pragma once

#include <CLI/CLI.hpp>
#include <chrono>

#include "coordinator/scheduler/scheduler_options.h"

namespace spotps::cli {

// Adds --outage-timeout-ms and sets its default. timeout_ms must outlive command.
inline CLI::Option* add_outage_timeout_option(CLI::App& command, int& timeout_ms) {
  constexpr int kMinTimeoutMs = 100;
  constexpr int kMaxTimeoutMs = 86'400'000;
  timeout_ms = static_cast<int>(coordinator::SchedulerOptions().outage_timeout /
                                std::chrono::milliseconds(1));
  return command
      .add_option("--outage-timeout-ms", timeout_ms,
                  "Pause the job when a unit has failed, or hung on every worker, for this long")
      ->check(CLI::Range(kMinTimeoutMs, kMaxTimeoutMs))
      ->capture_default_str();
}

}  // namespace spotps::cli
