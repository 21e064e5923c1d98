#include "etcd/supervisor/log_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "etcd/supervisor/cluster_identity.h"

namespace spotps::etcd {
namespace {

// An unreadable log is intact, so it may be replaced only if the other two of three logs, which
// together have every acknowledged write, are readable.
Status check_unreadable_logs(const MemberReports& reports) {
  const auto unreadable = std::ranges::find_if(
      reports, [](const auto& entry) { return entry.second.needs_later_etcd(); });
  const auto readable_count = std::ranges::count_if(reports, [](const auto& entry) {
    return entry.second.has_log() && !entry.second.needs_later_etcd();
  });
  if (unreadable == reports.end() || readable_count >= 2) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the etcd of {} is too old to read its log. Install the version that wrote "
                    "the log, and restart that coordinator",
                    unreadable->first);
}

// Release 0.4.0 recovered from one log without `spotps recover`, so no operator has accepted the
// loss of the writes that a log from before that recovery has in addition.
bool lacks_unaccepted_writes(const pb::MembershipRecords& records, const pb::LogSummary& earlier) {
  const int index = earlier.records().branches_size();
  return index < records.branches_size() && records.branches(index).has_origin() &&
         earlier.write_count() > records.branches(index).origin().write_count();
}

// Returns whether `spotps recover` has restarted the history of records without the log `other`.
bool is_loss_accepted(const pb::MembershipRecords& records, const pb::MembershipRecords& other) {
  return std::ranges::any_of(records.branches(), [&other](const pb::HistoryBranch& branch) {
    return !branch.has_origin() &&
           std::ranges::count(other.branches(), branch.nonce(), &pb::HistoryBranch::nonce) == 0;
  });
}

std::string format_recover_command(const std::vector<std::string>& coordinator_addresses,
                                   const std::vector<std::string>& lost_addresses,
                                   bool uses_credentials) {
  return fmt::format("`spotps recover --coordinators {} --lost {}{}`",
                     fmt::join(coordinator_addresses, ","), fmt::join(lost_addresses, ","),
                     uses_credentials ? " --credentials OPERATOR_CREDENTIALS" : "");
}

}  // namespace

// A legacy log can end in entries that were never committed, so Raft's order applies to it. A state
// whose writes are flushed includes every write that was acknowledged without a flush.
// The write count precedes the revision, which has no checksum.
std::tuple<uint64_t, uint64_t, uint64_t, uint64_t> get_log_position(const pb::LogSummary& log) {
  const uint64_t bootstrap_term = log.records().bootstrap_term();
  if (!log.has_legacy_log_end())
    return {bootstrap_term, UINT64_MAX, log.write_count(), log.revision()};
  return {bootstrap_term, log.legacy_log_end().term(), log.legacy_log_end().index(), 0};
}

void restore_lineages(MemberReports& reports) {
  for (auto& [address, report] : reports) {
    const pb::LogSummary& copy = report.log();
    if (!copy.is_upgraded() || !copy.records().lineage().empty()) continue;
    const pb::LogSummary* source = nullptr;
    for (const auto& [other_address, other_report] : reports) {
      const pb::LogSummary& log = other_report.log();
      if (!log.records().lineage().empty() &&
          log.records().cluster_id() == copy.records().cluster_id() &&
          log.records().bootstrap_term() < copy.records().bootstrap_term() &&
          log.write_count() <= copy.write_count() &&
          (source == nullptr || get_log_position(log) > get_log_position(*source))) {
        source = &log;
      }
    }
    if (source == nullptr) continue;
    pb::MembershipRecords& records = *report.mutable_log()->mutable_records();
    *records.mutable_lineage() = source->records().lineage();
    *records.mutable_branches() = source->records().branches();
  }
}

Result<std::string> select_latest_log(const MemberReports& reports, bool may_create_cluster) {
  std::map<uint64_t, int> log_counts;  // By cluster ID.
  for (const auto& [address, report] : reports) {
    if (!report.is_inspected()) {
      return make_error(ErrorCode::kUnavailable, "{} has not inspected its etcd log", address);
    }
    if (report.has_log()) ++log_counts[report.log().records().cluster_id()];
    if (report.has_corrupt_log()) may_create_cluster = false;
  }
  RETURN_IF_ERROR(check_unreadable_logs(reports));
  if (log_counts.empty()) {
    if (may_create_cluster) return reports.begin()->first;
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
  const auto get_rank = [&log_counts](const auto& entry) {
    const pb::LogSummary& log = entry.second.log();
    return std::pair(entry.second.has_log() ? log_counts.at(log.records().cluster_id()) : 0,
                     get_log_position(log));
  };
  const auto& [selected_address, latest_report] = *std::ranges::max_element(reports, {}, get_rank);
  const pb::MembershipRecords& latest_records = latest_report.log().records();
  for (const auto& [address, report] : reports) {
    const pb::MembershipRecords& records = report.log().records();
    if (!report.has_log() || records.cluster_id() != latest_records.cluster_id()) continue;
    if (continues_history(latest_records, records) &&
        descends_from_last_writer(latest_records, report.log())) {
      if (!lacks_unaccepted_writes(latest_records, report.log())) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the etcd logs have diverged: {} has {}, which lacks writes of {}. Start "
                        "each coordinator whose log is to be discarded with an empty directory",
                        selected_address, describe_history(latest_records), address);
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the etcd logs have diverged: {} has {}, and {} has {}. Start each "
        "coordinator that the last `spotps recover` declared lost, and that has not "
        "rejoined since, or whose disk is from before a restore, with an empty directory",
        selected_address, describe_history(latest_records), address, describe_history(records));
  }
  return selected_address;
}

