#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/coordinator_link.h"
#include "client/held_input.h"
#include "client/pull_router.h"
#include "client/push_tracker.h"
#include "client/server_channels.h"
#include "client/session_options.h"
#include "client/stage_sizes.h"
#include "client/unit_requests.h"

namespace spotps::client {

struct Grant {
  protocol::AttemptId attempt_id = 0;
  protocol::UnitId unit;  // The first of a run of consecutive partitions.
  uint32_t unit_count = 1;
  uint64_t in_flight_unit_count = 1;
  uint64_t committed_unit_count = 0;

  protocol::UnitId get_unit(uint32_t index) const { return {unit.clock, unit.partition + index}; }
};

enum class AttemptEvent {
  kGranted,
  kStarted,
  kPullStarted,
  kPullFinished,
  kPushStarted,
  kStaged,  // Again after each change of the shard map that the commit request has missed.
  kRevoked,
  // The last event of an attempt is one of the following.
  kSaved,
  kRejected,
  kUnknown,
  kReleased,
  kFailed,
};

using PushCallback = absl::AnyInvocable<void(Result<PushOutcome>)>;

pb::FailureKind classify_failure(const Status& error);

// The protocol logic of a worker, without I/O or threads. Call it on its executor. Callbacks run as
// tasks of their own, and may call the session. PullPlan and UpdateBatch make and read the slices.
//
// Every attempt from start_next_attempt must end with push, release_attempt or fail_attempt.
class WorkerSession final : private net::TransportHandler, private CoordinatorLink::Listener {
 public:
  // Each one is optional.
  struct Callbacks {
    // Called once, when get_spec becomes valid.
    std::function<void()> on_joined;
    // start_next_attempt may now return an attempt.
    std::function<void()> on_granted;
    // Called synchronously; it must not call the session.
    std::function<void(PushPhase)> on_push_phase;
    // Called synchronously. Sets the seconds since the previous call.
    std::function<void(pb::WorkerUsage&)> take_usage;
    // Called once, after every other callback: the job ended or the drain finished (both OK), or
    // the job or the session failed.
    std::function<void(const Status&)> on_ended;
    // Called synchronously; it must not call the session.
    std::function<void(const Grant&, AttemptEvent)> on_attempt_event;
    // Called synchronously. Returns the CPU time of the process, less the session's own.
    std::function<base::Duration()> get_compute_cpu_time;
  };

  WorkerSession(WorkerSessionOptions options, base::Executor& executor, net::Transport& transport);

  void start(Callbacks callbacks);

  const pb::JobSpec& get_spec() const { return spec_; }

  // Starts the queued attempt with the lowest clock in [min_clock, max_clock].
  std::optional<Grant> start_next_attempt(protocol::Clock min_clock = protocol::kLoadClock,
                                          protocol::Clock max_clock = INT64_MAX);

  // Returns null unless the attempt is open and its run was prepared.
  PreparedRun get_prepared_run(protocol::AttemptId attempt_id) const;

  // For jobs with SchedulingSpec.prepares_runs. See HeldInput.
  void start_input(InputCallbacks callbacks);
  void stop_input();
  void add_ready_run(protocol::UnitRange units, PreparedRun prepared);
  void add_seek_hint(protocol::UnitIndex index, const std::vector<uint64_t>& hint) {
    input_.add_seek_hint(index, hint);
  }
  void fail_read(protocol::UnitIndex index, std::string reason, pb::FailureKind kind);
  void release_units(protocol::UnitRange units);

  // Sets whether the worker also takes the units of clock -1.
  void set_can_load(bool can_load);

  // Also serves a revoked attempt. Fails with kAborted once the session has ended.
  void pull(protocol::AttemptId attempt_id, std::vector<ShardRead> reads, PullCallback callback);

  // Makes all later pulls include each commit of which a finished pull has returned any row.
  void require_observed_commits();

  // slices has one checksummed slice for each shard. An error is a server's refusal, and has failed
  // the attempt. The push waits for the attempt's pulls, which could otherwise read its updates.
  void push(protocol::AttemptId attempt_id, std::vector<base::Buffer> slices,
            const UnitMetrics& metrics, PushCallback callback);

  // These ignore an attempt that has ended or is being pushed.
  void release_attempt(protocol::AttemptId attempt_id);
  void fail_attempt(protocol::AttemptId attempt_id, std::string reason, pb::FailureKind kind);

  // Excludes time that the attempt waited for another from the compute time that it reports.
  void deduct_compute_time(protocol::AttemptId attempt_id, base::Duration duration);

  // Releases assigned units and queued attempts. The session ends when the started ones have.
  void drain();

  // Makes the session end when one pull or push has waited too long for a spot notice's warning.
  void start_drain_timeout();

