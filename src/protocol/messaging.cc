#include "protocol/messaging.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/hash.h"
#include "net/credentials.h"

namespace spotps::protocol {
namespace {

// A type that is not listed is refused from every role.
bool may_send(net::PeerRole role, pb::Message::BodyCase type) {
  using Message = pb::Message;
  const bool is_operator = role == net::PeerRole::kOperator;
  const bool is_server = role == net::PeerRole::kServer;
  const bool is_coordinator = role == net::PeerRole::kCoordinator;
  switch (type) {
    // The submitter acts as a worker while it loads a warm start.
    case Message::kWorkerHello:
    case Message::kWorkerReport:
    case Message::kCommitRequest:
    case Message::kPullRequest:
    case Message::kStageRequest:
    // Workers predict validation rows.
    case Message::kChunkRequest:
    case Message::kJobRequest:
    case Message::kLookupRequest:
      return role == net::PeerRole::kWorker || is_operator;
    case Message::kServerHello:
    case Message::kServerReport:
    case Message::kPullReply:
    case Message::kStageReply:
    case Message::kShardCopyReply:
    case Message::kUploadReply:
    case Message::kLookupReply:
    case Message::kReplicaQueryReply:
    case Message::kSliceRequest:
    case Message::kSliceReply:
      return is_server;
    case Message::kShardCopyRequest:
    case Message::kReplicaQuery:
      return is_server || is_operator;
    case Message::kStatusRequest:
      return is_operator || is_coordinator || is_server || role == net::PeerRole::kMonitor;
    case Message::kSubmitRequest:
    case Message::kHistoryRequest:
    case Message::kControlRequest:
    case Message::kUploadRequest:
    case Message::kValidationRequest:
    case Message::kDrainServerRequest:
      return is_operator;
    case Message::kRefusal:
      return is_server || is_coordinator;
    case Message::kNotLeader:
    case Message::kClusterId:
    case Message::kWorkerWelcome:
    case Message::kWorkerUpdate:
    case Message::kCommitReply:
    case Message::kLogUpdate:
    case Message::kStatusReply:
    case Message::kJobReply:
    case Message::kHistoryReply:
    case Message::kChunkReply:
    case Message::kValidationReply:
    case Message::kCoordinatorPing:
      return is_coordinator;
    case Message::BODY_NOT_SET:
      return false;
  }
  return false;
}

Status check_protocol_version(const pb::Message& message) {
  const uint32_t version = std::max<uint32_t>(message.protocol_version(), 1);
  if (version == kProtocolVersion) return {};
  std::string peer =
      "the sender of " + pb::Message::descriptor()->FindFieldByNumber(message.body_case())->name();
  if (message.has_worker_hello()) {
    peer = "worker " + message.worker_hello().name();
  } else if (message.has_server_hello()) {
    peer = "server " + message.server_hello().name();
  } else if (may_send(net::PeerRole::kOperator, message.body_case())) {
    peer = "the client";
  } else if (!may_send(net::PeerRole::kServer, message.body_case())) {
    peer = "the coordinator";
  }
  return make_error(
      ErrorCode::kPermissionDenied,
      "{} has protocol version {}{} and its peer has version {}: upgrade spotps on {}", peer,
      version, version == 1 ? " (spotps 0.1.0)" : "", kProtocolVersion,
      version < kProtocolVersion ? peer : "its peer");
}

}  // namespace

std::string encode_message(const pb::Message& message) {
  // Concatenated messages parse as their union, which saves a copy of message.
  static const std::string kVersionField = [] {
    pb::Message version;
    version.set_protocol_version(kProtocolVersion);
    return version.SerializeAsString();
  }();
  std::string header = kVersionField;
  message.AppendToString(&header);
  return header;
}

void send_message(net::Transport& transport, net::ConnectionId connection,
                  const pb::Message& message, std::vector<base::Buffer> payload_parts) {
  transport.send(connection, encode_message(message), std::move(payload_parts));
}

Result<pb::Message> decode_message(const net::Frame& frame, net::PeerRole sender_role) {
  pb::Message message;
  if (!message.ParseFromArray(frame.header.data(), static_cast<int>(frame.header.size())) ||
      message.body_case() == pb::Message::BODY_NOT_SET) {
    constexpr size_t kMaxPrintedBytes = 128;
    return make_error(
        ErrorCode::kInvalidArgument,
        "a frame header of {} bytes is not a message; it starts with 0x{}", frame.header.size(),
        absl::BytesToHexString(std::string(frame.header.substr(0, kMaxPrintedBytes))));
  }
  RETURN_IF_ERROR(check_protocol_version(message));
  if (sender_role != net::PeerRole::kUnrestricted && !may_send(sender_role, message.body_case())) {
    return make_error(ErrorCode::kPermissionDenied, "{} credentials may not send {}",
                      net::get_role_name(sender_role),
                      pb::Message::descriptor()->FindFieldByNumber(message.body_case())->name());
  }
  if (sender_role == net::PeerRole::kWorker && message.job_request().has_queued_job()) {
    return Status(ErrorCode::kPermissionDenied, "worker credentials may not send queued_job");
  }
  // These fields delay the training, and count as a submitter's contact.
  if (sender_role == net::PeerRole::kMonitor &&
      (message.job_id() != 0 || message.status_request().training_delay_ms() != 0)) {
    return Status(ErrorCode::kPermissionDenied,
                  "monitor credentials may not send job_id or training_delay_ms");
  }
  return message;
}

bool is_worker_frame(const net::Frame& frame) {
  const Result<pb::Message> message = decode_message(frame, net::PeerRole::kWorker);
  return message.ok() && !message->worker_hello().is_loader();
}

uint64_t hash_addresses(const std::vector<std::string>& addresses) {
  uint64_t hash = 0;
  for (const std::string& address : addresses) hash += base::hash_bytes(address);
  return hash;
}

pb::Message make_reply(const pb::Message& request) {
  pb::Message reply;
  reply.set_job_id(request.job_id());
  reply.set_request_id(request.request_id());
  return reply;
}

pb::Message make_refusal(const pb::Message& request, const Status& error) {
  pb::Message reply = make_reply(request);
  reply.mutable_refusal()->set_code(static_cast<uint32_t>(error.code()));
  reply.mutable_refusal()->set_reason(error.message());
  return reply;
}

Status convert_refusal(const pb::Refusal& refusal) {
  const bool is_known_error =
      refusal.code() != 0 && refusal.code() <= static_cast<uint32_t>(ErrorCode::kIoError);
  return {is_known_error ? static_cast<ErrorCode>(refusal.code()) : ErrorCode::kFailedPrecondition,
          refusal.reason()};
}

std::string sanitize_failure_reason(std::string reason) {
  constexpr size_t kMaxReasonBytes = 4096;
  size_t size = std::min(reason.size(), kMaxReasonBytes);
  // A UTF-8 sequence has at most three continuation bytes, and is not split.
  for (int count = 0; count < 3 && size < reason.size() && (reason[size] & 0xc0) == 0x80; ++count) {
    --size;
  }
  reason.resize(size);
  if (google::protobuf::internal::IsStructurallyValidUTF8(reason)) return reason;
  std::ranges::replace_if(
      reason, [](char character) { return static_cast<unsigned char>(character) >= 0x80; }, '?');
  return reason;
}

}  // namespace spotps::protocol
