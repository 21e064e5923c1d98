#include "coordinator/job/operator_service.h"

#include <spdlog/spdlog.h>

#include "coordinator/job/job_phase.h"
#include "coordinator/job/job_validation.h"
#include "coordinator/log/history.h"
#include "protocol/messaging.h"
#include "protocol/restored_job.h"
#include "protocol/spec_version.h"

namespace spotps::coordinator {

void OperatorService::handle_request(net::ConnectionId connection, const pb::Message& request) {
  if (request.has_status_request()) {
    auto send_status = [this, connection, reply = protocol::make_reply(request),
                        is_detailed = request.status_request().detailed()]() mutable {
      *reply.mutable_status_reply() = callbacks_.get_status(is_detailed);
      queue_.fill_status(context_.get_running_time(), *reply.mutable_status_reply());
      send_reply(connection, reply);
    };
    // While etcd is unavailable a plain status is still sent, and says so.
    if (request.status_request().requires_leadership() ||
        (log_.may_have_missed_takeover() && log_.check_progress(rpc::kReplyTimeout).ok())) {
      return log_.call_when_durable(std::move(send_status));
    }
    send_status();
  } else if (request.has_submit_request()) {
    submit_job(connection, request);
  } else if (request.job_request().has_queued_job()) {
    answer_queued_job(connection, request);
  } else if (request.has_history_request()) {
    send_history(connection, request);
  } else if (request.has_control_request()) {
    reply_when_durable(connection, request,
                       control_job(request.job_id(), request.control_request()));
  } else if (request.has_drain_server_request()) {
    reply_when_durable(connection, request,
                       log_.is_job_open()
                           ? callbacks_.drain_server(request.drain_server_request().name())
                           : make_error(ErrorCode::kFailedPrecondition, "no job is running"));
  } else {
    reply_when_durable(connection, request, {});
  }
}

void OperatorService::submit_job(net::ConnectionId connection, const pb::Message& request) {
  pb::JobSpec spec = request.submit_request().spec();
  spec.set_format_version(protocol::kJobSpecFormatVersion);  // As the protocol version implies.
  if (const Status error = validate_job_spec(spec); !error.ok()) {
    return send_reply(connection, protocol::make_refusal(request, error));
  }
  const protocol::JobState& pending_state = log_.get_pending_state();
  const bool is_plan_current =
      !spec.has_previous_job_id() || spec.previous_job_id() == pending_state.get_spec().job_id();
  const bool replaces_job = spec.has_previous_job_id() && log_.is_job_open() &&
                            protocol::is_successor_of(spec, spec.previous_job_id());
  spec.clear_previous_job_id();
  // A repeated request learns its job's outcome, and does not run the job again.
  if (is_plan_current && (replaces_job || !has_unfinished_job(pending_state)) &&
      !pending_state.has_job_ended(spec.job_id())) {
    if (!replaces_job && has_unfinished_job(log_.get_durable_state())) {
      return log_.call_when_durable([=, this] { submit_job(connection, request); });
    }
    Status error = validate_history_size(spec);
    if (error.ok()) error = log_.create_job(spec);
    if (!error.ok()) return send_reply(connection, protocol::make_refusal(request, error));
    spdlog::info("job {} starts: model {}, {} partitions, {} clocks", spec.job_id(), spec.model(),
                 spec.partition_count(), spec.clock_count());
  }
  reply_when_durable(connection, request, {});
}

void OperatorService::answer_queued_job(net::ConnectionId connection, const pb::Message& request) {
  const pb::QueuedJob& job = request.job_request().queued_job();
  pb::Message reply = protocol::make_reply(request);
  reply.mutable_job_reply()->set_queue_position(queue_.renew_job(job, context_.get_running_time()));
  if (request.job_request().leaves_queue()) queue_.remove_job(job.ticket());
  send_reply(connection, reply);
}

Status OperatorService::control_job(uint64_t job_id, const pb::ControlRequest& request) {
  if (job_id == 0) return {ErrorCode::kInvalidArgument, "the control request names no job ID"};
  const bool is_outdated = request.log_index() != 0 &&
                           request.log_index() < log_.get_pending_state().get_pause_change_index();
  if (!log_.is_job_open() || is_outdated) return {};
  switch (request.action()) {
    case pb::ControlRequest::PAUSE:
      log_.pause_job(request.reason());
      return {};
    case pb::ControlRequest::RESUME:
      return resume_job(request);
    case pb::ControlRequest::SEAL:
      if (request.reason().empty() || !has_shard_map(log_.get_pending_state())) {
        return {ErrorCode::kFailedPrecondition, "an early seal requires a reason and a shard map"};
      }
      log_.seal_job(request.reason());
      return {};
    case pb::ControlRequest::START_PUBLISHING:
      start_publishing();
      return {};
    case pb::ControlRequest::START_SNAPSHOT:
      return start_snapshot(request.snapshot());
    case pb::ControlRequest::MARK_EXPORTED:
    case pb::ControlRequest::FAIL:
    case pb::ControlRequest::CANCEL:
      return end_job(request);
    default:
      return make_error(ErrorCode::kInvalidArgument, "control action {} is unknown",
                        static_cast<int>(request.action()));
  }
}

Status OperatorService::resume_job(const pb::ControlRequest& request) {
  pb::LogRecord record;
  pb::JobResumed& resumed = *record.mutable_job_resumed();
  if (request.has_spec()) {
    RETURN_IF_ERROR(validate_job_spec(request.spec()));
    RETURN_IF_ERROR(log_.check_size("the job specification", request.spec().ByteSizeLong()));
    *resumed.mutable_spec() = request.spec();
  }
  const protocol::JobState& state = log_.get_pending_state();
  spdlog::info("job {} resumes", state.get_spec().job_id());
  const std::string pause_reason = state.get_failure_reason();
  const pb::JobStatus status = callbacks_.get_status(/*detailed=*/false);
  log_.append(std::move(record));
  // A server that has paused the job and exited, as after a rollback, cannot repeat its report.
  for (const pb::ServerStatus& server : status.servers()) {
    if (pause_reason.empty() || server.state() != "lost" || server.last_error() != pause_reason)
      continue;
    if (!has_shard_map(log_.get_durable_state()) || status.under_replicated_shard_count() > 0) {
      log_.pause_job(pause_reason);
    } else {
      // Its files may have later commits. The next resume, with this other reason, is the
      // operator's consent to their loss.
      log_.pause_job(fmt::format(
          "the files of server {} do not match the log, but the job can continue without that "
          "server. Resuming discards the commits that the log lacks",
          server.name()));
    }
  }
  if (const Status error = check_bad_row_count(state); !error.ok()) log_.pause_job(error.message());
  return {};
}

Status OperatorService::start_snapshot(const pb::SnapshotStarted& snapshot) {
  const protocol::JobState& state = log_.get_pending_state();
  if (!log_.is_job_running() || !has_shard_map(state) ||
      state.get_min_clock() == protocol::kLoadClock ||
      state.get_latest_snapshot().request().snapshot_id() == snapshot.snapshot_id()) {
    return {};
  }
  const pb::ShardMap& map = state.get_shard_map();
  if (snapshot.server_ids_size() != map.shards_size() ||
      std::cmp_greater_equal(std::ranges::max(snapshot.server_ids()), map.servers_size())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a snapshot must name one of {} servers for each of {} shards",
                      map.servers_size(), map.shards_size());
  }
  pb::LogRecord record;
  *record.mutable_snapshot_started() = snapshot;
  record.mutable_snapshot_started()->DiscardUnknownFields();  // Bounds the record's size.
  log_.append(std::move(record));
  return {};
}

