#include "etcd/membership_service.h"

#include <spdlog/spdlog.h>

#include "etcd/member_addresses.h"
#include "etcd/member_directories.h"
#include "net/address.h"
#include "net/credentials.h"
#include "net/name_lookup.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

constexpr size_t kLogPageBytes = 1 << 20;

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
  const bool is_from_bootstrap_member =
      request.has_bootstrap_proposal() || request.has_log_page_request();
  if (!(is_recovery && role == kCoordinator) && !(is_from_bootstrap_member && role == kOperator))
    return {};
  return make_error(ErrorCode::kPermissionDenied, "the credentials have role {}; expected {}",
                    net::get_role_name(role),
                    net::get_role_name(is_from_bootstrap_member ? kCoordinator : kOperator));
}

pb::LogPage make_log_page(const std::vector<KeyValue>& entries, size_t first_index) {
  pb::LogPage page;
  size_t byte_count = 0;
  for (size_t index = first_index; index < entries.size() && byte_count < kLogPageBytes; ++index) {
    pb::LogPage::Entry& entry = *page.add_entries();
    entry.set_key(entries[index].key);
    entry.set_value(entries[index].value);
    byte_count += entry.ByteSizeLong();
  }
  return page;
}

}  // namespace

Result<std::unique_ptr<MembershipService>> MembershipService::start(
    net::EventLoop& loop, const std::string& credentials_directory, const MemberOptions& options,
    pb::MemberReport initial_report) {
  std::unique_ptr<MembershipService> service(new MembershipService());
  service->report_ = std::move(initial_report);
  service->data_directory_ = options.data_directory;
  ASSIGN_OR_RETURN(service->bootstrap_term_, read_bootstrap_term(options.data_directory));
  ASSIGN_OR_RETURN(service->transport_, net::TcpTransport::create(loop, credentials_directory));
  service->transport_->set_handler(service.get());
  const std::string address = derive_address(options.listen_address, MemberPort::kMembership);
  RETURN_IF_ERROR(service->transport_->listen(address).status());
  return service;
}

void MembershipService::publish_report(pb::MemberReport report, SharedEntries log_entries) {
  const std::lock_guard lock(mutex_);
  report_ = std::move(report);
  log_entries_ = std::move(log_entries);
  if (report_.has_leader()) lost_addresses_.clear();
}

void MembershipService::publish_start_error(std::string error) {
  const std::lock_guard lock(mutex_);
  report_.set_start_error(std::move(error));
}

std::string MembershipService::get_start_error() const {
  const std::lock_guard lock(mutex_);
  return report_.start_error();
}

std::set<std::string> MembershipService::get_lost_addresses() const {
  const std::lock_guard lock(mutex_);
  if (std::chrono::steady_clock::now() > lost_addresses_expiry_) return {};
  return lost_addresses_;
}

uint64_t MembershipService::get_bootstrap_term() const {
  const std::lock_guard lock(mutex_);
  return bootstrap_term_;
}

Status MembershipService::raise_bootstrap_term(uint64_t term) {
  const std::lock_guard lock(mutex_);
  return store_bootstrap_term(term);
}

Status MembershipService::store_bootstrap_term(uint64_t term) {
  if (term <= bootstrap_term_) {
    return make_error(ErrorCode::kUnavailable, "the bootstrap term {} is superseded by {}", term,
                      bootstrap_term_);
  }
  RETURN_IF_ERROR(write_bootstrap_term(data_directory_, term));
  bootstrap_term_ = term;
  return {};
}

bool MembershipService::accept_proposal(const pb::BootstrapProposal& proposal) {
  if (!report_.is_stopped() || report_.stop_nonce() != proposal.stop_nonce()) return false;
  if (proposal.term() == 0) return true;
  const Status status = store_bootstrap_term(proposal.term());
  if (!status.ok()) spdlog::warn("refusing an etcd bootstrap: {}", status.message());
  return status.ok();
}

pb::MemberReport MembershipService::answer_request(const pb::MembershipRequest& request) {
  if (!request.lost_addresses().empty()) {
    lost_addresses_ = {request.lost_addresses().begin(), request.lost_addresses().end()};
    // A declaration applies to one outage, and must not authorize the recovery of a later one.
    lost_addresses_expiry_ = std::chrono::steady_clock::now() + rpc::kRecoveryTimeout;
  }
  pb::MemberReport reply = report_;
  reply.set_is_proposal_accepted(request.has_bootstrap_proposal() &&
                                 accept_proposal(request.bootstrap_proposal()));
  reply.set_bootstrap_term(bootstrap_term_);
  if (log_entries_ && request.has_log_page_request() &&
      request.log_page_request().stop_nonce() == report_.stop_nonce()) {
    *reply.mutable_log_page() =
        make_log_page(*log_entries_, request.log_page_request().first_index());
  }
  return reply;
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
      const std::lock_guard lock(mutex_);
      reply = answer_request(request);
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

Result<SharedEntries> fetch_log_entries(const std::string& coordinator_address,
                                        const std::string& credentials_directory,
                                        const pb::MemberReport& report) {
  const auto entries = std::make_shared<std::vector<KeyValue>>();
  pb::MembershipRequest request;
  request.mutable_log_page_request()->set_stop_nonce(report.stop_nonce());
  while (true) {
    request.mutable_log_page_request()->set_first_index(entries->size());
    ASSIGN_OR_RETURN(const pb::MemberReport reply,
                     fetch_member_report(coordinator_address, credentials_directory, request));
    if (!reply.has_log_page()) {
      return make_error(ErrorCode::kUnavailable, "{} no longer offers its etcd log",
                        coordinator_address);
    }
    if (reply.log_page().entries().empty()) return SharedEntries(entries);
    for (const auto& entry : reply.log_page().entries()) {
      entries->push_back({entry.key(), entry.value()});
    }
  }
}

}  // namespace spotps::etcd
