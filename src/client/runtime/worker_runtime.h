#pragma once

#include <unistd.h>

#include <atomic>
#include <ctime>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <thread>

#include "base/cpu_load_meter.h"
#include "client/job_layout.h"
#include "client/runtime/activity_meter.h"
#include "client/runtime/completion.h"
#include "client/runtime/compute_emulator.h"
#include "client/runtime/sigterm_watcher.h"
#include "client/runtime/trace_writer.h"
#include "client/worker_session.h"
#include "net/tcp_transport.h"
#include "spotps/worker.h"

namespace spotps::client {

// An attempt that the caller holds.
struct OpenAttempt {
  OpenAttempt(const Grant& grant, PreparedRun prepared)
      : grant(grant), prepared(std::move(prepared)) {}

  const Grant grant;
  const PreparedRun prepared;
  std::atomic<bool> is_revoked = false;
};

// Keeps the target of pointer from ever being destroyed.
template <typename T>
void leak_object(std::shared_ptr<T> pointer) {
  new std::shared_ptr<T>(std::move(pointer));  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks)
}

using PullCompletion = Completion<Result<PulledValues>>;
using PushCompletion = Completion<Result<PushOutcome>>;

// The rows of a job's --init-model. Thread-safe.
class InitModelRows {
 public:
  virtual ~InitModelRows() = default;

  // The first call loads the model.
  virtual bool is_readable() = 0;

  // Returns the values of keys, with zeros for an absent row. Requires is_readable().
  virtual std::vector<std::byte> read_values(TableId table, std::span<const uint64_t> keys) = 0;
};

// Runs a WorkerSession on a network thread, and gives other threads blocking access to it. The
// thread runs until the destructor, so every call is answered even after the session has ended.
//
// A forked child has none of the threads, and their locks may be held for good. There the runtime
// acts as one whose session has ended, and is never destroyed.
class WorkerRuntime {
 public:
  // Returns once the worker has joined a job. See Worker::connect.
  static Result<std::shared_ptr<WorkerRuntime>> connect(WorkerOptions options);

  explicit WorkerRuntime(WorkerOptions options) : options_(std::move(options)) {}
  ~WorkerRuntime();

  bool is_inherited() const { return getpid() != process_id_; }

  // Returns kAborted in a forked child.
  Status check_process() const;

  const JobLayout& get_layout() const { return *layout_; }
  // Replaces JobInfo::workload. Call it before any other thread reads that field.
  void set_workload(std::string workload) { layout_->info.workload = std::move(workload); }
  // Null unless the job validates --init-model. Set it before any other thread reads it.
  InitModelRows* get_init_model() const { return init_model_.get(); }
  void set_init_model(std::unique_ptr<InitModelRows> rows) { init_model_ = std::move(rows); }
  // Is stopped when the worker drains or its session ends.
  std::stop_token get_drain_token() const { return drain_source_.get_token(); }
  const InterruptCheck& get_interrupt_check() const { return options_.check_interrupt; }
  ActivityMeter& get_activity_meter() { return activity_meter_; }

  // For jobs with SchedulingSpec.prepares_runs. See HeldInput.
  void start_input(InputCallbacks callbacks);
  void add_ready_run(protocol::UnitRange units, PreparedRun prepared);
  void add_seek_hint(protocol::UnitIndex index, std::vector<uint64_t> hint);
  void fail_read(protocol::UnitIndex index, const Status& error);
  void release_units(protocol::UnitRange units);
  // Blocks until no callback can run, and only granted attempts hold prepared runs.
  void stop_input();

  // While handler is not null, the worker also takes the units of clock -1. handler gets them on
  // the network thread, and take_attempt never does. Blocks until the previous handler cannot run.
  using LoadHandler = std::function<void(const Grant&)>;
  void set_load_handler(LoadHandler handler);

  // Returns nullptr if there is no attempt. An interrupted wait drains the worker.
  std::shared_ptr<OpenAttempt> take_attempt(bool is_blocking);

  std::shared_ptr<PullCompletion> start_pull(protocol::AttemptId attempt_id,
                                             std::vector<ShardRead> reads);
  void require_observed_commits();
  std::shared_ptr<PushCompletion> start_push(protocol::AttemptId attempt_id,
                                             std::vector<base::Buffer> slices,
                                             const UnitMetrics& metrics);
  void fail_attempt(protocol::AttemptId attempt_id, std::string reason, pb::FailureKind kind);
  void release_attempt(protocol::AttemptId attempt_id);

  // Ends an attempt whose Unit was destroyed without a push.
  void abandon_attempt(protocol::AttemptId attempt_id);

  void drain();
  Status finish();

  // Ends the session, and waits until it has ended.
  void stop();

  // Stops watching for SIGTERM and spot notices.
  void stop_watchers();

 private:
  using AttemptCompletion = Completion<std::shared_ptr<OpenAttempt>>;

  Status create_transport();
  Status start_thread();

  // The functions below run on the network thread.
  base::Duration get_compute_cpu_time() const;
  void handle_joined();
  void handle_ended(const Status& status);
  void handle_attempt_event(const Grant& grant, AttemptEvent event);
  void begin_drain();
  void begin_timed_drain();
  std::shared_ptr<OpenAttempt> open_next_attempt();
  void dispatch_load_units();
  void serve_waiters();
  void take_usage(pb::WorkerUsage& usage);

  const pid_t process_id_ = getpid();
  WorkerOptions options_;
  std::unique_ptr<InitModelRows> init_model_;
  net::EventLoop loop_;
  std::unique_ptr<net::Transport> transport_;
  std::vector<clockid_t> transport_cpu_clocks_;  // Empty if it has no threads of its own.
  std::unique_ptr<WorkerSession> session_;
  std::unique_ptr<SigtermWatcher> sigterm_watcher_;
  std::thread thread_;
  std::jthread notice_poller_;
  std::unique_ptr<JobLayout> layout_;  // Set before joined_.
  Completion<Status> joined_;
  Completion<Status> ended_;
  std::stop_source drain_source_;
  ActivityMeter activity_meter_;

  // Used on the network thread only.
  TraceWriter trace_;
  std::unique_ptr<ComputeEmulator> emulator_;
  double compute_time_sigma_ = 0;
  std::map<protocol::AttemptId, std::shared_ptr<OpenAttempt>> open_attempts_;
  std::deque<std::shared_ptr<AttemptCompletion>> waiters_;
  LoadHandler load_handler_;
  bool is_draining_ = false;
  Status interrupt_status_;
  std::optional<base::CpuLoadMeter> load_meter_;  // Unset if the worker shares its machine.
  double reported_busy_seconds_ = 0;
  base::Duration reported_cpu_time_{};
};

}  // namespace spotps::client