void OperatorService::start_publishing() {
  const protocol::JobState& state = log_.get_pending_state();
  if (state.get_phase() != pb::PHASE_SEALED || state.is_publishing()) return;
  pb::LogRecord record;
  record.mutable_publishing_started();
  log_.append(std::move(record));
}

Status OperatorService::end_job(const pb::ControlRequest& request) {
  const protocol::JobState& state = log_.get_durable_state();
  pb::LogRecord record;
  if (request.action() == pb::ControlRequest::CANCEL) {
    record.mutable_job_cancelled();
  } else if (state.get_sealed_index() == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the job is not sealed: min_clock is {} of {} clocks", state.get_min_clock(),
                      state.get_spec().clock_count());
  } else if (request.action() == pb::ControlRequest::FAIL) {
    record.mutable_job_failed()->set_reason(protocol::sanitize_failure_reason(request.reason()));
  } else {
    record.mutable_model_exported();
  }
  spdlog::info("job {} ends: {}", state.get_spec().job_id(), record.ShortDebugString());
  log_.end_job(std::move(record));
  return {};
}

// A page token is a unit index, so it stays valid across truncations and failovers.
void OperatorService::send_history(net::ConnectionId connection, const pb::Message& request) {
  const LogCache& cache = log_.get_cache();
  const uint64_t unit_index =
      std::clamp(request.history_request().page_token(),
                 protocol::count_restored_units(cache.get_state().get_spec()),
                 cache.get_state().get_committed_unit_count());
  if (unit_index >= cache.get_base_state().get_committed_unit_count()) {
    const protocol::LogIndex last_index = find_page_end(cache, context_.options.log, unit_index);
    return send_history_page(connection, protocol::make_reply(request), unit_index,
                             list_cached_units(cache, unit_index, last_index));
  }
  read_history_page(connection, protocol::make_reply(request), unit_index,
                    context_.get_running_time());
}

