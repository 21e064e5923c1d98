#include "server/services/slice_service.h"

namespace spotps::server {

void answer_slice_request(const Request& request, const ReplicaSet& replicas, uint64_t max_bytes,
                          net::Transport& transport) {
  const pb::SliceRequest& header = request.message.slice_request();
  pb::Message message = protocol::make_reply(request.message);
  pb::SliceReply& reply = *message.mutable_slice_reply();
  reply.set_shard(header.shard());
  const Replica* const replica = replicas.find_replica(header.shard());
  reply.set_is_recovering(replica != nullptr && replica->is_recovering());
  std::vector<base::Buffer> payload_parts;
  uint64_t byte_count = 0;
  for (const protocol::AttemptId attempt_id : header.attempt_ids()) {
    const protocol::Slice* const slice =
        find_slice(replicas.get_staged_updates().get_stages(attempt_id), header.shard());
    if (slice == nullptr) break;
    reply.add_attempt_ids(attempt_id);
    payload_parts.push_back(slice->bytes);
    byte_count += slice->bytes.size();
    if (byte_count >= max_bytes || payload_parts.size() == protocol::kMaxShardCount) break;
  }
  protocol::send_message(transport, request.connection, message, payload_parts);
}

}  // namespace spotps::server
