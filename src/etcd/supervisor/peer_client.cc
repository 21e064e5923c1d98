#include "etcd/supervisor/peer_client.h"

#include <algorithm>

#include "etcd/member_addresses.h"
#include "etcd/membership_records.h"
#include "etcd/supervisor/cluster_identity.h"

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

PeerClient::PeerClient(const MemberOptions& options, MemberHost& host, const MembershipState& state,
                       const MemberIdentity& identity)
    : options_(options),
      host_(host),
      state_(state),
      identity_(identity),
      peer_addresses_(options.coordinator_addresses) {
  std::erase(peer_addresses_, options.address);
}

Result<MemberReports> PeerClient::collect_reports() const {
  MemberReports reports;
  for (const std::string& address : peer_addresses_) {
    Result<pb::MemberReport> report = host_.fetch_member_report(address, {});
    if (is_rejection(report.status())) {
      return make_error(ErrorCode::kUnavailable,
                        "{} runs, but with other credentials or another release ({})", address,
                        report.status().message());
    }
    if (!report.ok()) {
      if (state_.get_lost_addresses().contains(address)) continue;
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
    Result<EtcdClient> client = host_.connect_to_member(address);
    if (!client.ok()) continue;
    const auto records = read_records(*client);
    const auto term = fetch_single_voter_term(*client, records);
    if (!term.ok() || term->value_or(min_bootstrap_term) < min_bootstrap_term) continue;
    Status mismatch = identity_.check_records(address, *records);
    if (mismatch.ok()) return client;
    error = std::move(mismatch);
    // The peers may have started without their disks, and this log has commits that theirs lack.
    if (identity_.is_of_other_cluster(*records)) continue;
    // If both peers are members of one history, it is this coordinator's that was discarded.
    if (check_coordinator_addresses(address, *records, options_.coordinator_addresses).ok() &&
        std::exchange(other_bootstrap_nonce, records->bootstrap_nonce()) ==
            records->bootstrap_nonce()) {
      return client;
    }
  }
  return error;
}

Result<SharedEntries> PeerClient::fetch_log_entries(const std::string& coordinator_address,

                                                    const pb::MemberReport& report) const {
  const auto entries = std::make_shared<std::vector<KeyValue>>();
  pb::MembershipRequest request;
  request.mutable_log_page_request()->set_stop_nonce(report.stop_nonce());
  while (true) {
    request.mutable_log_page_request()->set_first_index(entries->size());
    ASSIGN_OR_RETURN(const pb::MemberReport reply,
                     host_.fetch_member_report(coordinator_address, request));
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

Status PeerClient::check_own_address(uint64_t stop_nonce) const {
  ASSIGN_OR_RETURN(const pb::MemberReport report, host_.fetch_member_report(options_.address, {}));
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

bool PeerClient::can_replace_member() const {
  return !peer_addresses_.empty() && collect_reports().ok();
}

void PeerClient::stop_outdated_cluster(uint64_t bootstrap_nonce) const {
  pb::MembershipRequest request;
  request.set_outdated_bootstrap_nonce(bootstrap_nonce);
  for (const std::string& address : peer_addresses_)
    static_cast<void>(host_.fetch_member_report(address, request));
}

uint64_t PeerClient::fetch_join_progress(const etcd_pb::Member& learner) const {
  for (const std::string& address : peer_addresses_) {
    if (!has_peer_url(learner, make_peer_url(options_, address))) continue;
    const Result<pb::MemberReport> report = host_.fetch_member_report(address, {});
    if (report.ok()) return report->join_progress();
  }
  return 0;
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
        const auto report = host_.fetch_member_report(address, {});
        return report.ok() && report->bootstrap_term() > own_term &&
               std::ranges::equal(report->coordinator_addresses(), options_.coordinator_addresses);
      });
}

}  // namespace spotps::etcd
