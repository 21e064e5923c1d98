#pragma once

#include <CLI/CLI.hpp>

namespace spotps::cli {

// Adds --config (default: $SPOTPS_CONFIG) to every command of app, parses the command line with
// that file's entries as defaults, runs the command, and returns the exit status.
int run_command_line(CLI::App& app, int argc, char** argv);

}  // namespace spotps::cli
