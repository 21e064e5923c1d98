#pragma once

#include "simulation/simulated_cluster.h"

namespace spotps::simulation {

// Injects a seeded sequence of server faults, each when the cluster is in a rare state: a merge of
// checkpoints, a log-only replica, a move or a snapshot. Disks are lost as soon as the status
// permits it, so a status that overstates the redundancy ends in a violation.
class CombinedFaults {
 public:
  explicit CombinedFaults(SimulatedCluster& cluster);

  // Whether the last fault has been injected and all have been healed.
  bool has_stopped() const { return has_stopped_; }

  // Counts the faults by "FAULT during STATE".
  const std::map<std::string, uint64_t>& get_fault_counts() const { return fault_counts_; }

 private:
  struct State {
    const char* name;
    void (CombinedFaults::*provoke)();  // May be null.
    bool (CombinedFaults::*is_reached)() const;
  };

  void start_round();
  void wait_for_state(State state, base::TimePoint deadline);
  void inject_fault(const std::string& state_name);
  void schedule_undo(base::Task undo);
  void crash_and_restart(Host& host, bool is_power_loss);
  void replace_disk(Host& server);
  Host& draw_server();
  // Returns a status only if it reflects every disk loss, and has no under-replicated shard.
  std::optional<pb::JobStatus> get_redundant_status() const;

  void crash_server();
  void revoke_server();
  bool has_merge() const;
  bool has_log_only_replica() const;
  bool has_returned_replica() const;
  bool has_move() const;
  bool has_snapshot() const;
  bool has_redundancy() const { return get_redundant_status().has_value(); }

  // These return false if P3 does not cover the fault now.
  bool lose_disks();
  bool lose_zone();
  void lose_all_power();

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  uint64_t remaining_round_count_;
  const base::Duration max_fault_duration_;
  std::map<std::string, SimulatedDisk::Entries> disk_backups_;
  std::set<const Host*> servers_with_lost_disks_;  // Since the status last showed redundancy.
  std::map<std::string, uint64_t> fault_counts_;
  bool has_stopped_ = false;
};

}  // namespace spotps::simulation
