#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "etcd/supervisor/member_host.h"

namespace spotps::etcd {

using SharedEntries = std::shared_ptr<const std::vector<KeyValue>>;

// Answers each MembershipRequest with the last published report, and keeps the bootstrap term.
// Thread-safe.
class MembershipState {
 public:
  MembershipState(MemberHost& host, std::string data_directory)
      : host_(host), data_directory_(std::move(data_directory)) {}

  // Must precede the other calls.
  Status load_bootstrap_term();

  pb::MemberReport answer_request(const pb::MembershipRequest& request);

  // A report with a leader clears the declaration of `spotps recover`.
  // log_entries are the keys of report.log(), and are served until the next call.
  void publish_report(pb::MemberReport report, SharedEntries log_entries = nullptr);

  // Sets and returns the start_error of the published report.
  void publish_start_error(std::string error);
  std::string get_start_error() const;

  // Sets and returns the join_progress of the published report.
  void publish_join_progress(uint64_t byte_count);
  uint64_t get_join_progress() const;

  // These return a field of the requests since the previous call; see MembershipRequest.
  bool take_verification_request();
  std::optional<uint64_t> take_outdated_bootstrap_nonce();

  // Returns what `spotps recover` has declared.
  std::set<std::string> get_lost_addresses() const;

  // raise_bootstrap_term is durable, and returns kUnavailable unless term is higher.
  uint64_t get_bootstrap_term() const;
  Status raise_bootstrap_term(uint64_t term);

 private:
  // These require mutex_.
  bool accept_proposal(const pb::BootstrapProposal& proposal);
  Status store_bootstrap_term(uint64_t term);

  MemberHost& host_;
  const std::string data_directory_;
  mutable std::mutex mutex_;
  pb::MemberReport report_;
  SharedEntries log_entries_;
  uint64_t bootstrap_term_ = 0;
  std::set<std::string> lost_addresses_;
  base::TimePoint lost_addresses_expiry_;
  bool needs_verification_ = false;
  std::optional<uint64_t> outdated_bootstrap_nonce_;
};

// Returns whether error, the result of a MembershipRequest, shows that a process has answered.
inline bool is_rejection(const Status& error) {
  return error.code() == ErrorCode::kPermissionDenied ||
         error.code() == ErrorCode::kInvalidArgument;
}

}  // namespace spotps::etcd
