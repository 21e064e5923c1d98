#pragma once

#include "simulation/degraded_machine.h"
#include "simulation/simulated_cluster.h"
#include "simulation/unit_faults.h"

namespace spotps::simulation {

// Injects a seeded sequence of faults that stay within P3: at a time, the loss of one disk less
// than there are replicas, or of one zone's disks.
class RandomFaults {
 public:
  // With is_workers_only, the last worker and all other nodes stay healthy, and P4 is checked.
  RandomFaults(SimulatedCluster& cluster, bool is_workers_only);

  // Adds restarts at each other's addresses and, with renames_servers, under wrong names. Those
  // require that the run has one job, because a later one would adopt the wrong names.
  void enable_identity_faults(bool renames_servers);

  // Whether the last fault has been injected and all have been healed.
  bool has_stopped() const { return has_stopped_; }

  uint64_t get_fault_count() const { return fault_count_; }
  uint64_t get_disk_loss_count() const { return disk_loss_count_; }

 private:
  using Injection = void (RandomFaults::*)();

  void draw_background_faults();
  void schedule_next_fault();
  void inject_fault();
  void schedule_undo(base::Task undo);
  void schedule_restart(Host& host);
  Host& draw_host(std::deque<Host>& hosts);
  Host& draw_any_host();

  void crash_process();
  void crash_machine();
  void crash_all_machines();
  void crash_during_disk_operation();
  void pause_process();
  void isolate_process();
  void cut_link();
  void lose_disk();
  void crash_zone();
  void isolate_zone();
  void swap_addresses();
  void rename_servers();
  void hang_disk();
  void exhaust_memory();
  void cut_store();
  void degrade_machine();
  void inject_worker_fault();
  void inject_unit_fault() { schedule_undo(unit_faults_.inject_fault()); }

  void crash_and_restart(Host& host, bool is_power_loss);
  void replace_disk(Host& server);
  void pause_host(Host& host);
  void isolate_host(Host& host);
  void check_move(protocol::UnitIndex index, base::TimePoint fault_time);
  void expect_reassignment(Host& worker);

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  UnitFaults unit_faults_{cluster_};
  const bool is_workers_only_;
  std::vector<Injection> injections_;
  uint64_t remaining_fault_count_;
  const base::Duration max_gap_;
  const base::Duration max_fault_duration_;
  // If set, the next fault is injected when a message of this type is sent.
  std::optional<pb::Message::BodyCase> trigger_;
  std::map<std::string, SimulatedDisk::Entries> disk_backups_;
  std::map<protocol::AttemptId, std::pair<Host*, protocol::UnitId>> held_attempts_;
  std::map<protocol::UnitId, protocol::AttemptId> last_grants_;
  // The last of each unit, on any worker.
  protocol::RangeMap<base::TimePoint> assignment_times_;
  protocol::RangeMap<base::TimePoint> read_times_;
  std::set<const Host*> servers_with_lost_disks_;  // Since redundancy was last restored.
  std::deque<DegradedMachine> degraded_machines_;
  bool has_stopped_ = false;
  uint64_t fault_count_ = 0;
  uint64_t disk_loss_count_ = 0;
};

}  // namespace spotps::simulation
