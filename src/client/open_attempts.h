#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/attempt.h"
#include "client/inactivity_timer.h"
#include "client/pull_router.h"
#include "client/stage_sizes.h"
#include "client/unit_requests.h"
#include "client/worker_reporter.h"

namespace spotps::client {

// Takes each of a worker's attempts from its grant through its pulls and its push to its end.
// worker_session.h has the contracts of the methods and callbacks that it forwards.
class OpenAttempts {
 public:
  struct Callbacks {
    std::function<void()> on_granted;
    std::function<void(PushPhase)> on_push_phase;
    std::function<void(const Grant&, AttemptEvent)> on_event;
    std::function<base::Duration()> get_compute_cpu_time;
    // Required. Called synchronously after an attempt has ended.
    std::function<void()> on_removed;
  };

  OpenAttempts(const WorkerSessionOptions& options, base::Executor& executor, CoordinatorLink& link,
               ServerChannels& channels, HeldInput& input, WorkerReporter& reporter,
               const ShutdownState& shutdown, const pb::JobSpec& spec);

  void start(Callbacks callbacks);
  // Call it once spec is valid.
  void handle_spec() { stage_sizer_ = StageSizer(spec_); }

  std::optional<Grant> start_next_attempt(protocol::Clock min_clock, protocol::Clock max_clock);
  PreparedRun get_prepared_run(protocol::AttemptId attempt_id) const;
  void pull(protocol::AttemptId attempt_id, std::vector<ShardRead> reads, PullCallback callback);
  void require_observed_commits();
  void push(protocol::AttemptId attempt_id, std::vector<base::Buffer> slices,
            const UnitMetrics& metrics, PushCallback callback);
  void release_attempt(protocol::AttemptId attempt_id);
  void fail_attempt(protocol::AttemptId attempt_id, std::string reason, pb::FailureKind kind);
  void deduct_compute_time(protocol::AttemptId attempt_id, base::Duration duration);

  void accept_permits(const pb::WorkerUpdate& update);
  void accept_grants(const pb::WorkerUpdate& update);
  // Also releases the recalled attempts that have not started.
  void apply_revocations(const pb::WorkerUpdate& update);
  void revoke_all_attempts();
  void release_queued_attempts();
  // Also stops the input. Requires that the session has stopped, with status.
  void abort_all_attempts(const Status& status);

  // The time for which the whole process was stopped is no sign that a unit hangs.
  void deduct_suspended_time(base::TimePoint now, base::Duration duration);
  void update_activity(base::TimePoint now) {
    inactivity_.tick(now, find_oldest_wait_start().has_value());
  }
  void fill_report(pb::WorkerReport& report, base::TimePoint now) const;

  bool empty() const { return attempts_.empty(); }
  // Returns the start of the oldest phase in which an attempt waits for servers.
  std::optional<base::TimePoint> find_oldest_wait_start() const;
  PushTracker& get_push_tracker() { return push_tracker_; }

 private:
  void handle_pull_result(protocol::AttemptId attempt_id, const Result<PulledValues>& result);
  void start_waiting_push(Attempt& attempt);
  bool is_push_permitted(WaitingPush& push);
  std::vector<pb::StageSize> compute_stage_sizes(const WaitingPush& push) const {
    return stage_sizer_.compute_sizes(push.slices, channels_.get_shard_map());
  }
  void handle_permit(protocol::AttemptId attempt_id);
  void handle_push_outcome(protocol::AttemptId attempt_id, const Result<PushOutcome>& outcome,
                           protocol::LogIndex log_index);
  void revoke_attempt(protocol::AttemptId attempt_id);
  std::vector<protocol::AttemptId> list_attempt_ids() const;
  protocol::UnitRange get_units(const Grant& grant) const;
  void set_phase(Attempt& attempt, pb::AttemptPhase phase);
  void notify_event(const Attempt& attempt, AttemptEvent event) const;
  void remove_attempt(protocol::AttemptId attempt_id, AttemptEvent event);

  const WorkerSessionOptions& options_;
  base::Executor& executor_;
  ServerChannels& channels_;
  HeldInput& input_;
  WorkerReporter& reporter_;
  const ShutdownState& shutdown_;
  const pb::JobSpec& spec_;
  Callbacks callbacks_;
  PullRouter pull_router_;
  PushTracker push_tracker_;

  UnitRequests requests_;
  InactivityTimer inactivity_;
  std::map<protocol::AttemptId, Attempt> attempts_;
  protocol::AttemptId highest_attempt_id_ = 0;
  protocol::LogIndex min_pull_log_index_ = 0;
  protocol::LogIndex max_pulled_log_index_ = 0;
  size_t started_push_byte_count_ = 0;
  StageSizer stage_sizer_;
  uint64_t max_unannounced_stage_bytes_ = 0;
};

}  // namespace spotps::client
