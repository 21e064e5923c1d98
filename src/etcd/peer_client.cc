#include "etcd/peer_client.h"

#include <algorithm>

#include "etcd/cluster_identity.h"
#include "etcd/member_addresses.h"
#include "etcd/member_process.h"
#include "etcd/membership_records.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

// Returns the bootstrap term of a cluster with one voter, and nullopt if the cluster has more.
// records is a result of read_records.
Result<std::optional<uint64_t>> fetch_single_voter_term(
    EtcdClient& client, const Result<pb::MembershipRecords>& records) {
  RETURN_IF_ERROR(records.status());
  ASSIGN_OR_RETURN(const auto list, client.list_members());
  return count_voters(list) == 1 ? std::optional(records->bootstrap_term()) : std::nullopt;
}

}  // namespace

bool has_peer_url(const etcd_pb::Member& member, const std::string& url) {
  return std::ranges::count(member.peer_urls(), url) > 0;
}

Result<EtcdClient> connect_to_member(const MemberOptions& options,
                                     const std::string& coordinator_address) {
  return EtcdClient::connect(derive_address(coordinator_address, MemberPort::kEtcdClient),
                             options.security, rpc::kNodeTimeout);
}

PeerClient::PeerClient(const MemberOptions& options, std::string credentials_directory,
                       const MembershipService& service, const MemberIdentity& identity)
    : options_(options),
      credentials_directory_(std::move(credentials_directory)),
      service_(service),
      identity_(identity),
      peer_addresses_(options.coordinator_addresses) {
  std::erase(peer_addresses_, options.address);
}

Result<MemberReports> PeerClient::collect_reports() const {
  MemberReports reports;
  for (const std::string& address : peer_addresses_) {
    Result<pb::MemberReport> report = fetch_member_report(address, credentials_directory_);
    if (is_rejection(report.status())) {
      return make_error(ErrorCode::kUnavailable,
                        "{} runs, but with other credentials or another release ({})", address,
                        report.status().message());
    }
    if (!report.ok()) {
      if (service_.get_lost_addresses().contains(address)) continue;
      return make_error(ErrorCode::kUnavailable,
                        "etcd has no quorum, so all coordinators are required, and {0} does not "
                        "answer ({1}). If it is gone for good, run `spotps recover --lost {0}`",
                        address, report.status().message());
    }
    if (!std::ranges::equal(report->coordinator_addresses(), options_.coordinator_addresses)) {
      return make_error(ErrorCode::kUnavailable, "{} has --coordinators {}; expected {}", address,
                        fmt::join(report->coordinator_addresses(), ","),
                        fmt::join(options_.coordinator_addresses, ","));
    }
    reports[address] = *std::move(report);
  }
  return reports;
}

// A single voter is its own quorum, even if a later bootstrap has acknowledged writes that it
// lacks.
Result<EtcdClient> PeerClient::connect_to_quorum(uint64_t min_bootstrap_term) const {
  Status error(ErrorCode::kUnavailable, "the other etcd members have no quorum");
  std::optional<uint64_t> other_bootstrap_nonce;
  for (const std::string& address : peer_addresses_) {
    Result<EtcdClient> client = connect_to_member(options_, address);
    if (!client.ok()) continue;
    const auto records = read_records(*client);
    const auto term = fetch_single_voter_term(*client, records);
    if (!term.ok() || term->value_or(min_bootstrap_term) < min_bootstrap_term) continue;
    Status mismatch = identity_.check_records(address, *records);
    if (mismatch.ok()) return client;
    error = std::move(mismatch);
    // If both peers are members of one cluster, it is this coordinator's disk that is foreign.
    if (check_coordinator_addresses(address, *records, options_.coordinator_addresses).ok() &&
        std::exchange(other_bootstrap_nonce, records->bootstrap_nonce()) ==
            records->bootstrap_nonce()) {
      return client;
    }
  }
  return error;
}

Status PeerClient::check_own_address(uint64_t stop_nonce) const {
  ASSIGN_OR_RETURN(const pb::MemberReport report,
                   fetch_member_report(options_.address, credentials_directory_));
  if (report.stop_nonce() == stop_nonce) return {};
  return make_error(ErrorCode::kUnavailable,
                    "this coordinator's address {} leads to another coordinator", options_.address);
}

bool PeerClient::is_restart_pending() const {
  const Result<MemberReports> reports = collect_reports();
  return reports.ok() && (reports->size() < peer_addresses_.size() ||
                          std::ranges::any_of(*reports, [](const auto& entry) {
                            return entry.second.is_stopped();
                          }));
}

bool PeerClient::does_peer_need_new_cluster() const {
  const Result<MemberReports> reports = collect_reports();
  return reports.ok() && std::ranges::any_of(*reports, [](const auto& entry) {
           return entry.second.needs_new_cluster();
         });
}

bool PeerClient::do_peers_have_leader() const {
  const Result<MemberReports> reports = collect_reports();
  return reports.ok() && std::ranges::count_if(*reports, [](const auto& entry) {
                           return entry.second.has_leader();
                         }) >= kMinVoterCount;
}

bool PeerClient::is_quorum_lost(EtcdClient& client) const {
  const auto list = client.list_members();
  if (!list.ok()) return false;
  const Result<MemberReports> reports = collect_reports();
  if (!reports.ok()) return false;
  const auto stopped_count = std::ranges::count_if(list->members(), [&](const auto& member) {
    return !member.is_learner() && std::ranges::any_of(*reports, [&](const auto& entry) {
      return entry.second.is_stopped() &&
             has_peer_url(member, make_peer_url(options_, entry.first));
    });
  });
  return 2 * stopped_count >= count_voters(*list);
}

bool PeerClient::is_superseded(EtcdClient& client,
                               const Result<pb::MembershipRecords>& records) const {
  const auto term = fetch_single_voter_term(client, records);
  if (!term.ok() || !term->has_value()) return false;
  return std::ranges::any_of(
      peer_addresses_, [&, own_term = term->value_or(0)](const std::string& address) {
        const auto report = fetch_member_report(address, credentials_directory_);
        return report.ok() && report->bootstrap_term() > own_term &&
               std::ranges::equal(report->coordinator_addresses(), options_.coordinator_addresses);
      });
}

}  // namespace spotps::etcd
