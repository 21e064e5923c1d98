#include "client/operator_client.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/messaging.h"
#include "rpc/timing.h"

namespace spotps::client {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kStopPollInterval = 50ms;

Status check_reply_type(const pb::Message& reply, pb::Message::BodyCase reply_type) {
  if (reply.has_refusal()) return protocol::convert_refusal(reply.refusal());
  if (reply.body_case() == reply_type) return {};
  return make_error(ErrorCode::kDataLoss, "the reply has message type {}; expected {}",
                    static_cast<int>(reply.body_case()), static_cast<int>(reply_type));
}

}  // namespace

Result<std::unique_ptr<OperatorClient>> OperatorClient::create(ClusterAccess access,
                                                               std::stop_token stop_token) {
  if (access.coordinators.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the list of coordinators is empty");
  }
  std::unique_ptr<OperatorClient> client(
      new OperatorClient(std::move(access), std::move(stop_token)));
  ASSIGN_OR_RETURN(client->transport_,
                   net::TcpTransport::create(client->loop_, client->access_.credentials_directory));
  client->transport_->set_handler(client.get());
  client->link_ = std::make_unique<rpc::LeaderLink>(
      client->access_.coordinators, rpc::kHeartbeatInterval, client->loop_, client->clock_,
      *client->transport_, static_cast<Listener&>(*client));
  return client;
}

OperatorClient::OperatorClient(ClusterAccess access, std::stop_token stop_token)
    : access_(std::move(access)),
      stop_token_(std::move(stop_token)),
      clock_(loop_, kStopPollInterval) {}

OperatorClient::~OperatorClient() { loop_.shut_down(); }

Result<pb::Message> OperatorClient::call_coordinator(pb::Message request,
                                                     pb::Message::BodyCase reply_type,
                                                     base::Duration timeout) {
  request.set_request_id(++pending_request_id_);
  coordinator_request_ = std::move(request);
  link_->set_cluster_id(access_.identity->cluster_id);
  link_->set_address_hash(access_.identity->address_hash);
  link_->start();
  const base::TimePoint start_time = loop_.now();
  Status interruption;
  for (base::Duration wait_time = rpc::kWarningInterval;; wait_time *= 2) {
    interruption = run_until(start_time + std::min(wait_time, timeout));
    if (!interruption.ok() || outcome_ || wait_time >= timeout) break;
    spdlog::warn("waiting: no active coordinator answered within {:g} s: {}",
                 base::to_seconds(wait_time), link_->describe_errors());
    link_->stop();
    link_->start();
  }
  const std::string errors = link_->describe_errors();
  access_.identity->address_hash = link_->get_address_hash();
  access_.identity->cluster_id = link_->get_cluster_id();
  link_->suspend();
  coordinator_request_.Clear();
  std::optional<Result<ServerReply>> outcome = std::exchange(outcome_, std::nullopt);
  if (!outcome) link_->stop();  // The next call starts with another coordinator.
  RETURN_IF_ERROR(interruption);
  if (!outcome) {
    return make_error(ErrorCode::kUnavailable, "no active coordinator answered within {:g} s: {}",
                      base::to_seconds(timeout), errors);
  }
  ASSIGN_OR_RETURN(ServerReply reply, *std::move(outcome));
  RETURN_IF_ERROR(check_reply_type(reply.message, reply_type));
  return std::move(reply.message);
}

Result<ServerReply> OperatorClient::call_server(const std::string& address, pb::Message request,
                                                pb::Message::BodyCase reply_type,
                                                base::Duration timeout,
                                                const base::Buffer& payload) {
  ASSIGN_OR_RETURN(ServerReply reply, exchange_messages(address, request, timeout, payload));
  RETURN_IF_ERROR(check_reply_type(reply.message, reply_type));
  return reply;
}

Result<pb::JobStatus> OperatorClient::fetch_status(bool detailed, base::Duration timeout) {
  pb::Message request;
  request.mutable_status_request()->set_detailed(detailed);
  ASSIGN_OR_RETURN(pb::Message reply,
                   call_coordinator(std::move(request), pb::Message::kStatusReply, timeout));
  return std::move(*reply.mutable_status_reply());
}

