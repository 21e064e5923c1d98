#pragma once

#include <map>
#include <memory>

#include "coordinator/callback_guard.h"
#include "coordinator/coordinator_context.h"
#include "coordinator/job/stage_permits.h"
#include "coordinator/job/usage_meter.h"
#include "coordinator/log/log_writer.h"
#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {

// What one worker's latest report says about the servers. The IDs are not validated.
struct ServerFailureReport {
  bool is_busy = false;
  std::vector<protocol::ServerId> late_server_ids;
  std::vector<protocol::ServerId> unreachable_server_ids;
};

// Connects the workers to the scheduler, and logs the scheduler's decisions.
class WorkerSessions {
 public:
  WorkerSessions(CoordinatorContext& context, LogWriter& log);

  // Ends every session. No other call may follow.
  void close_connections();

  // Requires that the message's job_id is 0 or the durable job's.
  void handle_hello(net::ConnectionId connection, const pb::Message& message);
  void handle_report(net::ConnectionId connection, const pb::WorkerReport& report);
  void handle_close(net::ConnectionId connection);

  void handle_durable_state();
  void tick();

  // Returns nullptr unless the job has a shard map and is running.
  Scheduler* find_scheduler() const { return scheduler_.get(); }

  // No unit is granted while the reason is not empty.
  void set_pause_reason(std::string reason) { pause_reason_ = std::move(reason); }
  // With is_shortage_lasting, a stage that waits on a server has all pushes but the oldest revoked.
  void set_stage_budgets(std::vector<std::optional<ReportedBudget>> budgets,
                         bool is_shortage_lasting);
  const StagePermits& get_stage_permits() const { return stage_permits_; }
  // See StatusRequest.training_delay_ms.
  void delay_training(base::Duration duration);

  // Sends and logs the scheduler's effects now.
  void flush_effects();

  // Calls flush_effects after the events that have already arrived.
  void schedule_flush();

  void count_rejected_push() { ++rejected_push_count_; }

  // Logs the last aborts and counters and drops the scheduler. Call before the job is sealed.
  void stop_scheduler();

  size_t get_session_count() const { return sessions_.size(); }
  size_t count_trainers() const;  // The sessions other than the submitter's loader.
  size_t count_reporting_workers() const;

  bool has_session(uint64_t process_nonce) const {
    return connections_by_nonce_.contains(process_nonce);
  }

  // Leaves at most max_session_count sessions, apart from a loader's.
  void close_newest_sessions(size_t max_session_count);

  // Has an entry for each worker with a recent report.
  std::vector<ServerFailureReport> collect_server_failure_reports() const;
  const UsageMeter& get_usage_meter() const { return usage_meter_; }

 private:
  struct Session {
    pb::WorkerHello hello;
    uint64_t job_id = 0;     // 0 until the worker knows its job.
    WorkerId worker_id = 0;  // 0 until it is welcomed.
    bool may_join = false;   // This coordinator has proved that it still led after the hello.
    uint64_t map_revision = 0;
    base::TimePoint update_time;
    base::TimePoint report_time;
    uint64_t report_sequence = 0;
    ServerFailureReport failure_report;
  };
  // Workers learn of a change in these without waiting for a heartbeat.
  struct Announcement {
    pb::JobPhase phase = pb::PHASE_NO_JOB;
    bool is_loading = false;

    bool operator==(const Announcement&) const = default;
  };

  bool has_recent_report(const Session& session) const;
  bool has_scheduled_session(uint64_t process_nonce) const;
  void confirm_session(net::ConnectionId connection);
  void start_job();
  void start_scheduler();
  void update_shard_map();
  void add_stage_permits(SchedulerEffects& effects);
  void welcome_worker(net::ConnectionId connection, Session& session);
  void send_update(net::ConnectionId connection, Session& session, pb::WorkerUpdate update);
  void send_heartbeats(base::Duration interval);
  void close_session(net::ConnectionId connection);
  void log_counters();
  Announcement get_announcement() const;

  CoordinatorContext& context_;
  LogWriter& log_;
  std::unique_ptr<Scheduler> scheduler_;
  std::map<net::ConnectionId, Session> sessions_;
  std::map<uint64_t, net::ConnectionId> connections_by_nonce_;
  std::map<WorkerId, net::ConnectionId> connections_by_worker_;
  WorkerId last_worker_id_ = 0;

  protocol::LogIndex created_index_ = 0;
  protocol::LogIndex pause_change_index_ = 0;
  uint64_t term_ = 0;  // Of the last durable state.
  Announcement announcement_;
  uint64_t map_version_ = 0;
  uint32_t under_replicated_shard_count_ = 0;
  uint64_t map_revision_ = 1;  // Also counts changes of synced flags.

  std::string pause_reason_;
  StagePermits stage_permits_;
  base::TimePoint training_delay_end_time_;

  UsageMeter usage_meter_;
  uint64_t rejected_push_count_ = 0;
  base::TimePoint counter_time_;
  base::Duration clock_offset_;  // The executor's time less the running time, at the last tick.
  base::TimePoint heartbeat_time_;
  bool is_flush_scheduled_ = false;
  CallbackGuard guard_;
};

}  // namespace spotps::coordinator
