#include "coordinator/cluster/replica_manager.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "coordinator/cluster/server_resources.h"
#include "coordinator/job/job_phase.h"
#include "net/connection_limits.h"
#include "protocol/shard_map.h"
#include "protocol/spec_version.h"

namespace spotps::coordinator {
namespace {

// The fractions of a server's memory and disk for rows that replicas may occupy.
constexpr double kMaxUtilization = 0.95;
constexpr double kMaxBalancedUtilization = 0.85;

// Replicas move during a job only off a server that is slower than assumed by this fraction.
constexpr double kSpeedTolerance = 0.2;

// The loss of both replicas of a shard usually means that all servers restart. Replicas then stay
// in place until this long after every shard has a server again, or after the last change.
constexpr base::Duration kMassFailureDelay = 3 * rpc::kNodeTimeout;

double compute_average_rate(const protocol::JobState& state) {
  return state.get_committed_unit_count() / std::max(state.get_counters().training_seconds(), 1.0);
}

}  // namespace

ReplicaManager::ReplicaManager(CoordinatorContext& context, LogWriter& log, ServerSessions& servers,
                               const WorkerSessions& workers)
    : context_(context),
      log_(log),
      servers_(servers),
      workers_(workers),
      shares_(log.get_pending_state().get_committed_unit_count(),
              compute_average_rate(log.get_pending_state()), context.get_running_time()),
      sufficient_resources_time_(context.get_running_time()) {}

void ReplicaManager::tick() {
  // Server IDs index one job's map.
  if (!log_.is_job_open() || !has_shard_map(log_.get_pending_state())) lost_holders_.clear();
  if (!log_.is_job_open() || has_shard_map(log_.get_pending_state()))
    resource_wait_start_time_.reset();
  if (!log_.is_job_open()) return pause_reason_.clear();
  log_liveness_changes();
  if (!has_shard_map(log_.get_pending_state())) return make_first_map();
  // These checks visit every worker, or every pair of a server and a shard.
  if (update_lost_holders() ||
      context_.get_time_since(slow_check_time_) >= rpc::kHeartbeatInterval) {
    slow_check_time_ = context_.get_running_time();
    update_shares();
    update_speeds();
    replace_replicas();
    rebalance_replicas();
    log_.allow_truncation(find_truncation_limit());
    pause_if_model_cannot_fit();
  } else if (!lost_holders_.empty()) {
    replace_replicas();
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
             std::ranges::binary_search(server.report.stalled_shards(),
                                        static_cast<protocol::ShardId>(shard));
    };
    if (!std::ranges::all_of(get_map().shards(shard).replicas(), lacks_copy)) continue;
    ++lost_shard_count;
    for (const protocol::ServerId server_id : protocol::list_holders(get_map().shards(shard))) {
      names.insert(get_map().servers(server_id).name());
    }
  }
  if (lost_shard_count == 0) return {};
  for (const protocol::ServerId server_id : lost_holders_) {
    const ServerHealth& server = servers_.get_servers()[server_id];
    if (!server.has_reported_exit) continue;
    return fmt::format(
        "waiting for {} of {} shards, whose holders are {}; server {} has exited: {}",
        lost_shard_count, get_map().shards_size(), fmt::join(names, ", "),
        get_map().servers(server_id).name(), server.last_error);
  }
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
  const size_t machine_count = count_usable_machines(get_map(), list_liveness(), server_id);
  if (machine_count < protocol::kReplicaCount) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "without server \"{}\" live servers remain on {} machine; {} are required",
                      name, machine_count, protocol::kReplicaCount);
  }
  if (!can_drain_server(get_map(), list_capacities(), server_id, list_shard_weights())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the replicas of server \"{}\" need {}, which the other servers lack; add a "
                      "server first",
                      name, describe_replica_sizes(server_id));
  }
  pb::LogRecord record;
  record.mutable_server_draining()->set_server_id(server_id);
  log_.append(std::move(record));
  return {};
}

