#include "coordinator/job/worker_sessions.h"

#include <algorithm>

#include "coordinator/job/job_phase.h"
#include "protocol/messaging.h"
#include "protocol/spec_version.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxAbortedAttemptsPerRecord = 4096;
constexpr size_t kMaxWorkerNameBytes = 256;

Status check_log_position(const pb::WorkerHello& hello, const protocol::JobState& state) {
  const pb::TermStarted& term = state.get_term();
  if (hello.log_index() <= state.get_log_index() &&
      (hello.term() < term.term() ||
       (hello.term() == term.term() && hello.term_nonce() == term.nonce()))) {
    return {};
  }
  return make_error(ErrorCode::kDataLoss,
                    "worker {} has seen term {} and log batch {}, which the log of {} batches in "
                    "etcd lacks: etcd was rolled back or replaced; start the worker again",
                    hello.name(), hello.term(), hello.log_index(), state.get_log_index());
}

std::string describe_pause(const JobPause& pause, const pb::JobSpec& spec,
                           const SchedulerOptions& options) {
  if (pause.has_error_message || !options.describe_unit_input) return pause.reason;
  const std::string input = options.describe_unit_input(spec, pause.unit);
  return input.empty() ? pause.reason : fmt::format("{}; the unit reads {}", pause.reason, input);
}

}  // namespace

WorkerSessions::WorkerSessions(CoordinatorContext& context, LogWriter& log)
    : context_(context),
      log_(log),
      counter_time_(context.get_running_time()),
      clock_offset_(context.executor.now() - counter_time_) {}

void WorkerSessions::close_connections() {
  for (const auto& [connection, session] : sessions_) context_.transport.close(connection);
}

void WorkerSessions::handle_hello(net::ConnectionId connection, const pb::Message& message) {
  const pb::WorkerHello& hello = message.worker_hello();
  if (hello.name().size() > kMaxWorkerNameBytes) {
    const Status error =
        make_error(ErrorCode::kInvalidArgument, "the worker name has {} bytes; expected at most {}",
                   hello.name().size(), kMaxWorkerNameBytes);
    return protocol::send_message(context_.transport, connection,
                                  protocol::make_refusal(message, error));
  }
  if (const Status error = check_log_position(hello, log_.get_durable_state()); !error.ok()) {
    // A deposed coordinator meets such workers too; its conditional write fails.
    return log_.call_when_durable(
        [this, connection, refusal = protocol::make_refusal(message, error)] {
          protocol::send_message(context_.transport, connection, refusal);
        });
  }
  // Such a hello may have waited through a pause of this process, and its sender may have closed
  // the connection since. If the session's connection is broken, heartbeat_timeout ends it.
  if (hello.has_silent_session() && !sessions_.contains(connection) &&
      has_scheduled_session(hello.process_nonce())) {
    return context_.transport.close(connection);
  }
  const auto [entry, is_new] = sessions_.try_emplace(connection);
  Session& session = entry->second;
  if (is_new) {
    const auto previous = connections_by_nonce_.find(hello.process_nonce());
    if (previous != connections_by_nonce_.end()) close_session(previous->second);
    connections_by_nonce_[hello.process_nonce()] = connection;
    session.hello = hello;
    session.job_id = message.job_id();
    // A deposed coordinator would admit a new worker into a job that has ended.
    if (session.job_id == 0) log_.call_when_durable([=, this] { confirm_session(connection); });
  }
  welcome_worker(connection, session);
}

void WorkerSessions::confirm_session(net::ConnectionId connection) {
  const auto entry = sessions_.find(connection);
  if (entry == sessions_.end()) return;
  entry->second.may_join = true;
  welcome_worker(connection, entry->second);
}

void WorkerSessions::handle_report(net::ConnectionId connection, const pb::WorkerReport& report) {
  const auto entry = sessions_.find(connection);
  if (entry == sessions_.end() || entry->second.worker_id == 0 || !scheduler_) return;
  Session& session = entry->second;
  scheduler_->handle_report(session.worker_id, report, context_.get_running_time());
  schedule_flush();
  if (report.sequence() < session.report_sequence) return;
  for (const pb::WorkerReport::Attempt& attempt : report.attempts()) {
    stage_permits_.handle_report(attempt, report.unresponsive_server_ids(),
                                 context_.get_running_time());
  }
  usage_meter_.add_report(session.worker_id, report,
                          log_.get_durable_state().get_shard_map().servers_size(),
                          context_.executor.now());
  session.report_sequence = report.sequence();
  session.report_time = context_.get_running_time();
  session.failure_report = {
      .is_busy = !report.attempts().empty() || !report.unresponsive_server_ids().empty(),
      .late_server_ids = {report.late_server_ids().begin(), report.late_server_ids().end()},
      .unreachable_server_ids = {report.unreachable_server_ids().begin(),
                                 report.unreachable_server_ids().end()}};
  if (report.map_version() < map_version_) session.map_revision = 0;
}