  // Ends the session at once.
  void stop(const Status& status);

 private:
  struct WaitingPush {
    std::vector<base::Buffer> slices;
    pb::UnitMetrics metrics;
    bool is_announced = false;  // It then waits for is_permitted.
    bool is_permitted = false;
  };

  struct Attempt {
    Grant grant;
    PreparedRun prepared;
    pb::AttemptPhase phase = pb::ATTEMPT_QUEUED;
    bool is_revoked = false;
    uint32_t pull_count = 0;  // In progress.
    base::TimePoint phase_start_time;
    base::Duration compute_time{};  // Before the current phase.
    base::Duration pull_time{};     // See WorkerReport.Attempt.pulled_us.
    std::optional<base::TimePoint> first_pull_time;
    std::optional<uint64_t> read_progress;
    bool has_retaining_pull = false;
    std::vector<RetainedRead> retained_reads;
    PushCallback push_callback;
    std::optional<WaitingPush> waiting_push;
    size_t push_byte_count = 0;
  };

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override;
  void handle_close(net::ConnectionId connection, const Status& reason) override;
  void handle_coordinator_message(const pb::Message& message) override;
  void handle_session_loss() override { revoke_all_attempts(); }
  void handle_link_failure(Status error) override { stop(error); }
  void handle_missed_export() override { stop({}); }

  void handle_welcome(const pb::WorkerWelcome& welcome);
  void handle_update(const pb::WorkerUpdate& update);
  void handle_job_phase(const pb::WorkerUpdate& update);
  void handle_pull_result(protocol::AttemptId attempt_id, const Result<PulledValues>& result);
  void start_waiting_push(Attempt& attempt);
  bool is_push_permitted(WaitingPush& push);
  void handle_permit(protocol::AttemptId attempt_id);
  bool is_drain_blocked() const;
  void handle_push_outcome(protocol::AttemptId attempt_id, const Result<PushOutcome>& outcome,
                           protocol::LogIndex log_index);
  void update_shard_map(const pb::ShardMap& map);
  void accept_grants(const pb::WorkerUpdate& update);
  void revoke_attempt(protocol::AttemptId attempt_id);
  void revoke_all_attempts();
  void release_queued_attempts();
  std::vector<protocol::AttemptId> list_attempt_ids() const;
  protocol::UnitRange get_units(const Grant& grant) const;
  pb::WorkerReport::Failure& add_failure(protocol::UnitId unit, std::string reason,
                                         pb::FailureKind kind);
  void set_phase(Attempt& attempt, pb::AttemptPhase phase);
  void notify_event(const Attempt& attempt, AttemptEvent event) const;
  void remove_attempt(protocol::AttemptId attempt_id, AttemptEvent event);
  void run_tick();
  void deduct_suspended_time(base::Duration duration);
  void update_activity(base::Duration elapsed_time);
  void schedule_report();
  void send_report();
  void stop_if_finished();

  const WorkerSessionOptions options_;
  base::Executor& executor_;
  net::Transport& transport_;
  Callbacks callbacks_;
  rpc::RunningClock clock_;
  CoordinatorLink link_;
  ServerChannels channels_;
  PullRouter pull_router_;
  PushTracker push_tracker_;

  pb::JobSpec spec_;
  std::pair<uint64_t, uint64_t> session_id_;  // The term nonce and the worker ID.
  HeldInput input_;
  bool can_load_ = false;
  UnitRequests requests_;
  std::map<protocol::AttemptId, Attempt> attempts_;
  protocol::AttemptId highest_attempt_id_ = 0;
  protocol::LogIndex min_pull_log_index_ = 0;
  protocol::LogIndex max_pulled_log_index_ = 0;
  size_t started_push_byte_count_ = 0;
  StageSizer stage_sizer_;
  uint64_t max_unannounced_stage_bytes_ = 0;
  pb::WorkerReport next_report_;  // Collects releases and failures.
  // Only the latencies.
  pb::WorkerUsage unreported_usage_;
  uint64_t report_sequence_ = 0;
  bool is_report_scheduled_ = false;
  base::TimePoint last_report_time_;
  base::TimePoint next_usage_time_;
  base::TimePoint last_tick_time_;
  base::TimePoint last_activity_time_;
  base::Duration compute_cpu_time_{};  // At last_tick_time_.
  bool is_coordinator_silent_ = false;
  // Each is logged once between two commits.
  bool has_logged_failure_ = false;
  bool has_logged_exclusion_ = false;
  bool is_draining_ = false;
  std::optional<base::TimePoint> drain_timeout_start_;
  // Set once the job has ended, while attempts are still open.
  std::optional<base::TimePoint> linger_deadline_;
  bool is_stopped_ = false;
};

}  // namespace spotps::client