Result<pb::JobReply> OperatorClient::fetch_job(uint64_t job_id, base::Duration timeout) {
  pb::Message request;
  request.set_job_id(job_id);
  request.mutable_job_request();
  ASSIGN_OR_RETURN(pb::Message reply,
                   call_coordinator(std::move(request), pb::Message::kJobReply, timeout));
  return std::move(*reply.mutable_job_reply());
}

Result<pb::JobReply> OperatorClient::control_job(uint64_t job_id, pb::ControlRequest control,
                                                 base::Duration timeout) {
  pb::Message request;
  request.set_job_id(job_id);
  *request.mutable_control_request() = std::move(control);
  ASSIGN_OR_RETURN(pb::Message reply,
                   call_coordinator(std::move(request), pb::Message::kJobReply, timeout));
  return std::move(*reply.mutable_job_reply());
}

Status OperatorClient::sleep_for(base::Duration duration) {
  return run_until(loop_.now() + duration);
}

Result<ServerReply> OperatorClient::exchange_messages(const std::string& address,
                                                      pb::Message& request, base::Duration timeout,
                                                      const base::Buffer& payload) {
  const auto [entry, is_new] = connections_.try_emplace(address);
  if (is_new) entry->second = transport_->connect(address, net::PeerRole::kServer);
  const net::ConnectionId connection = entry->second;
  pending_connection_ = connection;
  request.set_request_id(++pending_request_id_);
  protocol::send_message(*transport_, connection, request, {payload});

  const Status interruption = run_until(loop_.now() + timeout);
  pending_connection_ = 0;
  Result<ServerReply> outcome =
      std::exchange(outcome_, std::nullopt)
          .value_or(make_error(ErrorCode::kDeadlineExceeded, "{} did not answer within {:.1f} s",
                               address, base::to_seconds(timeout)));
  if (!outcome.ok()) {
    transport_->close(connection);
    connections_.erase(address);
  }
  RETURN_IF_ERROR(interruption);
  return outcome;
}

// Runs the event loop until deadline, or until the request in flight has an outcome.
Status OperatorClient::run_until(base::TimePoint deadline) {
  while (!stop_token_.stop_requested()) {
    const base::Duration remaining_time = deadline - loop_.now();
    if (outcome_ || remaining_time <= 0s) return {};
    loop_.run_once(std::min(remaining_time, kStopPollInterval));
    clock_.tick();
    link_->check_timeouts();
  }
  return make_error(ErrorCode::kAborted, "interrupted");
}

void OperatorClient::handle_frame(net::ConnectionId connection, net::PeerRole role,
                                  net::Frame frame) {
  auto message = protocol::decode_message(frame, role);
  if (!link_->owns_connection(connection)) {
    if (connection != pending_connection_) return;
  } else if (message.status().code() == ErrorCode::kPermissionDenied) {
    // It may be a standby of another release, while another coordinator is active.
    transport_->close(connection);
    return link_->handle_close(connection, message.status());
  } else if (coordinator_request_.request_id() == 0 ||
             (message.ok() && !link_->handle_message(connection, *message))) {
    return;
  }
  if (!message.ok()) {
    outcome_.emplace(message.status());
  } else if (message->request_id() == pending_request_id_ || message->has_refusal()) {
    // The refusal of a request that the peer would not decode has no request_id.
    outcome_.emplace(ServerReply{*std::move(message), std::move(frame.payload)});
  }
}

void OperatorClient::handle_close(net::ConnectionId connection, const Status& reason) {
  if (link_->owns_connection(connection)) return link_->handle_close(connection, reason);
  std::erase_if(connections_, [&](const auto& entry) { return entry.second == connection; });
  // A rejected handshake is no permanent error either: another process may have a server's address.
  if (connection == pending_connection_ && !outcome_) {
    outcome_.emplace(Status(ErrorCode::kUnavailable, reason.message()));
  }
}

pb::ControlRequest make_control_request(pb::ControlRequest::Action action, std::string reason) {
  pb::ControlRequest request;
  request.set_action(action);
  request.set_reason(protocol::sanitize_failure_reason(std::move(reason)));
  return request;
}

bool is_transient(const Status& error) {
  return error.code() != ErrorCode::kAborted && error.code() != ErrorCode::kPermissionDenied &&
         error.code() != ErrorCode::kInvalidArgument;
}

}  // namespace spotps::client
