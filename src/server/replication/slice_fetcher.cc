#include "server/replication/slice_fetcher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/messaging.h"
#include "protocol/shard_map.h"
#include "rpc/timing.h"

namespace spotps::server {
namespace {

// A request ends with the log batch that takes it past this many attempts.
constexpr int kMaxAttemptCount = 512;

}  // namespace

void SliceFetcher::request_missing_slices() {
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica->is_stalled() || !may_fetch(*replica)) continue;
    Fetch& fetch = fetches_[shard];
    if (fetch.replica != replica) {
      end_request(fetch);
      fetch = {.replica = replica};
    }
    fetch.has_reached_tail |=
        fetch.tail_index != 0 && replica->get_applied_index() >= fetch.tail_index;
    request_slices_if_due(fetch);
  }
}

void SliceFetcher::request_slices_if_due(Fetch& fetch) {
  const Replica& replica = *fetch.replica;
  if (!fetch.source && context_.now() >= fetch.retry_time && replicas_.contains_replica(replica) &&
      replica.is_stalled() && may_fetch(replica)) {
    send_request(fetch);
  }
}

void SliceFetcher::run_maintenance() {
  for (auto entry = fetches_.begin(); entry != fetches_.end();) {
    auto& [shard, fetch] = *entry++;
    Replica& replica = *fetch.replica;
    if (!replicas_.contains_replica(replica) || replica.is_synced() || !may_fetch(replica)) {
      replica.set_has_slice_source(false);
      end_request(fetch);
      fetches_.erase(replica.get_shard());
    } else if (is_request_lost(fetch)) {
      end_request(fetch);
    }
  }
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    const auto& [server_id, peer] = *entry++;
    if (context_.now() - peer.activity_time > rpc::kReplyTimeout) drop_peer(server_id);
  }
  request_missing_slices();
}

bool SliceFetcher::may_fetch(const Replica& replica) const {
  return (replica.is_awaited() || (replica.is_current() && !replica.is_log_only())) &&
         replica.get_applied_index() >= replicas_.get_log().get_base_index();
}

// A synced replica drops each slice as it applies it.
std::vector<protocol::ServerId> SliceFetcher::list_sources(protocol::ShardId shard) const {
  const auto& placement = replicas_.get_log().get_state().get_shard_map().shards(shard);
  std::vector<protocol::ServerId> sources = protocol::list_holders(placement);
  std::erase_if(sources, [&](protocol::ServerId server_id) {
    const pb::ShardMap::Replica* const replica = protocol::find_replica(placement, server_id);
    return server_id == replicas_.get_server_id() || (replica != nullptr && replica->synced());
  });
  return sources;
}

// It is empty while the replica can apply its next batch, which bounds the fetched bytes.
pb::SliceRequest SliceFetcher::list_missing_slices(const Replica& replica) const {
  const RetainedLog& log = replicas_.get_log();
  pb::SliceRequest request;
  request.set_shard(replica.get_shard());
  for (protocol::LogIndex index = replica.get_applied_index() + 1;
       index <= log.get_last_index() && request.attempt_ids_size() < kMaxAttemptCount; ++index) {
    const std::vector<LogEntry::Commit>& commits = log.get_entry(index).commits;
    const int previous_count = request.attempt_ids_size();
    for (const LogEntry::Commit& commit : commits) {
      const StageList& stages = replicas_.get_staged_updates().get_stages(commit.attempt_id);
      if (find_slice(stages, replica.get_shard()) == nullptr)
        request.add_attempt_ids(commit.attempt_id);
    }
    if (!commits.empty() && request.attempt_ids_size() == previous_count) break;
  }
  return request;
}

void SliceFetcher::send_request(Fetch& fetch) {
  pb::Message request;
  *request.mutable_slice_request() = list_missing_slices(*fetch.replica);
  if (request.slice_request().attempt_ids().empty()) return;
  const std::vector<protocol::ServerId> sources = list_sources(fetch.replica->get_shard());
  if (sources.empty()) return record_failure(fetch);
  const protocol::ServerId source = sources[fetch.source_index % sources.size()];
  const protocol::JobState& state = replicas_.get_log().get_state();
  const pb::ShardMap::Server& server = state.get_shard_map().servers(source);
  Peer& peer = peers_[source];
  if (peer.connection == 0)
    peer.connection = transport_.connect(server.address(), net::PeerRole::kServer);
  if (peer.request_count++ == 0) peer.activity_time = context_.now();
  fetch.source = source;
  fetch.request_time = context_.now();
  fetch.request_id = ++last_request_id_;
  fetch.tail_index = state.get_log_index();
  request.set_job_id(state.get_spec().job_id());
  request.set_server_name(server.name());
  request.set_request_id(fetch.request_id);
  protocol::send_message(transport_, peer.connection, request);
}