void WorkerSessions::handle_close(net::ConnectionId connection) {
  const auto entry = sessions_.find(connection);
  if (entry == sessions_.end()) return;
  const Session& session = entry->second;
  if (scheduler_) scheduler_->remove_worker(session.worker_id, context_.get_running_time());
  connections_by_worker_.erase(session.worker_id);
  connections_by_nonce_.erase(session.hello.process_nonce());
  sessions_.erase(entry);
  schedule_flush();
}

void WorkerSessions::handle_durable_state() {
  const protocol::JobState& state = log_.get_durable_state();
  if (state.get_created_index() != created_index_) start_job();
  // A pause starts a term, and its resume may be in the same batch.
  const bool has_new_term =
      std::exchange(term_, state.get_term().term()) != state.get_term().term();
  if (!log_.is_job_running() || has_new_term) scheduler_.reset();
  update_shard_map();
  if (scheduler_) {
    scheduler_->handle_durable_state(state, context_.get_running_time());
    // A resume can change the spec.
    if (state.get_pause_change_index() != pause_change_index_) {
      for (auto& [connection, session] : sessions_) welcome_worker(connection, session);
    }
  } else if (has_shard_map(state) && log_.is_job_running() &&
             !protocol::needs_conversion(state.get_spec())) {
    start_scheduler();
  }
  pause_change_index_ = state.get_pause_change_index();
  schedule_flush();
}

void WorkerSessions::start_scheduler() {
  scheduler_ = std::make_unique<Scheduler>(log_.get_durable_state(), context_.options.scheduler,
                                           context_.get_running_time());
  for (auto& [connection, session] : sessions_) {
    // A worker from before a pause is new to this scheduler.
    connections_by_worker_.erase(std::exchange(session.worker_id, 0));
    welcome_worker(connection, session);
  }
}

void WorkerSessions::tick() {
  const base::TimePoint now = context_.get_running_time();
  const base::Duration previous_offset =
      std::exchange(clock_offset_, context_.executor.now() - now);
  if (scheduler_) {
    scheduler_->count_skipped_time(clock_offset_ - previous_offset);
    scheduler_->tick(now);
  }
  flush_effects();
  if (context_.get_time_since(counter_time_) >= context_.options.counter_interval ||
      (scheduler_ && scheduler_->has_unlogged_assignments())) {
    log_counters();
  }
  if (context_.get_time_since(heartbeat_time_) >= rpc::kHeartbeatInterval) {
    send_heartbeats(rpc::kWorkerHeartbeatInterval - rpc::kHeartbeatInterval);
  }
}

void WorkerSessions::delay_training(base::Duration duration) {
  training_delay_end_time_ = context_.get_running_time() + duration;
  schedule_flush();
}

void WorkerSessions::flush_effects() {
  // Posted after a batch's commit replies, so a worker has its outcomes before it learns the end.
  if (const Announcement announcement = get_announcement(); announcement != announcement_) {
    announcement_ = announcement;
    send_heartbeats(base::Duration::zero());
  }
  if (!log_.is_job_running()) scheduler_.reset();
  if (!scheduler_) {
    stage_permits_.clear_attempts();
    return;
  }
  const bool is_training_delayed = context_.get_running_time() < training_delay_end_time_ &&
                                   log_.get_durable_state().get_min_clock() == 0 &&
                                   log_.get_pending_state().get_committed_unit_count() == 0;
  scheduler_->set_pause_reason(is_training_delayed && pause_reason_.empty()
                                   ? "the submitter is reading the initial model for the validation"
                                   : pause_reason_);
  SchedulerEffects effects = scheduler_->take_effects(context_.get_running_time());
  add_stage_permits(effects);
  for (std::span<const protocol::AttemptId> rest = effects.aborted_attempt_ids; !rest.empty();) {
    const auto part = rest.first(std::min(rest.size(), kMaxAbortedAttemptsPerRecord));
    pb::LogRecord record;
    record.mutable_attempts_aborted()->mutable_attempt_ids()->Add(part.begin(), part.end());
    log_.append(std::move(record));
    rest = rest.subspan(part.size());
  }
  for (auto& [worker_id, update] : effects.updates) {
    const auto entry = connections_by_worker_.find(worker_id);
    if (entry == connections_by_worker_.end()) continue;
    send_update(entry->second, sessions_.at(entry->second), std::move(update));
  }
  for (const WorkerId worker_id : effects.timed_out_worker_ids) {
    const auto entry = connections_by_worker_.find(worker_id);
    if (entry != connections_by_worker_.end()) close_session(entry->second);
  }
  if (effects.job_pause) {
    log_counters();
    log_.pause_job(describe_pause(*effects.job_pause, log_.get_durable_state().get_spec(),
                                  context_.options.scheduler));
  }
}

