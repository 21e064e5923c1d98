#pragma once

#include <optional>
#include <span>
#include <vector>

#include "coordinator/cluster/server_monitor.h"
#include "coordinator/job/stage_permits.h"

// Pure functions that tell what fits into the servers' memory, disks and file descriptors.

namespace spotps::coordinator {

// The fractions of a server's memory and disk for rows that replicas may occupy.
constexpr double kMaxUtilization = 0.95;
constexpr double kMaxBalancedUtilization = 0.85;

struct ReplicaSize {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
};

// Returns the highest of the servers' mean replica sizes.
ReplicaSize estimate_replica_size(std::span<const ServerHealth> servers);

// Returns each shard's size as a multiple of estimate_replica_size. Keys are spread by hash, so
// that is 1 unless the rows are few or the keys skewed. It is also 1 if no server reports the
// shard.
std::vector<double> estimate_shard_weights(std::span<const ServerHealth> servers,
                                           size_t shard_count);

// Returns how many replicas fit into `utilization` (at most 1) of a server's memory and disk.
double count_fitting_replicas(const pb::ServerResources& resources, ReplicaSize size,
                              double utilization);

// Returns whether server, or a live one that shares its free space, is out of disk space.
bool is_on_full_disk(std::span<const ServerHealth> servers, const ServerHealth& server);

// Returns whether at least half of the live servers have a scarce resource.
bool is_shortage_shared(std::span<const ServerHealth> servers);

// Returns the budget of each server; nullopt if it is lost or has not reported one.
std::vector<std::optional<ReportedBudget>> list_stage_budgets(
    std::span<const ServerHealth> servers);

// Returns, for example, "1200 MiB of memory": what replica_count replicas need of the resource that
// limits most of the live servers.
std::string describe_requirement(std::span<const ServerHealth> servers, double replica_count);

// Returns the size of all replicas of spec's initial model in checkpoints, which is a lower bound
// for their size in memory.
double compute_initial_model_bytes(const pb::JobSpec& spec);

// Returns why the rows of spec's initial model exceed what all servers together have room for, with
// both sizes. Empty if they may fit, or if a server has not reported its resources.
std::string describe_oversized_initial_model(const pb::JobSpec& spec,
                                             std::span<const ServerHealth> servers);

// Returns the highest limit on file descriptors that half of the live servers, and at least two,
// reach. Every worker connects to every server that has a replica.
uint32_t find_common_descriptor_limit(std::span<const ServerHealth> servers);

bool has_descriptors_for(const ServerHealth& server, size_t worker_count);

}  // namespace spotps::coordinator
