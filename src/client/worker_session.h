#pragma once

#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/open_attempts.h"
#include "client/session_options.h"

namespace spotps::client {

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
                                          protocol::Clock max_clock = INT64_MAX) {
    return attempts_.start_next_attempt(min_clock, max_clock);
  }

  // Returns null unless the attempt is open and its run was prepared.
  PreparedRun get_prepared_run(protocol::AttemptId attempt_id) const {
    return attempts_.get_prepared_run(attempt_id);
  }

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
  void pull(protocol::AttemptId attempt_id, std::vector<ShardRead> reads, PullCallback callback) {
    attempts_.pull(attempt_id, std::move(reads), std::move(callback));
  }

  // Makes all later pulls include each commit of which a finished pull has returned any row.
  void require_observed_commits() { attempts_.require_observed_commits(); }

  // slices has one checksummed slice for each shard. An error is a server's refusal, and has failed
  // the attempt. The push waits for the attempt's pulls, which could otherwise read its updates.
  void push(protocol::AttemptId attempt_id, std::vector<base::Buffer> slices,
            const UnitMetrics& metrics, PushCallback callback) {
    attempts_.push(attempt_id, std::move(slices), metrics, std::move(callback));
  }

  // These ignore an attempt that has ended or is being pushed.
  void release_attempt(protocol::AttemptId attempt_id) { attempts_.release_attempt(attempt_id); }
  void fail_attempt(protocol::AttemptId attempt_id, std::string reason, pb::FailureKind kind) {
    attempts_.fail_attempt(attempt_id, std::move(reason), kind);
  }

  // Excludes time that the attempt waited for another from the compute time that it reports.
  void deduct_compute_time(protocol::AttemptId attempt_id, base::Duration duration) {
    attempts_.deduct_compute_time(attempt_id, duration);
  }

  // Releases assigned units and queued attempts. The session ends when the started ones have.
  void drain();

  // Makes the session end when one pull or push has waited too long for a spot notice's warning.
  void start_drain_timeout() { shutdown_.start_drain_timeout(executor_.now()); }

  // Ends the session at once.
  void stop(const Status& status);

 private:
  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override;
  void handle_close(net::ConnectionId connection, const Status& reason) override;
  void handle_coordinator_message(const pb::Message& message) override;
  void handle_session_loss() override { attempts_.revoke_all_attempts(); }
  void handle_link_failure(Status error) override { stop(error); }
  void handle_missed_export() override { stop({}); }

  void handle_welcome(const pb::WorkerWelcome& welcome);
  void handle_update(const pb::WorkerUpdate& update);
  void handle_job_phase(const pb::WorkerUpdate& update);
  void update_shard_map(const pb::ShardMap& map);
  void fill_report(pb::WorkerReport& report, base::TimePoint now);
  void run_tick();
  void stop_if_finished();

  const WorkerSessionOptions options_;
  base::Executor& executor_;
  net::Transport& transport_;
  Callbacks callbacks_;
  rpc::RunningClock clock_;
  CoordinatorLink link_;
  ServerChannels channels_;
  pb::JobSpec spec_;
  ShutdownState shutdown_;
  HeldInput input_;
  WorkerReporter reporter_;
  OpenAttempts attempts_;

  std::pair<uint64_t, uint64_t> session_id_;  // The term nonce and the worker ID.
  bool can_load_ = false;
  base::TimePoint last_tick_time_;
  bool is_coordinator_silent_ = false;
};

}  // namespace spotps::client
