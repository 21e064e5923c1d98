#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

#include "data/manifest.h"

namespace spotps::cli {

// Returns the formats by their names on the command line.
const std::map<std::string, pb::InputFormat>& get_input_formats();

// Adds --data, --format, --max-bad-rows and the column options to command. options must outlive the
// parsing. Returns the --data option, which is not required by default.
CLI::Option* add_input_options(CLI::App& command, data::InputOptions& options);

// Adds --keep-columns.
CLI::Option* add_kept_columns_option(CLI::App& command, data::InputOptions& options,
                                     const std::string& description);

// Adds --unlabeled to a command that ignores labels, after add_input_options.
void add_unlabeled_option(CLI::App& command, pb::InputSchema& schema);

}  // namespace spotps::cli
