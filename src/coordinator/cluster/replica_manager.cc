#include "coordinator/cluster/replica_manager.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "coordinator/cluster/dense_placement.h"
#include "coordinator/cluster/placement.h"
#include "coordinator/cluster/replica_status.h"
#include "coordinator/cluster/server_resources.h"
#include "coordinator/job/job_phase.h"
#include "net/connection_limits.h"
#include "protocol/shard_map.h"
#include "protocol/spec_version.h"

namespace spotps::coordinator {
namespace {

// The loss of all replicas of a shard usually means that all servers restart. Replicas then stay
// in place until this long after every shard has a server again, or after the last change.
constexpr base::Duration kMassFailureDelay = 3 * rpc::kNodeTimeout;
// A drain may have a deadline, so it waits only this long for the eviction of a failing server.
constexpr base::Duration kMaxDrainDelay = 3 * rpc::kNodeTimeout;

}  // namespace

ReplicaManager::ReplicaManager(CoordinatorContext& context, LogWriter& log, ServerSessions& servers,
                               const WorkerSessions& workers)
    : context_(context),
      log_(log),
      servers_(servers),
      workers_(workers),
      assessor_(context, log, servers, workers),
      gate_(context, log, servers, workers) {}

void ReplicaManager::tick() {
  // Server IDs index one job's map.
  if (!log_.is_job_open() || !has_shard_map(log_.get_pending_state())) lost_holders_.clear();
  if (!log_.is_job_open() || has_shard_map(log_.get_pending_state()))
    resource_wait_start_time_.reset();
  if (!log_.is_job_open()) return pause_reason_.clear();
  assessor_.log_liveness_changes();
  if (!has_shard_map(log_.get_pending_state())) return make_first_map();
  // These checks visit every worker, or every pair of a server and a shard.
  if (update_lost_holders() ||
      context_.get_time_since(slow_check_time_) >= rpc::kHeartbeatInterval) {
    slow_check_time_ = context_.get_running_time();
    assessor_.update_shares(gate_.list_overload_reasons());
    if (gate_.has_lasting_shortage()) assessor_.get_shares().end_probations();
    pb::HealthCheckpoint checkpoint = get_shares().make_checkpoint();
    log_only_.fill_checkpoint(checkpoint, context_.get_running_time());
    assessor_.log_checkpoint(std::move(checkpoint));
    assessor_.update_speeds();
    drain_revoked_servers();
    append_change(log_only_.end_waits(get_map(), context_.get_running_time()));
    replace_replicas();
    rebalance_replicas();
    log_.allow_truncation(find_truncation_limit());
    gate_.pause_if_model_cannot_fit();
  } else if (!lost_holders_.empty()) {
    replace_replicas();
  }
  pause_reason_ = find_pause_reason();
}

Status ReplicaManager::drain_server(const std::string& name) {
  const auto& servers = get_map().servers();
  const auto server = std::ranges::find(servers, name, &pb::ShardMap::Server::name);
  if (server == servers.end()) {
    return make_error(ErrorCode::kNotFound, "the job has no server named \"{}\"", name);
  }
  if (protocol::needs_conversion(log_.get_pending_state().get_spec())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no replica can move, because an earlier release started the job; repeat its "
                      "submit command first");
  }
  if (server->draining()) return {};
  const auto is_undecided = [](const ServerHealth& health) {
    return health.liveness == Liveness::kUnknown ||
           (health.liveness == Liveness::kLive && health.report.incarnation() == 0);
  };
  if (const auto count = std::ranges::count_if(servers_.get_servers(), is_undecided); count > 0) {
    return make_error(ErrorCode::kUnavailable,
                      "{} of {} servers have not reported to the active coordinator yet", count,
                      servers.size());
  }
  const auto server_id = static_cast<protocol::ServerId>(server - servers.begin());
  const size_t machine_count =
      count_usable_machines(get_map(), assessor_.list_liveness(), server_id);
  if (machine_count < get_replica_count()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "without server \"{}\" live servers remain on {} machine; {} are required",
                      name, machine_count, get_replica_count());
  }
  if (!can_drain_server(get_map(), assessor_.list_capacities(), server_id,
                        assessor_.list_shard_weights())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the replicas of server \"{}\" need {}, which the other servers lack; add a "
                      "server first",
                      name, assessor_.describe_replica_sizes(server_id));
  }
  pb::LogRecord record;
  record.mutable_server_draining()->set_server_id(server_id);
  log_.append(std::move(record));
  return {};
}

bool ReplicaManager::are_most_servers_missing() const {
  if (!log_.is_job_open()) return false;
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
  int surplus = 0;
  for (protocol::ServerId server_id = 0; server_id < replica_counts.size(); ++server_id) {
    if (replica_counts[server_id] == 0) continue;
    surplus += servers_.get_servers()[server_id].liveness == Liveness::kLive ? -1 : 1;
  }
  return surplus > 0;
}

std::set<uint64_t> ReplicaManager::list_awaited_servers() const {
  std::set<uint64_t> nonces;
  for (const protocol::ServerId server_id : lost_holders_) {
    nonces.insert(get_map().servers(server_id).process_nonce());
  }
  return nonces;
}

