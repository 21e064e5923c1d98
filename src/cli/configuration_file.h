#pragma once

#include <CLI/CLI.hpp>

namespace spotps::cli {

// The options of this group take their defaults from the file and the environment only if the
// command line has --output, so that those of `submit` leave a local `predict` as it is.
inline constexpr const char* kFleetGroup = "Fleet";

// Adds --config (default: $SPOTPS_CONFIG) to every command of app, parses the command line with
// that file's entries as defaults, runs the command, and returns the exit status.
int run_command_line(CLI::App& app, int argc, char** argv);

}  // namespace spotps::cli
