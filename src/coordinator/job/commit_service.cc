#include "coordinator/job/commit_service.h"

#include "coordinator/cluster/placement.h"
#include "coordinator/job/job_phase.h"
#include "protocol/messaging.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxRecentRejectionCount = 4096;
constexpr size_t kMaxQualityBytes = 256 << 10;  // Above what the client library sends.

// Returns (n - n_read) / n, where n is the progress with this unit included.
float compute_staleness_fraction(const protocol::JobState& state,
                                 const pb::CommitRequest& request) {
  const uint64_t example_count = request.metrics().example_count();
  const bool counts_units = example_count == 0 && state.get_totals().example_count() == 0;
  const uint64_t progress = state.get_progress() + (counts_units ? 1 : example_count);
  if (!request.has_read_progress() || request.read_progress() >= progress) return 0;
  return static_cast<float>(static_cast<double>(progress - request.read_progress()) /
                            static_cast<double>(progress));
}

}  // namespace

void CommitService::handle_commit(net::ConnectionId connection, const pb::Message& message) {
  const pb::CommitRequest& request = message.commit_request();
  PendingReply pending{.connection = connection,
                       .job_id = log_.get_durable_state().get_spec().job_id(),
                       .request_id = message.request_id(),
                       .attempt_id = request.attempt_id()};
  if (log_.get_durable_state().get_attempt_outcome(pending.attempt_id) !=
      protocol::AttemptOutcome::kUndecided) {
    return send_reply(pending);
  }
  Scheduler* scheduler = log_.is_job_running() ? workers_.find_scheduler() : nullptr;
  const auto lease = scheduler ? scheduler->find_lease(pending.attempt_id) : std::nullopt;
  if (!lease) {
    workers_.flush_effects();  // Logs the attempt's abort, if the scheduler still holds it.
  } else if (request.map_version() != log_.get_pending_state().get_shard_map().version()) {
    pending.has_stale_map = true;
  } else if (!can_replicas_accept_commits()) {
    return;  // The worker repeats the request.
  } else {
    scheduler->accept_commit(pending.attempt_id, context_.get_running_time());
    log_.set_units_in_flight(scheduler->count_units_in_flight());
    append_commit(request, *lease);
    workers_.schedule_flush();
  }
  log_.call_when_durable([this, pending] { send_reply(pending); });
  seal_complete_job();
}

void CommitService::seal_complete_job() {
  const protocol::JobState& state = log_.get_pending_state();
  if (state.get_phase() != pb::PHASE_RUNNING || !has_shard_map(state) ||
      state.get_min_clock() < state.get_spec().clock_count()) {
    return;
  }
  workers_.stop_scheduler();
  // A failover can separate the last commit from its pause.
  if (const Status error = check_bad_row_count(state); !error.ok()) log_.pause_job(error.message());
  log_.seal_job("");
}

void CommitService::append_commit(const pb::CommitRequest& request, const Lease& lease) {
  const protocol::JobState& state = log_.get_pending_state();
  pb::LogRecord record;
  auto& commit = *record.mutable_unit_committed();
  commit.set_attempt_id(request.attempt_id());
  commit.set_partition(lease.unit.partition);
  commit.set_clock(lease.unit.clock);
  commit.set_further_unit_count(lease.unit_count - 1);
  commit.set_staleness_fraction(compute_staleness_fraction(state, request));
  *commit.mutable_metrics() = request.metrics();
  commit.mutable_metrics()->DiscardUnknownFields();  // Bounds the record's size.
  if (commit.metrics().quality().ByteSizeLong() > kMaxQualityBytes)
    commit.mutable_metrics()->clear_quality();
  log_.append(std::move(record));
  if (const Status error = check_bad_row_count(state); !error.ok()) log_.pause_job(error.message());
}

// If both servers of a shard run on the wrong disks, a commit would leave no disk with both its
// rows and the commit's slice.
bool CommitService::can_replicas_accept_commits() {
  const protocol::JobState& state = log_.get_pending_state();
  const std::pair map(state.get_created_index(), state.get_shard_map().version());
  if (map == checked_map_) return true;
  if (has_colocated_replicas(state.get_shard_map())) return false;
  for (int shard = 0; shard < state.get_shard_map().shards_size(); ++shard) {
    if (!has_intact_replica(shard)) return false;
  }
  checked_map_ = map;
  return true;
}

bool CommitService::has_intact_replica(protocol::ShardId shard) const {
  const auto& replicas = log_.get_pending_state().get_shard_map().shards(shard).replicas();
  return std::ranges::any_of(replicas, [&](const pb::ShardMap::Replica& replica) {
    const pb::ServerReport& report = servers_.get_servers()[replica.server_id()].report;
    return replica.synced() || (report.received_index() >= replica.join_index() &&
                                std::ranges::binary_search(report.caught_up_shards(), shard));
  });
}

void CommitService::send_reply(const PendingReply& pending) {
  const protocol::JobState& state = log_.get_durable_state();
  if (pending.job_id != state.get_spec().job_id()) return;
  pb::Message message;
  message.set_job_id(pending.job_id);
  message.set_request_id(pending.request_id);
  auto& reply = *message.mutable_commit_reply();
  reply.set_attempt_id(pending.attempt_id);
  const protocol::AttemptOutcome outcome = state.get_attempt_outcome(pending.attempt_id);
  if (outcome == protocol::AttemptOutcome::kCommitted) {
    reply.set_outcome(pb::CommitReply::COMMITTED);
    reply.set_log_index(state.get_log_index());
  } else if (outcome == protocol::AttemptOutcome::kForgotten) {
    reply.set_outcome(pb::CommitReply::UNKNOWN);
  } else if (outcome == protocol::AttemptOutcome::kAborted ||
             state.get_phase() != pb::PHASE_RUNNING) {
    reply.set_outcome(pb::CommitReply::REJECTED);
    count_rejection(pending.attempt_id);
  } else if (pending.has_stale_map) {
    reply.set_outcome(pb::CommitReply::STALE_MAP);
  } else if (log_.is_job_running()) {
    message = protocol::make_refusal(
        message, make_error(ErrorCode::kInvalidArgument, "attempt {} was never granted",
                            pending.attempt_id));
  } else {
    return;  // The new phase is not yet durable. The worker repeats the request.
  }
  protocol::send_message(context_.transport, pending.connection, message);
}

// A repeated request is counted once.
void CommitService::count_rejection(protocol::AttemptId attempt_id) {
  if (recent_rejections_.emplace(log_.get_durable_state().get_created_index(), attempt_id).second) {
    workers_.count_rejected_push();
  }
  if (recent_rejections_.size() > kMaxRecentRejectionCount) {
    recent_rejections_.erase(recent_rejections_.begin());
  }
}

}  // namespace spotps::coordinator
