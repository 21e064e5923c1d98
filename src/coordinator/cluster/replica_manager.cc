#include "coordinator/cluster/replica_manager.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "coordinator/job/job_phase.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

// The period of the checks that visit every worker, or every pair of a server and a shard.
constexpr base::Duration kSlowCheckInterval = std::chrono::milliseconds(200);

}  // namespace

ReplicaManager::ReplicaManager(CoordinatorContext& context, LogWriter& log,
                               const ServerSessions& servers, const WorkerSessions& workers)
    : context_(context),
      log_(log),
      servers_(servers),
      workers_(workers),
      eviction_policy_(context.options.placement) {}

void ReplicaManager::tick() {
  if (!log_.is_job_open()) return pause_reason_.clear();
  log_liveness_changes();
  if (!has_shard_map(log_.get_pending_state())) return make_first_map();
  // A server of unknown liveness is live or lost within server_timeout. Until then a change would
  // crowd the replicas onto the servers that happen to have reconnected first.
  const bool may_change_map = !is_recovering_from_mass_failure() && !is_any_server_unknown();
  if (may_change_map) append_change(plan_replacements(get_map(), list_availability()));
  if (context_.get_time_since(slow_check_time_) >= kSlowCheckInterval) {
    slow_check_time_ = context_.get_running_time();
    evict_failing_server();
    if (may_change_map) rebalance_replicas();
    log_.allow_truncation(find_truncation_limit());
  }
  pause_reason_ = find_pause_reason();
}

std::string ReplicaManager::describe_lost_shards() const {
  if (!log_.is_job_open()) return {};
  size_t lost_shard_count = 0;
  std::set<std::string_view> names;
  for (int shard = 0; shard < get_map().shards_size(); ++shard) {
    const auto lacks_copy = [&](const pb::ShardMap::Replica& replica) {
      const ServerHealth& server = servers_.get_servers()[replica.server_id()];
      return server.liveness == Liveness::kLost ||
             std::ranges::binary_search(server.report.sourceless_shards(),
                                        static_cast<protocol::ShardId>(shard));
    };
    if (!std::ranges::all_of(get_map().shards(shard).replicas(), lacks_copy)) continue;
    ++lost_shard_count;
    for (const protocol::ServerId server_id : protocol::list_holders(get_map().shards(shard))) {
      names.insert(get_map().servers(server_id).name());
    }
  }
  if (lost_shard_count == 0) return {};
  return fmt::format(
      "waiting for {} of {} shards that have no intact copy on a live server: start the lost "
      "servers, or those with an empty or old disk, on their latest disks; the holders are {}",
      lost_shard_count, get_map().shards_size(), fmt::join(names, ", "));
}

Status ReplicaManager::drain_server(const std::string& name) {
  const auto& servers = get_map().servers();
  const auto server = std::ranges::find(servers, name, &pb::ShardMap::Server::name);
  if (server == servers.end()) {
    return make_error(ErrorCode::kNotFound, "the job has no server named \"{}\"", name);
  }
  if (server->draining()) return {};
  const auto server_id = static_cast<protocol::ServerId>(server - servers.begin());
  const size_t machine_count = count_usable_machines(get_map(), list_availability(), server_id);
  if (machine_count < protocol::kReplicaCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "without server \"{}\" live servers remain on {} machine; {} are required",
                      name, machine_count, protocol::kReplicaCount);
  }
  pb::LogRecord record;
  record.mutable_server_draining()->set_server_id(server_id);
  log_.append(std::move(record));
  return {};
}

bool ReplicaManager::are_most_servers_missing() const {
  if (!log_.is_job_open()) return false;
  const std::vector<bool> is_holder = list_replica_holders();
  int surplus = 0;
  for (protocol::ServerId server_id = 0; server_id < is_holder.size(); ++server_id) {
    if (!is_holder[server_id]) continue;
    surplus += servers_.get_servers()[server_id].liveness == Liveness::kLive ? -1 : 1;
  }
  return surplus > 0;
}

