#pragma once

#include <string>
#include <vector>

#include "net/transport.h"
#include "protocol/messages.pb.h"

namespace spotps::protocol {

// Processes of different versions refuse each other.
constexpr uint32_t kProtocolVersion = 6;

// Returns a frame header: message, with protocol_version set.
std::string encode_message(const pb::Message& message);

void send_message(net::Transport& transport, net::ConnectionId connection,
                  const pb::Message& message, std::vector<base::Buffer> payload_parts = {});

// Parses a frame's header. Returns kPermissionDenied if sender_role may not send its type, or
// if the sender has another protocol version.
Result<pb::Message> decode_message(const net::Frame& frame, net::PeerRole sender_role);

// Returns whether frame is a worker's message. A warm start's loader counts as an operator.
bool is_worker_frame(const net::Frame& frame);

// The result does not depend on the order of addresses.
uint64_t hash_addresses(const std::vector<std::string>& addresses);

// Returns an empty message with the job_id and request_id of request.
pb::Message make_reply(const pb::Message& request);

pb::Message make_refusal(const pb::Message& request, const Status& error);
Status convert_refusal(const pb::Refusal& refusal);

// Returns reason as UTF-8 of at most 4 KiB. A reason can quote any input bytes, and protobuf
// refuses a string that is not UTF-8.
std::string sanitize_failure_reason(std::string reason);

}  // namespace spotps::protocol
