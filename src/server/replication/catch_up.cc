#include "server/replication/catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/messaging.h"
#include "protocol/shard_map.h"
#include "rpc/timing.h"

namespace spotps::server {
namespace {

Status insert_chunk(const pb::ShardCopyReply& reply, const base::Buffer& payload,
                    table::ShardRows& rows) {
  if (base::hash_bytes(payload.span()) != reply.payload_checksum()) {
    return {ErrorCode::kDataLoss, "a chunk fails its checksum"};
  }
  RETURN_IF_ERROR(
      rows.insert_packed_rows(reply.table(), payload.span(), table::RowFormat::kServer));
  if (reply.is_last_chunk() && !std::ranges::equal(rows.get_row_counts(), reply.row_counts())) {
    return {ErrorCode::kDataLoss, "the chunks do not add up to row_counts"};
  }
  return {};
}

}  // namespace

CatchUp::CatchUp(NodeContext& context, net::Transport& transport, ReplicaSet& replicas)
    : context_(context), transport_(transport), replicas_(replicas) {}

void CatchUp::run_round() {
  context_.post_after(rpc::kHeartbeatInterval / 2, [this] { run_round(); });
  advance_transfers();
  std::vector<protocol::ShardId> stalled_shards;
  const auto previous_times = std::exchange(sourceless_times_, {});
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    if (!replicas_.needs_copy(*replica)) continue;
    stalled_shards.push_back(shard);
    start_transfer(replica);
    const std::optional<protocol::ServerId> source = find_source(*replica);
    if (source) replica->set_incoming_bytes(get_source_bytes(*replica, *source));
    if (source && (!transfers_.empty() || has_memory_for_transfer(*replica, *source))) continue;
    const auto previous = previous_times.find(shard);
    sourceless_times_[shard] = previous == previous_times.end() ? context_.now() : previous->second;
  }
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    const auto& [server_id, peer] = *entry++;
    const auto is_from_peer = [source = server_id](const auto& transfer) {
      return transfer.second->source == source;
    };
    const bool is_source = std::ranges::any_of(transfers_, is_from_peer);
    const base::Duration timeout = is_source ? peer_timeout_ : rpc::kReplyTimeout;
    if (!stalled_shards.empty() && context_.now() - peer.last_reply_time <= timeout) continue;
    if (is_source) peer_timeout_ = std::min(2 * peer_timeout_, rpc::kReassignmentDeadline);
    drop_peer(server_id);
  }
  if (stalled_shards.empty()) peer_timeout_ = rpc::kReplyTimeout;
  query_holders(stalled_shards);
}

void CatchUp::advance_transfers() {
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    const std::shared_ptr<Transfer> transfer = (entry++)->second;
    const Replica& replica = *transfer->replica;
    if (!replicas_.contains_replica(replica) || !replicas_.needs_copy(replica)) {
      transfers_.erase(replica.get_shard());
    } else if (const std::optional<protocol::LogPosition> position = transfer->completed_position) {
      // The source can be ahead of this server's log.
      if (position->index > replicas_.get_log().get_last_index()) continue;
      transfers_.erase(replica.get_shard());
      install_copy(*transfer, *position);
    } else if (is_request_lost(*transfer)) {
      request_chunk(*transfer);
    }
  }
}

protocol::LogIndex CatchUp::get_min_copy_index(const Replica& replica) const {
  return std::max(replica.get_applied_index() + 1, replicas_.get_log().get_base_index());
}

std::optional<protocol::ServerId> CatchUp::find_source(const Replica& replica) const {
  std::optional<protocol::ServerId> source;
  const auto& shard = replicas_.get_log().get_state().get_shard_map().shards(replica.get_shard());
  // A retired replica may be on a server that was evicted for being slow.
  std::pair<bool, protocol::LogIndex> source_rank;
  for (const auto& [server_id, peer] : peers_) {
    const auto entry = peer.replicas.find(replica.get_shard());
    if (entry == peer.replicas.end()) continue;
    const protocol::LogIndex applied_index = entry->second.applied_index();
    if (applied_index < get_min_copy_index(replica)) continue;
    const std::pair rank(protocol::find_replica(shard, server_id) != nullptr, applied_index);
    if (rank <= source_rank) continue;
    source = server_id;
    source_rank = rank;
  }
  return source;
}

