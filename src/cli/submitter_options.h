#pragma once

#include <CLI/CLI.hpp>

#include "cli/connection_options.h"
#include "submit/submitter_options.h"

namespace spotps::cli {

// Adds --output, --validation, --init-model, --spot-price and --on-demand-price. options must
// outlive command. The caller sets options.cluster and options.stop_token.
void add_submitter_options(CLI::App& command, submit::SubmitterOptions& options);

inline constexpr base::Duration kOutputLockTimeout = std::chrono::milliseconds(500);

// Of the commands that run a job on an existing cluster.
struct SubmissionOptions {
  ConnectionOptions connection;
  bool waits_in_queue = false;
  double outage_timeout_seconds = base::to_seconds(submit::SubmitterOptions().outage_timeout);
};

void add_submission_options(CLI::App& command, SubmissionOptions& options);

// Returns run with its cluster, timeout and resolved output, and sets the stores' timeout.
Result<submit::SubmitterOptions> apply_submission_options(const SubmissionOptions& options,
                                                          submit::SubmitterOptions run);

CLI::Option* add_work_directory_option(CLI::App& command, submit::SubmitterOptions& options);

// Accepts a number from min_value to 1e9. Unlike CLI::Range, it refuses NaN.
CLI::Validator make_number_validator(double min_value);

inline client::ClusterAccess get_cluster_access(const ConnectionOptions& connection) {
  return {connection.coordinator_addresses, connection.credentials_directory};
}

CLI::Option* add_job_id_option(CLI::App& command, uint64_t& job_id, const std::string& description);

}  // namespace spotps::cli
