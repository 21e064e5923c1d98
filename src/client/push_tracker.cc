#include "client/push_tracker.h"

#include <algorithm>
#include <utility>

namespace spotps::client {
namespace {

// No shard map has this version, so a commit request with it is never accepted. A revoked push
// sends one, which lets the coordinator reject and count the push without any staged bytes.
constexpr uint64_t kUnstagedMapVersion = 0;

}  // namespace

PushTracker::PushTracker(base::Executor& executor, ServerChannels& channels, CoordinatorLink& link,
                         OutcomeHandler outcome_handler)
    : executor_(executor),
      channels_(channels),
      link_(link),
      outcome_handler_(std::move(outcome_handler)) {}

void PushTracker::start_push(pb::CommitRequest commit, std::vector<base::Buffer> slices,
                             std::vector<RetainedRead> retained_reads, bool is_revoked) {
  const protocol::AttemptId attempt_id = commit.attempt_id();
  Push& push = pushes_[attempt_id];
  push.commit = std::move(commit);
  push.slices = std::move(slices);
  if (is_revoked) return revoke_push(attempt_id);
  push.retained_reads = std::move(retained_reads);
  stage_push(push);
}

void PushTracker::revoke_push(protocol::AttemptId attempt_id) {
  const auto entry = pushes_.find(attempt_id);
  if (entry == pushes_.end()) return;
  Push& push = entry->second;
  push.is_revoked = true;
  push.slices.clear();
  if (push.commit_request_id != 0) return;
  cancel_stages(push);
  push.commit.set_map_version(kUnstagedMapVersion);
  start_commit(push);
}

void PushTracker::handle_map_change() {
  for (auto& [attempt_id, push] : pushes_) {
    if (push.commit_request_id == 0 && has_newer_map(push)) stage_push(push);
  }
}

void PushTracker::handle_commit_reply(RequestId request_id, const pb::CommitReply& reply) {
  const auto entry = pushes_.find(reply.attempt_id());
  if (entry == pushes_.end()) return;
  Push& push = entry->second;
  switch (reply.outcome()) {
    case pb::CommitReply::COMMITTED:
      return finish_push(reply.attempt_id(), PushOutcome::kSaved, reply.log_index());
    case pb::CommitReply::REJECTED:
      return finish_push(reply.attempt_id(), PushOutcome::kRejected);
    case pb::CommitReply::STALE_MAP:
      // A duplicate of an earlier answer says nothing about the commit now in flight.
      if (request_id != push.commit_request_id) return;
      if (push.is_revoked) return finish_push(reply.attempt_id(), PushOutcome::kRejected);
      push.commit_request_id = 0;
      if (has_newer_map(push)) stage_push(push);
      return;
    default:
      return finish_push(reply.attempt_id(), push.commit.map_version() == kUnstagedMapVersion
                                                 ? PushOutcome::kRejected
                                                 : PushOutcome::kUnknown);
  }
}

void PushTracker::repeat_commits(base::Duration min_age) {
  for (auto& [attempt_id, push] : pushes_) {
    if (push.commit_request_id != 0 && executor_.now() - push.commit_time >= min_age) {
      send_commit(push);
    }
  }
}

void PushTracker::abort_pushes() {
  while (!pushes_.empty()) {
    const auto& [attempt_id, push] = *pushes_.begin();
    const bool may_be_committed =
        push.commit_request_id != 0 && push.commit.map_version() != kUnstagedMapVersion;
    finish_push(attempt_id, may_be_committed ? PushOutcome::kUnknown : PushOutcome::kRejected);
  }
}

void PushTracker::stage_push(Push& push) {
  notify_phase();
  cancel_stages(push);
  push.commit.set_map_version(channels_.get_shard_map().version());
  std::vector<Stage> stages = group_slices_by_server(push);
  push.retained_reads.clear();
  for (protocol::ServerId server_id = 0; server_id < stages.size(); ++server_id) {
    if (stages[server_id].parts.empty()) continue;
    send_stage(push, server_id, std::move(stages[server_id]), /*retry_count=*/0);
  }
}

void PushTracker::send_stage(Push& push, protocol::ServerId server_id, Stage stage,
                             uint32_t retry_count) {
  const protocol::AttemptId attempt_id = push.commit.attempt_id();
  ServerChannels::Request request{
      .server_id = server_id,
      .payload_parts = std::move(stage.parts),
      .retry_count = retry_count,
      .handler = [=, this](const Status& status, const pb::Message& reply, const base::Buffer&) {
        handle_stage_reply(attempt_id, server_id, retry_count, status, reply.stage_reply());
      }};
  request.message.mutable_stage_request()->set_attempt_id(attempt_id);
  request.message.mutable_stage_request()->set_map_version(push.commit.map_version());
  request.message.mutable_stage_request()->mutable_keyless_blocks()->Add(
      stage.keyless_blocks.begin(), stage.keyless_blocks.end());
  push.stage_requests[server_id] = channels_.send_request(std::move(request));
}

void PushTracker::handle_stage_reply(protocol::AttemptId attempt_id, protocol::ServerId server_id,
                                     uint32_t retry_count, const Status& status,
                                     const pb::StageReply& reply) {
  Push& push = pushes_.at(attempt_id);
  if (status.code() == ErrorCode::kUnavailable) {
    if (has_newer_map(push)) return stage_push(push);
    return send_stage(push, server_id, group_slices_by_server(push)[server_id], retry_count + 1);
  }
  if (!status.ok()) return finish_push(attempt_id, status);
  if (reply.outcome() == pb::StageReply::DECIDED) return revoke_push(attempt_id);
  if (reply.outcome() == pb::StageReply::MISSING_KEYS) {
    if (has_newer_map(push)) return stage_push(push);
    return send_stage(push, server_id, group_slices_by_server(push)[server_id], retry_count);
  }
  // With STALE_MAP the server stays unacknowledged until handle_map_change restages.
  if (reply.outcome() != pb::StageReply::DURABLE) return;
  push.stage_requests.erase(server_id);
  if (!push.stage_requests.empty()) return;
  if (staged_handler_) staged_handler_(attempt_id);
  start_commit(push);
}

std::vector<PushTracker::Stage> PushTracker::group_slices_by_server(const Push& push) const {
  const pb::ShardMap& map = channels_.get_shard_map();
  std::vector<Stage> stages(map.servers_size());
  for (int shard = 0; shard < map.shards_size(); ++shard) {
    for (const pb::ShardMap::Replica& replica : map.shards(shard).replicas()) {
      std::span<const base::Buffer> pulled_slices;
      if (!push.retained_reads.empty() &&
          push.retained_reads[shard].server_id == replica.server_id()) {
        pulled_slices = push.retained_reads[shard].slices;
      }
      stages[replica.server_id()].append_slice(push.slices[shard], pulled_slices);
    }
  }
  return stages;
}

void PushTracker::cancel_stages(Push& push) {
  for (const auto& [server_id, request_id] : push.stage_requests) {
    channels_.cancel_request(request_id);
  }
  push.stage_requests.clear();
}

void PushTracker::start_commit(Push& push) {
  push.commit_request_id = next_commit_request_id_++;
  notify_phase();
  send_commit(push);
}

void PushTracker::send_commit(Push& push) {
  push.commit_time = executor_.now();
  if (!link_.is_welcomed()) return;
  pb::Message message;
  message.set_request_id(push.commit_request_id);
  *message.mutable_commit_request() = push.commit;
  link_.send(std::move(message));
}

void PushTracker::finish_push(protocol::AttemptId attempt_id, const Result<PushOutcome>& outcome,
                              protocol::LogIndex log_index) {
  cancel_stages(pushes_.at(attempt_id));
  pushes_.erase(attempt_id);
  notify_phase();
  outcome_handler_(attempt_id, outcome, log_index);
}

bool PushTracker::has_newer_map(const Push& push) const {
  return channels_.get_shard_map().version() > push.commit.map_version();
}

void PushTracker::notify_phase() {
  if (!phase_handler_) return;
  PushPhase phase = pushes_.empty() ? PushPhase::kNone : PushPhase::kCommitting;
  if (std::ranges::any_of(pushes_,
                          [](const auto& entry) { return entry.second.commit_request_id == 0; })) {
    phase = PushPhase::kStaging;
  }
  if (std::exchange(phase_, phase) != phase) phase_handler_(phase);
}

}  // namespace spotps::client