// The first connection to a holder can take seconds, and would take as long from another server.
void CatchUp::fill_report(pb::ServerReport& report) const {
  const bool have_all_replied =
      std::ranges::all_of(peers_, [](const auto& entry) { return entry.second.has_replied; });
  const base::Duration timeout =
      rpc::kReplyTimeout + (have_all_replied ? base::Duration() : rpc::kMaxTimeoutExtension);
  for (const auto& [shard, start_time] : sourceless_times_) {
    if (context_.now() - start_time >= timeout) {
      report.add_stalled_shards(shard);
    }
  }
}

uint64_t CatchUp::get_source_bytes(const Replica& replica, protocol::ServerId source) const {
  return peers_.at(source).replicas.at(replica.get_shard()).memory_bytes();
}

bool CatchUp::has_memory_for_transfer(const Replica& replica, protocol::ServerId source) const {
  uint64_t row_bytes = get_source_bytes(replica, source);
  for (const auto& [shard, transfer] : transfers_) row_bytes += transfer->memory_bytes;
  return replicas_.get_memory().can_allocate(row_bytes);
}

void CatchUp::start_transfer(const std::shared_ptr<Replica>& replica) {
  const protocol::ShardId shard = replica->get_shard();
  if (transfers_.contains(shard) ||
      transfers_.size() >= context_.get_options().max_transfer_count) {
    return;
  }
  const std::optional<protocol::ServerId> source = find_source(*replica);
  if (!source || !has_memory_for_transfer(*replica, *source)) return;
  const auto transfer = std::make_shared<Transfer>(
      Transfer{replica, *source, replicas_.make_empty_rows(), make_request(*source),
               get_source_bytes(*replica, *source)});
  transfer->request.mutable_shard_copy_request()->set_shard(shard);
  transfer->request.mutable_shard_copy_request()->set_min_applied_index(
      get_min_copy_index(*replica));
  transfers_[shard] = transfer;
  request_chunk(*transfer);
}

// Transfers start in the order of their shards, so the next ones are usually found at once.
void CatchUp::start_next_transfers(protocol::ShardId finished_shard) {
  const ReplicaSet::ReplicaMap& replicas = replicas_.get_replicas();
  auto entry = replicas.upper_bound(finished_shard);
  for (size_t count = 0; count < replicas.size(); ++count, ++entry) {
    if (transfers_.size() >= context_.get_options().max_transfer_count) return;
    if (entry == replicas.end()) entry = replicas.begin();
    const auto& [shard, replica] = *entry;
    if (shard != finished_shard && replicas_.needs_copy(*replica)) start_transfer(replica);
  }
}

void CatchUp::query_holders(const std::vector<protocol::ShardId>& shards) {
  const pb::ShardMap& map = replicas_.get_log().get_state().get_shard_map();
  std::map<protocol::ServerId, pb::ReplicaQuery> queries;
  for (const protocol::ShardId shard : shards) {
    for (const protocol::ServerId holder : protocol::list_holders(map.shards(shard))) {
      if (holder != replicas_.get_server_id()) queries[holder].add_shards(shard);
    }
  }
  for (auto& [server_id, query] : queries) {
    Peer& peer = peers_[server_id];
    if (peer.connection == 0) {
      peer.connection =
          transport_.connect(map.servers(server_id).address(), net::PeerRole::kServer);
      peer.last_reply_time = context_.now();
    }
    pb::Message request = make_request(server_id);
    *request.mutable_replica_query() = std::move(query);
    protocol::send_message(transport_, peer.connection, request);
  }
}

// The source answers each repetition with the whole chunk. Time alone therefore proves nothing:
// only replies to later queries show that no chunk is in transit.
bool CatchUp::is_request_lost(const Transfer& transfer) const {
  if (!transfer.request_time) return false;
  const Peer& peer = peers_.at(transfer.source);
  return peer.last_reply_time - std::max(*transfer.request_time, peer.last_chunk_time) >
         rpc::kReplyTimeout / 4;
}

void CatchUp::request_chunk(Transfer& transfer) {
  transfer.request_time = context_.now();
  protocol::send_message(transport_, peers_.at(transfer.source).connection, transfer.request);
}

