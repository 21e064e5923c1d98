#include "client/worker_session.h"

#include <utility>

#include "protocol/messaging.h"
#include "rpc/timing.h"

namespace spotps::client {
namespace {

constexpr base::Duration kTickInterval = rpc::kWorkerHeartbeatInterval / 2;

}  // namespace

WorkerSession::WorkerSession(WorkerSessionOptions options, base::Executor& executor,
                             net::Transport& transport)
    : options_(std::move(options)),
      executor_(executor),
      transport_(transport),
      clock_(executor, kTickInterval),
      link_(options_, executor, clock_, transport, *this),
      channels_(options_, executor, clock_, transport),
      reporter_(options_.name, executor, link_, channels_, shutdown_,
                std::bind_front(&WorkerSession::fill_report, this)),
      attempts_(options_, executor, link_, channels_, input_, reporter_, shutdown_, spec_) {}

void WorkerSession::start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  reporter_.start(callbacks_.take_usage);
  attempts_.start({.on_granted = callbacks_.on_granted,
                   .on_push_phase = callbacks_.on_push_phase,
                   .on_event = callbacks_.on_attempt_event,
                   .get_compute_cpu_time = callbacks_.get_compute_cpu_time,
                   .on_removed = [this] { stop_if_finished(); }});
  transport_.set_handler(this);
  link_.start();
  last_tick_time_ = executor_.now();
  executor_.post_after(kTickInterval, [this] { run_tick(); });
}

void WorkerSession::start_input(InputCallbacks callbacks) {
  if (shutdown_.is_draining() || shutdown_.is_stopped()) return;
  input_.start(std::move(callbacks));
  reporter_.schedule_report();
}

void WorkerSession::stop_input() {
  input_.stop();
  reporter_.schedule_report();
}

void WorkerSession::add_ready_run(protocol::UnitRange units, PreparedRun prepared) {
  input_.add_ready_run(units, std::move(prepared));
  reporter_.schedule_report();
}

void WorkerSession::fail_read(protocol::UnitIndex index, std::string reason, pb::FailureKind kind) {
  if (!input_.fail_read(index)) return;
  reporter_.add_failure(protocol::UnitNumbering(spec_).get_unit(index), std::move(reason), kind)
      .set_unit_index(index);
  reporter_.schedule_report();
}

void WorkerSession::release_units(protocol::UnitRange units) {
  input_.release_units(units);
  reporter_.schedule_report();
}

void WorkerSession::set_can_load(bool can_load) {
  can_load_ = can_load;
  reporter_.schedule_report();
}

void WorkerSession::drain() {
  if (!shutdown_.start_drain()) return;
  stop_input();
  attempts_.release_queued_attempts();
  stop_if_finished();
}

void WorkerSession::stop(const Status& status) {
  if (!shutdown_.mark_stopped()) return;
  attempts_.abort_all_attempts(status);
  reporter_.send_report();
  channels_.stop();
  link_.stop();
  if (callbacks_.on_ended) executor_.post(std::bind_front(callbacks_.on_ended, status));
}

void WorkerSession::handle_frame(net::ConnectionId connection, net::PeerRole role,
                                 net::Frame frame) {
  const Result<pb::Message> message = protocol::decode_message(frame, role);
  if (!message.ok()) {
    transport_.close(connection);
    return handle_close(connection, message.status());
  }
  if (link_.owns_connection(connection)) return link_.handle_message(connection, *message);
  channels_.handle_message(connection, *message, std::move(frame.payload));
}

void WorkerSession::handle_close(net::ConnectionId connection, const Status& reason) {
  if (link_.owns_connection(connection)) return link_.handle_close(connection, reason);
  channels_.handle_close(connection, reason);
}

void WorkerSession::handle_coordinator_message(const pb::Message& message) {
  if (is_coordinator_silent_) reporter_.schedule_report();
  if (message.has_worker_welcome()) {
    handle_welcome(message.worker_welcome());
  } else if (message.has_worker_update()) {
    handle_update(message.worker_update());
  } else if (message.has_commit_reply()) {
    attempts_.get_push_tracker().handle_commit_reply(message.request_id(), message.commit_reply());
  }
}

