#include "etcd/supervisor/log_inspection.h"

#include <spdlog/spdlog.h>

#include "etcd/membership_records.h"
#include "etcd/supervisor/cluster_identity.h"
#include "etcd/supervisor/key_transfer.h"
#include "etcd/supervisor/log_selection.h"
#include "etcd/supervisor/member_directories.h"

namespace spotps::etcd {
namespace {

constexpr int64_t kEmptyRevision = 1;
// Version 0.1.0 wrote no records; each of its bootstraps raised the Raft term by this much.
constexpr uint64_t kRaftTermsPerUnrecordedBootstrap = 1'000'000;
// etcd's error for a directory whose cluster version is above its own.
constexpr std::string_view kDowngradeError = "invalid downgrade";

// The result has no directory if the member is empty, or lacks a part of its bootstrap's import.
Result<StoredLog> summarize_log(const MemberOptions& options, const MemberDirectory& directory,
                                bool commits_legacy_log, MemberHost& host) {
  ASSIGN_OR_RETURN(StoredLog log, host.read_log(directory.path, commits_legacy_log));
  pb::MembershipRecords& records = *log.summary.mutable_records();
  if (records.is_damaged()) return Status(ErrorCode::kDataLoss, "its bootstrap record is invalid");
  if (!records.is_initialized()) {
    if (!directory.is_legacy || records.bootstrap_term() != 0 ||
        log.summary.revision() == kEmptyRevision) {
      return StoredLog();
    }
    records.set_bootstrap_term(log.summary.legacy_log_end().term() /
                               kRaftTermsPerUnrecordedBootstrap);
  }
  ASSIGN_OR_RETURN(const uint64_t write_count, options.verify_log(log.entries));
  log.summary.set_write_count(write_count);
  // A verified log is intact even if this release cannot replay it.
  const Result<bool> is_upgraded = options.is_log_upgraded(log.entries);
  log.summary.set_is_upgraded(is_upgraded.ok() && *is_upgraded);
  return log;
}

Result<StoredLog> inspect_log(const MemberOptions& options, const MemberDirectory& directory,
                              MemberHost& host) {
  if (auto log = summarize_log(options, directory, /*commits_legacy_log=*/false, host);
      !directory.is_legacy || (log.ok() ? log->summary.records().are_writes_flushed()
                                        : log.status().code() != ErrorCode::kDataLoss)) {
    return log;
  }
  return summarize_log(options, directory, /*commits_legacy_log=*/true, host);
}

}  // namespace

Result<StoredLog> inspect_stored_logs(const MemberOptions& options, MemberHost& host) {
  ASSIGN_OR_RETURN(const auto directories,
                   list_member_directories(host.get_file_system(), options.data_directory));
  StoredLog latest;
  for (const MemberDirectory& directory : directories) {
    Result<StoredLog> log = inspect_log(options, directory, host);
    if (log.status().code() == ErrorCode::kDataLoss) {
      // etcd also refuses the directory of a learner, which has acknowledged no write.
      if (!directory.is_voter) continue;
      const bool needs_later_etcd =
          log.status().message().find(kDowngradeError) != std::string::npos;
      spdlog::warn("the etcd log in {} {}: {}", directory.path,
                   needs_later_etcd ? "needs a later etcd" : "is corrupt", log.status().message());
      latest.needs_later_etcd |= needs_later_etcd;
      latest.is_corrupt = latest.directory.empty();
      continue;
    }
    RETURN_IF_ERROR(log.status());
    if (log->directory.empty()) continue;
    RETURN_IF_ERROR(mark_as_voter(host.get_file_system(), log->directory, log->summary.records()));
    if (latest.directory.empty() ||
        !continues_history(latest.summary.records(), log->summary.records()) ||
        !descends_from_last_writer(latest.summary.records(), log->summary) ||
        get_log_position(log->summary) >= get_log_position(latest.summary)) {
      latest = *std::move(log);
    }
  }
  if (!latest.directory.empty() && !latest.needs_later_etcd) {
    RETURN_IF_ERROR(remove_replaced_directories(host.get_file_system(), options.data_directory,
                                                latest.directory, latest.summary.records()));
  }
  return latest;
}

Status read_served_log(EtcdClient& client, StoredLog& log) {
  ASSIGN_OR_RETURN(const auto response, client.read_range(make_records_request()));
  log.summary.set_revision(response.header().revision());
  *log.summary.mutable_records() = parse_records(response);
  ASSIGN_OR_RETURN(log.entries, export_entries(client));
  log.summary.set_is_unused(log.entries.empty() && has_sole_voter(response));
  return {};
}

}  // namespace spotps::etcd
