#include "server/services/stage_service.h"

#include <fmt/ranges.h>

namespace spotps::server {
namespace {

Result<std::shared_ptr<const Stage>> decode_stage(
    const base::Buffer& payload, const table::TableSchema& schema,
    const std::vector<protocol::ShardId>& expected_shards) {
  ASSIGN_OR_RETURN(std::vector<protocol::Slice> slices, protocol::decode_slices(payload));
  auto stage = std::make_shared<const Stage>(std::move(slices));
  if (stage->shards != expected_shards) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a stage has slices for shards {}; expected one for each of {}",
                      stage->shards, expected_shards);
  }
  for (const protocol::Slice& slice : stage->slices) RETURN_IF_ERROR(schema.validate_update(slice));
  return stage;
}

}  // namespace

StageService::StageService(net::Transport& transport, ReplicaSet& replicas, WriteAheadLog& wal)
    : transport_(transport), replicas_(replicas), wal_(wal) {}

Status StageService::handle_request(const Request& request) {
  const pb::StageRequest& header = request.message.stage_request();
  const Requester requester{request.connection, request.message.request_id()};
  const RetainedLog& log = replicas_.get_log();
  if (log.is_decided(header.attempt_id())) {
    send_outcome(requester, pb::StageReply::DECIDED);
    return {};
  }
  if (header.map_version() != log.get_state().get_shard_map().version()) {
    send_outcome(requester, pb::StageReply::STALE_MAP);
    return {};
  }
  const StageKey key(header.attempt_id(), header.map_version());
  if (const auto entry = pending_stages_.find(key); entry != pending_stages_.end()) {
    if (entry->second->payload.view() != request.payload.view()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a repeated stage of attempt {} has other slices; expected identical bytes",
                        header.attempt_id());
    }
    entry->second->requesters.push_back(requester);
    return {};
  }

  const auto stage = std::make_shared<PendingStage>(
      PendingStage{.payload = request.payload, .requesters = {requester}});
  pending_stages_[key] = stage;
  auto validate_contents = [&schema = *replicas_.get_schema(),
                            shards = replicas_.get_current_shards(), stage]() -> Status {
    ASSIGN_OR_RETURN(stage->decoded, decode_stage(stage->payload, schema, *shards));
    return {};
  };
  wal_.append_entry(
      {header.attempt_id(), request.payload, log.get_entry(log.get_last_index()).position},
      std::move(validate_contents), std::bind_front(&StageService::finish_stage, this, key));
  return {};
}

void StageService::finish_stage(StageKey key, const Result<SegmentNumber>& segment) {
  const std::shared_ptr<PendingStage> stage = std::move(pending_stages_.extract(key).mapped());
  Result<pb::StageReply::Outcome> outcome = pb::StageReply::DURABLE;
  if (segment.ok()) {
    replicas_.add_stage(key.first, {std::move(stage->decoded), *segment});
    if (replicas_.get_log().is_decided(key.first)) outcome = pb::StageReply::DECIDED;
  } else {
    outcome = segment.status();
  }
  for (const Requester requester : stage->requesters) send_outcome(requester, outcome);
}

void StageService::send_outcome(Requester requester,
                                const Result<pb::StageReply::Outcome>& outcome) {
  pb::Message reply;
  reply.set_job_id(replicas_.get_log().get_state().get_spec().job_id());
  reply.set_request_id(requester.request_id);
  if (outcome.ok()) {
    reply.mutable_stage_reply()->set_outcome(*outcome);
  } else {
    reply = protocol::make_refusal(reply, outcome.status());
  }
  protocol::send_message(transport_, requester.connection, reply);
}

}  // namespace spotps::server
