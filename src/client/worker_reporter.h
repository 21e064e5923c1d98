#pragma once

#include <functional>
#include <optional>
#include <string>

#include "client/coordinator_link.h"
#include "client/server_channels.h"
#include "client/shutdown_state.h"

namespace spotps::client {

// Builds and sends a worker's reports, which are also its heartbeats, and logs its failures.
class WorkerReporter {
 public:
  // Adds the worker's input and attempts to a report that is sent at the given time.
  using ReportFiller = std::function<void(pb::WorkerReport&, base::TimePoint)>;

  WorkerReporter(std::string worker_name, base::Executor& executor, CoordinatorLink& link,
                 ServerChannels& channels, const ShutdownState& shutdown, ReportFiller fill_report);

  // take_usage is optional.
  void start(std::function<void(pb::WorkerUsage&)> take_usage);

  // These three add to the next report, and do not schedule it.
  void add_release(protocol::AttemptId attempt_id);
  pb::WorkerReport::Failure& add_failure(protocol::UnitId unit, std::string reason,
                                         pb::FailureKind kind);
  void record_commit(std::optional<base::Duration> training_latency);

  void log_exclusion(const std::string& reason);

  // Sends one report in a later task, however often it is called until then.
  void schedule_report();
  // Sends a report if one would be overdue at next_tick_time.
  void send_heartbeat_if_due(base::TimePoint next_tick_time);
  void send_report();

 private:
  const std::string worker_name_;
  base::Executor& executor_;
  CoordinatorLink& link_;
  ServerChannels& channels_;
  const ShutdownState& shutdown_;
  const ReportFiller fill_report_;
  std::function<void(pb::WorkerUsage&)> take_usage_;

  pb::WorkerReport next_report_;      // Collects releases and failures.
  pb::WorkerUsage unreported_usage_;  // Only the latencies.
  uint64_t report_sequence_ = 0;
  bool is_report_scheduled_ = false;
  base::TimePoint last_report_time_;
  base::TimePoint next_usage_time_;
  // Each is logged once between two commits.
  bool has_logged_failure_ = false;
  bool has_logged_exclusion_ = false;
};

}  // namespace spotps::client
