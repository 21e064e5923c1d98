#include "simulation/random_faults.h"

#include <algorithm>

namespace spotps::simulation {
namespace {

constexpr base::Duration kReassignmentTimeout = 10s;
constexpr std::array kTriggerTypes = {pb::Message::kStageRequest,   pb::Message::kStageReply,
                                      pb::Message::kCommitRequest,  pb::Message::kCommitReply,
                                      pb::Message::kShardCopyReply, pb::Message::kServerHello};

}  // namespace

RandomFaults::RandomFaults(SimulatedCluster& cluster, bool is_workers_only)
    : cluster_(cluster),
      simulator_(cluster.simulator),
      is_workers_only_(is_workers_only),
      injections_{&RandomFaults::inject_worker_fault},
      remaining_fault_count_(simulator_.draw_integer(1, 30)),
      max_gap_(simulator_.draw_duration(200ms, 5s)),
      max_fault_duration_(is_workers_only ? 30s : simulator_.draw_duration(500ms, 20s)) {
  if (!is_workers_only) draw_background_faults();
  cluster_.on_packet = [this](const Packet& packet) {
    if (trigger_ != packet.message.body_case()) return;
    trigger_.reset();
    simulator_.schedule(simulator_.draw_duration(1us, 5ms), [this] { inject_fault(); });
  };
  cluster_.on_attempt_event = [this](Host& host, const client::Grant& grant,
                                     client::AttemptEvent event) {
    if (event == client::AttemptEvent::kGranted) {
      held_attempts_[grant.attempt_id] = {&host, grant.get_unit(grant.unit_count - 1)};
      for (uint32_t index = 0; index < grant.unit_count; ++index) {
        protocol::AttemptId& last_grant = last_grants_[grant.get_unit(index)];
        last_grant = std::max(last_grant, grant.attempt_id);
      }
    } else if (event == client::AttemptEvent::kStarted) {
      unit_faults_.handle_start(host, grant);
    } else if (event >= client::AttemptEvent::kRevoked) {
      held_attempts_.erase(grant.attempt_id);
    }
  };
  cluster_.on_assigned = [this](protocol::UnitRange units) {
    assignment_times_.erase(units);
    assignment_times_.insert(units, simulator_.now());
  };
  cluster_.find_read_failure = [this](Host& host, protocol::UnitRange run) {
    read_times_.erase(run);
    read_times_.insert(run, simulator_.now());
    return unit_faults_.handle_read(host, run);
  };
  schedule_next_fault();
}

// Each run enables only some kinds of fault, so that rare combinations occur many times in it.
void RandomFaults::draw_background_faults() {
  for (const Injection injection :
       {&RandomFaults::crash_process, &RandomFaults::crash_machine,
        &RandomFaults::crash_all_machines, &RandomFaults::crash_during_disk_operation,
        &RandomFaults::pause_process, &RandomFaults::isolate_process, &RandomFaults::cut_link,
        &RandomFaults::lose_disk, &RandomFaults::lose_disk, &RandomFaults::hang_disk,
        &RandomFaults::cut_store, &RandomFaults::degrade_machine, &RandomFaults::inject_unit_fault,
        &RandomFaults::exhaust_memory}) {
    if (simulator_.draw_boolean(0.5)) injections_.push_back(injection);
  }
  for (const Injection injection : {&RandomFaults::crash_zone, &RandomFaults::isolate_zone}) {
    if (cluster_.shape.zone_count > 0 && simulator_.draw_boolean(0.7))
      injections_.push_back(injection);
  }
  NetworkFaults& faults = cluster_.network.faults;
  for (double* probability :
       {&faults.loss, &faults.duplication, &faults.reordering, &faults.long_delay,
        &faults.connection_reset, &cluster_.store.timeout_probability}) {
    if (simulator_.draw_boolean(0.3)) *probability = 0.03 / (1 << simulator_.draw_integer(0, 5));
  }
}

void RandomFaults::enable_identity_faults(bool renames_servers) {
  injections_.push_back(&RandomFaults::swap_addresses);
  if (renames_servers) injections_.push_back(&RandomFaults::rename_servers);
}

void RandomFaults::schedule_next_fault() {
  if (remaining_fault_count_ == 0) {
    return simulator_.schedule(simulator_.draw_duration(10ms, max_fault_duration_), [this] {
      has_stopped_ = true;
      for (DegradedMachine& machine : degraded_machines_) machine.repair();
      unit_faults_.heal_all_faults();
      cluster_.heal_all_faults();
    });
  }
  const uint64_t fault_index = --remaining_fault_count_;
  simulator_.schedule(simulator_.draw_duration(max_gap_ / 50, max_gap_), [this, fault_index] {
    if (simulator_.draw_boolean(0.5)) return inject_fault();
    trigger_ = kTriggerTypes[simulator_.draw_integer(0, kTriggerTypes.size() - 1)];
    simulator_.schedule(1s, [this, fault_index] {
      if (fault_index == remaining_fault_count_ && std::exchange(trigger_, {})) inject_fault();
    });
  });
}

void RandomFaults::inject_fault() {
  ++fault_count_;
  if (simulator_.draw_boolean(0.3)) {
    const Host& server = draw_host(cluster_.servers);
    disk_backups_[server.name] = server.disk->copy_entries();
  }
  (this->*injections_[simulator_.draw_integer(0, injections_.size() - 1)])();
  schedule_next_fault();
}

void RandomFaults::schedule_undo(base::Task undo) {
  simulator_.schedule(simulator_.draw_duration(max_fault_duration_ / 200, max_fault_duration_),
                      [this, undo = std::move(undo)]() mutable {
                        if (!has_stopped_) undo();
                      });
}

void RandomFaults::schedule_restart(Host& host) {
  schedule_undo([this, &host] { cluster_.start_host(host); });
}

Host& RandomFaults::draw_host(std::deque<Host>& hosts) {
  return hosts[simulator_.draw_integer(0, hosts.size() - 1)];
}

Host& RandomFaults::draw_any_host() {
  Host* active_coordinator = cluster_.find_active_coordinator();
  if (active_coordinator != nullptr && simulator_.draw_boolean(0.25)) return *active_coordinator;
  if (simulator_.draw_boolean(0.6)) return draw_host(cluster_.servers);
  return draw_host(simulator_.draw_boolean(0.5) ? cluster_.coordinators : cluster_.workers);
}

void RandomFaults::crash_process() {
  crash_and_restart(draw_any_host(), simulator_.draw_boolean(0.5));
}

void RandomFaults::crash_machine() {
  const size_t index = simulator_.draw_integer(0, cluster_.servers.size() - 1);
  crash_and_restart(cluster_.servers[index], /*is_power_loss=*/true);
  if (index < cluster_.coordinators.size()) {
    crash_and_restart(cluster_.coordinators[index], /*is_power_loss=*/true);
  }
}

void RandomFaults::crash_all_machines() {
  for (Host* host : cluster_.list_hosts()) {
    if (host->role != net::PeerRole::kWorker) crash_and_restart(*host, /*is_power_loss=*/true);
  }
}

void RandomFaults::crash_during_disk_operation() {
  Host& server = draw_host(cluster_.servers);
  server.disk->schedule_crash(simulator_.draw_integer(1, 20), [this, &server] {
    crash_and_restart(server, simulator_.draw_boolean(0.7));
  });
}

void RandomFaults::pause_process() { pause_host(draw_any_host()); }

void RandomFaults::isolate_process() { isolate_host(draw_any_host()); }

void RandomFaults::cut_link() {
  const std::string sender = draw_any_host().name;
  const std::string receiver = draw_any_host().name;
  simulator_.trace(fmt::format("cut {} -> {}", sender, receiver));
  cluster_.network.cut_link(sender, receiver);
  schedule_undo([this, sender, receiver] { cluster_.network.heal_link(sender, receiver); });
}

void RandomFaults::lose_disk() {
  // The same disk may be lost again while the others are intact.
  Host& server = draw_host(cluster_.servers);
  if (cluster_.is_redundancy_restored()) servers_with_lost_disks_.clear();
  if (servers_with_lost_disks_.contains(&server) ||
      servers_with_lost_disks_.size() + 1 < cluster_.shape.replica_count) {
    replace_disk(server);
  }
}

void RandomFaults::crash_zone() {
  const std::string zone = draw_host(cluster_.servers).zone;
  const bool loses_disks = simulator_.draw_boolean(0.5) && cluster_.is_redundancy_restored() &&
                           cluster_.has_replicas_outside(zone);
  if (loses_disks) servers_with_lost_disks_.clear();
  for (Host* host : cluster_.list_zone_hosts(zone)) {
    crash_and_restart(*host, /*is_power_loss=*/true);
    if (loses_disks && host->disk) replace_disk(*host);
  }
}

void RandomFaults::isolate_zone() {
  const std::string zone = draw_host(cluster_.servers).zone;
  cluster_.set_zone_isolated(zone, true);
  schedule_undo([this, zone] { cluster_.set_zone_isolated(zone, false); });
}

void RandomFaults::replace_disk(Host& server) {
  servers_with_lost_disks_.insert(&server);
  ++disk_loss_count_;
  auto backup = disk_backups_.extract(server.name);
  cluster_.replace_disk(server, backup ? std::move(backup.mapped()) : SimulatedDisk::Entries());
  schedule_restart(server);
}

void RandomFaults::swap_addresses() {
  Host& first = draw_host(cluster_.servers);
  Host& second = draw_host(cluster_.servers);
  for (Host* server : {&first, &second}) crash_and_restart(*server, simulator_.draw_boolean(0.5));
  simulator_.trace(fmt::format("{} and {} swap their addresses", first.name, second.name));
  std::swap(first.address, second.address);
}

// The disks record no names, like those of release 0.3.0.
void RandomFaults::rename_servers() {
  if (cluster_.get_job_state().get_committed_unit_count() == 0) return;
  simulator_.trace("all servers get wrong names");
  for (Host& server : cluster_.servers) {
    crash_and_restart(server, simulator_.draw_boolean(0.5));
    server.has_wrong_name = server.lacks_recorded_name = true;
  }
  schedule_undo([this] {
    cluster_.restore_server_names();
    for (Host& server : cluster_.servers) schedule_restart(server);
  });
}

void RandomFaults::hang_disk() {
  SimulatedProcess* process = draw_host(cluster_.servers).process;
  if (process == nullptr) return;
  simulator_.trace("hang the disk of " + process->get_name());
  process->set_background_blocked(true);
  schedule_undo([process] { process->set_background_blocked(false); });
}

// Below 96 MiB the grants stop, and below 24 MiB the stages wait too.
void RandomFaults::exhaust_memory() {
  Host& server = draw_host(cluster_.servers);
  server.free_memory_bytes = simulator_.draw_integer(0, 7) << 24;
  simulator_.trace(fmt::format("{} has {} bytes of memory", server.name, server.free_memory_bytes));
  cluster_.submitter.accepts_shortage = true;
  simulator_.schedule(simulator_.draw_duration(max_fault_duration_ / 200, max_fault_duration_),
                      [&server] { server.free_memory_bytes = Host().free_memory_bytes; });
}

void RandomFaults::cut_store() {
  const std::string name =
      simulator_.draw_boolean(0.5) ? "" : draw_host(cluster_.coordinators).name;
  simulator_.trace("cut the store from " + (name.empty() ? "all" : name));
  cluster_.store.is_unreachable = [name](const std::string& client) {
    return name.empty() || client == name;
  };
  schedule_undo(
      [this] { cluster_.store.is_unreachable = [](const std::string&) { return false; }; });
}

void RandomFaults::degrade_machine() {
  const size_t index = simulator_.draw_integer(0, cluster_.servers.size() - 1);
  const Degradation degradation{
      .kind = kDegradationKinds[simulator_.draw_integer(0, kDegradationKinds.size() - 1)],
      .bytes_per_second = static_cast<double>(1 << simulator_.draw_integer(12, 17)),
      .period = simulator_.draw_duration(200ms, 3s)};
  DegradedMachine& machine = degraded_machines_.emplace_back(cluster_, index, degradation);
  schedule_undo([&machine] { machine.repair(); });
}

void RandomFaults::inject_worker_fault() {
  const size_t candidate_count = cluster_.shape.worker_count - (is_workers_only_ ? 1 : 0);
  Host& host = cluster_.workers[simulator_.draw_integer(0, candidate_count - 1)];
  if (host.worker == nullptr) return;
  if (is_workers_only_) expect_reassignment(host);
  switch (simulator_.draw_integer(0, cluster_.shape.split_length ? 5 : 4)) {
    case 0:
      return crash_and_restart(host, simulator_.draw_boolean(0.5));
    case 1:
      return pause_host(host);
    case 2:
      return isolate_host(host);
    case 3:
      simulator_.trace("drain " + host.name);
      return host.process->post([worker = host.worker] { worker->drain(); });
    case 5:
      simulator_.trace("hang the reader of " + host.name);
      host.worker->get_reader().is_hung = true;
      return schedule_undo([&host] {
        if (host.worker != nullptr) host.worker->get_reader().is_hung = false;
      });
    default:
      simulator_.trace("hang the computation of " + host.name);
      host.worker->is_compute_hung = true;
      return schedule_undo([&host] {
        if (host.worker != nullptr) host.worker->is_compute_hung = false;
      });
  }
}

void RandomFaults::crash_and_restart(Host& host, bool is_power_loss) {
  cluster_.crash_host(host, is_power_loss);
  schedule_restart(host);
}

void RandomFaults::pause_host(Host& host) {
  if (host.process == nullptr) return;
  simulator_.trace("pause " + host.name);
  host.process->set_paused(true);
  schedule_undo([process = host.process] { process->set_paused(false); });
}

void RandomFaults::isolate_host(Host& host) {
  const uint64_t directions = simulator_.draw_integer(1, 3);
  const bool excludes_coordinators = simulator_.draw_boolean(0.3);
  std::vector<std::pair<std::string, std::string>> links;
  for (const Host* peer : cluster_.list_hosts()) {
    if (excludes_coordinators && peer->role == net::PeerRole::kCoordinator) continue;
    if ((directions & 1) != 0) links.emplace_back(host.name, peer->name);
    if ((directions & 2) != 0) links.emplace_back(peer->name, host.name);
  }
  simulator_.trace(fmt::format("isolate {}: directions {}, excludes_coordinators {}", host.name,
                               directions, excludes_coordinators));
  for (const auto& [sender, receiver] : links) cluster_.network.cut_link(sender, receiver);
  schedule_undo([this, links] {
    for (const auto& [sender, receiver] : links) cluster_.network.heal_link(sender, receiver);
  });
}

void RandomFaults::check_move(protocol::UnitIndex index, base::TimePoint fault_time) {
  const protocol::UnitNumbering numbering(cluster_.spec);
  const auto* read = read_times_.find(index);
  if (assignment_times_.at(index) >= fault_time || (read != nullptr && read->value >= fault_time) ||
      last_grants_.contains(numbering.get_unit(index))) {
    return;
  }
  simulator_.report_violation(fmt::format("P4: unit {} was not assigned again", index));
}

void RandomFaults::expect_reassignment(Host& worker) {
  for (const auto& [end, entry] : worker.worker->get_reader().unprepared_units) {
    const protocol::UnitIndex index = entry.units.begin;
    if (read_times_.find(index) != nullptr) continue;  // Another worker may have it ready.
    simulator_.schedule(kReassignmentTimeout - 1s, [=, this, fault_time = simulator_.now()] {
      check_move(index, fault_time);
    });
  }
  for (const auto& [attempt_id, holding] : held_attempts_) {
    if (holding.first != &worker) continue;
    simulator_.schedule(
        kReassignmentTimeout, [this, attempt_id = attempt_id, unit = holding.second] {
          const protocol::JobState& state = cluster_.get_job_state();
          if (last_grants_[unit] > attempt_id || state.is_committed(unit)) return;
          simulator_.report_violation(fmt::format("P4: attempt {} was not reassigned", attempt_id));
        });
  }
}

}  // namespace spotps::simulation
