#include "coordinator/cluster/grant_gate.h"

#include "coordinator/cluster/server_resources.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {

bool GrantGate::is_any_server_lost() const {
  return std::ranges::count(servers_.get_servers(), Liveness::kLost, &ServerHealth::liveness) > 0;
}

// A move in progress, or the return of a lost server, may still make room.
void GrantGate::pause_if_model_cannot_fit() {
  check_time_ = context_.get_running_time();
  const std::string description = describe_exhausted_resource();
  if (description.empty() || !log_.is_job_running()) {
    sufficient_resources_time_ = unsettled_time_ = context_.get_running_time();
    return;
  }
  if (is_any_server_lost() || log_.get_pending_state().count_under_replicated_shards() > 0) {
    unsettled_time_ = context_.get_running_time();
  }
  if (context_.get_time_since(unsettled_time_) < rpc::kReassignmentDeadline / 2 &&
      context_.get_time_since(sufficient_resources_time_) < 12 * rpc::kReassignmentDeadline) {
    return;
  }
  sufficient_resources_time_ = unsettled_time_ = context_.get_running_time();
  log_.pause_job(fmt::format(
      "the model does not fit: {}; add servers or restart them on larger machines", description));
}

std::string GrantGate::describe_exhausted_resource() const {
  const protocol::JobState& state = log_.get_pending_state();
  if (state.get_min_clock() == protocol::kLoadClock) {
    std::string description =
        describe_oversized_initial_model(state.get_spec(), servers_.get_servers());
    if (!description.empty()) return description;
  }
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
  for (protocol::ServerId server_id = 0; server_id < replica_counts.size(); ++server_id) {
    const ServerHealth& server = servers_.get_servers()[server_id];
    const pb::ServerResources& resources = server.report.resources();
    if (replica_counts[server_id] == 0 || server.liveness == Liveness::kLost ||
        resources.exhausted_resource().empty())
      continue;
    return fmt::format(
        "server {} is out of {} ({} MiB of rows; {} MiB of memory and {} MiB of disk space are "
        "free)",
        get_map().servers(server_id).name(), resources.exhausted_resource(),
        server.report.table_bytes() >> 20, resources.free_memory_bytes() >> 20,
        resources.free_disk_bytes() >> 20);
  }
  const std::optional<OversizedStage> stage = workers_.get_stage_permits().get_oversized_stage();
  if (!stage) return {};
  return fmt::format("server {} is out of memory (its part of one update has {} MiB)",
                     get_map().servers(stage->server_id).name(), stage->payload_bytes >> 20);
}

// Catching up needs no grant, and a replica that does so is not synced, so it cannot stop them.
std::vector<std::string> GrantGate::list_overload_reasons() const {
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
  std::vector<bool> is_synced(replica_counts.size(), true);
  for (const auto& shard : get_map().shards()) {
    for (const auto& replica : shard.replicas()) {
      if (!replica.synced()) is_synced[replica.server_id()] = false;
    }
  }
  const protocol::LogIndex tail_index = log_.get_cache().get_tail_index();
  std::vector<std::string> reasons(replica_counts.size());
  for (protocol::ServerId server_id = 0; server_id < reasons.size(); ++server_id) {
    if (replica_counts[server_id] == 0) continue;
    const pb::ServerReport& report = servers_.get_servers()[server_id].report;
    const std::string& name = get_map().servers(server_id).name();
    const std::string& scarce_resource = report.resources().scarce_resource();
    if (report.overloaded() && !scarce_resource.empty()) {
      reasons[server_id] =
          fmt::format("waiting for server {0}, which is short of {1}; add servers or {1}", name,
                      scarce_resource);
    } else if (report.overloaded()) {
      reasons[server_id] = fmt::format(
          "waiting for overloaded server {}, whose write-ahead log or staging memory ({} MiB used) "
          "is full",
          name, report.staged_bytes() >> 20);
    } else if (is_synced[server_id] && report.applied_index() > 0 &&
               report.applied_index() + context_.options.placement.max_apply_lag < tail_index) {
      reasons[server_id] =
          fmt::format("waiting for server {}, which has applied {} of {} log batches", name,
                      report.applied_index(), tail_index);
    }
  }
  return reasons;
}

std::string GrantGate::find_pause_reason() const {
  if (std::string description = describe_exhausted_resource(); !description.empty())
    return description + "; add servers";
  for (std::string& reason : list_overload_reasons()) {
    if (!reason.empty()) return std::move(reason);
  }
  if (log_.is_awaiting_truncation()) {
    return fmt::format("waiting for the servers' {}, so that the commit log ({} MiB) is truncated",
                       log_.get_pending_state().count_under_replicated_shards() > 0 ? "shard copies"
                                                                                    : "checkpoints",
                       log_.get_cache().get_batch_bytes() >> 20);
  }
  return {};
}

}  // namespace spotps::coordinator
