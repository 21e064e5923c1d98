#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace spotps::cli {

// How a command reaches the cluster.
struct ConnectionOptions {
  std::vector<std::string> coordinator_addresses;  // Each is a valid "host:port".
  std::string credentials_directory;               // Empty for plaintext on loopback.
};

// Adds the required --coordinators (default: $SPOTPS_COORDINATORS) and the optional --credentials
// (default: $SPOTPS_CREDENTIALS). options must outlive command.
void add_connection_options(CLI::App& command, ConnectionOptions& options);

}  // namespace spotps::cli
