#include "coordinator/active_coordinator.h"

#include "coordinator/cluster/server_resources.h"
#include "coordinator/job/bottleneck.h"
#include "coordinator/job/job_phase.h"
#include "protocol/messaging.h"

namespace spotps::coordinator {
namespace {

// Such a server learns of its job's end from the log.
bool is_from_outdated_server(const protocol::JobState& state, const pb::Message& message) {
  return (message.has_server_hello() || message.has_server_report()) &&
         state.has_job_ended(message.job_id());
}

ValidationDispatcher::RowState get_row_state(const protocol::JobState& state, bool is_initial) {
  using enum ValidationDispatcher::RowState;
  if (!protocol::is_unfinished(state.get_phase())) return kLost;
  if (!is_initial) return state.get_phase() == pb::PHASE_SEALED ? kReadable : kPending;
  if (state.get_committed_unit_count() > 0) return kLost;
  return state.get_min_clock() == protocol::kLoadClock ? kPending : kReadable;
}

}  // namespace

ActiveCoordinator::ActiveCoordinator(CoordinatorContext& context, LogWriter& log,
                                     std::set<uint64_t> searching_server_nonces)
    : context_(context),
      log_(log),
      servers_(context, log, std::move(searching_server_nonces)),
      workers_(context, log),
      commits_(context, log, servers_, workers_),
      operators_(context, log,
                 {.get_status = [this](bool detailed) { return get_status(detailed); },
                  .drain_server =
                      [this](const std::string& name) { return replicas_->drain_server(name); }}),
      standbys_(context, log.get_durable_state().get_term().term()),
      connected_time_(context.get_running_time()) {}

void ActiveCoordinator::handle_message(net::ConnectionId connection, const pb::Message& message) {
  const protocol::JobState& state = log_.get_durable_state();
  if (is_submitter_request(message)) standbys_.record_submitter_contact();
  if (message.has_coordinator_ping()) {
    standbys_.handle_ping(connection, message.coordinator_ping());
  } else if (message.has_submit_request()) {
    operators_.handle_request(connection, message);
  } else if (check_job_id(state, message.job_id()).ok() ||
             is_from_outdated_server(state, message)) {
    dispatch_job_message(connection, message);
  } else {
    // A refusal is permanent, and a deposed coordinator may not know the job in force.
    log_.call_when_durable([this, connection, request = protocol::make_reply(message)] {
      const Status error = check_job_id(log_.get_durable_state(), request.job_id());
      if (error.ok()) return;
      pb::Message reply = protocol::make_refusal(request, error);
      reply.mutable_refusal()->set_is_job_exported(
          log_.get_durable_state().get_ended_job_phase(request.job_id()) == pb::PHASE_EXPORTED);
      protocol::send_message(context_.transport, connection, reply);
    });
  }
}

void ActiveCoordinator::dispatch_job_message(net::ConnectionId connection,
                                             const pb::Message& message) {
  switch (message.body_case()) {
    case pb::Message::kWorkerHello:
      return admit_worker(connection, message);
    case pb::Message::kWorkerReport:
      return workers_.handle_report(connection, message.worker_report());
    case pb::Message::kCommitRequest:
      if (protocol::get_attempt_term(message.commit_request().attempt_id()) >
          log_.get_durable_state().get_term().term()) {
        pb::Message reply = protocol::make_reply(message);
        reply.mutable_not_leader();
        return protocol::send_message(context_.transport, connection, reply);
      }
      return commits_.handle_commit(connection, message);
    case pb::Message::kServerHello:
      return servers_.handle_hello(connection, message);
    case pb::Message::kServerReport:
      return servers_.handle_report(connection, message.server_report());
    case pb::Message::kChunkRequest:
    case pb::Message::kValidationRequest:
      return dispatch_validation_message(connection, message);
    case pb::Message::kStatusRequest:
      if (const uint32_t delay_ms = message.status_request().training_delay_ms()) {
        workers_.delay_training(std::chrono::milliseconds(delay_ms));
      }
      [[fallthrough]];
    case pb::Message::kJobRequest:
    case pb::Message::kHistoryRequest:
    case pb::Message::kControlRequest:
    case pb::Message::kDrainServerRequest:
      return operators_.handle_request(connection, message);
    default:
      protocol::send_message(
          context_.transport, connection,
          protocol::make_refusal(message, make_error(ErrorCode::kInvalidArgument,
                                                     "{} is a coordinator and takes no message of "
                                                     "type {}",
                                                     context_.options.address,
                                                     static_cast<int>(message.body_case()))));
  }
}

void ActiveCoordinator::dispatch_validation_message(net::ConnectionId connection,
                                                    const pb::Message& message) {
  const bool is_initial = message.chunk_request().reads_initial_rows() ||
                          message.validation_request().reads_initial_rows();
  const ValidationDispatcher::RowState row_state =
      get_row_state(log_.get_durable_state(), is_initial);
  ValidationDispatcher& dispatcher = validations_[is_initial];
  const base::TimePoint now = context_.get_running_time();
  pb::Message reply = protocol::make_reply(message);
  if (message.has_chunk_request()) {
    *reply.mutable_chunk_reply() =
        dispatcher.handle_chunk_request(connection, message.chunk_request(), row_state, now);
  } else {
    *reply.mutable_validation_reply() =
        dispatcher.handle_validation_request(message.validation_request(), row_state, now);
  }
  protocol::send_message(context_.transport, connection, reply);
}

void ActiveCoordinator::admit_worker(net::ConnectionId connection, const pb::Message& message) {
  const pb::WorkerHello& hello = message.worker_hello();
  const Status error = replicas_->check_worker_limit();
  if (error.ok() || hello.is_loader() || workers_.has_session(hello.process_nonce())) {
    return workers_.handle_hello(connection, message);
  }
  protocol::send_message(context_.transport, connection, protocol::make_refusal(message, error));
}

void ActiveCoordinator::handle_close(net::ConnectionId connection) {
  workers_.handle_close(connection);
  servers_.handle_close(connection);
  standbys_.handle_close(connection);
  for (auto& [is_initial, dispatcher] : validations_) dispatcher.release_assignment(connection);
}

void ActiveCoordinator::handle_durable_state() {
  const protocol::JobState& state = log_.get_durable_state();
  if (!replicas_ || state.get_created_index() != created_index_) {
    created_index_ = state.get_created_index();
    replicas_ = std::make_unique<ReplicaManager>(context_, log_, servers_, workers_);
    rate_meter_ = {};
    events_ = {};
    validations_.clear();
  }
  // Servers come first: a worker's next pull waits until they have applied its commit.
  servers_.handle_durable_state();
  workers_.handle_durable_state();
  standbys_.set_term(state.get_term().term());
  if (!has_shard_map(log_.get_pending_state())) manage_replicas();
  update_events();
}

void ActiveCoordinator::tick() {
  servers_.tick();
  manage_replicas();
  workers_.tick();
  commits_.seal_complete_job();
  standbys_.tick();
  update_meters();
  update_events();
  max_worker_count_ = std::max(max_worker_count_, workers_.get_session_count());
  // In a mass join the workers that are still outside are queued, not cut off. A lost server is not
  // queued: this coordinator's own probe of it fails too.
  const bool is_admitting = workers_.get_session_count() > connected_worker_count_ &&
                            !standbys_.has_redirected_server(replicas_->list_awaited_servers());
  if (!is_isolated() || is_admitting) {
    connected_time_ = context_.get_running_time();
    connected_worker_count_ = workers_.get_session_count();
  }
}

void ActiveCoordinator::update_meters() {
  Scheduler* const scheduler = workers_.find_scheduler();
  if (scheduler == nullptr) return;
  rate_meter_.add_sample(log_.get_durable_state(), scheduler->get_attempt_time(/*unit_count=*/1),
                         context_.executor.now());
  const std::vector<ServerHealth>& servers = servers_.get_servers();
  for (protocol::ServerId server_id = 0; server_id < servers.size(); ++server_id) {
    const pb::ServerReport& report = servers[server_id].report;
    if (report.has_resources()) {
      scheduler->record_server_load(server_id, report.resources().busy_seconds());
    }
  }
}

pb::JobStatus ActiveCoordinator::make_cluster_status() const {
  pb::JobStatus status = make_job_status(log_.get_durable_state());
  replicas_->fill_status(status);
  if (status.phase() != pb::PHASE_SEALED) status.set_worker_count(workers_.count_trainers());
  const size_t coordinator_count = context_.options.coordinator_addresses.size();
  status.set_coordinator_count(coordinator_count);
  status.set_live_coordinator_count(
      std::min(standbys_.count_live_coordinators(), coordinator_count));
  return status;
}

void ActiveCoordinator::update_events() {
  const protocol::JobState& state = log_.get_durable_state();
  const base::TimePoint now = context_.executor.now();
  if (events_.needs_update(state.get_phase(), now)) {
    pb::JobStatus status = make_cluster_status();
    if (events_.is_worker_event_due(status, now)) {
      *status.mutable_workers() = get_status(/*detailed=*/true).workers();
    }
    events_.update(std::move(status), state.get_shard_map(), now);
  }
}

pb::JobStatus ActiveCoordinator::get_status(bool detailed) const {
  const protocol::JobState& state = log_.get_durable_state();
  const base::TimePoint now = context_.executor.now();
  pb::JobStatus status = make_cluster_status();
  standbys_.fill_status(status);
  if (!has_unfinished_job(state)) servers_.fill_idle_status(status);
  if (const Scheduler* scheduler = workers_.find_scheduler()) {
    scheduler->fill_status(detailed, status);
    if (const size_t count = workers_.get_stage_permits().get_waiting_count(); count > 0) {
      status.set_wait_reason(fmt::format(
          "the servers' memory and disk space delay {} computed updates; add servers", count));
    }
    workers_.get_usage_meter().fill_status(now, status);
    diagnose_bottleneck(scheduler->get_fleet_load(), replicas_->get_pause_reason(), status);
  }
  rate_meter_.fill_status(now, status);
  events_.fill_status(now, status);
  if (!replicas_->get_pause_reason().empty() && state.get_phase() == pb::PHASE_RUNNING) {
    status.set_wait_reason(replicas_->get_pause_reason());
  }
  if (std::string reason = replicas_->describe_recovery(); !reason.empty()) {
    status.set_wait_reason(std::move(reason));
  }
  if (std::string reason = replicas_->describe_lost_shards(); !reason.empty()) {
    status.set_wait_reason(std::move(reason));
  }
  if (const Status error = log_.check_progress(rpc::kReplyTimeout); !error.ok()) {
    const std::string start_error = context_.options.get_member_start_error();
    status.set_wait_reason(error.message() +
                           (start_error.empty() ? "" : "; etcd cannot start: " + start_error));
  }
  return status;
}

bool ActiveCoordinator::has_lost_workers_to_standby() const {
  const size_t departed_count = standbys_.get_departed_worker_count();
  if (departed_count == 0 || workers_.find_scheduler() == nullptr) return false;
  const size_t worker_count = workers_.count_reporting_workers();
  return 2 * worker_count < max_worker_count_ && departed_count > worker_count;
}

// One standby may itself be the cause, and suffices only if most servers' links are irregular too.
// A late log makes healthy servers look slow, so this coordinator must resign before it evicts
// them.
bool ActiveCoordinator::is_late_for_standbys() const {
  const ShareController& shares = replicas_->get_shares();
  if (!log_.is_job_open() || !shares.are_most_irregular()) {
    return standbys_.count_late_reports(rpc::kNodeTimeout) >=
           std::max<size_t>(standbys_.get_standby_count(), 2);
  }
  const bool is_urgent =
      standbys_.get_standby_count() >= 2 && shares.get_lost_time() >= rpc::kNodeTimeout / 2;
  return standbys_.count_late_reports(is_urgent ? rpc::kLateHeartbeatDelay : rpc::kNodeTimeout) > 0;
}

void ActiveCoordinator::close_sessions() {
  workers_.close_connections();
  servers_.close_connections();
}

void ActiveCoordinator::manage_replicas() {
  replicas_->tick();
  workers_.close_newest_sessions(replicas_->get_max_worker_count());
  workers_.set_pause_reason(replicas_->get_pause_reason());
  workers_.set_stage_budgets(list_stage_budgets(servers_.get_servers()),
                             replicas_->has_lasting_shortage());
}

// Missing peers alone prove nothing: they may be down. Either a standby hears them, or this
// coordinator hears no standby either.
bool ActiveCoordinator::is_isolated() const {
  if (!log_.is_job_open() || context_.options.coordinator_addresses.size() < 2) return false;
  // Workers leave at the seal, so their number counts only while units are scheduled.
  const size_t worker_count =
      workers_.find_scheduler() != nullptr ? workers_.get_session_count() : SIZE_MAX;
  if (standbys_.get_standby_count() == 0) {
    return replicas_->are_most_servers_missing() || !replicas_->list_awaited_servers().empty() ||
           worker_count == 0;
  }
  return has_lost_workers_to_standby() ||
         standbys_.has_redirected_server(replicas_->list_awaited_servers()) ||
         standbys_.is_standby_better_connected(
             std::ranges::count(servers_.get_servers(), Liveness::kLive, &ServerHealth::liveness),
             worker_count);
}

}  // namespace spotps::coordinator
