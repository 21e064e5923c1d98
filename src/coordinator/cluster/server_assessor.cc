#include "coordinator/cluster/server_assessor.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "coordinator/cluster/peer_comparison.h"
#include "coordinator/cluster/server_resources.h"
#include "protocol/shard_map.h"

namespace spotps::coordinator {
namespace {

// Replicas move during a job only off a server that is slower than assumed by this fraction.
constexpr double kSpeedTolerance = 0.2;
// A checkpoint excuses no disk that is slower than this fraction of the median.
constexpr double kMinRelativeDiskSpeed = 0.5;

// In bytes per second; 0 if most are unknown.
double compute_median_disk_speed(const pb::ShardMap& map, std::span<const ServerHealth> servers) {
  std::vector<std::optional<double>> speeds(servers.size());
  for (protocol::ServerId server_id = 0; server_id < servers.size(); ++server_id) {
    if (servers[server_id].liveness == Liveness::kLive)
      speeds[server_id] = servers[server_id].report.disk_bytes_per_second();
  }
  return compute_machine_median(map, speeds);
}

// Returns whether the server recovers, or delays its WAL by a checkpoint for no longer than a disk
// of about median_disk_speed would. A hung disk does neither. A recovery explains no wait for
// replicas that the server has received since, and disks of unknown speed show nothing common.
bool is_doing_common_work(const ServerHealth& server, bool has_new_replicas,
                          double median_disk_speed) {
  const pb::ServerReport& report = server.report;
  const base::Duration write_age =
      std::chrono::milliseconds(std::max(report.sync_stall_ms(), report.checkpoint_stall_ms()));
  const bool has_common_backlog =
      median_disk_speed > 0 &&
      static_cast<double>(report.checkpoint_backlog_bytes()) >
          kMinRelativeDiskSpeed * median_disk_speed * base::to_seconds(write_age);
  return server.liveness == Liveness::kLive && !server.is_suspected &&
         std::chrono::milliseconds(report.sync_stall_ms()) < rpc::kMaxTimeoutExtension &&
         ((report.is_recovering() && !has_new_replicas) || has_common_backlog);
}

// By server ID; see is_doing_common_work. A recovering replica is not synced, and a server whose
// replicas were replaced returns with a partial share.
std::vector<bool> list_excused_servers(const pb::ShardMap& map, const ShareController& shares,
                                       std::span<const ServerHealth> servers) {
  std::vector<bool> has_synced_replica(servers.size());
  for (const auto& shard : map.shards()) {
    for (const auto& replica : shard.replicas()) {
      if (replica.synced()) has_synced_replica[replica.server_id()] = true;
    }
  }
  const double disk_speed = compute_median_disk_speed(map, servers);
  std::vector<bool> is_excused(servers.size());
  for (protocol::ServerId server_id = 0; server_id < servers.size(); ++server_id) {
    const bool has_new_replicas = has_synced_replica[server_id] || shares.get_share(server_id) < 1;
    is_excused[server_id] = is_doing_common_work(servers[server_id], has_new_replicas, disk_speed);
  }
  return is_excused;
}

// Returns whether the next coordinator would place replicas or time out servers differently.
bool has_new_verdict(const pb::HealthCheckpoint& checkpoint, const pb::HealthCheckpoint& logged) {
  const auto get_verdict = [](const pb::HealthCheckpoint::Server& server) {
    return std::tuple(server.missing_share(), server.fault_count(), server.silence_ms() > 0);
  };
  return !std::ranges::equal(checkpoint.servers(), logged.servers(), {}, get_verdict, get_verdict);
}

}  // namespace

ServerAssessor::ServerAssessor(CoordinatorContext& context, LogWriter& log, ServerSessions& servers,
                               const WorkerSessions& workers)
    : context_(context),
      log_(log),
      servers_(servers),
      workers_(workers),
      shares_(log.get_pending_state().get_committed_unit_count(),
              log.get_pending_state().get_health_checkpoint(), context.get_running_time()) {}

std::string ServerAssessor::get_last_error(protocol::ServerId server_id) const {
  const ServerHealth& server = servers_.get_servers()[server_id];
  // last_errors_ lags by up to one tick.
  if (server.liveness == Liveness::kLost && server.has_reported_exit) return server.last_error;
  const auto entry = last_errors_.find(server_id);
  return entry == last_errors_.end() ? "" : entry->second;
}

std::vector<ServerCapacity> ServerAssessor::list_liveness() const {
  std::vector<ServerCapacity> capacities;
  for (const ServerHealth& server : servers_.get_servers()) {
    capacities.push_back({server.liveness == Liveness::kLive   ? Availability::kLive
                          : server.liveness == Liveness::kLost ? Availability::kLost
                                                               : Availability::kSuspected});
    capacities.back().speed = server.speed;
  }
  return capacities;
}

std::vector<ServerCapacity> ServerAssessor::list_capacities() const {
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
    if (server_id < stalled_shards_.size()) capacity.stalled_shards = stalled_shards_[server_id];
  }
  return capacities;
}