size_t ReplicaManager::get_max_worker_count() const {
  const uint32_t server_limit = find_common_descriptor_limit(servers_.get_servers());
  return net::compute_connection_limits(std::min(context_.options.descriptor_limit, server_limit))
      .worker_count;
}

Status ReplicaManager::check_worker_limit() const {
  const size_t max_worker_count = get_max_worker_count();
  if (workers_.get_session_count() < max_worker_count) return {};
  const uint32_t own_limit = context_.options.descriptor_limit;
  const uint32_t limit = std::min(own_limit, find_common_descriptor_limit(servers_.get_servers()));
  return make_error(
      ErrorCode::kUnavailable,
      "workers beyond {} wait, because the {} limit on file descriptors (ulimit -Hn) is {}",
      max_worker_count, limit == own_limit ? "coordinator's" : "servers'", limit);
}

void ReplicaManager::fill_status(pb::JobStatus& status) const {
  const protocol::JobState& state = log_.get_durable_state();
  const pb::ShardMap& map = state.get_shard_map();
  const auto& servers = servers_.get_servers();
  status.set_worker_limit_reason(check_worker_limit().message());
  if (std::ssize(servers) < map.servers_size()) return;
  fill_server_status(servers, assessor_, workers_.get_session_count(), status);
  if (!has_unfinished_job(state)) return;
  const bool is_rebalancing =
      map.version() >= first_rebalanced_version_ && map.version() <= last_rebalanced_version_;
  fill_shard_counts(map, servers, is_rebalancing, status);
  status.set_zone_warning(describe_zone_shortage(state, servers));
}

std::string ReplicaManager::describe_lost_shards() const {
  if (!log_.is_job_open()) return {};
  return coordinator::describe_lost_shards(get_map(), servers_.get_servers());
}

std::string ReplicaManager::describe_recovery() const {
  if (!log_.is_job_open()) return {};
  return coordinator::describe_recovery(get_map(), servers_.get_servers());
}

void ReplicaManager::make_first_map() {
  const pb::JobSpec& spec = log_.get_pending_state().get_spec();
  const auto server_count = static_cast<uint32_t>(get_map().servers_size());
  if (!servers_.has_enough_servers()) {
    pause_reason_ = fmt::format("waiting for servers: {} of {} have started", server_count,
                                spec.server_count());
    return;
  }
  // Nothing has been computed yet, so a silent server is worth a longer wait than usual.
  for (protocol::ServerId server_id = 0; server_id < server_count; ++server_id) {
    const ServerHealth& server = servers_.get_servers()[server_id];
    if ((server.liveness != Liveness::kLive || server.is_suspected) && !server.is_port_closed &&
        server.silence_duration < rpc::kReassignmentDeadline) {
      pause_reason_ =
          fmt::format("waiting for server {}, which has started but sends no heartbeats",
                      get_map().servers(server_id).name());
      return;
    }
  }
  // The session of an idle server can outlast its machine.
  if (servers_.is_any_report_awaited()) return pause_reason_.clear();
  // The first grants must fit into the servers' memory. A server with a hung disk never tells it.
  const auto lacks_resources = [](const ServerHealth& server) {
    return server.liveness == Liveness::kLive && !server.report.has_resources();
  };
  if (!resource_wait_start_time_) resource_wait_start_time_ = context_.get_running_time();
  if (std::ranges::any_of(servers_.get_servers(), lacks_resources) &&
      context_.get_time_since(*resource_wait_start_time_) < rpc::kNodeTimeout) {
    return pause_reason_.clear();
  }
  const std::vector<ServerCapacity> capacities = assessor_.list_liveness();
  // A drained server is the last resort for one replica of a shard, so it can still be stopped.
  pb::ShardMapChanged change =
      plan_first_map(get_map(), spec.shard_count(), capacities, get_replica_count());
  if (change.placements().empty()) {
    pause_reason_ = fmt::format(
        "waiting for servers on {} different machines (see --machine): {} have a live one",
        get_replica_count(), count_usable_machines(get_map(), capacities, server_count));
    return;
  }
  pause_reason_.clear();
  spread_dense_rows(spec, change);
  append_change(std::move(change));
}

// Returns whether they have changed.
bool ReplicaManager::update_lost_holders() {
  std::set<protocol::ServerId> lost_holders;
  bool has_lost_shard = false;
  for (const auto& shard : get_map().shards()) {
    int lost_count = 0;
    for (const auto& replica : shard.replicas()) {
      if (servers_.get_servers()[replica.server_id()].liveness != Liveness::kLost) continue;
      lost_holders.insert(replica.server_id());
      has_lost_shard |= ++lost_count == shard.replicas_size();
    }
  }
  if (lost_holders == lost_holders_) return false;
  const base::TimePoint now = context_.get_running_time();
  if (lost_holders_.empty()) loss_time_ = now;
  if (std::exchange(has_lost_shard_, has_lost_shard) || has_lost_shard) {
    mass_failure_end_time_ = now + kMassFailureDelay;
  }
  if (lost_holders.empty()) mass_failure_end_time_ = now;
  lost_holders_ = std::move(lost_holders);
  return true;
}

