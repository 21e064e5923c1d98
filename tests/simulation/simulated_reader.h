#pragma once

#include "client/worker_session.h"
#include "simulation/simulator.h"

namespace spotps::simulation {

// Prepares a session's assigned units after random delays: out of order, at times slowly, and at
// times in shorter runs than assigned. A prepared run is its protocol::UnitRange.
class SimulatedReader {
 public:
  SimulatedReader(client::WorkerSession& session, base::Executor& executor, Simulator& simulator)
      : session_(session), executor_(executor), simulator_(simulator) {}

  void start();

  // While set, no read advances.
  bool is_hung = false;
  // Optional. Called for each assignment.
  std::function<void(protocol::UnitRange)> on_assigned;
  // Optional. Called when a run has been read; a result fails the read.
  std::function<std::optional<pb::FailureKind>(protocol::UnitRange)> find_failure;
  protocol::RangeSet unprepared_units;

 private:
  void start_read(const client::Assignment& assignment);
  void finish_read(protocol::UnitRange run);

  client::WorkerSession& session_;
  base::Executor& executor_;
  Simulator& simulator_;
  uint64_t progress_counter_ = 0;
};

}  // namespace spotps::simulation
