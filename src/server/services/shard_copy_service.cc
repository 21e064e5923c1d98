#include "server/services/shard_copy_service.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "table/record_codec.h"

namespace spotps::server {
namespace {

// Returns the payload, and sets the fields of reply that describe it.
base::Buffer encode_chunk(const ShardScan::Chunk& chunk, bool accepts_compression,
                          pb::ShardCopyReply& reply) {
  base::Buffer payload = chunk.packed_rows;
  if (accepts_compression && !payload.empty()) {
    base::Buffer compressed_rows = table::compress_records(payload.span(), chunk.packed_row_bytes);
    if (compressed_rows.size() < payload.size()) payload = std::move(compressed_rows);
  }
  reply.set_is_compressed(payload.size() < chunk.packed_rows.size());
  reply.set_table(chunk.table);
  reply.set_is_last_chunk(chunk.is_last);
  reply.set_payload_checksum(base::hash_bytes(chunk.packed_rows.span()));
  return payload;
}

}  // namespace

ShardCopyService::ShardCopyService(NodeContext& context, net::Transport& transport,
                                   ReplicaSet& replicas)
    : context_(context),
      transport_(transport),
      replicas_(replicas),
      snapshot_scans_(replicas.get_snapshot_scans()) {}

void ShardCopyService::handle_shard_copy_request(const Request& request) {
  const pb::ShardCopyRequest& header = request.message.shard_copy_request();
  Session* const session = header.chunk_index() == 0 ? open_session(header) : find_session(header);
  if (session == nullptr) return send_chunk(request, {});
  session->connection = request.connection;
  session->last_request_time = context_.now();
  session->waiting_requests.push_back(request);
  if (session->waiting_requests.size() == 1) answer_requests(*session);
}

ShardCopyService::Session* ShardCopyService::open_session(const pb::ShardCopyRequest& request) {
  if (request.has_snapshot_hash()) return open_snapshot_session(request);
  const Replica* const replica = replicas_.find_replica(request.shard());
  // Rows from below the base have not been checked against this log.
  const protocol::LogIndex min_index =
      std::max(request.min_applied_index(), replicas_.get_log().get_base_index());
  if (replica == nullptr || replica->is_recovering() || replica->get_applied_index() < min_index) {
    return nullptr;
  }
  return &add_session(
      std::make_unique<ShardScan>(context_, replica->get_executor(), table::RowFormat::kServer),
      replica->get_applied_position());
}

ShardCopyService::Session* ShardCopyService::open_snapshot_session(
    const pb::ShardCopyRequest& request) {
  const protocol::LogPosition position = {request.min_applied_index(), request.snapshot_hash()};
  std::unique_ptr<ShardScan> scan = snapshot_scans_.take_scan(request.shard(), position);
  if (!scan) return nullptr;
  Session& session = add_session(std::move(scan), position);
  session.snapshot_position = position;
  return &session;
}

ShardCopyService::Session& ShardCopyService::add_session(std::unique_ptr<ShardScan> scan,
                                                         protocol::LogPosition position) {
  // Random, so that a request that outlives this process cannot name a copy of the next one.
  const uint64_t copy_id = context_.generate_random();
  Session& session = sessions_[copy_id] = {};
  session.scan = std::move(scan);
  pb::ShardCopyReply& reply = session.latest_chunk.reply;
  reply.set_available(true);
  reply.set_copy_id(copy_id);
  reply.set_applied_index(position.index);
  reply.set_applied_hash(position.hash);
  reply.set_sealed_hash(replicas_.get_log().get_state().get_sealed_hash());
  return session;
}

ShardCopyService::Session* ShardCopyService::find_session(const pb::ShardCopyRequest& request) {
  const auto entry = sessions_.find(request.copy_id());
  return entry == sessions_.end() ? nullptr : &entry->second;
}

void ShardCopyService::answer_requests(Session& session) {
  for (auto& requests = session.waiting_requests; !requests.empty(); requests.pop_front()) {
    const pb::ShardCopyRequest& header = requests.front().message.shard_copy_request();
    if (header.chunk_index() == session.chunk_count && session.scan) {
      return read_next_chunk(session, header.accepts_compression());
    }
    const bool is_latest = header.chunk_index() + 1 == session.chunk_count;
    send_chunk(requests.front(), is_latest ? session.latest_chunk : EncodedChunk());
  }
}

void ShardCopyService::read_next_chunk(Session& session, bool accepts_compression) {
  const auto encoded = std::make_shared<EncodedChunk>(EncodedChunk{session.latest_chunk.reply});
  session.scan->read_chunk(
      [this, &session, encoded](const ShardScan::Chunk& chunk) {
        if (chunk.is_last) session.scan.reset();
        ++session.chunk_count;
        session.latest_chunk = std::move(*encoded);
        answer_requests(session);
      },
      [encoded, accepts_compression](const table::ShardCursor& cursor,
                                     const ShardScan::Chunk& chunk) {
        if (chunk.is_last) {
          const std::vector<uint64_t>& row_counts = cursor.get_row_counts();
          encoded->reply.mutable_row_counts()->Assign(row_counts.begin(), row_counts.end());
        }
        encoded->payload = encode_chunk(chunk, accepts_compression, encoded->reply);
      });
}

void ShardCopyService::send_chunk(const Request& request, const EncodedChunk& chunk) {
  pb::Message reply = protocol::make_reply(request.message);
  *reply.mutable_shard_copy_reply() = chunk.reply;
  protocol::send_message(transport_, request.connection, reply, {chunk.payload});
}

void ShardCopyService::handle_replica_query(const Request& request) {
  const pb::ReplicaQuery& header = request.message.replica_query();
  const auto query = queries_.emplace(queries_.end());
  query->connection = request.connection;
  query->reply = protocol::make_reply(request.message);
  pb::ReplicaQueryReply& reply = *query->reply.mutable_replica_query_reply();
  const absl::flat_hash_set<protocol::ShardId> shards(header.shards().begin(),
                                                      header.shards().end());
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    const bool is_selected = shards.empty() || shards.contains(shard);
    if (!is_selected || replica->is_recovering()) continue;
    pb::ReplicaQueryReply::Replica& entry = *reply.add_replicas();
    entry.set_shard(shard);
    entry.set_applied_index(replica->get_applied_index());
    entry.set_memory_bytes(replica->get_executor()->get_sizes().memory_bytes);
    if (header.with_digests()) {
      query->unfinished_scans.emplace_back(context_, replica->get_executor());
    }
  }
  continue_query(query);
}

