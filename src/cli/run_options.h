#pragma once

#include <CLI/CLI.hpp>

#include "cli/connection_options.h"
#include "submit/run_options.h"

namespace spotps::cli {

// Adds --output, --validation, --init-model, --spot-price and --on-demand-price. options must
// outlive command. The caller sets options.cluster and options.stop_token.
void add_run_options(CLI::App& command, submit::RunOptions& options);

// Accepts a number from min_value to 1e9. Unlike CLI::Range, it refuses NaN.
CLI::Validator make_number_validator(double min_value);

inline client::ClusterAccess get_cluster_access(const ConnectionOptions& connection) {
  return {connection.coordinator_addresses, connection.credentials_directory};
}

CLI::Option* add_job_id_option(CLI::App& command, uint64_t& job_id, const std::string& description);

}  // namespace spotps::cli