void CatchUp::handle_reply(net::ConnectionId connection, const pb::Message& reply,
                           base::Buffer payload) {
  for (auto& [server_id, peer] : peers_) {
    if (peer.connection != connection) continue;
    peer.last_reply_time = context_.now();
    peer.has_replied = true;
    if (reply.has_shard_copy_reply()) {
      peer.last_chunk_time = context_.now();
      handle_chunk(peer, reply, std::move(payload));
    } else if (reply.has_replica_query_reply()) {
      peer.replicas.clear();
      for (const auto& replica : reply.replica_query_reply().replicas()) {
        peer.replicas[replica.shard()] = replica;
      }
    } else {
      drop_peer(server_id);
    }
    return;
  }
}

void CatchUp::handle_chunk(Peer& peer, const pb::Message& reply, base::Buffer payload) {
  const auto entry = std::ranges::find_if(transfers_, [&](const auto& candidate) {
    const Transfer& transfer = *candidate.second;
    return transfer.request_time && transfer.request.request_id() == reply.request_id();
  });
  if (entry == transfers_.end()) return;
  const pb::ShardCopyReply& chunk = reply.shard_copy_reply();
  if (!chunk.available()) {
    peer.replicas.erase(entry->first);
    transfers_.erase(entry);
    return;
  }
  const std::shared_ptr<Transfer> transfer = entry->second;
  transfer->request_time.reset();
  const auto status = std::make_shared<Status>();
  context_.run_in_background(
      [chunk, payload = std::move(payload), rows = transfer->rows, status] {
        *status = insert_chunk(chunk, payload, *rows);
        return Status();
      },
      [this, shard = entry->first, transfer, chunk, status] {
        const auto current = transfers_.find(shard);
        if (current == transfers_.end() || current->second != transfer) return;
        if (status->ok()) {
          finish_chunk(transfer, chunk);
        } else {
          spdlog::warn("discarding a copy of shard {}: {}", shard, status->message());
          transfers_.erase(current);
        }
      });
}

void CatchUp::finish_chunk(const std::shared_ptr<Transfer>& transfer,
                           const pb::ShardCopyReply& reply) {
  if (reply.is_last_chunk()) {
    transfer->completed_position = {reply.applied_index(), reply.applied_hash()};
    advance_transfers();
    return start_next_transfers(transfer->replica->get_shard());
  }
  transfer->request.set_request_id(++last_request_id_);
  pb::ShardCopyRequest& request = *transfer->request.mutable_shard_copy_request();
  request.set_copy_id(reply.copy_id());
  request.set_chunk_index(request.chunk_index() + 1);
  request_chunk(*transfer);
}

void CatchUp::install_copy(const Transfer& transfer, protocol::LogPosition position) {
  const RetainedLog& log = replicas_.get_log();
  Replica& replica = *transfer.replica;
  if (position.index <= replica.get_applied_index() || position.index < log.get_base_index())
    return;
  if (log.conflicts_with(position)) {
    spdlog::warn(
        "discarding a copy of shard {} from server {}: its log batch {} with hash {:x} "
        "is not in the coordinators' log",
        replica.get_shard(), transfer.source, position.index, position.hash);
    return;
  }
  spdlog::debug("installed shard {} at log index {} from server {}", replica.get_shard(),
                position.index, transfer.source);
  replicas_.install_rows(replica, transfer.rows, position);
  replicas_.schedule_batches();
}

void CatchUp::close_connections() {
  for (const auto& [server_id, peer] : peers_) transport_.close(peer.connection);
}

void CatchUp::handle_close(net::ConnectionId connection) {
  const auto entry = std::ranges::find_if(
      peers_, [&](const auto& candidate) { return candidate.second.connection == connection; });
  if (entry != peers_.end()) drop_peer(entry->first);
}

void CatchUp::drop_peer(protocol::ServerId server_id) {
  transport_.close(peers_.at(server_id).connection);
  peers_.erase(server_id);
  std::erase_if(transfers_, [&](const auto& entry) {
    return entry.second->source == server_id && !entry.second->completed_position;
  });
}

pb::Message CatchUp::make_request(protocol::ServerId server_id) {
  const protocol::JobState& state = replicas_.get_log().get_state();
  pb::Message request;
  request.set_job_id(state.get_spec().job_id());
  request.set_server_name(state.get_shard_map().servers(server_id).name());
  request.set_request_id(++last_request_id_);
  return request;
}

}  // namespace spotps::server
