#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/errors.h"

namespace spotps::cli {

// Prints the error of the named command, and returns its exit status.
int report_error(const std::string& command_name, const Status& error);

// Runs action when command is selected. An error is printed, and its code sets the exit status.
void set_command_action(CLI::App& command, std::function<Status()> action);

// Each adds one subcommand to app.
void add_train_command(CLI::App& app);
void add_worker_command(CLI::App& app);
void add_coordinator_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_ready_command(CLI::App& app);
void add_recover_command(CLI::App& app);
void add_server_command(CLI::App& app);
void add_submit_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_cancel_command(CLI::App& app);
void add_drain_server_command(CLI::App& app);
void add_predict_command(CLI::App& app);
void add_evaluate_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_generate_command(CLI::App& app);
void add_convert_command(CLI::App& app);
void add_schema_command(CLI::App& app);

}  // namespace spotps::cli
