#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "cli/launcher/cluster_layout.h"

namespace spotps::cli {

// What `train` knows about the job, in memory that it shares with the supervisor process.
struct JobProgress {
  std::atomic<uint64_t> committed_unit_count = 0;
  std::atomic<bool> has_started = false;  // The first shard map exists.
  std::atomic<bool> is_sealed = false;
  std::atomic<bool> has_failed = false;  // `train` is about to report an error.
};

// Starts the nodes, restarts those that die, and maintains cluster.json, until control_socket
// reaches end of file. Returns an error if the job cannot continue because nodes keep failing.
// Leaves the nodes running. Requires a single-threaded process.
Status supervise_nodes(const LaunchOptions& options, std::vector<NodeDescription> descriptions,
                       const JobProgress& progress, int control_socket);

}  // namespace spotps::cli
