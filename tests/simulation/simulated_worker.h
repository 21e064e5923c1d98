#pragma once

#include "client/pull_plan.h"
#include "client/update_batch.h"
#include "simulation/promise_checker.h"
#include "simulation/simulated_reader.h"

namespace spotps::simulation {

// Runs the simulated job on the production WorkerSession: pull all markers, compute, push.
class SimulatedWorker {
 public:
  SimulatedWorker(client::WorkerSessionOptions options, base::Executor& executor,
                  net::Transport& transport, Simulator& simulator, CheckersByJob& checkers,
                  base::Duration compute_time);

  void start(std::function<void(const Status&)> on_exit);
  void drain() { session_.drain(); }
  SimulatedReader& get_reader() { return reader_; }
  // Returns 0 until it has joined a job.
  uint64_t get_job_id() const { return session_.get_spec().job_id(); }

  // While set, no computation finishes, and heartbeats continue.
  bool is_compute_hung = false;
  // If set, the running attempt fails instead of pushing.
  std::optional<pb::FailureKind> attempt_failure;
  std::function<void(const client::Grant&, client::AttemptEvent)> on_attempt_event;

 private:
  PromiseChecker& get_checker() const { return checkers_.at(get_job_id()); }
  void start_next_attempt();
  void pull_markers(const client::Grant& grant);
  void finish_computing(const client::Grant& grant);
  std::vector<base::Buffer> encode_update(const client::Grant& grant) const;
  // grant is for a single unit.
  void add_unit_updates(const client::Grant& grant, client::UpdateBatch& batch) const;

  client::WorkerSession session_;
  SimulatedReader reader_;
  base::Executor& executor_;
  Simulator& simulator_;
  CheckersByJob& checkers_;
  const base::Duration compute_time_;
  std::optional<client::JobLayout> layout_;
  // The running attempt's pull of kSumTable.
  std::shared_ptr<const client::PullPlan> sum_plan_;
  std::set<protocol::UnitId> saved_units_;
  bool is_busy_ = false;
};

}  // namespace spotps::simulation
