#include "etcd/seed_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "etcd/cluster_identity.h"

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

// Any two of three logs can have an acknowledged write that the third lacks. With a coordinator
// missing from reports, `spotps recover` has accepted that loss.
Status check_corrupt_logs(const MemberReports& reports) {
  std::vector<std::string> corrupt_addresses;
  size_t intact_count = 0;
  for (const auto& [address, report] : reports) {
    if (report.has_corrupt_log()) corrupt_addresses.push_back(address);
    intact_count += report.has_log();
  }
  if (corrupt_addresses.empty() || 2 * intact_count >= reports.size()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the only intact etcd log may lack acknowledged commits of the corrupt log of "
                    "{}. To accept their loss, start each coordinator that has a corrupt log with "
                    "an empty directory",
                    fmt::join(corrupt_addresses, " and of "));
}

}  // namespace

// A legacy log can end in entries that were never committed, so Raft's order applies to it. A state
// whose writes are flushed includes every write that was acknowledged without a flush.
// The write count precedes the revision, which has no checksum.
std::tuple<uint64_t, uint64_t, uint64_t, uint64_t> get_log_position(const pb::LogSummary& log) {
  const uint64_t seed_term = log.records().seed_term();
  if (!log.has_legacy_log_end()) return {seed_term, UINT64_MAX, log.write_count(), log.revision()};
  return {seed_term, log.legacy_log_end().term(), log.legacy_log_end().index(), 0};
}

void restore_lineages(MemberReports& reports) {
  for (auto& [address, report] : reports) {
    const pb::LogSummary& copy = report.log();
    if (!copy.work().is_upgraded() || !copy.records().lineage().empty()) continue;
    const pb::LogSummary* source = nullptr;
    for (const auto& [other_address, other_report] : reports) {
      const pb::LogSummary& log = other_report.log();
      if (!log.records().lineage().empty() &&
          log.records().cluster_id() == copy.records().cluster_id() &&
          log.records().seed_term() < copy.records().seed_term() &&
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

bool outranks_branch(const pb::LogSummary& returning, const pb::LogSummary& log) {
  const pb::HistoryBranch* branch = find_provisional_branch(log.records(), returning.records());
  if (branch == nullptr || get_log_position(returning) <= get_log_position(branch->origin())) {
    return false;
  }
  const pb::WorkSummary& origin = branch->origin().work();
  // A branch that has synced every shard may have moved replicas. That is a reason to keep it only
  // if its job can continue and lacks no commit.
  pb::WorkSummary work = log.work();
  if (work.has_branch_origin() && returning.work().has_unfinished_job() &&
      (work.is_paused() || returning.work().work_hash() != origin.work_hash())) {
    work.clear_checkpoint_index();
  }
  if (!can_withdraw_branch(*branch, work)) return false;
  // The servers' files of an unfinished job can depend on any batch, also on one without commits.
  if (returning.work().has_unfinished_job()) {
    return returning.work().log_index() > origin.log_index();
  }
  return returning.work().work_hash() != origin.work_hash() &&
         log.work().work_hash() == origin.work_hash();
}

std::string find_outranking_log(const MemberReports& reports, const pb::LogSummary& log) {
  for (const auto& [address, report] : reports) {
    if (outranks_branch(report.log(), log)) return address;
  }
  return {};
}

Result<std::string> select_seed(const MemberReports& reports, bool may_bootstrap) {
  std::map<uint64_t, int> log_counts;  // By cluster ID.
  for (const auto& [address, report] : reports) {
    if (!report.is_inspected()) {
      return make_error(ErrorCode::kUnavailable, "{} has not inspected its etcd log", address);
    }
    if (!find_outranking_log(reports, report.log()).empty()) {
      return make_error(ErrorCode::kUnavailable, "{} has yet to withdraw its etcd log", address);
    }
    if (report.has_log()) ++log_counts[report.log().records().cluster_id()];
    if (report.has_corrupt_log()) may_bootstrap = false;
  }
  RETURN_IF_ERROR(check_unreadable_logs(reports));
  if (log_counts.empty()) {
    if (may_bootstrap) return reports.begin()->first;
    return make_error(ErrorCode::kDataLoss, "no coordinator has an intact etcd log");
  }
  RETURN_IF_ERROR(check_corrupt_logs(reports));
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
  const auto& [seed, seed_report] = *std::ranges::max_element(reports, {}, get_freshness);
  const pb::MembershipRecords& seed_records = seed_report.log().records();
  for (const auto& [address, report] : reports) {
    const pb::MembershipRecords& records = report.log().records();
    if (!report.has_log() || records.cluster_id() != seed_records.cluster_id() ||
        (continues_history(seed_records, records) &&
         descends_from_last_writer(seed_records, report.log()))) {
      continue;
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the etcd logs have diverged: {} has {}, and {} has {}. Start each "
        "coordinator that the last `spotps recover` declared lost, and that has not "
        "rejoined since, or whose disk is from before a restore, with an empty directory",
        seed, describe_history(seed_records), address, describe_history(records));
  }
  return seed;
}

std::string select_first_member(const MemberReports& reports, const std::string& freshest_address) {
  return std::ranges::min_element(reports, {},
                                  [&](const auto& entry) {
                                    return std::pair(entry.second.etcd_series(),
                                                     entry.first != freshest_address);
                                  })
      ->first;
}

bool is_minority_recovery(const MemberReports& reports, size_t coordinator_count) {
  const size_t disk_count = std::ranges::count_if(reports, [](const auto& entry) {
    return entry.second.has_log() || entry.second.has_corrupt_log() ||
           entry.second.has_withdrawn_log();
  });
  return 2 * disk_count < coordinator_count;
}

uint64_t compute_seed_term(const MemberReports& reports) {
  uint64_t highest_term = 0;
  for (const auto& [address, report] : reports) {
    highest_term = std::max({highest_term, report.seed_term(), report.log().records().seed_term()});
  }
  return highest_term + 1;
}

}  // namespace spotps::etcd
