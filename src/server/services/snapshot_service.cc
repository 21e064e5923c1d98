#include "server/services/snapshot_service.h"

#include <algorithm>

#include "base/record_codec.h"

namespace spotps::server {

SnapshotService::SnapshotService(NodeContext& context, net::Transport& transport,
                                 const ReplicaSet& replicas)
    : context_(context), transport_(transport), replicas_(replicas) {}

void SnapshotService::handle_snapshot_request(const Request& request) {
  const pb::SnapshotRequest& header = request.message.snapshot_request();
  pb::Message reply = protocol::make_reply(request.message);
  Session* const session = header.chunk_index() == 0 ? open_session(header) : find_session(header);
  if (session == nullptr) {
    reply.mutable_snapshot_reply()->set_available(false);
    protocol::send_message(transport_, request.connection, reply);
    return;
  }
  session->connection = request.connection;
  session->last_request_time = context_.now();
  if (header.chunk_index() == session->chunk_count)
    read_next_chunk(*session, header.accepts_compression());
  *reply.mutable_snapshot_reply() = session->reply;
  protocol::send_message(transport_, request.connection, reply, {session->payload});
}

SnapshotService::Session* SnapshotService::open_session(const pb::SnapshotRequest& request) {
  const Replica* const replica = replicas_.find_replica(request.shard());
  // Rows from below the base have not been checked against this log.
  const protocol::LogIndex min_index =
      std::max(request.min_applied_index(), replicas_.get_log().get_base_index());
  if (replica == nullptr || replica->is_recovering() || replica->get_applied_index() < min_index) {
    return nullptr;
  }
  // Random, so that a request that outlives this process cannot name a snapshot of the next one.
  const uint64_t snapshot_id = context_.generate_random();
  Session& session = sessions_[snapshot_id] = {};
  session.snapshot = std::make_unique<table::ShardSnapshot>(
      replica->get_rows(), context_.get_options().snapshot_chunk_bytes);
  session.reply.set_available(true);
  session.reply.set_snapshot_id(snapshot_id);
  session.reply.set_applied_index(replica->get_applied_index());
  session.reply.set_applied_hash(replica->get_applied_position().hash);
  session.reply.set_sealed_hash(replicas_.get_log().get_state().get_sealed_hash());
  for (const uint64_t count : session.snapshot->get_row_counts())
    session.reply.add_row_counts(count);
  return &session;
}

SnapshotService::Session* SnapshotService::find_session(const pb::SnapshotRequest& request) {
  const auto entry = sessions_.find(request.snapshot_id());
  if (entry == sessions_.end()) return nullptr;
  Session& session = entry->second;
  const bool is_repeated = request.chunk_index() + 1 == session.chunk_count;
  const bool is_next = request.chunk_index() == session.chunk_count && session.snapshot;
  return is_repeated || is_next ? &session : nullptr;
}

void SnapshotService::read_next_chunk(Session& session, bool accepts_compression) {
  const table::ShardSnapshot::Chunk chunk = session.snapshot->read_chunk();
  if (chunk.is_last) session.snapshot.reset();
  ++session.chunk_count;
  session.payload = chunk.packed_rows;
  if (accepts_compression && !chunk.packed_rows.empty()) {
    base::Buffer compressed_rows =
        base::compress_records(chunk.packed_rows.span(), chunk.packed_row_bytes);
    if (compressed_rows.size() < session.payload.size())
      session.payload = std::move(compressed_rows);
  }
  session.reply.set_is_compressed(session.payload.size() < chunk.packed_rows.size());
  session.reply.set_table(chunk.table);
  session.reply.set_is_last_chunk(chunk.is_last);
  session.reply.set_payload_checksum(base::hash_bytes(chunk.packed_rows.span()));
}

void SnapshotService::handle_replica_query(const Request& request) {
  const pb::ReplicaQuery& header = request.message.replica_query();
  auto query = std::make_unique<DigestQuery>();
  query->connection = request.connection;
  query->reply = protocol::make_reply(request.message);
  pb::ReplicaQueryReply& reply = *query->reply.mutable_replica_query_reply();
  for (const auto& [shard, replica] : replicas_.get_replicas()) {
    const bool is_selected =
        header.shards().empty() || std::ranges::count(header.shards(), shard) > 0;
    if (!is_selected || replica->is_recovering()) continue;
    pb::ReplicaQueryReply::Replica& entry = *reply.add_replicas();
    entry.set_shard(shard);
    entry.set_applied_index(replica->get_applied_index());
    if (header.with_digests()) {
      query->unread_snapshots.emplace_back(replica->get_rows(),
                                           context_.get_options().snapshot_chunk_bytes);
    }
  }
  continue_query(std::move(query));
}

void SnapshotService::continue_query(std::unique_ptr<DigestQuery> query) {
  std::deque<table::ShardSnapshot>& snapshots = query->unread_snapshots;
  if (snapshots.empty()) {
    protocol::send_message(transport_, query->connection, query->reply);
    return;
  }
  pb::ReplicaQueryReply& reply = *query->reply.mutable_replica_query_reply();
  auto& entry = *reply.mutable_replicas(reply.replicas_size() - static_cast<int>(snapshots.size()));
  const table::ShardSnapshot::Chunk chunk = snapshots.front().read_chunk();
  entry.set_digest(entry.digest() + snapshots.front().compute_digest(chunk));
  if (chunk.is_last) snapshots.pop_front();
  context_.post([this, query = std::move(query)]() mutable { continue_query(std::move(query)); });
}

void SnapshotService::handle_close(net::ConnectionId connection) {
  std::erase_if(sessions_,
                [&](const auto& entry) { return entry.second.connection == connection; });
}

void SnapshotService::release_idle_sessions() {
  const base::TimePoint oldest_time = context_.now() - rpc::kReassignmentDeadline;
  std::erase_if(sessions_,
                [&](const auto& entry) { return entry.second.last_request_time < oldest_time; });
}

}  // namespace spotps::server
