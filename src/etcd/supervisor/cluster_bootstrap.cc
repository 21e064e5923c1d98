#include "etcd/supervisor/cluster_bootstrap.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "etcd/member_addresses.h"
#include "etcd/membership_records.h"
#include "etcd/supervisor/cluster_identity.h"
#include "etcd/supervisor/key_transfer.h"
#include "etcd/supervisor/log_inspection.h"
#include "etcd/supervisor/member_directories.h"

namespace spotps::etcd {
namespace {

// source_report is that of the latest log, or has no log at the first start.
pb::MembershipRecords make_bootstrap_identity(const MemberReports& reports,
                                              const pb::MemberReport& source_report,
                                              const MemberOptions& options, uint64_t nonce) {
  const std::vector<std::string>& addresses = options.coordinator_addresses;
  pb::MembershipRecords identity;
  identity.mutable_coordinator_addresses()->Assign(addresses.begin(), addresses.end());
  identity.set_bootstrap_nonce(nonce);
  identity.set_cluster_id(identity.bootstrap_nonce());
  if (!source_report.has_log()) return identity;
  identity.set_cluster_id(source_report.log().records().cluster_id());
  identity.set_bootstrap_term(compute_bootstrap_term(reports));
  *identity.mutable_branches() = source_report.log().records().branches();
  if (is_minority_recovery(reports, addresses.size())) {
    pb::HistoryBranch& branch = *identity.add_branches();
    branch.set_bootstrap_term(identity.bootstrap_term());
    branch.set_nonce(identity.bootstrap_nonce());
  }
  return identity;
}

}  // namespace

ClusterBootstrap::ClusterBootstrap(LocalMember& member, pb::MemberReport report)
    : member_(member), options_(member.options), report_(std::move(report)) {
  member_.state.publish_report(report_);
}

void ClusterBootstrap::clear_new_cluster_request() {
  report_.set_needs_new_cluster(false);
  member_.state.publish_report(report_, log_entries_);
}

Status ClusterBootstrap::inspect_own_log() {
  if (report_.is_inspected()) return {};
  ASSIGN_OR_RETURN(StoredLog log, inspect_stored_logs(options_, member_.host));
  report_.set_is_inspected(true);
  report_.set_has_corrupt_log(log.is_corrupt);
  report_.set_needs_later_etcd(log.needs_later_etcd);
  if (!log.directory.empty()) {
    *report_.mutable_log() = log.summary;
    log_entries_ = std::make_shared<std::vector<KeyValue>>(std::move(log.entries));
    member_.identity.set_records(log.summary.records());
  }
  member_.state.publish_report(report_, log_entries_);
  return {};
}

// Inspects this coordinator's log once all members are stopped. The result includes report_.
Result<MemberReports> ClusterBootstrap::collect_inspected_reports() {
  ASSIGN_OR_RETURN(MemberReports reports, member_.peers.collect_reports());
  for (const auto& [address, report] : reports) {
    if (report.is_stopped()) continue;
    return make_error(ErrorCode::kUnavailable, "the etcd member of {} is running", address);
  }
  RETURN_IF_ERROR(inspect_own_log());
  reports[options_.address] = report_;
  reports[options_.address].set_bootstrap_term(member_.state.get_bootstrap_term());
  restore_lineages(reports);
  return reports;
}

Result<ClusterBootstrap::Contents> ClusterBootstrap::prepare_contents() {
  ASSIGN_OR_RETURN(const MemberReports reports, collect_inspected_reports());
  const bool has_all_reports = reports.size() == options_.coordinator_addresses.size();
  ASSIGN_OR_RETURN(const std::string source, select_latest_log(reports, has_all_reports));
  const pb::MemberReport& source_report = reports.at(source);
  if (source_report.has_log()) {
    const bool uses_credentials = options_.recover_needs_credentials;
    for (const auto& [address, report] : reports) {
      if (!report.has_log()) continue;
      RETURN_IF_ERROR(check_missing_commits(source_report.log().records(), address, report.log(),
                                            options_.coordinator_addresses, uses_credentials));
    }
    RETURN_IF_ERROR(check_log_majority(reports, options_.coordinator_addresses,
                                       member_.state.get_lost_addresses(), uses_credentials));
  }
  if (const std::string selected_address = select_first_member(reports, source);
      selected_address != options_.address) {
    return make_error(ErrorCode::kUnavailable, "{} has the {} and starts first", selected_address,
                      selected_address == source ? "latest log" : "earliest etcd version");
  }
  RETURN_IF_ERROR(member_.peers.check_own_address(report_.stop_nonce()));
  Contents contents{.identity = make_bootstrap_identity(reports, source_report, options_,
                                                        member_.host.generate_nonce()),
                    .entries = log_entries_};
  extend_lineage(source_report.log(), contents.identity);
  if (source != options_.address && source_report.has_log()) {
    ASSIGN_OR_RETURN(contents.entries, member_.peers.fetch_log_entries(source, source_report));
  }
  RETURN_IF_ERROR(send_proposal(reports, contents.identity.bootstrap_term()));
  if (!source_report.has_log()) {
    spdlog::info("no coordinator has an etcd log: creating the cluster");
    return contents;
  }
  spdlog::info(
      "restarting etcd from the latest of {} logs, with {} keys, in bootstrap term {}",
      std::ranges::count_if(reports, [](const auto& entry) { return entry.second.has_log(); }),
      contents.entries->size(), contents.identity.bootstrap_term());
  return contents;
}

Status ClusterBootstrap::send_proposal(const MemberReports& reports, uint64_t term) const {
  // The peers' acceptance shows that all members were stopped at one instant, with these logs.
  for (const auto& [address, report] : reports) {
    if (address == options_.address) continue;
    pb::MembershipRequest request;
    request.mutable_bootstrap_proposal()->set_stop_nonce(report.stop_nonce());
    request.mutable_bootstrap_proposal()->set_term(term);
    const auto reply = member_.host.fetch_member_report(address, request);
    if (!reply.ok() || !reply->is_proposal_accepted()) {
      return make_error(ErrorCode::kUnavailable,
                        "{} has not accepted this member as the bootstrap member", address);
    }
  }
  return {};
}

// Stores and joining members ignore the cluster until the registration, which is its last write.
Status ClusterBootstrap::start_cluster(const Contents& contents) {
  member_.publish_running_report();  // From here on, proposals are refused.
  const pb::MembershipRecords& identity = contents.identity;
  if (identity.bootstrap_term() != 0)
    RETURN_IF_ERROR(member_.state.raise_bootstrap_term(identity.bootstrap_term()));
  ASSIGN_OR_RETURN(const StartedCluster cluster, member_.host.start_new_cluster());
  const auto conditions =
      make_import_conditions(identity, make_peer_url(options_, options_.address));
  RETURN_IF_ERROR(
      member_.call_until_success(/*is_joining=*/false, [&](EtcdClient& client, uint64_t) -> Status {
        RETURN_IF_ERROR(write_bootstrap_record(client, identity));
        return contents.entries ? import_entries(client, *contents.entries, conditions) : Status();
      }));
  RETURN_IF_ERROR(mark_as_promoted(member_.host.get_file_system(), cluster.directory, identity));
  return member_.complete_start(cluster.directory, /*is_joining=*/false);
}

}  // namespace spotps::etcd
