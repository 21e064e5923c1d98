#pragma once

#include "simulation/simulated_cluster.h"

namespace spotps::simulation {

// Makes units fail: on one worker, on all for a while, or one unit everywhere. Only the last may
// pause the job.
class UnitFaults {
 public:
  explicit UnitFaults(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Starts a random fault, and returns the task that ends it.
  base::Task inject_fault();
  void heal_all_faults();

  // Call when a worker starts an attempt.
  void handle_start(Host& host, const client::Grant& grant);
  // Call when a worker has read a run. Returns how the read fails.
  std::optional<pb::FailureKind> handle_read(Host& host, protocol::UnitRange run);

 private:
  std::optional<pb::FailureKind> apply_faults(Host& host, protocol::UnitId unit);

  SimulatedCluster& cluster_;
  bool has_outage_ = false;
  std::set<std::string> bad_worker_names_;
  std::optional<protocol::UnitId> bad_unit_;
  bool is_next_unit_bad_ = false;
  // Unset if the bad unit kills its worker.
  std::optional<pb::FailureKind> bad_unit_failure_;
};

}  // namespace spotps::simulation
