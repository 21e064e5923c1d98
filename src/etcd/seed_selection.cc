#include "etcd/seed_selection.h"

#include <algorithm>

namespace spotps::etcd {
namespace {

constexpr int kFailuresPerDroppedPartner = 2;

// Without records, as in the logs of version 0.1.0, every member may be a voter.
bool is_voter_log(const pb::LogSummary& log, const pb::MembershipRecords& records) {
  const auto has_id = [&log](const auto& voter) { return voter.second == log.member_id(); };
  return log.records().cluster_id() == records.cluster_id() &&
         log.records().seed_term() == records.seed_term() &&
         (!records.is_initialized() ||
          std::any_of(records.voter_ids().begin(), records.voter_ids().end(), has_id));
}

}  // namespace

std::pair<uint64_t, int64_t> get_log_position(const pb::LogSummary& log) {
  return {log.records().seed_term(), log.revision()};
}

Result<std::string> select_seed(const MemberReports& reports, bool may_bootstrap) {
  std::map<uint64_t, int> log_counts;  // By cluster ID.
  for (const auto& [address, report] : reports) {
    if (!report.is_inspected()) {
      return make_error(ErrorCode::kUnavailable, "{} has not inspected its etcd log", address);
    }
    if (report.has_log()) ++log_counts[report.log().records().cluster_id()];
    if (report.has_corrupt_log()) may_bootstrap = false;
  }
  if (log_counts.empty()) {
    if (may_bootstrap) return reports.begin()->first;
    return make_error(ErrorCode::kDataLoss, "no coordinator has an intact etcd log");
  }
  // Positions in the logs of different clusters are not comparable.
  if (log_counts.size() > 1 &&
      std::ranges::all_of(log_counts, [](const auto& entry) { return entry.second == 1; })) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the coordinators' data directories belong to {} different clusters; delete "
                      "those that are out of date",
                      log_counts.size());
  }
  const auto get_freshness = [&log_counts](const auto& entry) {
    const pb::LogSummary& log = entry.second.log();
    return std::pair(entry.second.has_log() ? log_counts.at(log.records().cluster_id()) : 0,
                     get_log_position(log));
  };
  return std::ranges::max_element(reports, {}, get_freshness)->first;
}

uint64_t compute_seed_term(const MemberReports& reports) {
  uint64_t highest_term = 0;
  for (const auto& [address, report] : reports) {
    highest_term = std::max({highest_term, report.seed_term(), report.log().records().seed_term()});
  }
  return highest_term + 1;
}

RecoveryPlan plan_recovery(const MemberReports& reports, const std::string& seed,
                           const std::vector<std::string>& peer_urls, int failure_count,
                           bool accepts_data_loss) {
  const pb::MembershipRecords& records = reports.at(seed).log().records();
  RecoveryPlan plan;
  if (!is_voter_log(reports.at(seed).log(), records)) return plan;
  std::vector<std::string> other_peers;
  for (const auto& [address, report] : reports) {
    if (address == seed) continue;
    const bool is_voter = report.has_log() && is_voter_log(report.log(), records);
    (is_voter ? plan.partners : other_peers).push_back(address);
  }
  std::ranges::stable_sort(plan.partners, std::greater(), [&reports](const std::string& address) {
    return get_log_position(reports.at(address).log());
  });
  const bool are_all_registered = std::ranges::all_of(
      peer_urls, [&records](const std::string& url) { return records.voter_ids().contains(url); });
  plan.needs_whole_log = are_all_registered && 2 * (plan.partners.size() + 1) > peer_urls.size();
  if (plan.needs_whole_log) return plan;
  if (plan.partners.empty() && !other_peers.empty() &&
      (are_all_registered || !records.is_initialized())) {
    plan = {.partners = {other_peers[0]}, .uses_empty_log = true};
  }
  // Writes are flushed unless every voter is registered, under the current or an earlier address.
  // A single member stores its commit index together with each entry.
  const bool are_writes_flushed =
      peer_urls.size() == 1 ||
      (records.is_initialized() && records.voter_ids().size() < peer_urls.size());
  plan.may_drop_partners = are_writes_flushed || accepts_data_loss;
  const size_t dropped_count =
      plan.may_drop_partners ? failure_count / kFailuresPerDroppedPartner : 0;
  plan.partners.resize(plan.partners.size() - std::min(dropped_count, plan.partners.size()));
  plan.may_lose_writes = !are_writes_flushed && (dropped_count > 0 || plan.partners.empty());
  return plan;
}

}  // namespace spotps::etcd
