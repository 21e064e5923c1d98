#include "client/worker_reporter.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/text_format.h"
#include "protocol/messaging.h"
#include "protocol/worker_usage.h"
#include "rpc/timing.h"

namespace spotps::client {

WorkerReporter::WorkerReporter(std::string worker_name, base::Executor& executor,
                               CoordinatorLink& link, ServerChannels& channels,
                               const ShutdownState& shutdown, ReportFiller fill_report)
    : worker_name_(std::move(worker_name)),
      executor_(executor),
      link_(link),
      channels_(channels),
      shutdown_(shutdown),
      fill_report_(std::move(fill_report)) {}

void WorkerReporter::start(std::function<void(pb::WorkerUsage&)> take_usage) {
  take_usage_ = std::move(take_usage);
  last_report_time_ = executor_.now();
}

void WorkerReporter::add_release(protocol::AttemptId attempt_id) {
  next_report_.add_released_attempt_ids(attempt_id);
}

pb::WorkerReport::Failure& WorkerReporter::add_failure(protocol::UnitId unit, std::string reason,
                                                       pb::FailureKind kind) {
  pb::WorkerReport::Failure& failure = *next_report_.add_failures();
  failure.set_reason(protocol::sanitize_failure_reason(std::move(reason)));
  failure.set_kind(kind);
  if (!std::exchange(has_logged_failure_, true)) {
    spdlog::warn("unit (partition {}, clock {}) failed: {}", unit.partition, unit.clock,
                 base::escape_for_terminal(failure.reason()));
  }
  return failure;
}

void WorkerReporter::record_commit(std::optional<base::Duration> training_latency) {
  if (training_latency) protocol::add_latency(*training_latency, unreported_usage_);
  has_logged_failure_ = false;
  if (std::exchange(has_logged_exclusion_, false)) {
    spdlog::info("worker {} is no longer excluded", worker_name_);
  }
}

void WorkerReporter::log_exclusion(const std::string& reason) {
  if (std::exchange(has_logged_exclusion_, true)) return;
  spdlog::error(
      "worker {} is excluded until a retry succeeds, because other workers complete the units "
      "that it fails: {}",
      worker_name_, base::escape_for_terminal(reason));
}

void WorkerReporter::schedule_report() {
  if (std::exchange(is_report_scheduled_, true)) return;
  executor_.post([this] {
    is_report_scheduled_ = false;
    if (link_.is_welcomed()) send_report();
  });
}

void WorkerReporter::send_heartbeat_if_due(base::TimePoint next_tick_time) {
  if (next_tick_time - last_report_time_ > rpc::kWorkerHeartbeatInterval) send_report();
}

// Until the welcome arrives, the heartbeat is a repeated hello.
void WorkerReporter::send_report() {
  // A running coordinator then ends the session, and grants no more units that would never arrive.
  // A paused one counts no silence.
  if (link_.has_session_timed_out()) return;
  last_report_time_ = executor_.now();
  if (!link_.is_welcomed()) return link_.send_hello();
  pb::Message message;
  pb::WorkerReport& report = *message.mutable_worker_report();
  report.Swap(&next_report_);
  report.set_sequence(++report_sequence_);
  report.set_draining(shutdown_.is_draining());
  fill_report_(report, last_report_time_);
  report.set_map_version(channels_.get_shard_map().version());
  for (const protocol::ServerId server_id : channels_.list_unresponsive_servers()) {
    report.add_unresponsive_server_ids(server_id);
  }
  for (const protocol::ServerId server_id : channels_.list_late_servers()) {
    report.add_late_server_ids(server_id);
  }
  for (const protocol::ServerId server_id : channels_.list_unreachable_servers()) {
    report.add_unreachable_server_ids(server_id);
  }
  if (take_usage_ && (last_report_time_ >= next_usage_time_ || shutdown_.is_stopped())) {
    next_usage_time_ = last_report_time_ + rpc::kHeartbeatInterval;
    *report.mutable_usage() = std::exchange(unreported_usage_, {});
    take_usage_(*report.mutable_usage());
    channels_.take_usage(report);
  }
  link_.send(std::move(message));
}

}  // namespace spotps::client
