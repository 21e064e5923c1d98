#include "server/services/stage_service.h"

#include <fmt/ranges.h>

namespace spotps::server {

// Also restores the omitted keys in payload, so that its WAL entry is complete by itself.
Result<StageService::ValidStage> StageService::decode_stage(
    base::Buffer payload, const OmittedKeys& omitted, const table::TableSchema& schema,
    const std::vector<protocol::ShardId>& expected_shards) {
  if (!omitted.blocks.empty()) {
    ASSIGN_OR_RETURN(payload,
                     protocol::restore_keys(payload, omitted.blocks, omitted.pulled_slices));
  }
  ASSIGN_OR_RETURN(std::vector<protocol::Slice> slices, protocol::decode_slices(payload));
  const auto stage = std::make_shared<Stage>(std::move(slices));
  if (stage->shards != expected_shards) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a stage has slices for shards {}; expected one for each of {}",
                      stage->shards, expected_shards);
  }
  size_t end_index = 0;
  auto next_keyless = omitted.blocks.begin();
  for (const protocol::Slice& slice : stage->slices) {
    RETURN_IF_ERROR(schema.validate_values(slice));
    end_index += slice.blocks.size();
    const auto first_keyless = next_keyless;
    next_keyless = std::lower_bound(first_keyless, omitted.blocks.end(), end_index);
    // The pull has validated the keys that it retained.
    if (next_keyless - first_keyless < std::ssize(slice.blocks)) {
      RETURN_IF_ERROR(schema.validate_keys(slice));
    }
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
  const bool omits_keys = !header.keyless_blocks().empty();
  if (is_repeat && entry->second.payload.view() == request.payload.view()) {
    entry->second.requesters.push_back(requester);
    return {};
  }
  OmittedKeys omitted{{header.keyless_blocks().begin(), header.keyless_blocks().end()},
                      retained_pulls_.take_slices(header.attempt_id())};
  if (omits_keys && (omitted.pulled_slices.empty() || is_repeat)) {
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
  start_validation(key, request.payload, std::move(omitted));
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

void StageService::start_validation(StageKey key, base::Buffer payload, OmittedKeys omitted) {
  context_.get_compute_pool().submit_task(
      [this, key, payload = std::move(payload), omitted = std::move(omitted),
       schema = replicas_.get_schema(), shards = replicas_.get_current_shards(),
       loop_runner = context_.get_loop_runner()]() mutable {
        auto valid = decode_stage(std::move(payload), omitted, *schema, *shards);
        loop_runner([this, key, valid = std::move(valid)]() mutable {
          if (!valid.ok()) return finish_stage(key, valid.status());
          // The attempt's stage under an earlier map has reserved its rows.
          if (!replicas_.get_staged_updates().get_stages(key.first).empty())
            valid->cost.growth_bytes = 0;
          waiting_stages_.emplace(key, *std::move(valid));
          admit_stages();
          // While it waits, the copy's memory must be free for its stage under the next shard map.
          if (waiting_stages_.contains(key) && pending_stages_.at(key).omits_keys)
            pending_stages_.at(key).payload = {};
        });
      });
}

void StageService::admit_stages() {
  while (!waiting_stages_.empty()) {
    auto& [key, valid] = *waiting_stages_.begin();
    valid.stage->reservation = admission_.try_admit_stage(valid.cost);
    if (!valid.stage->reservation) return;
    write_stage(key, valid);
    waiting_stages_.erase(waiting_stages_.begin());
  }
  admission_.end_wait();
}

// The slices of stalled replicas stay for long, so they get an entry of their own.
void StageService::write_stage(StageKey key, const ValidStage& valid) {
  const RetainedLog& log = replicas_.get_log();
  const protocol::LogPosition position = log.get_entry(log.get_last_index()).position;
  const auto is_short_lived = [this](const protocol::Slice& slice) {
    const Replica* const replica = replicas_.find_replica(slice.shard);
    return replica == nullptr || !replica->is_stalled();
  };
  std::array<std::shared_ptr<Stage>, 2> parts = {valid.stage};
  if (!std::ranges::all_of(valid.stage->slices, is_short_lived)) {
    std::array<std::vector<protocol::Slice>, 2> slices;
    for (const protocol::Slice& slice : valid.stage->slices)
      slices[is_short_lived(slice) ? 0 : 1].push_back(slice);
    for (size_t index = 0; index < parts.size(); ++index) {
      parts[index] =
          slices[index].empty() ? nullptr : std::make_shared<Stage>(std::move(slices[index]));
      if (parts[index]) parts[index]->reservation = valid.stage->reservation;
    }
  }
  for (size_t index = 0; index < parts.size(); ++index) {
    if (!parts[index]) continue;
    WalEntry entry{.attempt_id = key.first, .position = position};
    if (parts[index] == valid.stage) {
      entry.payload = valid.payload;
    } else {
      for (const protocol::Slice& slice : parts[index]->slices)
        entry.further_parts.push_back(slice.bytes);
    }
    ++pending_stages_.at(key).unwritten_part_count;
    wal_.append_entry(
        std::move(entry),
        [this, key, part = parts[index], cost = valid.cost](SegmentNumber segment) {
          finish_write(key, {part, segment}, cost);
        },
        /*is_long_lived=*/index == 1);
  }
}

void StageService::finish_write(StageKey key, DurableStage part, StageCost cost) {
  const bool is_last_part = --pending_stages_.at(key).unwritten_part_count == 0;
  if (is_last_part) admission_.finish_write(cost);
  replicas_.add_stage(key.first, std::move(part));
  if (!is_last_part) return;
  durable_stages_.insert(key);
  finish_stage(key, replicas_.get_log().is_decided(key.first) ? pb::StageReply::DECIDED
                                                              : pb::StageReply::DURABLE);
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
