#include "client/pull_router.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "client/request_limit.h"

namespace spotps::client {

PullRouter::PullRouter(base::Executor& executor, ServerChannels& channels)
    : executor_(executor), channels_(channels) {}

void PullRouter::start_pull(protocol::Clock clock, protocol::LogIndex min_log_index,
                            protocol::AttemptId retaining_attempt_id, std::vector<ShardRead> reads,
                            PullCallback callback) {
  waiting_pull_ids_.push_back(next_pull_id_);
  Pull& pull = pulls_[next_pull_id_++];
  for (const ShardRead& read : reads) pull.byte_count += read.slice.size() + read.value_bytes;
  pull.request.set_clock(clock);
  pull.request.set_min_log_index(min_log_index);
  pull.request.set_attempt_id(retaining_attempt_id);
  pull.result.values.resize(reads.size());
  pull.remaining_read_count = reads.size();
  pull.reads = std::move(reads);
  pull.callback = std::move(callback);
  start_waiting_pulls();
}

void PullRouter::start_waiting_pulls() {
  while (!waiting_pull_ids_.empty()) {
    const Pull& pull = pulls_.at(waiting_pull_ids_.front());
    if (!is_request_allowed(pull.byte_count, started_byte_count_)) return;
    started_byte_count_ += pull.byte_count;
    Batch batch{.pull_id = waiting_pull_ids_.front(),
                .read_indexes = ReadIndexes(pull.reads.size())};
    std::iota(batch.read_indexes.begin(), batch.read_indexes.end(), 0);
    waiting_pull_ids_.pop_front();
    route_batch(batch);
  }
}

void PullRouter::abort_pulls(const Status& error) {
  waiting_pull_ids_.clear();
  started_byte_count_ = 0;
  for (auto& [pull_id, pull] : std::exchange(pulls_, {})) pull.callback(error);
}

protocol::ServerId PullRouter::choose_replica(
    protocol::ShardId shard, std::optional<protocol::ServerId> previous_server_id) const {
  const auto& replicas = channels_.get_shard_map().shards(static_cast<int>(shard)).replicas();
  const auto get_rank = [&](const pb::ShardMap::Replica& replica) {
    const bool is_slow = std::ranges::any_of(replicas, [&](const pb::ShardMap::Replica& other) {
      const bool leaves_zone = !channels_.is_in_other_zone(replica.server_id()) &&
                               channels_.is_in_other_zone(other.server_id());
      return latencies_.is_much_slower(replica.server_id(), other.server_id(), leaves_zone);
    });
    return std::tuple(replica.server_id() == previous_server_id,
                      channels_.has_failed_recently(replica.server_id()), !replica.synced(),
                      is_slow, channels_.is_in_other_zone(replica.server_id()));
  };
  return std::ranges::min_element(replicas, {}, get_rank)->server_id();
}

void PullRouter::route_batch(const Batch& batch) {
  const auto entry = pulls_.find(batch.pull_id);
  if (entry == pulls_.end()) return;
  const Pull& pull = entry->second;
  std::vector<ReadIndexes> server_reads(channels_.get_shard_map().servers_size());
  for (const uint32_t index : batch.read_indexes) {
    server_reads[choose_replica(pull.reads[index].shard, batch.server_id)].push_back(index);
  }
  for (protocol::ServerId server_id = 0; server_id < server_reads.size(); ++server_id) {
    if (server_reads[server_id].empty()) {
      if (!batch.server_id) latencies_.record_skip(server_id);
      continue;
    }
    // A payload has at most kMaxShardCount slices, and a pull has one for each table and shard.
    for (std::span<const uint32_t> unsent = server_reads[server_id]; !unsent.empty();) {
      const auto indexes = unsent.first(std::min<size_t>(unsent.size(), protocol::kMaxShardCount));
      unsent = unsent.subspan(indexes.size());
      send_batch(pull, server_id,
                 {batch.pull_id, ReadIndexes(indexes.begin(), indexes.end()), server_id,
                  batch.failure_count, batch.unready_count});
    }
  }
}

void PullRouter::send_batch(const Pull& pull, protocol::ServerId server_id, Batch batch) {
  ServerChannels::Request request{.server_id = server_id, .retry_count = batch.failure_count};
  *request.message.mutable_pull_request() = pull.request;
  request.payload_parts.reserve(batch.read_indexes.size());
  for (const uint32_t index : batch.read_indexes) {
    request.payload_parts.push_back(pull.reads[index].slice);
    request.reply_bytes += pull.reads[index].value_bytes;
  }
  request.handler = [this, start_time = executor_.now(), batch = std::move(batch)](
                        const Status& status, const pb::Message& reply,
                        const base::Buffer& payload) mutable {
    handle_reply(std::move(batch), executor_.now() - start_time, status, reply.pull_reply(),
                 payload);
  };
  channels_.send_request(std::move(request));
}

void PullRouter::handle_reply(Batch batch, base::Duration latency, const Status& status,
                              const pb::PullReply& reply, const base::Buffer& payload) {
  const auto entry = pulls_.find(batch.pull_id);
  if (entry == pulls_.end()) return;
  Pull& pull = entry->second;
  if (status.code() == ErrorCode::kUnavailable) {
    ++batch.failure_count;
    return route_batch(batch);
  }
  if (!status.ok()) return finish_pull(batch.pull_id, status);
  if (reply.outcome() != pb::PullReply::OK) {
    return reroute_unready_batch(pull, std::move(batch), reply);
  }
  // Neither a failure nor the wait for a group says anything about the server's load.
  const base::Duration group_delay = std::chrono::microseconds(reply.group_delay_us());
  latencies_.record_latency(*batch.server_id, latency - std::min(group_delay, latency));

  size_t expected_bytes = 0;
  for (const uint32_t index : batch.read_indexes) expected_bytes += pull.reads[index].value_bytes;
  if (payload.size() != expected_bytes) {
    return finish_pull(batch.pull_id,
                       make_error(ErrorCode::kDataLoss, "a pull reply has {} bytes; expected {}",
                                  payload.size(), expected_bytes));
  }
  size_t offset = 0;
  for (const uint32_t index : batch.read_indexes) {
    pull.result.values[index] = payload.slice(offset, pull.reads[index].value_bytes);
    offset += pull.reads[index].value_bytes;
    if (!reply.is_retained()) continue;
    pull.result.retained_reads.resize(channels_.get_shard_map().shards_size());
    RetainedRead& retained = pull.result.retained_reads[pull.reads[index].shard];
    if (retained.server_id != *batch.server_id) retained = {*batch.server_id};
    retained.slices.push_back(pull.reads[index].slice);
  }
  pull.result.progress = std::min(pull.result.progress, reply.progress());
  pull.result.max_log_index = std::max(pull.result.max_log_index, reply.max_log_index());
  pull.remaining_read_count -= batch.read_indexes.size();
  if (pull.remaining_read_count == 0) finish_pull(batch.pull_id, {});
}

// The server's ready shards are routed again, and the unready ones go to their other replicas.
void PullRouter::reroute_unready_batch(const Pull& pull, Batch batch, const pb::PullReply& reply) {
  Batch ready_batch{.pull_id = batch.pull_id,
                    .failure_count = batch.failure_count,
                    .unready_count = batch.unready_count};
  std::erase_if(batch.read_indexes, [&](uint32_t index) {
    if (reply.unready_shards().empty() ||
        std::ranges::count(reply.unready_shards(), pull.reads[index].shard) != 0) {
      return false;
    }
    ready_batch.read_indexes.push_back(index);
    return true;
  });
  route_batch(ready_batch);
  if (batch.unready_count++ == 0) return route_batch(batch);
  // Neither replica is ready, so poll them in turn.
  const base::Duration delay = rpc::compute_retry_delay(
      rpc::kWorkerHeartbeatInterval, rpc::kHeartbeatInterval / 2 * batch.unready_count, executor_);
  executor_.post_after(delay, [this, batch = std::move(batch)] { route_batch(batch); });
}

void PullRouter::finish_pull(PullId pull_id, const Status& status) {
  Pull pull = std::move(pulls_.extract(pull_id).mapped());
  started_byte_count_ -= pull.byte_count;
  start_waiting_pulls();
  if (!status.ok()) return pull.callback(status);
  pull.callback(std::move(pull.result));
}

}  // namespace spotps::client
