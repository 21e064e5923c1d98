#include "coordinator/cluster/server_resources.h"

#include <limits>

#include "base/saturating.h"
#include "net/connection_limits.h"
#include "protocol/row_layout.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

double compute_ratio(uint64_t capacity_bytes, uint64_t replica_bytes) {
  return replica_bytes == 0 ? INFINITY : static_cast<double>(capacity_bytes) / replica_bytes;
}

// A server without a replica does not know how much space the rewriting of one takes.
uint64_t compute_disk_capacity(const pb::ServerResources& resources, ReplicaSize size) {
  const bool lacks_checkpoint_space =
      resources.has_checkpoint_space_bytes() && resources.checkpoint_space_bytes() == 0;
  return base::subtract_saturating(resources.disk_capacity_bytes(),
                                   lacks_checkpoint_space ? size.disk_bytes : 0);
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

std::vector<double> estimate_shard_weights(std::span<const ServerHealth> servers,
                                           size_t shard_count) {
  // Smaller differences come from the rounding to pages and from the times of the reports.
  constexpr double kMinSkew = 1.5;
  const ReplicaSize size = estimate_replica_size(servers);
  const auto compute_weight = [](uint64_t shard_bytes, uint64_t replica_bytes) {
    return static_cast<double>(shard_bytes) / std::max<uint64_t>(replica_bytes, 1);
  };
  std::vector<double> weights(shard_count);
  for (const ServerHealth& server : servers) {
    const pb::ServerResources& resources = server.report.resources();
    const int entry_count = std::min({resources.shards_size(), resources.shard_memory_bytes_size(),
                                      resources.shard_disk_bytes_size()});
    for (int index = 0; index < entry_count; ++index) {
      if (resources.shards(index) >= shard_count) continue;
      double& weight = weights[resources.shards(index)];
      weight = std::max({weight, std::numeric_limits<double>::min(),
                         compute_weight(resources.shard_memory_bytes(index), size.memory_bytes),
                         compute_weight(resources.shard_disk_bytes(index), size.disk_bytes)});
    }
  }
  for (double& weight : weights) {
    if (weight == 0 || (weight > 1 / kMinSkew && weight < kMinSkew)) weight = 1;
  }
  return weights;
}

double count_fitting_replicas(const pb::ServerResources& resources, ReplicaSize size,
                              double utilization) {
  const double ratio =
      std::min(compute_ratio(resources.memory_capacity_bytes(), size.memory_bytes),
               compute_ratio(compute_disk_capacity(resources, size), size.disk_bytes));
  return utilization * ratio;
}

bool is_on_full_disk(std::span<const ServerHealth> servers, const ServerHealth& server) {
  // Measurements differ in time. A larger difference means that each directory has a quota.
  constexpr uint64_t kMaxFreeSpaceRatio = 2;
  return server.file_system_id != 0 && std::ranges::any_of(servers, [&](const ServerHealth& other) {
           const pb::ServerResources& resources = other.report.resources();
           return other.file_system_id == server.file_system_id &&
                  other.liveness == Liveness::kLive &&
                  resources.exhausted_resource() == "disk space" &&
                  server.report.resources().free_disk_bytes() / kMaxFreeSpaceRatio <=
                      resources.free_disk_bytes();
         });
}

bool is_shortage_shared(std::span<const ServerHealth> servers) {
  int majority = 0;
  for (const ServerHealth& server : servers) {
    if (server.liveness != Liveness::kLive) continue;
    majority += server.report.resources().scarce_resource().empty() ? -1 : 1;
  }
  return majority >= 0;
}

std::string describe_requirement(std::span<const ServerHealth> servers, double replica_count) {
  const ReplicaSize size = estimate_replica_size(servers);
  int memory_majority = 0;
  for (const ServerHealth& server : servers) {
    if (server.liveness != Liveness::kLive) continue;
    const pb::ServerResources& resources = server.report.resources();
    const bool is_limited_by_memory =
        compute_ratio(resources.memory_capacity_bytes(), size.memory_bytes) <
        compute_ratio(compute_disk_capacity(resources, size), size.disk_bytes);
    memory_majority += is_limited_by_memory ? 1 : -1;
  }
  const uint64_t replica_bytes = memory_majority >= 0 ? size.memory_bytes : size.disk_bytes;
  return fmt::format("{} MiB of {}",
                     (static_cast<uint64_t>(replica_count * replica_bytes) >> 20) + 1,
                     memory_majority >= 0 ? "memory" : "disk space");
}

double compute_initial_model_bytes(const pb::JobSpec& spec) {
  double required_bytes = 0;
  const auto& counts = spec.has_restore() ? spec.restore().row_counts() : spec.initial_row_counts();
  for (const pb::TableSpec& table : spec.tables()) {
    const auto row_count = counts.find(table.name());
    if (row_count == counts.end()) continue;
    required_bytes += static_cast<double>(row_count->second) * protocol::get_replica_count(spec) *
                      (sizeof(uint64_t) + protocol::make_row_layout(table).server_row_bytes);
  }
  return required_bytes;
}

std::string describe_oversized_initial_model(const pb::JobSpec& spec,
                                             std::span<const ServerHealth> servers) {
  const double required_bytes = compute_initial_model_bytes(spec);
  double memory_bytes = 0;
  double disk_bytes = 0;
  for (const ServerHealth& server : servers) {
    if (!server.report.has_resources()) return {};
    memory_bytes += static_cast<double>(server.report.resources().memory_capacity_bytes());
    disk_bytes += static_cast<double>(server.report.resources().disk_capacity_bytes());
  }
  const double available_bytes = std::min(memory_bytes, disk_bytes);
  if (required_bytes <= available_bytes) return {};
  constexpr double kMebibyte = 1 << 20;
  return fmt::format(
      "the replicas of the initial model need at least {:.0f} MiB of {}, but the {} servers have "
      "room for {:.0f} MiB",
      required_bytes / kMebibyte, memory_bytes < disk_bytes ? "memory" : "disk space",
      servers.size(), available_bytes / kMebibyte);
}

std::vector<std::optional<ReportedBudget>> list_stage_budgets(
    std::span<const ServerHealth> servers) {
  std::vector<std::optional<ReportedBudget>> budgets(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    const pb::ServerResources& resources = servers[index].report.resources();
    if (servers[index].liveness != Liveness::kLost && resources.has_stage_budget())
      budgets[index] = {resources.stage_budget(), servers[index].report.received_index()};
  }
  return budgets;
}

uint32_t find_common_descriptor_limit(std::span<const ServerHealth> servers) {
  std::vector<uint32_t> limits;
  for (const ServerHealth& server : servers) {
    const uint32_t limit = server.descriptor_limit;
    if (server.liveness == Liveness::kLive && limit != 0) limits.push_back(limit);
  }
  const size_t required_count =
      std::max<size_t>(protocol::kMinReplicaCount, (limits.size() + 1) / 2);
  std::ranges::sort(limits, std::greater());
  return limits.size() < required_count ? UINT32_MAX : limits[required_count - 1];
}

bool has_descriptors_for(const ServerHealth& server, size_t worker_count) {
  const uint32_t limit = server.descriptor_limit;
  return limit == 0 || worker_count <= net::compute_connection_limits(limit).worker_count;
}

}  // namespace spotps::coordinator
