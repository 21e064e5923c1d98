#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "etcd/member_options.h"
#include "etcd/membership.pb.h"
#include "net/tcp_transport.h"

namespace spotps::etcd {

using SharedEntries = std::shared_ptr<const std::vector<KeyValue>>;

// Answers each MembershipRequest with the last published report, and keeps the bootstrap term.
class MembershipService final : private net::TransportHandler {
 public:
  static Result<std::unique_ptr<MembershipService>> start(net::EventLoop& loop,
                                                          const std::string& credentials_directory,
                                                          const MemberOptions& options,
                                                          pb::MemberReport initial_report);

  // Thread-safe. A report with a leader clears the declaration of `spotps recover`.
  // log_entries are the keys of report.log(), and are served until the next call.
  void publish_report(pb::MemberReport report, SharedEntries log_entries = nullptr);

  // Thread-safe. Sets and returns the start_error of the published report.
  void publish_start_error(std::string error);
  std::string get_start_error() const;

  // Thread-safe. Returns what `spotps recover` has declared.
  std::set<std::string> get_lost_addresses() const;

  // Thread-safe. raise_bootstrap_term is durable, and returns kUnavailable unless term is higher.
  uint64_t get_bootstrap_term() const;
  Status raise_bootstrap_term(uint64_t term);

 private:
  MembershipService() = default;

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override;
  void handle_close(net::ConnectionId, const Status&) override {}

  // These require mutex_.
  pb::MemberReport answer_request(const pb::MembershipRequest& request);
  bool accept_proposal(const pb::BootstrapProposal& proposal);
  Status store_bootstrap_term(uint64_t term);

  std::string data_directory_;
  std::unique_ptr<net::TcpTransport> transport_;
  mutable std::mutex mutex_;
  pb::MemberReport report_;
  SharedEntries log_entries_;
  uint64_t bootstrap_term_ = 0;
  std::set<std::string> lost_addresses_;
  base::TimePoint lost_addresses_expiry_;
};

// For a command that does not repeat its request. It allows for two silent name servers.
constexpr base::Duration kCommandLookupTimeout = std::chrono::seconds(15);

// Sends request to the MembershipService of a coordinator, and blocks for the reply.
Result<pb::MemberReport> fetch_member_report(const std::string& coordinator_address,
                                             const std::string& credentials_directory,
                                             const pb::MembershipRequest& request = {},
                                             base::Duration lookup_timeout = net::kConnectTimeout);

// Returns whether error, from fetch_member_report, shows that a process has answered.
inline bool is_rejection(const Status& error) {
  return error.code() == ErrorCode::kPermissionDenied ||
         error.code() == ErrorCode::kInvalidArgument;
}

// Returns the keys of the inspected log that a coordinator has announced in report. Blocks.
Result<SharedEntries> fetch_log_entries(const std::string& coordinator_address,
                                        const std::string& credentials_directory,
                                        const pb::MemberReport& report);

}  // namespace spotps::etcd
