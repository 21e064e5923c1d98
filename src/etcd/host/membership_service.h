#pragma once

#include <memory>
#include <string>

#include "etcd/member_options.h"
#include "etcd/supervisor/membership_state.h"
#include "net/tcp_transport.h"

namespace spotps::etcd {

// Serves a MembershipState on the coordinator's membership port.
class MembershipService final : private net::TransportHandler {
 public:
  static Result<std::unique_ptr<MembershipService>> start(net::EventLoop& loop,
                                                          const std::string& credentials_directory,
                                                          const MemberOptions& options,
                                                          MembershipState& state);

 private:
  explicit MembershipService(MembershipState& state) : state_(state) {}

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override;
  void handle_close(net::ConnectionId, const Status&) override {}

  MembershipState& state_;
  std::unique_ptr<net::TcpTransport> transport_;
};

// For a command that does not repeat its request. It allows for two silent name servers.
constexpr base::Duration kCommandLookupTimeout = std::chrono::seconds(15);

// Sends request to the MembershipService of a coordinator, and blocks for the reply.
Result<pb::MemberReport> fetch_member_report(const std::string& coordinator_address,
                                             const std::string& credentials_directory,
                                             const pb::MembershipRequest& request = {},
                                             base::Duration lookup_timeout = net::kConnectTimeout);

}  // namespace spotps::etcd
