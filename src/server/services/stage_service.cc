#include "server/services/stage_service.h"

#include <fmt/ranges.h>

namespace spotps::server {
namespace {

// If so, equal bytes decode to equal keys.
bool have_same_key_shapes(const protocol::Slice& left, const protocol::Slice& right) {
  const auto get_shape = [](const protocol::Block& block) {
    return std::pair(block.key_count, block.extra_bit_count);
  };
  return std::ranges::equal(left.blocks, right.blocks, {}, get_shape, get_shape);
}

}  // namespace

// Also restores the keys of pulled_slices in payload, so that its WAL entry is complete by itself.
Result<StageService::ValidStage> StageService::decode_stage(
    base::Buffer payload, std::span<const protocol::Slice> pulled_slices,
    const table::TableSchema& schema, const std::vector<protocol::ShardId>& expected_shards) {
  if (!pulled_slices.empty()) {
    ASSIGN_OR_RETURN(payload, protocol::restore_keys(payload, pulled_slices));
  }
  ASSIGN_OR_RETURN(std::vector<protocol::Slice> slices, protocol::decode_slices(payload));
  const auto stage = std::make_shared<Stage>(std::move(slices));
  if (stage->shards != expected_shards) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a stage has slices for shards {}; expected one for each of {}",
                      stage->shards, expected_shards);
  }
  for (const protocol::Slice& slice : stage->slices) {
    RETURN_IF_ERROR(schema.validate_values(slice));
    const bool is_restored = !pulled_slices.empty() && pulled_slices.front().shard == slice.shard;
    if (!is_restored || !have_same_key_shapes(slice, pulled_slices.front())) {
      RETURN_IF_ERROR(schema.validate_keys(slice));
    }
    if (is_restored) pulled_slices = pulled_slices.subspan(1);
  }
  return ValidStage{std::move(payload), stage, compute_stage_cost(*stage, schema)};
}

StageService::StageService(NodeContext& context, net::Transport& transport, ReplicaSet& replicas,
                           RetainedPulls& retained_pulls, StageAdmission& admission,
                           WriteAheadLog& wal)
    : context_(context),
      transport_(transport),
      replicas_(replicas),
      retained_pulls_(retained_pulls),
      admission_(admission),
      wal_(wal) {}

Status StageService::handle_request(const Request& request) {
  const pb::StageRequest& header = request.message.stage_request();
  const Requester requester{request.connection, request.message.request_id()};
  const StageKey key(header.attempt_id(), header.map_version());
  if (const auto outcome = find_obsolete_outcome(key)) {
    send_outcome(requester, *outcome);
    return {};
  }
  if (durable_stages_.contains(key)) {
    send_outcome(requester, pb::StageReply::DURABLE);
    return {};
  }
  const auto entry = pending_stages_.find(key);
  const bool is_repeat = entry != pending_stages_.end();
  const bool omits_keys = !header.keyless_shards().empty();
  if (is_repeat && entry->second.payload.view() == request.payload.view()) {
    entry->second.requesters.push_back(requester);
    return {};
  }
  auto pulled_slices = retained_pulls_.take_slices(
      header.attempt_id(),
      {header.keyless_shards().data(), static_cast<size_t>(header.keyless_shards_size())});
  if (!pulled_slices || (is_repeat && omits_keys)) {
    send_outcome(requester, pb::StageReply::MISSING_KEYS);
    return {};
  }
  if (is_repeat) {
    if (!entry->second.omits_keys) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a repeated stage of attempt {} has other slices; expected identical bytes",
                        header.attempt_id());
    }
    entry->second.deferred_requests.push_back(request);
    return {};
  }

  pending_stages_[key] = {request.payload, omits_keys, {requester}};
  start_validation(key, request.payload, *std::move(pulled_slices));
  return {};
}

std::optional<pb::StageReply::Outcome> StageService::find_obsolete_outcome(StageKey key) const {
  const RetainedLog& log = replicas_.get_log();
  if (log.is_decided(key.first)) return pb::StageReply::DECIDED;
  if (key.second != log.get_state().get_shard_map().version()) return pb::StageReply::STALE_MAP;
  return std::nullopt;
}

void StageService::run_maintenance() {
  const RetainedLog& log = replicas_.get_log();
  absl::erase_if(durable_stages_, [&](StageKey key) { return log.is_decided(key.first); });
  std::erase_if(waiting_stages_, [this](const auto& entry) {
    const auto outcome = find_obsolete_outcome(entry.first);
    if (outcome) finish_stage(entry.first, *outcome);
    return outcome.has_value();
  });
  admit_stages();
}

uint64_t StageService::count_waiting_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [key, valid] : waiting_stages_) byte_count += valid.cost.payload_bytes;
  return byte_count;
}

void StageService::start_validation(StageKey key, base::Buffer payload,
                                    std::vector<protocol::Slice> pulled_slices) {
  context_.get_compute_pool().submit_task(
      [this, key, payload = std::move(payload), pulled_slices = std::move(pulled_slices),
       schema = replicas_.get_schema(), shards = replicas_.get_current_shards(),
       loop_runner = context_.get_loop_runner()]() mutable {
        auto valid = decode_stage(std::move(payload), pulled_slices, *schema, *shards);
        loop_runner([this, key, valid = std::move(valid)]() mutable {
          if (!valid.ok()) return finish_stage(key, valid.status());
          // The attempt's stage under an earlier map has reserved its rows.
          if (!replicas_.get_staged_updates().get_stages(key.first).empty())
            valid->cost.growth_bytes = 0;
          waiting_stages_.emplace(key, *std::move(valid));
          admit_stages();
        });
      });
}

void StageService::admit_stages() {
  while (!waiting_stages_.empty()) {
    auto& [key, valid] = *waiting_stages_.begin();
    valid.stage->reservation = admission_.try_admit_stage(valid.cost);
    if (!valid.stage->reservation) return;
    write_stage(key, std::move(valid));
    waiting_stages_.erase(waiting_stages_.begin());
  }
  admission_.end_wait();
}

void StageService::write_stage(StageKey key, ValidStage valid) {
  const RetainedLog& log = replicas_.get_log();
  wal_.append_entry(
      {key.first, std::move(valid.payload), log.get_entry(log.get_last_index()).position},
      [this, &log, key, stage = std::move(valid.stage), cost = valid.cost](SegmentNumber segment) {
        admission_.finish_write(cost);
        replicas_.add_stage(key.first, {stage, segment});
        durable_stages_.insert(key);
        finish_stage(key,
                     log.is_decided(key.first) ? pb::StageReply::DECIDED : pb::StageReply::DURABLE);
      });
}

void StageService::finish_stage(StageKey key, Result<pb::StageReply::Outcome> outcome) {
  const PendingStage stage = std::move(pending_stages_.extract(key).mapped());
  // The retained keys may be those of another pull.
  if (!outcome.ok() && stage.omits_keys) outcome = pb::StageReply::MISSING_KEYS;
  for (const Requester requester : stage.requesters) send_outcome(requester, outcome);
  for (const Request& request : stage.deferred_requests) {
    const Status status = handle_request(request);
    if (!status.ok()) send_outcome({request.connection, request.message.request_id()}, status);
  }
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