void WorkerSession::handle_welcome(const pb::WorkerWelcome& welcome) {
  if (spec_.job_id() == 0) {
    spec_ = welcome.spec();
    attempts_.handle_spec();
    if (callbacks_.on_joined) executor_.post(callbacks_.on_joined);
  } else if (welcome.spec().workload() != spec_.workload() && !shutdown_.is_draining() &&
             !options_.is_loader) {
    return stop({ErrorCode::kAborted,
                 "the job was resumed with a new URL or --max-bad-rows; start the worker again"});
  }
  channels_.set_term_nonce(welcome.term_nonce());
  update_shard_map(welcome.shard_map());
  attempts_.get_push_tracker().repeat_commits(base::Duration(0));
  const std::pair session_id(welcome.term_nonce(), welcome.worker_id());
  if (std::exchange(session_id_, session_id) != session_id) input_.reset_sequence();
  if (shutdown_.is_draining() || can_load_ || spec_.scheduling().prepares_runs())
    reporter_.schedule_report();
}

void WorkerSession::handle_update(const pb::WorkerUpdate& update) {
  if (link_.is_welcomed()) {
    if (update.has_shard_map()) update_shard_map(update.shard_map());
    if (update.probes_servers()) channels_.probe_idle_servers();
    attempts_.accept_permits(update);
    attempts_.accept_grants(update);
    if (input_.handle_update(update, clock_.now())) reporter_.schedule_report();
    attempts_.apply_revocations(update);
  }
  if (!update.exclusion_reason().empty()) reporter_.log_exclusion(update.exclusion_reason());
  handle_job_phase(update);
}

void WorkerSession::handle_job_phase(const pb::WorkerUpdate& update) {
  if (update.phase() == pb::PHASE_FAILED) {
    return stop(
        make_error(ErrorCode::kFailedPrecondition, "the job failed: {}", update.failure_reason()));
  }
  if (update.phase() == pb::PHASE_PAUSED) {
    return stop(make_error(ErrorCode::kFailedPrecondition, "the job is paused: {}",
                           update.failure_reason()));
  }
  if (update.phase() == pb::PHASE_CANCELLED) {
    return stop({ErrorCode::kFailedPrecondition, update.failure_reason()});
  }
  const bool is_load_complete = options_.is_loader && link_.is_welcomed() &&
                                update.phase() == pb::PHASE_RUNNING && update.min_clock() >= 0;
  const bool is_training_complete =
      update.phase() == pb::PHASE_SEALED || update.phase() == pb::PHASE_EXPORTED;
  if (!is_load_complete && !is_training_complete) return;
  // Until the export ends, the servers still answer the pulls of attempts that have lost.
  shutdown_.start_linger(executor_.now());
  input_.stop();
  attempts_.revoke_all_attempts();
  if (update.phase() == pb::PHASE_EXPORTED && !attempts_.get_push_tracker().has_pushes())
    return stop({});
  stop_if_finished();
}

void WorkerSession::update_shard_map(const pb::ShardMap& map) {
  const bool is_first_map = channels_.get_shard_map().shards().empty();
  channels_.update_shard_map(spec_.job_id(), map);
  // The connections, which can take seconds, then open during the first read and not in an attempt.
  if (is_first_map && spec_.scheduling().prepares_runs()) channels_.probe_idle_servers();
  attempts_.get_push_tracker().handle_map_change();
}

void WorkerSession::run_tick() {
  if (shutdown_.is_stopped()) return;
  executor_.post_after(kTickInterval, [this] { run_tick(); });
  const base::TimePoint now = executor_.now();
  const base::Duration gap = now - std::exchange(last_tick_time_, now);
  clock_.tick();
  if (shutdown_.has_timed_out(now, attempts_.find_oldest_wait_start(),
                              link_.get_silence_duration())) {
    return stop({});
  }
  // A server on a silent coordinator's machine is probably silent too, and the next coordinator
  // should hear of it from the start, also from a worker without attempts.
  const bool is_silent = link_.is_coordinator_suspected();
  if (!std::exchange(is_coordinator_silent_, is_silent) && is_silent)
    channels_.probe_idle_servers();
  if (gap > rpc::get_failure_timeout(rpc::kWorkerHeartbeatInterval))
    attempts_.deduct_suspended_time(now, gap);
  attempts_.update_activity(now);
  channels_.check_timeouts();
  if (link_.is_awaiting_admission()) channels_.close_idle_connections();
  attempts_.get_push_tracker().repeat_commits(rpc::kNodeTimeout);
  reporter_.send_heartbeat_if_due(now + kTickInterval);
  link_.check_timeouts();
}

void WorkerSession::fill_report(pb::WorkerReport& report, base::TimePoint now) {
  report.set_can_load(can_load_);
  input_.fill_report(report, clock_.now());
  attempts_.fill_report(report, now);
}

// Stops in a task of its own, because the callers are in the middle of changing attempts.
void WorkerSession::stop_if_finished() {
  if (!shutdown_.accepts_grants() && attempts_.empty()) {
    executor_.post([this] { stop({}); });
  }
}

}  // namespace spotps::client