void WorkerSessions::add_stage_permits(SchedulerEffects& effects) {
  stage_permits_.end_attempts(
      [this](protocol::AttemptId attempt_id) { return !scheduler_->find_lease(attempt_id); },
      log_.get_durable_state().get_log_index());
  for (const protocol::AttemptId id : stage_permits_.take_permits()) {
    effects.updates[scheduler_->find_lease(id)->worker_id].add_permitted_attempt_ids(id);
  }
}

void WorkerSessions::set_stage_budgets(std::vector<std::optional<ReportedBudget>> budgets,
                                       bool is_shortage_lasting) {
  stage_permits_.set_budgets(std::move(budgets));
  if (scheduler_ && is_shortage_lasting && stage_permits_.has_waiting_stage())
    scheduler_->revoke_newer_pushes(context_.get_running_time());
}

void WorkerSessions::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  context_.executor.post(guard_.wrap([this] {
    is_flush_scheduled_ = false;
    flush_effects();
  }));
}

void WorkerSessions::stop_scheduler() {
  flush_effects();
  log_counters();
  scheduler_.reset();
}

size_t WorkerSessions::count_trainers() const {
  return std::ranges::count_if(sessions_,
                               [](const auto& entry) { return !entry.second.hello.is_loader(); });
}

size_t WorkerSessions::count_reporting_workers() const {
  return std::ranges::count_if(
      sessions_, [this](const auto& entry) { return has_recent_report(entry.second); });
}

void WorkerSessions::close_newest_sessions(size_t max_session_count) {
  std::vector<net::ConnectionId> connections;
  auto entry = sessions_.rbegin();
  for (size_t count = sessions_.size(); count > max_session_count; --count, ++entry) {
    if (!entry->second.hello.is_loader()) connections.push_back(entry->first);
  }
  for (const net::ConnectionId connection : connections) close_session(connection);
}

std::vector<ServerFailureReport> WorkerSessions::collect_server_failure_reports() const {
  std::vector<ServerFailureReport> reports;
  for (const auto& [connection, session] : sessions_) {
    if (has_recent_report(session)) reports.push_back(session.failure_report);
  }
  return reports;
}

bool WorkerSessions::has_recent_report(const Session& session) const {
  return context_.get_time_since(session.report_time) <=
         rpc::get_failure_timeout(rpc::kWorkerHeartbeatInterval) / 2;
}

bool WorkerSessions::has_scheduled_session(uint64_t process_nonce) const {
  const auto entry = connections_by_nonce_.find(process_nonce);
  return scheduler_ && entry != connections_by_nonce_.end() &&
         sessions_.at(entry->second).worker_id != 0;
}

// Closes the sessions of the previous job's workers, whose next hello is refused.
void WorkerSessions::start_job() {
  created_index_ = log_.get_durable_state().get_created_index();
  scheduler_.reset();
  rejected_push_count_ = 0;
  usage_meter_ = {};
  std::vector<net::ConnectionId> previous_connections;
  for (const auto& [connection, session] : sessions_) {
    if (session.job_id != 0) previous_connections.push_back(connection);
  }
  for (const net::ConnectionId connection : previous_connections) close_session(connection);
}

