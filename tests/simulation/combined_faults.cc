#include "simulation/combined_faults.h"

#include <algorithm>

#include "protocol/shard_map.h"

namespace spotps::simulation {
namespace {

constexpr base::Duration kStateTimeout = 4s;
constexpr base::Duration kMaxPollInterval = 8ms;

}  // namespace

CombinedFaults::CombinedFaults(SimulatedCluster& cluster)
    : cluster_(cluster),
      simulator_(cluster.simulator),
      remaining_round_count_(simulator_.draw_integer(4, 16)),
      max_fault_duration_(simulator_.draw_duration(500ms, 8s)) {
  // Slow disks prolong checkpoints and copies.
  for (Host& server : cluster_.servers) {
    if (simulator_.draw_boolean(0.7))
      server.disk->write_bytes_per_second = 1 << simulator_.draw_integer(20, 24);
  }
  simulator_.schedule(2s, [this] { start_round(); });
}

void CombinedFaults::start_round() {
  static constexpr std::array<State, 6> kStates = {
      {{"a merge", nullptr, &CombinedFaults::has_merge},
       {"a log-only replica", &CombinedFaults::crash_server, &CombinedFaults::has_log_only_replica},
       {"a return", &CombinedFaults::crash_server, &CombinedFaults::has_returned_replica},
       {"a move", &CombinedFaults::revoke_server, &CombinedFaults::has_move},
       {"a snapshot", nullptr, &CombinedFaults::has_snapshot},
       {"redundancy", nullptr, &CombinedFaults::has_redundancy}}};
  if (remaining_round_count_-- == 0) {
    has_stopped_ = true;
    for (Host& server : cluster_.servers) {
      if (std::exchange(server.has_revocation_notice, false))
        cluster_.crash_host(server, /*is_power_loss=*/false);
    }
    return cluster_.heal_all_faults();
  }
  const Host& server = draw_server();
  disk_backups_.try_emplace(server.name, server.disk->copy_entries());
  const State state = kStates[simulator_.draw_integer(0, kStates.size() - 1)];
  if (state.provoke != nullptr) (this->*state.provoke)();
  wait_for_state(state, simulator_.now() + kStateTimeout);
}

void CombinedFaults::wait_for_state(State state, base::TimePoint deadline) {
  if (simulator_.now() > deadline) return start_round();
  simulator_.schedule(simulator_.draw_duration(1ms, kMaxPollInterval), [=, this] {
    // A later poll finds a lasting state further advanced.
    if (!(this->*state.is_reached)() || simulator_.draw_boolean(0.5))
      return wait_for_state(state, deadline);
    const bool is_delayed =
        state.is_reached == &CombinedFaults::has_log_only_replica && simulator_.draw_boolean(0.7);
    simulator_.schedule(is_delayed ? simulator_.draw_duration(100ms, 2s) : 0s, [=, this] {
      inject_fault((this->*state.is_reached)() ? state.name : "another state");
      simulator_.schedule(simulator_.draw_duration(10ms, 4s), [this] { start_round(); });
    });
  });
}

void CombinedFaults::inject_fault(const std::string& state_name) {
  simulator_.trace("a fault during " + state_name);
  const uint64_t choice = simulator_.draw_integer(0, 3);
  std::string fault_name;
  if (choice == 0 && lose_zone()) {
    fault_name = "zone loss";
  } else if (choice <= 2 && lose_disks()) {
    fault_name = "disk loss";
  }
  if (fault_name.empty() || simulator_.draw_boolean(0.3)) {
    lose_all_power();
    fault_name += fault_name.empty() ? "power loss" : " and power loss";
  }
  ++fault_counts_[fault_name + " during " + state_name];
}

void CombinedFaults::schedule_undo(base::Task undo) {
  simulator_.schedule(simulator_.draw_duration(max_fault_duration_ / 20, max_fault_duration_),
                      [this, undo = std::move(undo)]() mutable {
                        if (!has_stopped_) undo();
                      });
}

void CombinedFaults::crash_and_restart(Host& host, bool is_power_loss) {
  cluster_.crash_host(host, is_power_loss);
  host.has_revocation_notice = false;
  schedule_undo([this, &host] { cluster_.start_host(host); });
}

void CombinedFaults::replace_disk(Host& server) {
  servers_with_lost_disks_.insert(&server);
  crash_and_restart(server, simulator_.draw_boolean(0.5));
  auto backup = disk_backups_.extract(server.name);
  cluster_.replace_disk(server, backup ? std::move(backup.mapped()) : SimulatedDisk::Entries());
}

Host& CombinedFaults::draw_server() {
  return cluster_.servers[simulator_.draw_integer(0, cluster_.servers.size() - 1)];
}

std::optional<pb::JobStatus> CombinedFaults::get_redundant_status() const {
  const Host* const host = cluster_.find_active_coordinator();
  // The last term's coordinator may have restarted, and a standby counts no replicas.
  if (host == nullptr || host->coordinator == nullptr || !host->coordinator->is_active())
    return std::nullopt;
  const pb::JobStatus status = host->coordinator->get_status(/*detailed=*/false);
  const protocol::JobState& state = cluster_.get_job_state();
  const pb::ShardMap& map = state.get_shard_map();
  if (status.job_id() != cluster_.spec.job_id() || status.log_index() != state.get_log_index() ||
      map.shards().empty() || status.under_replicated_shard_count() > 0) {
    return std::nullopt;
  }
  for (int server_id = 0; server_id < map.servers_size(); ++server_id) {
    const Host& server = cluster_.get_server(server_id);
    if (servers_with_lost_disks_.contains(&server) && status.servers(server_id).state() != "lost" &&
        !server.nonces_since_disk_loss.contains(map.servers(server_id).process_nonce())) {
      return std::nullopt;
    }
  }
  return status;
}

void CombinedFaults::crash_server() { crash_and_restart(draw_server(), /*is_power_loss=*/false); }

void CombinedFaults::revoke_server() {
  Host& server = draw_server();
  simulator_.trace(server.name + " has a revocation notice");
  server.has_revocation_notice = true;
  schedule_undo([this, &server] { crash_and_restart(server, /*is_power_loss=*/true); });
}

// A shard has a delta, and a file is being written or a newer base has not yet removed the delta.
bool CombinedFaults::has_merge() const {
  return std::ranges::any_of(cluster_.servers, [&](const Host& server) {
    const auto names =
        server.disk->list_directory(fmt::format("/data/job-{}", cluster_.spec.job_id()));
    const auto has_suffix = [&](std::string_view suffix) {
      return std::ranges::any_of(*names, [&](const auto& name) { return name.ends_with(suffix); });
    };
    return server.process != nullptr && names.ok() && has_suffix(".delta") && has_suffix(".tmp");
  });
}

bool CombinedFaults::has_log_only_replica() const {
  return std::ranges::any_of(
      cluster_.get_job_state().get_shard_map().shards(), [](const pb::ShardMap::Shard& shard) {
        return std::ranges::any_of(shard.replicas(), &pb::ShardMap::Replica::has_absent_server_id);
      });
}

// A restarted server has a replica that is not synced yet, and its replacement is retired.
bool CombinedFaults::has_returned_replica() const {
  return std::ranges::any_of(
      cluster_.get_job_state().get_shard_map().shards(), [](const pb::ShardMap::Shard& shard) {
        const auto has_returned = [&](const pb::ShardMap::Replica& replica) {
          return !replica.synced() &&
                 std::ranges::count(shard.restarted_server_ids(), replica.server_id()) > 0;
        };
        return !shard.retired_server_ids().empty() &&
               std::ranges::any_of(shard.replicas(), has_returned);
      });
}

bool CombinedFaults::has_move() const {
  const std::optional<pb::JobStatus> status = get_redundant_status();
  return status && status->moving_shard_count() > 0;
}

bool CombinedFaults::has_snapshot() const {
  const protocol::JobState& state = cluster_.get_job_state();
  const protocol::LogIndex index = state.get_latest_snapshot().log_index();
  return index != 0 && index == state.get_log_index();
}

bool CombinedFaults::lose_disks() {
  if (has_redundancy()) servers_with_lost_disks_.clear();
  // The servers of a lost zone may have become the only current replicas of a shard since.
  if (servers_with_lost_disks_.size() >= cluster_.shape.replica_count) return false;
  bool has_lost_disk = false;
  for (uint32_t count = 1; count < cluster_.shape.replica_count; ++count) {
    Host& server = draw_server();
    if (servers_with_lost_disks_.contains(&server) ||
        servers_with_lost_disks_.size() + 1 < cluster_.shape.replica_count) {
      replace_disk(server);
      has_lost_disk = true;
    }
  }
  return has_lost_disk;
}

bool CombinedFaults::lose_zone() {
  const std::optional<pb::JobStatus> status = get_redundant_status();
  if (!status) return false;
  std::set<std::string> live_zones;
  for (int server_id = 0; server_id < status->servers_size(); ++server_id) {
    if (status->servers(server_id).state() == "live")
      live_zones.insert(cluster_.get_server(server_id).zone);
  }
  if (live_zones.size() < 2) return false;
  servers_with_lost_disks_.clear();
  for (Host* host : cluster_.list_zone_hosts(draw_server().zone))
    host->disk ? replace_disk(*host) : crash_and_restart(*host, /*is_power_loss=*/true);
  return true;
}

void CombinedFaults::lose_all_power() {
  for (Host* host : cluster_.list_hosts()) crash_and_restart(*host, /*is_power_loss=*/true);
}

}  // namespace spotps::simulation