void ShardCopyService::continue_query(std::list<DigestQuery>::iterator query) {
  std::deque<ShardScan>& scans = query->unfinished_scans;
  if (scans.empty()) {
    protocol::send_message(transport_, query->connection, query->reply);
    queries_.erase(query);
    return;
  }
  pb::ReplicaQueryReply& reply = *query->reply.mutable_replica_query_reply();
  auto& entry = *reply.mutable_replicas(reply.replicas_size() - static_cast<int>(scans.size()));
  const auto digest = std::make_shared<uint64_t>();
  scans.front().read_chunk(
      [this, query, &entry, digest](const ShardScan::Chunk& chunk) {
        entry.set_digest(entry.digest() + *digest);
        if (chunk.is_last) query->unfinished_scans.pop_front();
        continue_query(query);
      },
      [digest](const table::ShardCursor&, const ShardScan::Chunk& chunk) {
        *digest = table::ShardCursor::compute_digest(chunk);
      });
}

void ShardCopyService::handle_close(net::ConnectionId connection) {
  std::erase_if(sessions_,
                [&](const auto& entry) { return entry.second.connection == connection; });
}

void ShardCopyService::release_idle_sessions() {
  // The submitter waits up to kRecoveryTimeout for a chunk to cross its link. A sealed job has no
  // updates that an idle copy would retain memory for.
  const bool is_sealed = replicas_.get_log().get_state().get_sealed_index() != 0;
  const base::TimePoint oldest_time =
      context_.now() - (is_sealed ? 2 * rpc::kRecoveryTimeout : rpc::kReassignmentDeadline);
  std::erase_if(sessions_, [&](const auto& entry) {
    const Session& session = entry.second;
    return session.snapshot_position ? !snapshot_scans_.is_active(*session.snapshot_position)
                                     : session.last_request_time < oldest_time;
  });
}

}  // namespace spotps::server
