#include "etcd/host/membership_service.h"

#include "etcd/member_addresses.h"
#include "net/address.h"
#include "net/credentials.h"
#include "net/name_lookup.h"

namespace spotps::etcd {
namespace {

struct ReplyHandler final : net::TransportHandler {
  explicit ReplyHandler(net::EventLoop& loop, Status timeout_error)
      : loop(loop), result(std::move(timeout_error)) {}

  void handle_frame(net::ConnectionId, net::PeerRole, net::Frame frame) override {
    pb::MemberReport report;
    if (report.ParseFromArray(frame.header.data(), static_cast<int>(frame.header.size()))) {
      result = std::move(report);
    }
    loop.stop();
  }

  void handle_close(net::ConnectionId, const Status& reason) override {
    if (!result.ok()) result = reason;
    loop.stop();
  }

  net::EventLoop& loop;
  Result<pb::MemberReport> result;
};

// Without credentials, a peer has no role.
Status check_role(net::PeerRole role, const pb::MembershipRequest& request) {
  using enum net::PeerRole;
  const bool is_recovery = !request.lost_addresses().empty();
  const bool is_from_coordinator = request.has_bootstrap_proposal() ||
                                   request.has_log_page_request() || request.needs_verification() ||
                                   request.outdated_bootstrap_nonce() != 0;
  if (!(is_recovery && role == kCoordinator) && !(is_from_coordinator && role == kOperator))
    return {};
  return make_error(ErrorCode::kPermissionDenied, "the credentials have role {}; expected {}",
                    net::get_role_name(role),
                    net::get_role_name(is_from_coordinator ? kCoordinator : kOperator));
}

}  // namespace

Result<std::unique_ptr<MembershipService>> MembershipService::start(
    net::EventLoop& loop, const std::string& credentials_directory, const MemberOptions& options,
    MembershipState& state) {
  std::unique_ptr<MembershipService> service(new MembershipService(state));
  ASSIGN_OR_RETURN(service->transport_, net::TcpTransport::create(loop, credentials_directory));
  service->transport_->set_handler(service.get());
  const std::string address = derive_address(options.listen_address, MemberPort::kMembership);
  RETURN_IF_ERROR(service->transport_->listen(address).status());
  return service;
}

void MembershipService::handle_frame(net::ConnectionId connection, net::PeerRole role,
                                     net::Frame frame) {
  pb::MembershipRequest request;
  using enum net::PeerRole;
  if ((role == kCoordinator || role == kOperator || role == kUnrestricted) &&
      request.ParseFromArray(frame.header.data(), static_cast<int>(frame.header.size()))) {
    pb::MemberReport reply;
    if (const Status error = check_role(role, request); !error.ok()) {
      reply.set_refusal(error.message());
    } else {
      reply = state_.answer_request(request);
    }
    transport_->send(connection, reply.SerializeAsString(), {});
  }
  transport_->close(connection);
}

Result<pb::MemberReport> fetch_member_report(const std::string& coordinator_address,
                                             const std::string& credentials_directory,
                                             const pb::MembershipRequest& request,
                                             base::Duration lookup_timeout) {
  const std::string address = derive_address(coordinator_address, MemberPort::kMembership);
  ASSIGN_OR_RETURN(const net::HostAddresses hosts,
                   net::resolve_host(net::parse_address(address)->host, lookup_timeout));
  const base::Duration timeout = net::kConnectTimeout * std::ssize(hosts);
  net::EventLoop loop;
  ReplyHandler handler(loop, make_error(ErrorCode::kDeadlineExceeded, "{}: no reply within {} s",
                                        address, base::to_seconds(timeout)));
  ASSIGN_OR_RETURN(const auto transport, net::TcpTransport::create(loop, credentials_directory));
  transport->set_handler(&handler);
  transport->send(transport->connect(address, net::PeerRole::kCoordinator),
                  request.SerializeAsString(), {});
  loop.post_after(timeout, [&loop] { loop.stop(); });
  loop.run();
  loop.shut_down();
  if (handler.result.ok() && !handler.result->refusal().empty()) {
    return make_error(ErrorCode::kPermissionDenied, "{}: {}", address, handler.result->refusal());
  }
  return handler.result;
}

}  // namespace spotps::etcd
