#include "coordinator/cluster/server_resources.h"

#include "net/connection_limits.h"

namespace spotps::coordinator {
namespace {

double compute_ratio(uint64_t capacity_bytes, uint64_t replica_bytes) {
  return replica_bytes == 0 ? INFINITY : static_cast<double>(capacity_bytes) / replica_bytes;
}

}  // namespace

ReplicaSize estimate_replica_size(std::span<const ServerHealth> servers) {
  ReplicaSize size;
  for (const ServerHealth& server : servers) {
    const pb::ServerResources& resources = server.report.resources();
    size.memory_bytes = std::max(size.memory_bytes, resources.replica_memory_bytes());
    size.disk_bytes = std::max(size.disk_bytes, resources.replica_disk_bytes());
  }
  return size;
}

int count_fitting_replicas(const pb::ServerResources& resources, ReplicaSize size,
                           double utilization) {
  const double ratio = std::min(compute_ratio(resources.memory_capacity_bytes(), size.memory_bytes),
                                compute_ratio(resources.disk_capacity_bytes(), size.disk_bytes));
  return static_cast<int>(std::min<double>(utilization * ratio, INT_MAX));
}

std::string describe_requirement(std::span<const ServerHealth> servers, int replica_count) {
  const ReplicaSize size = estimate_replica_size(servers);
  int memory_majority = 0;
  for (const ServerHealth& server : servers) {
    if (server.liveness != Liveness::kLive) continue;
    const pb::ServerResources& resources = server.report.resources();
    const bool is_limited_by_memory =
        compute_ratio(resources.memory_capacity_bytes(), size.memory_bytes) <
        compute_ratio(resources.disk_capacity_bytes(), size.disk_bytes);
    memory_majority += is_limited_by_memory ? 1 : -1;
  }
  const uint64_t replica_bytes = memory_majority >= 0 ? size.memory_bytes : size.disk_bytes;
  return fmt::format("{} MiB of {}", (replica_count * replica_bytes >> 20) + 1,
                     memory_majority >= 0 ? "memory" : "disk space");
}

uint32_t find_common_descriptor_limit(std::span<const ServerHealth> servers) {
  std::vector<uint32_t> limits;
  for (const ServerHealth& server : servers) {
    const uint32_t limit = server.descriptor_limit;
    if (server.liveness == Liveness::kLive && limit != 0) limits.push_back(limit);
  }
  const size_t required_count = std::max<size_t>(protocol::kReplicaCount, (limits.size() + 1) / 2);
  std::ranges::sort(limits, std::greater());
  return limits.size() < required_count ? UINT32_MAX : limits[required_count - 1];
}

bool has_descriptors_for(const ServerHealth& server, size_t worker_count) {
  const uint32_t limit = server.descriptor_limit;
  return limit == 0 || worker_count <= net::compute_connection_limits(limit).worker_count;
}

}  // namespace spotps::coordinator