bool ReplicaManager::are_most_servers_missing() const {
  if (!log_.is_job_open()) return false;
  const std::vector<int> replica_counts = count_replicas();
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
  const pb::ShardMap& map = log_.get_durable_state().get_shard_map();
  const auto& servers = servers_.get_servers();
  status.set_worker_limit_reason(check_worker_limit().message());
  if (std::ssize(servers) < map.servers_size()) return;
  for (int server_id = 0; server_id < map.servers_size(); ++server_id) {
    const ServerHealth& health = servers[server_id];
    pb::ServerStatus& server = *status.mutable_servers(server_id);
    if (health.liveness != Liveness::kLive && server.state() != "drained") {
      server.set_state("lost");
    } else if (shares_.is_evicted(server_id) && server.state() == "live") {
      server.set_state("evicted");
    }
    server.set_applied_index(health.report.applied_index());
    server.set_row_count(health.report.row_count());
    server.set_staged_bytes(health.report.staged_bytes());
    server.set_table_bytes(health.report.table_bytes());
    const pb::ServerResources& resources = health.report.resources();
    server.set_free_memory_bytes(resources.free_memory_bytes());
    server.set_free_disk_bytes(resources.free_disk_bytes());
    server.set_cpu_seconds(resources.cpu_seconds());
    server.set_share(shares_.get_share(server_id));
    server.set_exhausted_resource(resources.exhausted_resource());
    if (server.exhausted_resource().empty() &&
        !has_descriptors_for(health, workers_.get_session_count() + 1)) {
      server.set_exhausted_resource("file descriptors");
    }
    if (health.liveness == Liveness::kLost && health.has_reported_exit) {
      server.set_last_error(health.last_error);  // last_errors_ lags by up to one tick.
    } else if (const auto entry = last_errors_.find(server_id); entry != last_errors_.end()) {
      server.set_last_error(entry->second);
    }
  }
  if (!has_unfinished_job(log_.get_durable_state())) return;
  const auto is_available = [&](protocol::ServerId server_id) {
    // A restart that is being appended has already replaced the process that was synced.
    return servers[server_id].liveness == Liveness::kLive &&
           servers[server_id].report.incarnation() != 0;
  };
  const bool is_rebalancing =
      map.version() >= first_rebalanced_version_ && map.version() <= last_rebalanced_version_;
  status.set_under_replicated_shard_count(0);
  for (const pb::ShardMap::Shard& shard : map.shards()) {
    const bool is_live =
        std::ranges::all_of(shard.replicas(), is_available, &pb::ShardMap::Replica::server_id);
    if (is_live && protocol::is_fully_synced(map, shard)) continue;
    // A move starts from two synced replicas. The retired one keeps the earlier commits and the
    // new one has the later ones, until a restart or a replacement changes the map's version.
    if (is_live && is_rebalancing &&
        std::ranges::all_of(shard.retired_server_ids(), is_available)) {
      status.set_moving_shard_count(status.moving_shard_count() + 1);
    } else {
      status.set_under_replicated_shard_count(status.under_replicated_shard_count() + 1);
    }
  }
}

std::vector<ServerCapacity> ReplicaManager::list_liveness() const {
  std::vector<ServerCapacity> capacities;
  for (const ServerHealth& server : servers_.get_servers()) {
    capacities.push_back({server.liveness == Liveness::kLive   ? Availability::kLive
                          : server.liveness == Liveness::kLost ? Availability::kLost
                                                               : Availability::kSuspected});
    capacities.back().speed = server.speed;
  }
  return capacities;
}

std::vector<ServerCapacity> ReplicaManager::list_capacities() const {
  std::vector<ServerCapacity> capacities = list_liveness();
  const ReplicaSize size = estimate_replica_size(servers_.get_servers());
  for (protocol::ServerId server_id = 0; server_id < capacities.size(); ++server_id) {
    const ServerHealth& server = servers_.get_servers()[server_id];
    ServerCapacity& capacity = capacities[server_id];
    capacity.share = has_descriptors_for(server, workers_.get_session_count())
                         ? shares_.get_share(server_id)
                         : 0;
    if (server.is_suspected || !server.report.has_resources()) {
      capacity.availability = std::max(capacity.availability, Availability::kSuspected);
    }
    const pb::ServerResources& resources = server.report.resources();
    capacity.max_replica_count = count_fitting_replicas(resources, size, kMaxUtilization);
    capacity.max_balanced_replica_count =
        is_on_full_disk(servers_.get_servers(), server)
            ? 0
            : count_fitting_replicas(resources, size, kMaxBalancedUtilization);
    capacity.stops_job =
        shares_.is_evicted(server_id) && shares_.get_time_without_commits() >= rpc::kNodeTimeout;
    const auto& stalled_shards = server.report.stalled_shards();
    capacity.stalled_shards = std::span(stalled_shards.data(), stalled_shards.size());
  }
  return capacities;
}

