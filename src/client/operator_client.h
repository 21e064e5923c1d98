#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "net/tcp_transport.h"
#include "protocol/messages.pb.h"
#include "rpc/leader_link.h"

namespace spotps::client {

// How an operator reaches a cluster.
struct ClusterAccess {
  std::vector<std::string> coordinators;  // "host:port" each.
  std::string credentials_directory;      // Empty for plaintext on loopback.
  struct Identity {
    std::atomic<uint64_t> cluster_id = 0;
    std::atomic<uint64_t> address_hash = 0;
  };
  // Shared by the copies of this object, so that all their clients reach the same cluster.
  std::shared_ptr<Identity> identity = std::make_shared<Identity>();
};

struct ServerReply {
  pb::Message message;
  base::Buffer payload;
};

// Returns whether a call that failed with error may succeed later or at another peer.
bool is_transient(const Status& error);

pb::ControlRequest make_control_request(pb::ControlRequest::Action action, std::string reason = "");

// Blocking requests to the active coordinator and to servers. Not thread-safe: use one client per
// thread. Every call returns kAborted soon after a stop is requested on stop_token, and a Refusal
// as the error that it carries.
class OperatorClient final : private net::TransportHandler, private rpc::LeaderLink::Listener {
 public:
  static Result<std::unique_ptr<OperatorClient>> create(ClusterAccess access,
                                                        std::stop_token stop_token = {});
  ~OperatorClient() override;

  // Sends request, which must be idempotent, until the active coordinator answers it with a body
  // of reply_type. Returns kUnavailable, with each coordinator's last error, after timeout.
  Result<pb::Message> call_coordinator(pb::Message request, pb::Message::BodyCase reply_type,
                                       base::Duration timeout);

  // Sends request once. Returns kDeadlineExceeded if timeout expires.
  Result<ServerReply> call_server(const std::string& address, pb::Message request,
                                  pb::Message::BodyCase reply_type, base::Duration timeout,
                                  const base::Buffer& payload = {});

  Result<pb::JobStatus> fetch_status(bool detailed, base::Duration timeout);

  // job_id 0 accepts any job.
  Result<pb::JobReply> fetch_job(uint64_t job_id, base::Duration timeout);

  // Returns the job as it is once the request is durable.
  Result<pb::JobReply> control_job(uint64_t job_id, pb::ControlRequest control,
                                   base::Duration timeout);

  // Sleeps for duration. Returns kAborted if a stop is requested.
  Status sleep_for(base::Duration duration);

 private:
  OperatorClient(ClusterAccess access, std::stop_token stop_token);

  pb::Message make_hello(bool /*has_silent_session*/) const override {
    return coordinator_request_;
  }
  void handle_link_failure(Status error) override { outcome_.emplace(std::move(error)); }
  Result<ServerReply> exchange_messages(const std::string& address, pb::Message& request,
                                        base::Duration timeout, const base::Buffer& payload = {});
  Status run_until(base::TimePoint deadline);
  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override;
  void handle_close(net::ConnectionId connection, const Status& reason) override;

  ClusterAccess access_;
  std::stop_token stop_token_;
  net::EventLoop loop_;
  std::unique_ptr<net::TcpTransport> transport_;
  rpc::RunningClock clock_;
  std::unique_ptr<rpc::LeaderLink> link_;
  std::map<std::string, net::ConnectionId> connections_;  // To servers.

  // The request in flight.
  pb::Message coordinator_request_;
  net::ConnectionId pending_connection_ = 0;
  uint64_t pending_request_id_ = 0;
  std::optional<Result<ServerReply>> outcome_;
};

}  // namespace spotps::client
