#pragma once

#include <span>

#include "coordinator/cluster/server_monitor.h"

// Pure functions that tell what fits into the servers' memory, disks and file descriptors.

namespace spotps::coordinator {

// Keys are spread by hash, so all replicas have about the same size.
struct ReplicaSize {
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
};

ReplicaSize estimate_replica_size(std::span<const ServerHealth> servers);

// Returns how many replicas fit into `utilization` (at most 1) of a server's memory and disk.
int count_fitting_replicas(const pb::ServerResources& resources, ReplicaSize size,
                           double utilization);

// Returns, for example, "1200 MiB of memory": what replica_count replicas need of the resource that
// limits most of the live servers.
std::string describe_requirement(std::span<const ServerHealth> servers, int replica_count);

// Returns the highest limit on file descriptors that half of the live servers, and at least two,
// reach. Every worker connects to every server that has a replica.
uint32_t find_common_descriptor_limit(std::span<const ServerHealth> servers);

bool has_descriptors_for(const ServerHealth& server, size_t worker_count);

}  // namespace spotps::coordinator
