#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/child_process.h"

namespace spotps::cli {

// The part of a local cluster that a resumed job must keep. Every machine and worker has its own
// loopback address, so that ports never collide and a firewall can cut off one process.
struct ClusterLayout {
  uint32_t base_address = 0;  // 127.x.y.0, in host byte order.
  uint16_t base_port = 0;
  uint32_t coordinator_count = 3;
  uint32_t server_count = 3;
};

// Returns a layout with random addresses whose ports are free.
Result<ClusterLayout> allocate_layout(uint32_t coordinator_count, uint32_t server_count);

Status write_layout(const std::string& path, const ClusterLayout& layout);
Result<ClusterLayout> read_layout(const std::string& path);

std::vector<std::string> get_coordinator_addresses(const ClusterLayout& layout);

struct LaunchOptions {
  std::string output_directory;  // Absolute.
  ClusterLayout layout;
  uint32_t worker_count = 0;
  uint32_t zone_count = 0;      // 0 if the nodes have no zones.
  std::string worker_command;   // Empty for the built-in worker.
  int restart_delay_ms = 3000;  // Negative for no restarts.
  int checkpoint_interval_ms = 0;
  int outage_timeout_ms = 0;
  bool uses_tls = false;
  base::Environment coordinator_environment;
};

// Holds everything that is deleted when the job has ended.
std::string get_state_directory(const std::string& output_directory);

// Holds the credentials of every role. Without TLS, only the etcd members use them.
std::string get_credentials_parent_directory(const LaunchOptions& options);

// Returns role's credentials directory. Empty without TLS.
std::string get_credentials_directory(const LaunchOptions& options, std::string_view role);

struct NodeDescription {
  std::string role;  // coordinator, server or worker.
  uint32_t index = 0;
  std::string address;  // The IP address of its sockets.
  std::string zone;     // Empty for none.
  std::string data_directory;
  std::string etcd_data_directory;
  std::string log_path;
  std::vector<std::string> command;
  base::Environment environment;  // Overrides inherited variables; an empty value removes one.
};

// Returns the coordinators, servers and workers, in that order.
Result<std::vector<NodeDescription>> describe_nodes(const LaunchOptions& options);

}  // namespace spotps::cli