void ReplicaManager::fill_status(pb::JobStatus& status) const {
  const pb::ShardMap& map = log_.get_durable_state().get_shard_map();
  const auto& servers = servers_.get_servers();
  if (std::ssize(servers) < map.servers_size()) return;
  for (int server_id = 0; server_id < map.servers_size(); ++server_id) {
    const ServerHealth& health = servers[server_id];
    pb::ServerStatus& server = *status.mutable_servers(server_id);
    if (health.liveness != Liveness::kLive && server.state() != "drained") {
      server.set_state("lost");
    } else if (eviction_policy_.is_evicted(server_id, map, context_.get_running_time())) {
      server.set_state("evicted");
    }
    server.set_applied_index(health.report.applied_index());
    server.set_row_count(health.report.row_count());
    server.set_staged_bytes(health.report.staged_bytes());
    server.set_table_bytes(health.report.table_bytes());
  }
  if (!has_unfinished_job(log_.get_durable_state())) return;
  status.set_under_replicated_shard_count(
      std::ranges::count_if(map.shards(), [&](const pb::ShardMap::Shard& shard) {
        return std::ranges::any_of(shard.replicas(), [&](const pb::ShardMap::Replica& replica) {
          // A restart that is being appended has already replaced the process that was synced.
          return !replica.synced() || servers[replica.server_id()].liveness != Liveness::kLive ||
                 servers[replica.server_id()].report.incarnation() == 0;
        });
      }));
}

std::vector<Availability> ReplicaManager::list_availability() const {
  const base::TimePoint now = context_.get_running_time();
  std::vector<Availability> availability;
  for (const ServerHealth& server : servers_.get_servers()) {
    if (server.liveness != Liveness::kLive) {
      availability.push_back(Availability::kLost);
    } else if (eviction_policy_.is_evicted(availability.size(), get_map(), now)) {
      availability.push_back(Availability::kEvicted);
    } else if (now - server.live_time < context_.options.placement.rebalance_delay + server.grace) {
      availability.push_back(Availability::kRecent);
    } else {
      availability.push_back(Availability::kStable);
    }
  }
  return availability;
}

std::vector<bool> ReplicaManager::list_replica_holders() const {
  std::vector<bool> is_holder(get_map().servers_size());
  for (const auto& shard : get_map().shards()) {
    for (const auto& replica : shard.replicas()) is_holder[replica.server_id()] = true;
  }
  return is_holder;
}

bool ReplicaManager::is_any_server_unknown() const {
  return std::ranges::count(servers_.get_servers(), Liveness::kUnknown, &ServerHealth::liveness) >
         0;
}

void ReplicaManager::log_liveness_changes() {
  for (protocol::ServerId server_id = 0; server_id < servers_.get_servers().size(); ++server_id) {
    const ServerHealth& server = servers_.get_servers()[server_id];
    const std::string& name = get_map().servers(server_id).name();
    if (server.liveness == Liveness::kLost && logged_losses_.insert(server_id).second) {
      spdlog::warn(
          "server {} is lost: {}", name,
          server.is_port_closed
              ? "its session has closed and connections to it fail"
              : fmt::format("no heartbeat for {:.1f} s",
                            base::to_seconds(context_.get_time_since(server.contact_time))));
    } else if (server.liveness == Liveness::kLive && logged_losses_.erase(server_id) > 0) {
      spdlog::info("server {} has returned", name);
    }
  }
}

void ReplicaManager::make_first_map() {
  const pb::JobSpec& spec = log_.get_pending_state().get_spec();
  const auto server_count = static_cast<uint32_t>(get_map().servers_size());
  if (server_count < spec.server_count()) {
    pause_reason_ = fmt::format("waiting for servers: {} of {} have started", server_count,
                                spec.server_count());
    return;
  }
  // Nothing has been computed yet, so a silent server is worth a longer wait than usual.
  for (protocol::ServerId server_id = 0; server_id < server_count; ++server_id) {
    const ServerHealth& server = servers_.get_servers()[server_id];
    if (server.liveness != Liveness::kLive && !server.is_port_closed &&
        context_.get_time_since(server.contact_time) <
            context_.options.placement.connection_period) {
      pause_reason_ =
          fmt::format("waiting for server {}, which has started but sends no heartbeats",
                      get_map().servers(server_id).name());
      return;
    }
  }
  const std::vector<Availability> availability = list_availability();
  const size_t machine_count = count_usable_machines(get_map(), availability, server_count);
  if (machine_count < protocol::kReplicaCount) {
    pause_reason_ = fmt::format("waiting for servers on {} different machines: {} have a live one",
                                protocol::kReplicaCount, machine_count);
    return;
  }
  pause_reason_.clear();
  append_change(plan_first_map(get_map(), spec.shard_count(), availability));
}