std::vector<double> ReplicaManager::list_shard_weights() const {
  return estimate_shard_weights(servers_.get_servers(), get_map().shards_size());
}

std::string ReplicaManager::describe_replica_sizes(protocol::ServerId server_id) const {
  const std::vector<double> weights = list_shard_weights();
  double total_weight = 0;
  for (int shard = 0; shard < get_map().shards_size(); ++shard) {
    if (protocol::find_replica(get_map().shards(shard), server_id)) total_weight += weights[shard];
  }
  return describe_requirement(servers_.get_servers(), total_weight);
}

std::vector<int> ReplicaManager::count_replicas() const {
  std::vector<int> replica_counts(get_map().servers_size());
  for (const auto& shard : get_map().shards()) {
    for (const auto& replica : shard.replicas()) ++replica_counts[replica.server_id()];
  }
  return replica_counts;
}

bool ReplicaManager::is_any_server_lost() const {
  return std::ranges::count(servers_.get_servers(), Liveness::kLost, &ServerHealth::liveness) > 0;
}

void ReplicaManager::log_liveness_changes() {
  for (protocol::ServerId server_id = 0; server_id < servers_.get_servers().size(); ++server_id) {
    const ServerHealth& server = servers_.get_servers()[server_id];
    const std::string& name = get_map().servers(server_id).name();
    // A lost server may start and exit again between two ticks.
    if (server.liveness == Liveness::kLost &&
        (logged_losses_.insert(server_id).second ||
         (server.has_reported_exit && last_errors_[server_id] != server.last_error))) {
      spdlog::warn("server {} is lost: {}", name, server.last_error);
      last_errors_[server_id] = server.last_error;
    } else if (server.liveness == Liveness::kLive && logged_losses_.erase(server_id) > 0) {
      spdlog::info("server {} has returned", name);
    }
  }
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
    if (server.liveness != Liveness::kLive && !server.is_port_closed &&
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
  const std::vector<ServerCapacity> capacities = list_liveness();
  // A drained server is the last resort for one replica of a shard, so it can still be stopped.
  pb::ShardMapChanged change = plan_first_map(get_map(), spec.shard_count(), capacities);
  if (change.placements().empty()) {
    pause_reason_ = fmt::format("waiting for servers on {} different machines: {} have a live one",
                                protocol::kReplicaCount,
                                count_usable_machines(get_map(), capacities, server_count));
    return;
  }
  pause_reason_.clear();
  append_change(std::move(change));
}

bool ReplicaManager::has_unreachable_source(protocol::ServerId server_id) const {
  const pb::ServerReport& report = servers_.get_servers()[server_id].report;
  if (report.stalled_shards().empty()) return false;
  // Placement deals with a lack of memory.
  if (report.resources().free_memory_bytes() <
          2 * estimate_replica_size(servers_.get_servers()).memory_bytes ||
      !report.resources().exhausted_resource().empty()) {
    return false;
  }
  const auto is_source = [&](const pb::ShardMap::Replica& replica) {
    const ServerHealth& server = servers_.get_servers()[replica.server_id()];
    return replica.synced() && server.liveness == Liveness::kLive && !server.is_suspected;
  };
  return std::ranges::any_of(report.stalled_shards(), [&](protocol::ShardId shard) {
    return std::cmp_less(shard, get_map().shards_size()) &&
           protocol::find_replica(get_map().shards(shard), server_id) != nullptr &&
           std::ranges::any_of(get_map().shards(shard).replicas(), is_source);
  });
}

// Workers' reports lag behind the end of a shortage. A hung disk causes one too.
bool ReplicaManager::lacks_capacity(const ServerHealth& server) const {
  const std::chrono::milliseconds disk_stall(
      std::max(server.report.sync_stall_ms(), server.report.checkpoint_stall_ms()));
  return server.shortage_time && disk_stall < rpc::kNodeTimeout &&
         context_.get_time_since(*server.shortage_time) < rpc::kNodeTimeout;
}

void ReplicaManager::update_shares() {
  const bool is_shared = is_shortage_shared(servers_.get_servers());
  ServerFailureReports reports = workers_.collect_server_failure_reports();
  const std::vector<std::string> overload_reasons = list_overload_reasons();
  // Without busy workers nobody reports a hung disk, but redundancy waits for it too.
  const bool awaits_sync_only = reports.busy_worker_count == 0 &&
                                log_.get_pending_state().count_under_replicated_shards() > 0;
  std::vector<ServerObservation> observations;
  for (const ServerHealth& server : servers_.get_servers()) {
    const protocol::ServerId server_id = observations.size();
    const base::Duration disk_stall = std::chrono::milliseconds(std::max(
        server.report.sync_stall_ms(), awaits_sync_only ? server.report.checkpoint_stall_ms() : 0));
    const base::Duration delay = std::max({server.silence_duration, server.log_delay, disk_stall});
    const auto waiting_worker_count = reports.worker_counts_by_server[server_id];
    const bool is_late = 2 * waiting_worker_count > reports.busy_worker_count;
    const bool is_delaying = 5 * waiting_worker_count > reports.busy_worker_count;
    // A healthy server has a backlog too while it receives replicas.
    const bool is_overloaded = !overload_reasons[server_id].empty() &&
                               log_.get_pending_state().count_under_replicated_shards() == 0;
    // Until a server's hello arrives or a shared silence ends, only its failure detector may
    // replace it.
    const bool is_serving =
        log_.is_job_running() && server.liveness == Liveness::kLive && !server.is_silence_shared;
    // Its replicas would only add to the load of the others.
    const bool shares_shortage = is_shared && lacks_capacity(server);
    const bool is_blocking_sync = awaits_sync_only && server.liveness == Liveness::kLive &&
                                  disk_stall >= rpc::kReassignmentDeadline;
    observations.push_back(
        {.is_lost = server.liveness == Liveness::kLost,
         .is_punctual = delay < rpc::kLateHeartbeatDelay,
         .is_blocking =
             is_blocking_sync || (is_serving && (is_late || is_overloaded) && !shares_shortage),
         .is_delaying = is_serving && is_delaying,
         .lacks_capacity = lacks_capacity(server),
         .cannot_copy = has_unreachable_source(server_id),
         .disk_stall = disk_stall});
  }
  for (const auto& [server_id, description] :
       shares_.update(get_map(), observations, log_.get_pending_state().get_committed_unit_count(),
                      context_.get_running_time())) {
    spdlog::warn("server {} {}", get_map().servers(server_id).name(), description);
    if (!shares_.is_evicted(server_id)) continue;
    last_errors_[server_id] = observations[server_id].cannot_copy
                                  ? "it could not copy replicas from other servers"
                                  : "it was too slow: the job waited for it";
  }
}

void ReplicaManager::update_speeds() {
  const protocol::JobState& state = log_.get_pending_state();
  const std::vector<int> replica_counts = count_replicas();
  std::vector<ServerLoad> loads;
  // Copying replicas costs CPU time too, and a reduced share inflates the cost of each replica.
  bool is_steady =
      std::exchange(metered_map_version_, get_map().version()) == get_map().version() &&
      state.count_under_replicated_shards() == 0;
  for (const ServerHealth& server : servers_.get_servers()) {
    const protocol::ServerId server_id = loads.size();
    const pb::ServerResources& resources = server.report.resources();
    loads.push_back({replica_counts[server_id], resources.busy_seconds(),
                     static_cast<double>(resources.pull_bytes()), server.speed});
    is_steady &=
        replica_counts[server_id] == 0 || (server.report.has_resources() && !server.is_suspected &&
                                           shares_.get_share(server_id) > 0.5);
  }
  if (!is_steady) return speed_meter_.interrupt_sample();
  speed_meter_.add_loads(loads, context_.executor.now());
  // Nothing moves after the seal, so the next job's first map gets the exact speeds for free.
  const std::vector<double> speeds =
      speed_meter_.take_speeds(state.get_phase() == pb::PHASE_SEALED ? 0 : kSpeedTolerance);
  if (!log_.is_job_running()) speed_meter_ = {};
  if (speeds.empty()) return;
  spdlog::info("the servers' relative speeds are {:.2f}", fmt::join(speeds, ", "));
  servers_.set_speeds(speeds);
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
      has_lost_shard |= ++lost_count == protocol::kReplicaCount;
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

void ReplicaManager::replace_replicas() {
  if (context_.get_running_time() < mass_failure_end_time_) return;
  const std::vector<ServerCapacity> capacities = list_capacities();
  // A suspected server is soon live or lost. Until then a change would crowd the replicas onto the
  // servers that happen to have reconnected first.
  if (context_.get_time_since(loss_time_) < rpc::kNodeTimeout &&
      std::ranges::any_of(capacities, [](const ServerCapacity& capacity) {
        return capacity.availability == Availability::kSuspected && capacity.share > 0;
      })) {
    return;
  }
  Replacements replacements = plan_replacements(get_map(), capacities, list_shard_weights());
  lacks_capacity_ = replacements.lacks_capacity;
  append_change(std::move(replacements.change));
}

// One round at a time, and never while a shard has a single synced replica.
void ReplicaManager::rebalance_replicas() {
  const protocol::JobState& state = log_.get_pending_state();
  if (state.count_under_replicated_shards() > 0) return;
  // A move could leave a failing server with the only synced replica.
  if (shares_.get_lost_time() > base::Duration::zero()) return;
  const std::vector<ServerCapacity> capacities = list_capacities();
  const std::vector<int> replica_counts = count_replicas();
  bool is_draining = false;
  for (protocol::ServerId server_id = 0; server_id < capacities.size(); ++server_id) {
    if (replica_counts[server_id] == 0) continue;
    if (capacities[server_id].availability != Availability::kLive) return;
    is_draining |= get_map().servers(server_id).draining();
  }
  // After the seal, balance is not worth a delay of the export.
  if (state.get_phase() == pb::PHASE_SEALED && !is_draining) return;
  const uint64_t version = get_map().version();
  append_change(plan_rebalancing(get_map(), capacities, context_.options.placement.max_move_count,
                                 list_shard_weights()));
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

bool ReplicaManager::has_lasting_shortage() const {
  return slow_check_time_ - sufficient_resources_time_ >= rpc::kNodeTimeout;
}

// A move in progress, or the return of a lost server, may still make room.
void ReplicaManager::pause_if_model_cannot_fit() {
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

std::string ReplicaManager::describe_exhausted_resource() const {
  const protocol::JobState& state = log_.get_pending_state();
  if (state.get_min_clock() == protocol::kLoadClock) {
    std::string description =
        describe_oversized_initial_model(state.get_spec(), servers_.get_servers());
    if (!description.empty()) return description;
  }
  const std::vector<int> replica_counts = count_replicas();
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

// Returns, for each server, why its backlog stops the grants. Catching up needs no grant, and a
// replica that does so is not synced, so it cannot stop them.
std::vector<std::string> ReplicaManager::list_overload_reasons() const {
  const std::vector<int> replica_counts = count_replicas();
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

std::string ReplicaManager::find_pause_reason() const {
  if (has_colocated_replicas(get_map())) {
    return "waiting for a server on another machine: both replicas of a shard are on one";
  }
  const std::vector<int> replica_counts = count_replicas();
  for (const protocol::ServerId server_id : lost_holders_) {
    if (replica_counts[server_id] == 0) continue;
    const std::string cause =
        lacks_capacity_
            ? fmt::format(
                  "its replicas need {}, which the other servers lack; restart it or add a server",
                  describe_replica_sizes(server_id))
            : fmt::format(
                  "{} of the servers with replicas are lost, and {} machines have a live server",
                  lost_holders_.size(),
                  count_usable_machines(get_map(), list_liveness(), replica_counts.size()));
    return fmt::format("waiting for lost server {} ({}): {}", get_map().servers(server_id).name(),
                       servers_.get_servers()[server_id].last_error, cause);
  }
  if (std::string description = describe_exhausted_resource(); !description.empty())
    return description + "; add servers";
  for (std::string& reason : list_overload_reasons()) {
    if (!reason.empty()) return std::move(reason);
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