// A drain that is refused is tried again, because a new server may make room for it.
void ReplicaManager::drain_revoked_servers() {
  for (int server_id = 0; server_id < get_map().servers_size(); ++server_id) {
    const pb::ShardMap::Server& server = get_map().servers(server_id);
    const ServerHealth& health = servers_.get_servers()[server_id];
    if (health.liveness == Liveness::kLive && health.report.requests_drain() &&
        !server.draining() && drain_server(server.name()).ok()) {
      spdlog::info("server {} has a revocation notice, and is drained", server.name());
    }
  }
}

void ReplicaManager::replace_replicas() {
  if (context_.get_running_time() < mass_failure_end_time_) return;
  const std::vector<ServerCapacity> capacities = assessor_.list_capacities();
  // A suspected server is soon live or lost. Until then a change would crowd the replicas onto the
  // servers that happen to have reconnected first.
  if (context_.get_time_since(loss_time_) < rpc::kNodeTimeout &&
      std::ranges::any_of(capacities, [](const ServerCapacity& capacity) {
        return capacity.availability == Availability::kSuspected && capacity.share > 0;
      })) {
    return;
  }
  Replacements replacements =
      plan_replacements(get_map(), capacities, assessor_.list_shard_weights(),
                        sort_shards_by_dense_keys(log_.get_pending_state().get_spec()));
  lacks_capacity_ = replacements.lacks_capacity;
  log_only_.defer_copies(get_map(), replacements.change);
  append_change(std::move(replacements.change));
}

// One round at a time, and never while a shard has an unsynced replica.
void ReplicaManager::rebalance_replicas() {
  const protocol::JobState& state = log_.get_pending_state();
  const bool has_failing_server = get_shares().get_lost_time() > base::Duration::zero();
  if (!has_failing_server) healthy_time_ = context_.get_running_time();
  if (state.count_under_replicated_shards() > 0) return;
  const std::vector<ServerCapacity> capacities = assessor_.list_capacities();
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
  bool is_draining = false;
  for (protocol::ServerId server_id = 0; server_id < capacities.size(); ++server_id) {
    if (replica_counts[server_id] == 0) continue;
    if (capacities[server_id].availability != Availability::kLive) return;
    is_draining |= get_map().servers(server_id).draining();
  }
  // A move could leave a failing server with the only synced replica.
  if (has_failing_server &&
      (!is_draining || context_.get_time_since(healthy_time_) < kMaxDrainDelay)) {
    return;
  }
  // After the seal, balance is not worth a delay of the export, but surviving a zone's loss is.
  const auto plan_moves = state.get_phase() == pb::PHASE_SEALED && !is_draining
                              ? plan_zone_separation
                              : plan_rebalancing;
  const uint64_t version = get_map().version();
  append_change(plan_moves(get_map(), capacities, context_.options.placement.max_move_count,
                           assessor_.list_shard_weights()));
  if (get_map().version() == version) return;
  if (version != last_rebalanced_version_) first_rebalanced_version_ = get_map().version();
  last_rebalanced_version_ = get_map().version();
}

void ReplicaManager::append_change(pb::ShardMapChanged change) {
  if (change.placements().empty()) return;
  if (const Status error = log_.check_size("the shard map", change.ByteSizeLong()); !error.ok()) {
    return log_.pause_job(error.message());
  }
  spdlog::info("shard map version {} places {} of {} shards", get_map().version() + 1,
               change.placements_size(), log_.get_pending_state().get_spec().shard_count());
  pb::LogRecord record;
  *record.mutable_shard_map_changed() = std::move(change);
  log_.append(std::move(record));
}

std::string ReplicaManager::find_pause_reason() const {
  if (has_colocated_replicas(get_map())) {
    return "waiting for a server on another machine: two replicas of a shard are on one";
  }
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
  std::vector<protocol::ServerId> lost_ids;
  std::vector<std::string_view> lost_names;
  for (const protocol::ServerId server_id : lost_holders_) {
    if (replica_counts[server_id] == 0) continue;
    lost_ids.push_back(server_id);
    lost_names.push_back(get_map().servers(server_id).name());
  }
  if (!lost_ids.empty()) {
    std::string cause =
        lacks_capacity_
            ? fmt::format(
                  "its replicas need {}, which the other servers lack; restart it or add a server",
                  assessor_.describe_replica_sizes(lost_ids.front()))
            : fmt::format(
                  "{} of the servers with replicas are lost, and {} machines have a live server",
                  lost_ids.size(),
                  count_usable_machines(get_map(), assessor_.list_liveness(),
                                        replica_counts.size()));
    if (lost_ids.size() > 1)
      cause += fmt::format("; the lost servers are {}", fmt::join(lost_names, ", "));
    return fmt::format("waiting for lost server {} ({}): {}", lost_names.front(),
                       servers_.get_servers()[lost_ids.front()].last_error, cause);
  }
  return gate_.find_pause_reason();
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