void ReplicaManager::evict_failing_server() {
  const auto server_id = eviction_policy_.update(
      get_map(), servers_.get_servers(), list_availability(),
      workers_.collect_server_failure_reports(), context_.get_running_time());
  if (!server_id) return;
  spdlog::warn("server {} is evicted: it sends heartbeats but does not serve its workers",
               get_map().servers(*server_id).name());
}

bool ReplicaManager::is_recovering_from_mass_failure() {
  const std::vector<bool> is_holder = list_replica_holders();
  std::set<protocol::ServerId> lost_holders;
  std::set<std::string_view> machines;
  for (protocol::ServerId server_id = 0; server_id < is_holder.size(); ++server_id) {
    if (!is_holder[server_id] || servers_.get_servers()[server_id].liveness != Liveness::kLost) {
      continue;
    }
    lost_holders.insert(server_id);
    machines.insert(get_map().servers(server_id).machine());
  }
  const base::TimePoint now = context_.get_running_time();
  if (lost_holders.empty()) {
    mass_failure_end_time_ = now;
  } else if (lost_holders != lost_holders_ &&
             (machines.size() > 1 || now < mass_failure_end_time_)) {
    mass_failure_end_time_ = now + context_.options.placement.mass_failure_delay;
  }
  lost_holders_ = std::move(lost_holders);
  return now < mass_failure_end_time_;
}

// One round at a time, and never while a shard has a single synced replica.
void ReplicaManager::rebalance_replicas() {
  const protocol::JobState& state = log_.get_pending_state();
  if (state.get_phase() != pb::PHASE_RUNNING || state.count_under_replicated_shards() > 0 ||
      !lost_holders_.empty()) {
    return;
  }
  append_change(
      plan_rebalancing(get_map(), list_availability(), context_.options.placement.max_move_count));
}

void ReplicaManager::append_change(pb::ShardMapChanged change) {
  if (change.placements().empty()) return;
  spdlog::info("shard map version {} places {} of {} shards", get_map().version() + 1,
               change.placements_size(), log_.get_pending_state().get_spec().shard_count());
  pb::LogRecord record;
  *record.mutable_shard_map_changed() = std::move(change);
  log_.append(std::move(record));
}

// Catching up needs no grant, and a replica that does so is not synced, so it cannot stop them.
std::string ReplicaManager::find_pause_reason() const {
  if (has_colocated_replicas(get_map())) {
    return "waiting for a server on another machine: both replicas of a shard are on one";
  }
  const std::vector<bool> is_holder = list_replica_holders();
  std::vector<bool> is_synced(is_holder.size(), true);
  for (const auto& shard : get_map().shards()) {
    for (const auto& replica : shard.replicas()) {
      if (!replica.synced()) is_synced[replica.server_id()] = false;
    }
  }
  const protocol::LogIndex tail_index = log_.get_cache().get_tail_index();
  for (protocol::ServerId server_id = 0; server_id < is_holder.size(); ++server_id) {
    if (!is_holder[server_id]) continue;
    const ServerHealth& server = servers_.get_servers()[server_id];
    const std::string& name = get_map().servers(server_id).name();
    if (server.liveness == Liveness::kLost) {
      return fmt::format(
          "waiting for lost server {}: {} of the servers with replicas are lost, and {} machines "
          "have a live server",
          name, lost_holders_.size(),
          count_usable_machines(get_map(), list_availability(), is_holder.size()));
    }
    if (server.report.overloaded()) {
      return fmt::format(
          "waiting for overloaded server {}, whose write-ahead log or staging memory ({} MiB used) "
          "is full",
          name, server.report.staged_bytes() >> 20);
    }
    const protocol::LogIndex applied_index = server.report.applied_index();
    if (is_synced[server_id] && applied_index > 0 &&
        applied_index + context_.options.placement.max_apply_lag < tail_index) {
      return fmt::format("waiting for server {}, which has applied {} of {} log batches", name,
                         applied_index, tail_index);
    }
  }
  return {};
}

// A replica that is catching up may need any batch, and a retired one the batches of its slices.
protocol::LogIndex ReplicaManager::find_truncation_limit() const {
  protocol::LogIndex limit = log_.get_cache().get_tail_index();
  for (const auto& shard : get_map().shards()) {
    for (const auto& replica : shard.replicas()) {
      const pb::ServerReport& report = servers_.get_servers()[replica.server_id()].report;
      if (!replica.synced() || report.received_index() < replica.join_index()) return 0;
      limit = std::min({limit, report.checkpoint_index(), report.received_index()});
    }
  }
  return limit;
}

}  // namespace spotps::coordinator
