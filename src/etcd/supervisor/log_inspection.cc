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

// A learner has acknowledged no write. status is the result of MemberHost::read_log.
bool is_log_of_learner(const MemberDirectory& directory, const Status& status) {
  if (status.code() != ErrorCode::kDataLoss || directory.is_voter) return false;
  return !directory.is_promoted || status.message().find(kLearnerLogError) != std::string::npos;
}

// Without that record, a log has etcd's own cluster ID, as those of releases up to 0.3.0 do.
bool is_bootstrap_record_missing(const MemberDirectory& directory,
                                 const pb::MembershipRecords& records) {
  return records.is_initialized() && directory.identity &&
         directory.identity->bootstrap_nonce() != 0 &&
         directory.identity->cluster_id() != records.cluster_id();
}

// The result has no directory if the member is empty or a learner, or lacks a part of its
// bootstrap's import.
Result<StoredLog> summarize_log(const MemberOptions& options, const MemberDirectory& directory,
                                bool commits_legacy_log, MemberHost& host) {
  Result<StoredLog> result = host.read_log(directory.path, commits_legacy_log);
  // The stored commit index of a legacy log need not cover its promotion.
  if (commits_legacy_log == directory.is_legacy && is_log_of_learner(directory, result.status()))
    return StoredLog();
  ASSIGN_OR_RETURN(StoredLog log, std::move(result));
  pb::MembershipRecords& records = *log.summary.mutable_records();
  if (records.is_damaged() || is_bootstrap_record_missing(directory, records))
    return Status(ErrorCode::kDataLoss, "its bootstrap record is invalid");
  if (!records.is_initialized()) {
    if (!directory.is_legacy || records.bootstrap_term() != 0 ||
        log.summary.revision() == kEmptyRevision) {
      return StoredLog();
    }
    records.set_bootstrap_term(log.summary.legacy_log_end().term() /
                               kRaftTermsPerUnrecordedBootstrap);
  }
  const Result<uint64_t> write_count = options.verify_log(log.entries);
  if (write_count.status().code() == ErrorCode::kFailedPrecondition) {
    // No wait can help, so this counts as a failure to start.
    return make_error(ErrorCode::kAborted, "{}: {}", directory.path,
                      write_count.status().message());
  }
  RETURN_IF_ERROR(write_count.status());
  log.summary.set_write_count(*write_count);
  // A verified log is intact even if this release cannot replay it.
  const Result<bool> is_upgraded = options.is_log_upgraded(log.entries);
  log.summary.set_is_upgraded(is_upgraded.ok() && *is_upgraded);
  return log;
}

Result<StoredLog> summarize_any_log(const MemberOptions& options, const MemberDirectory& directory,
                                    MemberHost& host) {
  if (auto log = summarize_log(options, directory, /*commits_legacy_log=*/false, host);
      !directory.is_legacy || (log.ok() ? log->summary.records().are_writes_flushed()
                                        : log.status().code() != ErrorCode::kDataLoss)) {
    return log;
  }
  return summarize_log(options, directory, /*commits_legacy_log=*/true, host);
}

// The result has a directory if the log is intact, which is then recorded in its voter file.
Result<StoredLog> inspect_log(const MemberOptions& options, const MemberDirectory& directory,
                              MemberHost& host) {
  Result<StoredLog> log = summarize_any_log(options, directory, host);
  if (const Status& error = log.status(); error.code() == ErrorCode::kDataLoss) {
    const bool needs_later_etcd = error.message().find(kDowngradeError) != std::string::npos;
    spdlog::warn("the etcd log in {} {}: {}", directory.path,
                 needs_later_etcd ? "needs a later etcd" : "is corrupt", error.message());
    return StoredLog{.is_corrupt = true, .needs_later_etcd = needs_later_etcd};
  }
  if (!log.ok() || log->directory.empty()) return log;
  // The commit index that covers the member's promotion may be only in the page cache.
  if (!directory.is_voter)
    RETURN_IF_ERROR(sync_member_directory(host.get_file_system(), directory.path));
  pb::MembershipRecords identity = log->summary.records();
  identity.set_inspected_write_count(log->summary.write_count());
  RETURN_IF_ERROR(mark_as_voter(host.get_file_system(), directory.path, identity));
  return log;
}

}  // namespace

Result<StoredLog> inspect_stored_logs(const MemberOptions& options, MemberHost& host) {
  ASSIGN_OR_RETURN(const auto directories,
                   list_member_directories(host.get_file_system(), options.data_directory));
  StoredLog latest;
  for (const MemberDirectory& directory : directories) {
    ASSIGN_OR_RETURN(StoredLog log, inspect_log(options, directory, host));
    if (log.directory.empty() && !log.is_corrupt) continue;
    // A corrupt log may have acknowledged writes that the earlier directories lack.
    if (log.is_corrupt || latest.directory.empty() ||
        !continues_history(latest.summary.records(), log.summary.records()) ||
        !descends_from_last_writer(latest.summary.records(), log.summary) ||
        get_log_position(log.summary) >= get_log_position(latest.summary)) {
      log.needs_later_etcd |= latest.needs_later_etcd;
      latest = std::move(log);
    }
  }
  if (!latest.directory.empty() && !latest.needs_later_etcd) {
    RETURN_IF_ERROR(remove_replaced_directories(host.get_file_system(), options.data_directory,
                                                latest.directory, latest.summary.records()));
  }
  return latest;
}

Result<std::optional<pb::LogSummary>> inspect_log_of_other_bootstrap(const MemberOptions& options,
                                                                     MemberHost& host,
                                                                     uint64_t bootstrap_nonce) {
  ASSIGN_OR_RETURN(const auto directories,
                   list_member_directories(host.get_file_system(), options.data_directory));
  const std::optional<pb::LogSummary> no_log;
  for (auto directory = directories.rbegin(); directory != directories.rend(); ++directory) {
    if (!directory->is_voter && !directory->is_promoted) continue;
    // A copy of a member of the running cluster would take part in its Raft protocol.
    const std::optional<pb::MembershipRecords>& identity = directory->identity;
    if (identity ? identity->bootstrap_nonce() == bootstrap_nonce
                 : !directory->has_empty_voter_file) {
      break;
    }
    if (identity && identity->has_inspected_write_count() && !directory->is_legacy) {
      pb::LogSummary summary;
      *summary.mutable_records() = *identity;
      summary.set_write_count(identity->inspected_write_count());
      return std::optional(std::move(summary));
    }
    ASSIGN_OR_RETURN(const StoredLog log, inspect_log(options, *directory, host));
    if (log.is_corrupt) break;
    if (!log.directory.empty()) return std::optional(log.summary);
  }
  return no_log;
}

Status read_served_log(EtcdClient& client, StoredLog& log) {
  ASSIGN_OR_RETURN(const auto response, client.read_range(make_records_request()));
  log.summary.set_revision(response.header().revision());
  *log.summary.mutable_records() = parse_records(response);
  ASSIGN_OR_RETURN(ExportedEntries exported, export_entries(client));
  log.entries = std::move(exported.entries);
  log.summary.set_is_unused(log.entries.empty() && has_sole_voter(response));
  return {};
}

}  // namespace spotps::etcd