bool SliceFetcher::owns_connection(net::ConnectionId connection) const {
  return std::ranges::any_of(
      peers_, [&](const auto& entry) { return entry.second.connection == connection; });
}

void SliceFetcher::handle_reply(net::ConnectionId connection, const pb::Message& reply,
                                const base::Buffer& payload) {
  if (!reply.has_slice_reply()) return handle_close(connection);
  const pb::SliceReply& slices = reply.slice_reply();
  const auto entry = fetches_.find(slices.shard());
  if (entry == fetches_.end() || !entry->second.source ||
      entry->second.request_id != reply.request_id())
    return;
  Fetch& fetch = entry->second;
  Peer& peer = peers_.at(*fetch.source);
  peer.activity_time = context_.now();
  peer.last_answered_request_id = std::max(peer.last_answered_request_id, fetch.request_id);
  end_request(fetch);
  if (slices.attempt_ids().empty() && slices.is_recovering()) {
    ++fetch.source_index;
    fetch.retry_time = context_.now() + rpc::kHeartbeatInterval;
    return fetch.replica->set_has_slice_source(false);
  }
  const Status status = add_slices(slices, payload);
  if (!status.ok())
    spdlog::warn("discarding slices of shard {}: {}", slices.shard(), status.message());
  if (!status.ok() || slices.attempt_ids().empty()) {
    record_failure(fetch);
    return request_slices_if_due(fetch);
  }
  fetch.failure_count = 0;
  fetch.has_no_source = false;
  fetch.replica->set_has_slice_source(true);
  replicas_.schedule_batches();
}

Status SliceFetcher::add_slices(const pb::SliceReply& reply, const base::Buffer& payload) {
  ASSIGN_OR_RETURN(std::vector<protocol::Slice> slices, protocol::decode_slices(payload));
  if (std::ssize(slices) != reply.attempt_ids_size()) {
    return make_error(ErrorCode::kDataLoss, "a reply has {} slices; expected {}", slices.size(),
                      reply.attempt_ids_size());
  }
  for (int index = 0; index < reply.attempt_ids_size(); ++index) {
    protocol::Slice& slice = slices[index];
    RETURN_IF_ERROR(protocol::verify_checksum(slice));
    if (slice.shard != reply.shard())
      return make_error(ErrorCode::kDataLoss, "a slice is of shard {}", slice.shard);
    fetched_bytes_ += slice.bytes.size();
    replicas_.add_fetched_slice(reply.attempt_ids(index), std::move(slice));
  }
  return {};
}

void SliceFetcher::record_failure(Fetch& fetch) {
  ++fetch.source_index;
  if (++fetch.failure_count < list_sources(fetch.replica->get_shard()).size()) return;
  fetch.failure_count = 0;
  fetch.has_no_source = true;
  fetch.retry_time = context_.now() + rpc::kNodeTimeout;
  fetch.replica->set_has_slice_source(false);
}

// A source answers in order. Its replies for other shards keep its connection from timing out.
bool SliceFetcher::is_request_lost(const Fetch& fetch) const {
  return fetch.source && peers_.at(*fetch.source).last_answered_request_id > fetch.request_id &&
         context_.now() - fetch.request_time > rpc::kReplyTimeout;
}

void SliceFetcher::end_request(Fetch& fetch) {
  if (fetch.source) --peers_.at(*fetch.source).request_count;
  fetch.source.reset();
}

void SliceFetcher::handle_close(net::ConnectionId connection) {
  const auto entry = std::ranges::find_if(
      peers_, [&](const auto& candidate) { return candidate.second.connection == connection; });
  if (entry != peers_.end()) drop_peer(entry->first);
}

void SliceFetcher::drop_peer(protocol::ServerId server_id) {
  transport_.close(peers_.extract(server_id).mapped().connection);
  for (auto& [shard, fetch] : fetches_) {
    if (fetch.source != server_id) continue;
    fetch.source.reset();
    record_failure(fetch);
  }
}

void SliceFetcher::close_connections() {
  for (const auto& [server_id, peer] : peers_) transport_.close(peer.connection);
}

void SliceFetcher::fill_report(pb::ServerReport& report) const {
  report.set_fetched_slice_bytes(fetched_bytes_);
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replica->is_awaited() || replica->is_recovering()) continue;
    const auto entry = fetches_.find(shard);
    const Fetch fetch = entry == fetches_.end() ? Fetch() : entry->second;
    if (!may_fetch(*replica) || fetch.has_no_source) {
      report.add_unrecoverable_shards(shard);
    } else if (fetch.has_reached_tail ||
               replica->get_applied_index() == replicas_.get_log().get_last_index()) {
      report.add_recovered_shards(shard);
    }
  }
}

}  // namespace spotps::server
