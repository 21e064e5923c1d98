#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>

#include "dashboard/dashboard.h"

namespace spotps::cli {

// Adds --dashboard. listen_address must outlive command.
void add_dashboard_option(CLI::App& command, std::string& listen_address);

// Checks the syntax, for a command that starts the dashboard after other work.
Status validate_dashboard_address(const std::string& listen_address);

// Starts the dashboard and logs its URL. Returns null if listen_address is empty or "off".
Result<std::unique_ptr<dashboard::Dashboard>> start_optional_dashboard(
    const std::string& listen_address, const client::ClusterAccess& cluster);

}  // namespace spotps::cli