std::string select_first_member(const MemberReports& reports,
                                const std::string& latest_log_address) {
  const uint64_t cluster_id = reports.at(latest_log_address).log().records().cluster_id();
  const auto get_rank = [&](const auto& entry) {
    const auto& [address, report] = entry;
    return std::tuple(report.has_log() && report.log().records().cluster_id() != cluster_id,
                      report.etcd_series(), address != latest_log_address);
  };
  return std::ranges::min_element(reports, {}, get_rank)->first;
}

bool is_minority_recovery(const MemberReports& reports, size_t coordinator_count) {
  const size_t log_count =
      std::ranges::count_if(reports, [](const auto& entry) { return entry.second.has_log(); });
  return 2 * log_count < coordinator_count;
}

Status check_log_majority(const MemberReports& reports,
                          const std::vector<std::string>& coordinator_addresses,
                          const std::set<std::string>& lost_addresses, bool uses_credentials) {
  if (!is_minority_recovery(reports, coordinator_addresses.size())) return {};
  const auto& [holder, holder_report] =
      *std::ranges::find_if(reports, [](const auto& entry) { return entry.second.has_log(); });
  // An unused log is equivalent to a third empty directory, unless a later bootstrap was accepted.
  const pb::LogSummary& log = holder_report.log();
  if (log.is_unused() && compute_bootstrap_term(reports) == log.records().bootstrap_term() + 1)
    return {};

  std::vector<std::string> other_addresses = coordinator_addresses;
  std::erase(other_addresses, holder);
  std::vector<std::string> descriptions;
  bool is_accepted = true;
  for (const std::string& address : other_addresses) {
    is_accepted &= lost_addresses.contains(address);
    const auto report = reports.find(address);
    descriptions.push_back(address + (report == reports.end()            ? " does not answer"
                                      : report->second.has_corrupt_log() ? " has a corrupt log"
                                                                         : " has no log"));
  }
  if (is_accepted) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the only intact etcd log, that of {}, may lack acknowledged commits: {}. Restart those "
      "coordinators on their disks, which loses nothing, or accept the loss with {}",
      holder, fmt::join(descriptions, ", and "),
      format_recover_command(coordinator_addresses, other_addresses, uses_credentials));
}

// A write is sent once its predecessor has committed, and makes a quorum store that commit index.
// So one disk can be one unacknowledged write ahead of both others, but not two.
Status check_missing_commits(const pb::MembershipRecords& records, const std::string& holder,
                             const pb::LogSummary& log,
                             const std::vector<std::string>& coordinator_addresses,
                             bool uses_credentials) {
  // A legacy log can end in any number of entries that were never committed.
  if (log.records().cluster_id() != records.cluster_id() || log.has_legacy_log_end() ||
      is_loss_accepted(records, log.records())) {
    return {};
  }
  const uint64_t missing_count =
      count_missing_writes(records, log.records(), log.write_count()).value_or(0);
  if (missing_count <= 1) return {};
  std::vector<std::string> other_addresses = coordinator_addresses;
  std::erase(other_addresses, holder);
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the etcd logs have diverged: {0} has {1} writes that {2} lacks. To discard them, restart "
      "{0} with an empty directory. To continue from them, restart {3} with empty directories, "
      "which discards what was committed without {0}, and accept the loss with {4}",
      holder, missing_count, describe_history(records), fmt::join(other_addresses, " and "),
      format_recover_command(coordinator_addresses, other_addresses, uses_credentials));
}

uint64_t compute_bootstrap_term(const MemberReports& reports) {
  uint64_t highest_term = 0;
  for (const auto& [address, report] : reports) {
    highest_term =
        std::max({highest_term, report.bootstrap_term(), report.log().records().bootstrap_term()});
  }
  return highest_term + 1;
}

}  // namespace spotps::etcd
