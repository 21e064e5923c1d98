#pragma once

#include <CLI/CLI.hpp>
#include <chrono>

#include "server/server_options.h"

namespace spotps::cli {

// Adds --checkpoint-interval-ms and sets its default. interval_ms must outlive command.
inline CLI::Option* add_checkpoint_interval_option(CLI::App& command, int& interval_ms) {
  constexpr int kMinIntervalMs = 100;
  constexpr int kMaxIntervalMs = 3'600'000;
  interval_ms =
      static_cast<int>(server::ServerOptions().checkpoint_interval / std::chrono::milliseconds(1));
  return command
      .add_option("--checkpoint-interval-ms", interval_ms,
                  "Longest time between a server's checkpoints; less makes its restart faster")
      ->check(CLI::Range(kMinIntervalMs, kMaxIntervalMs))
      ->capture_default_str();
}

}  // namespace spotps::cli
