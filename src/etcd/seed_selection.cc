#include "etcd/seed_selection.h"

#include <algorithm>
#include <tuple>

namespace spotps::etcd {

Result<std::string> select_seed(const MemberReports& reports, bool may_bootstrap) {
  std::map<uint64_t, int> log_counts;  // By cluster ID.
  for (const auto& [address, report] : reports) {
    if (!report.is_stopped()) {
      return make_error(ErrorCode::kUnavailable, "the etcd member of {} is running", address);
    }
    if (report.has_log()) ++log_counts[report.log().cluster_id()];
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
    const pb::RaftLogPosition& log = entry.second.log();
    return std::tuple(entry.second.has_log() ? log_counts.at(log.cluster_id()) : 0, log.term(),
                      log.index());
  };
  return std::ranges::max_element(reports, {}, get_freshness)->first;
}

uint64_t compute_seed_term(const MemberReports& reports) {
  // Exceeds the number of elections that a missing log can have seen beyond the reported terms.
  constexpr uint64_t kTermIncrement = 1'000'000;
  uint64_t highest_term = 0;
  for (const auto& [address, report] : reports) {
    highest_term = std::max({highest_term, report.seed_term(), report.log().term()});
  }
  return highest_term + kTermIncrement;
}

}  // namespace spotps::etcd