// A new version is sent at once, because commits depend on it. Synced flags only guide reads, and
// travel with the next update.
void WorkerSessions::update_shard_map() {
  const protocol::JobState& state = log_.get_durable_state();
  const bool has_new_version = map_version_ != state.get_shard_map().version();
  if (!has_new_version && under_replicated_shard_count_ == 0) return;
  const uint32_t shard_count = state.count_under_replicated_shards();
  if (!has_new_version && shard_count == under_replicated_shard_count_) return;
  map_version_ = state.get_shard_map().version();
  under_replicated_shard_count_ = shard_count;
  ++map_revision_;
  if (!has_new_version) return;
  for (auto& [connection, session] : sessions_) {
    if (session.worker_id != 0) send_update(connection, session, {});
  }
}

void WorkerSessions::welcome_worker(net::ConnectionId connection, Session& session) {
  const protocol::JobState& state = log_.get_durable_state();
  // A new worker waits while the job is paused or unconverted, and after its end for the next job.
  const bool may_join =
      session.may_join && !protocol::needs_conversion(state.get_spec()) &&
      (state.get_phase() == pb::PHASE_RUNNING || state.get_phase() == pb::PHASE_SEALED);
  if (has_shard_map(state) && (may_join || session.job_id != 0)) {
    const bool is_new = session.worker_id == 0;
    if (is_new) {
      session.worker_id = ++last_worker_id_;
      session.report_time = context_.get_running_time();
      connections_by_worker_[session.worker_id] = connection;
    }
    session.job_id = state.get_spec().job_id();
    session.map_revision = map_revision_;
    pb::Message message;
    message.set_job_id(session.job_id);
    auto& welcome = *message.mutable_worker_welcome();
    welcome.set_term(state.get_term().term());
    welcome.set_term_nonce(state.get_term().nonce());
    welcome.set_worker_id(session.worker_id);
    *welcome.mutable_spec() = state.get_spec();
    *welcome.mutable_shard_map() = state.get_shard_map();
    protocol::send_message(context_.transport, connection, message);
    if (is_new && scheduler_) {
      scheduler_->add_worker(session.worker_id, session.hello, context_.get_running_time());
      schedule_flush();
    }
  }
  send_update(connection, session, {});
}

void WorkerSessions::send_update(net::ConnectionId connection, Session& session,
                                 pb::WorkerUpdate update) {
  const protocol::JobState& state = log_.get_durable_state();
  if (session.job_id != 0) {
    update.set_phase(state.get_phase());
    update.set_failure_reason(state.get_failure_reason());
    update.set_min_clock(state.get_min_clock());
    update.set_log_index(state.get_log_index());
    update.set_max_unannounced_stage_bytes(stage_permits_.get_max_unannounced_bytes(
        std::max(sessions_.size(), scheduler_ ? scheduler_->count_units_in_flight() : 0)));
  }
  if (session.worker_id != 0 && session.map_revision != map_revision_) {
    *update.mutable_shard_map() = state.get_shard_map();
    session.map_revision = map_revision_;
  }
  session.update_time = context_.get_running_time();
  pb::Message message;
  message.set_job_id(session.job_id);
  *message.mutable_worker_update() = std::move(update);
  protocol::send_message(context_.transport, connection, message);
}

void WorkerSessions::send_heartbeats(base::Duration interval) {
  const base::TimePoint now = context_.get_running_time();
  heartbeat_time_ = now;
  std::vector<net::ConnectionId> blocked_connections;
  for (auto& [connection, session] : sessions_) {
    if (context_.transport.get_queued_bytes(connection) > context_.options.max_queued_bytes) {
      blocked_connections.push_back(connection);
    } else if (now - session.update_time >= interval) {
      send_update(connection, session, {});
    }
  }
  for (const net::ConnectionId connection : blocked_connections) close_session(connection);
}

void WorkerSessions::close_session(net::ConnectionId connection) {
  context_.transport.close(connection);
  handle_close(connection);
}

void WorkerSessions::log_counters() {
  counter_time_ = context_.get_running_time();
  if (!log_.is_job_open() || (!scheduler_ && rejected_push_count_ == 0)) return;
  pb::LogRecord record;
  auto& counters = *record.mutable_counters_added();
  if (scheduler_) counters = scheduler_->take_counters(context_.get_running_time());
  usage_meter_.take_counters(counters);
  counters.set_rejected_push_count(std::exchange(rejected_push_count_, 0));
  log_.append(std::move(record));
}

WorkerSessions::Announcement WorkerSessions::get_announcement() const {
  const protocol::JobState& state = log_.get_durable_state();
  return {.phase = state.get_phase(), .is_loading = state.get_min_clock() == protocol::kLoadClock};
}

}  // namespace spotps::coordinator