// A damaged page is read from another member of etcd, until rpc::kReassignmentDeadline has passed
// since start_time.
void OperatorService::read_history_page(net::ConnectionId connection, const pb::Message& reply,
                                        uint64_t unit_index, base::TimePoint start_time) {
  const StoreKeys keys(context_.options.key_prefix);
  const auto is_same_job = [this, created_index = log_.get_durable_state().get_created_index()] {
    return created_index == log_.get_durable_state().get_created_index();
  };
  auto handle_entries = [=, this](const Result<std::vector<etcd::KeyValue>>& entries) {
    if (!entries.ok()) return;  // The submitter repeats the request.
    // The page may be of a later job if this coordinator has been deposed.
    log_.call_when_durable([=, this, units = decode_history_page(keys, *entries, unit_index)] {
      if (!is_same_job()) return;
      if (units.ok()) return send_history_page(connection, reply, unit_index, *units);
      // The end of a job deletes its pages.
      if (!log_.is_job_open() || context_.get_time_since(start_time) > rpc::kReassignmentDeadline)
        return send_reply(connection, protocol::make_refusal(reply, units.status()));
      spdlog::warn("{}; reading it again", units.status().message());
      context_.store.report_damaged_read();
      context_.executor.post_after(rpc::kPollInterval, guard_.wrap([=, this] {
        if (is_same_job()) read_history_page(connection, reply, unit_index, start_time);
      }));
    });
  };
  context_.store.read_range(keys.get_history_range(unit_index), 1, guard_.wrap(handle_entries));
}

void OperatorService::send_history_page(net::ConnectionId connection, pb::Message reply,
                                        uint64_t first_unit_index, pb::HistoryReply units) {
  const uint64_t end_unit_index = first_unit_index + units.partitions_size();
  if (end_unit_index < log_.get_durable_state().get_committed_unit_count()) {
    units.set_next_page_token(end_unit_index);
  }
  *reply.mutable_history_reply() = std::move(units);
  // A deposed coordinator would take its own log for the complete history.
  log_.call_when_durable(
      [this, connection, reply = std::move(reply)] { send_reply(connection, reply); });
}

void OperatorService::reply_when_durable(net::ConnectionId connection, const pb::Message& request,
                                         const Status& status) {
  if (!status.ok()) {
    return log_.call_when_durable(
        [this, connection, refusal = protocol::make_refusal(request, status)] {
          send_reply(connection, refusal);
        });
  }
  log_.call_when_durable([this, connection, reply = protocol::make_reply(request),
                          ended_job_id = request.job_request().ended_job_id()]() mutable {
    const protocol::JobState& state = log_.get_durable_state();
    auto& job = *reply.mutable_job_reply();
    job.set_phase(state.get_phase());
    *job.mutable_spec() = state.get_spec();
    *job.mutable_shard_map() = state.get_shard_map();
    job.set_sealed_index(state.get_sealed_index());
    job.set_sealed_hash(state.get_sealed_hash());
    job.set_log_index(state.get_log_index());
    job.set_ended_job_phase(state.get_ended_job_phase(ended_job_id));
    job.set_is_publishing(state.is_publishing());
    job.set_failure_reason(state.get_failure_reason());
    *job.mutable_latest_snapshot() = state.get_latest_snapshot();
    send_reply(connection, reply);
  });
}

void OperatorService::send_reply(net::ConnectionId connection, const pb::Message& reply) {
  if (context_.transport.get_queued_bytes(connection) > context_.options.max_queued_bytes) {
    return context_.transport.close(connection);
  }
  protocol::send_message(context_.transport, connection, reply);
}

}  // namespace spotps::coordinator