std::vector<double> ServerAssessor::list_shard_weights() const {
  return estimate_shard_weights(servers_.get_servers(), get_map().shards_size());
}

std::string ServerAssessor::describe_replica_sizes(protocol::ServerId server_id) const {
  const std::vector<double> weights = list_shard_weights();
  double total_weight = 0;
  for (int shard = 0; shard < get_map().shards_size(); ++shard) {
    if (protocol::find_replica(get_map().shards(shard), server_id)) total_weight += weights[shard];
  }
  return describe_requirement(servers_.get_servers(), total_weight);
}

void ServerAssessor::log_liveness_changes() {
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

// A report that a shard finds no source lags behind the end of that source's recovery.
void ServerAssessor::update_stalled_shards() {
  const base::TimePoint now = context_.get_running_time();
  unsynced_times_.resize(get_map().shards_size(), now);
  for (int shard = 0; shard < get_map().shards_size(); ++shard) {
    if (std::ranges::none_of(get_map().shards(shard).replicas(), &pb::ShardMap::Replica::synced))
      unsynced_times_[shard] = now;
  }
  stalled_shards_.clear();
  for (const ServerHealth& server : servers_.get_servers()) {
    std::ranges::copy_if(server.report.stalled_shards(),
                         std::back_inserter(stalled_shards_.emplace_back()),
                         [&](protocol::ShardId shard) {
                           return shard < unsynced_times_.size() &&
                                  now - unsynced_times_[shard] >= rpc::kNodeTimeout;
                         });
  }
}

bool ServerAssessor::has_unreachable_source(protocol::ServerId server_id) const {
  const pb::ServerReport& report = servers_.get_servers()[server_id].report;
  if (stalled_shards_[server_id].empty()) return false;
  // Placement deals with a lack of memory.
  if (report.resources().free_memory_bytes() <
          2 * estimate_replica_size(servers_.get_servers()).memory_bytes ||
      !report.resources().exhausted_resource().empty()) {
    return false;
  }
  const auto is_source = [&](const pb::ShardMap::Replica& replica) {
    const ServerHealth& server = servers_.get_servers()[replica.server_id()];
    return replica.synced() && server.liveness == Liveness::kLive && !server.is_suspected &&
           !reachability_.is_excluded(replica.server_id());
  };
  return std::ranges::any_of(stalled_shards_[server_id], [&](protocol::ShardId shard) {
    return protocol::find_replica(get_map().shards(shard), server_id) != nullptr &&
           std::ranges::any_of(get_map().shards(shard).replicas(), is_source);
  });
}

// Workers' reports lag behind the end of a shortage. A hung disk causes one too.
bool ServerAssessor::lacks_capacity(const ServerHealth& server) const {
  const std::chrono::milliseconds disk_stall(
      std::max(server.report.sync_stall_ms(), server.report.checkpoint_stall_ms()));
  return server.shortage_time && disk_stall < rpc::kNodeTimeout &&
         context_.get_time_since(*server.shortage_time) < rpc::kNodeTimeout;
}

ServerSet ServerAssessor::list_unreachable_servers(const ServerFailureReport& report) const {
  ServerSet server_ids;
  for (const protocol::ServerId server_id : report.unreachable_server_ids) {
    if (server_id < excused_until_.size() &&
        context_.get_running_time() >= excused_until_[server_id]) {
      server_ids.insert(server_id);
    }
  }
  return server_ids;
}

void ServerAssessor::update_reachability(std::span<const ServerFailureReport> reports) {
  const base::TimePoint now = context_.get_running_time();
  excused_until_.resize(servers_.get_servers().size());
  std::vector<bool> is_lost;
  for (const ServerHealth& server : servers_.get_servers()) {
    const protocol::ServerId server_id = is_lost.size();
    is_lost.push_back(server.liveness == Liveness::kLost);
    // The failure detector judges a server that this coordinator does not hear either, and pulls
    // wait on one that lacks memory. Workers' reports lag behind the end of both.
    const bool has_other_cause =
        server.liveness == Liveness::kUnknown || server.is_suspected || lacks_capacity(server);
    if (is_lost.back() || (has_other_cause && !reachability_.is_excluded(server_id)))
      excused_until_[server_id] = now + rpc::kNodeTimeout;
  }
  std::vector<ServerSet> unreachable_sets;
  if (log_.is_job_running()) {
    for (const ServerFailureReport& report : reports)
      unreachable_sets.push_back(list_unreachable_servers(report));
  }
  reachability_.update(get_map(), is_lost, unreachable_sets, now);
}

// See ServerObservation::waiting_fraction. The waits of a worker that is on the other side of a
// partition show nothing about a server's speed.
std::vector<double> ServerAssessor::list_waiting_fractions(
    std::span<const ServerFailureReport> reports) const {
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
  const auto blocks_commits = [&](protocol::ServerId server_id) {
    return replica_counts[server_id] > 0 && !reachability_.is_excluded(server_id);
  };
  std::vector<double> fractions(replica_counts.size());
  double worker_count = 0;
  for (const ServerFailureReport& report : reports) {
    if (!report.is_busy || std::ranges::any_of(list_unreachable_servers(report), blocks_commits))
      continue;
    ++worker_count;
    for (const protocol::ServerId server_id :
         ServerSet(report.late_server_ids.begin(), report.late_server_ids.end())) {
      if (server_id < fractions.size()) ++fractions[server_id];
    }
  }
  for (double& fraction : fractions) fraction /= std::max(worker_count, 1.0);
  return fractions;
}

void ServerAssessor::update_shares(const std::vector<std::string>& overload_reasons) {
  const bool is_shared = is_shortage_shared(servers_.get_servers());
  const std::vector<ServerFailureReport> reports = workers_.collect_server_failure_reports();
  update_reachability(reports);
  update_stalled_shards();
  if (reachability_.has_unresolved_partition()) shares_.reset_scores();
  const std::vector<double> waiting_fractions = list_waiting_fractions(reports);
  // Without busy workers nobody reports a hung disk, but redundancy waits for it too.
  const bool awaits_sync_only = std::ranges::none_of(reports, &ServerFailureReport::is_busy) &&
                                log_.get_pending_state().count_under_replicated_shards() > 0;
  const std::vector<bool> excuses =
      list_excused_servers(get_map(), shares_, servers_.get_servers());
  // The waits for servers that do common work explain as much of the lost time.
  double excused_fraction = 0;
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
  for (protocol::ServerId server_id = 0; server_id < replica_counts.size(); ++server_id) {
    if (replica_counts[server_id] > 0 && excuses[server_id])
      excused_fraction = std::max(excused_fraction, waiting_fractions[server_id]);
  }
  std::vector<ServerObservation> observations;
  for (const ServerHealth& server : servers_.get_servers()) {
    const protocol::ServerId server_id = observations.size();
    const base::Duration write_age = std::chrono::milliseconds(std::max(
        server.report.sync_stall_ms(), awaits_sync_only ? server.report.checkpoint_stall_ms() : 0));
    const bool is_excused = excuses[server_id];
    const base::Duration disk_stall =
        is_excused && !awaits_sync_only ? base::Duration() : write_age;
    // A healthy server has a backlog too while it receives replicas.
    const bool is_overloaded = !overload_reasons[server_id].empty() &&
                               log_.get_pending_state().count_under_replicated_shards() == 0;
    double waiting_fraction = std::max(waiting_fractions[server_id] - excused_fraction, 0.0);
    if (is_overloaded && !is_excused) waiting_fraction = 1;
    // In a shared shortage, its replicas would only add to the load of the others.
    if (!log_.is_job_running() || (is_shared && lacks_capacity(server))) waiting_fraction = 0;
    if (awaits_sync_only && disk_stall >= rpc::kReassignmentDeadline) waiting_fraction = 1;
    observations.push_back(
        {.is_lost = server.liveness == Liveness::kLost,
         .is_undecided = server.liveness == Liveness::kUnknown || server.is_silence_shared,
         .delay = std::max({server.silence_duration, server.log_delay, disk_stall}),
         .is_disk_stalled = disk_stall >= rpc::kLateHeartbeatDelay,
         .waiting_fraction = waiting_fraction,
         .transferred_bytes = server.report.incarnation() != 0
                                  ? std::optional(server.report.transferred_bytes())
                                  : std::nullopt,
         .lacks_capacity = lacks_capacity(server),
         .cannot_copy = has_unreachable_source(server_id),
         .is_unreachable = reachability_.is_excluded(server_id)});
  }
  for (const auto& [server_id, is_eviction, reason] :
       shares_.update(get_map(), observations, log_.get_pending_state().get_committed_unit_count(),
                      context_.get_running_time())) {
    spdlog::warn("server {} {}{}", get_map().servers(server_id).name(),
                 is_eviction ? "is evicted: " : "", reason);
    // The cause of a loss tells more than its repetition.
    if (is_eviction && !observations[server_id].is_lost) last_errors_[server_id] = reason;
  }
}

// The log of a job that makes no progress must not grow.
void ServerAssessor::log_checkpoint(pb::HealthCheckpoint checkpoint) {
  for (int server_id = 0; server_id < checkpoint.servers_size(); ++server_id) {
    const ServerHealth& server = servers_.get_servers()[server_id];
    auto& entry = *checkpoint.mutable_servers(server_id);
    entry.set_heartbeat_delay_ms(server.heartbeat_delay / std::chrono::milliseconds(1));
    if (!server.is_suspected) continue;
    entry.set_silence_ms(std::min(server.silence_duration, rpc::kReassignmentDeadline) /
                         std::chrono::milliseconds(1));
  }
  const base::Duration interval = context_.get_time_since(checkpoint_time_);
  const bool is_due = interval >= context_.options.counter_interval &&
                      shares_.get_time_without_commits() < interval;
  if (!is_due && !has_new_verdict(checkpoint, log_.get_pending_state().get_health_checkpoint()))
    return;
  checkpoint_time_ = context_.get_running_time();
  pb::LogRecord record;
  *record.mutable_counters_added()->mutable_health_checkpoint() = std::move(checkpoint);
  log_.append(std::move(record));
}

void ServerAssessor::update_speeds() {
  const protocol::JobState& state = log_.get_pending_state();
  const std::vector<int> replica_counts = protocol::count_replicas(get_map());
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
  speed_meter_.add_loads(loads, context_.executor.now(), protocol::get_replica_count(get_map()));
  // Nothing moves after the seal, so the next job's first map gets the exact speeds for free.
  const std::vector<double> speeds =
      speed_meter_.take_speeds(state.get_phase() == pb::PHASE_SEALED ? 0 : kSpeedTolerance);
  if (!log_.is_job_running()) speed_meter_ = {};
  if (speeds.empty()) return;
  spdlog::info("the servers' relative speeds are {:.2f}", fmt::join(speeds, ", "));
  servers_.set_speeds(speeds);
}

}  // namespace spotps::coordinator
