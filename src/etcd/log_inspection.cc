#include "etcd/log_inspection.h"

#include <spdlog/spdlog.h>

#include "etcd/cluster_identity.h"
#include "etcd/key_transfer.h"
#include "etcd/legacy_log.h"
#include "etcd/log_selection.h"
#include "etcd/member_directories.h"
#include "etcd/membership_records.h"
#include "etcd/polling.h"

namespace spotps::etcd {
namespace {

constexpr int64_t kEmptyRevision = 1;
// Version 0.1.0 wrote no records; each of its bootstraps raised the Raft term by this much.
constexpr uint64_t kRaftTermsPerUnrecordedBootstrap = 1'000'000;
// etcd's error for a directory whose cluster version is above its own.
constexpr std::string_view kDowngradeError = "invalid downgrade";

Status read_log_copy(TemporaryMember& copy, const std::stop_token& stop_token, StoredLog& log) {
  ASSIGN_OR_RETURN(EtcdClient client, copy.wait_until_serving(stop_token));
  ASSIGN_OR_RETURN(const auto response, client.read_range(make_records_request()));
  log.summary.set_revision(response.header().revision());
  *log.summary.mutable_records() = parse_records(response);
  ASSIGN_OR_RETURN(log.entries, export_entries(client));
  log.summary.set_is_unused(log.entries.empty() && has_sole_voter(response));
  return {};
}

// Returns the unverified log, or kDataLoss if etcd cannot serve it from a copy of directory.
Result<StoredLog> read_log(const MemberOptions& options, const std::string& directory,
                           bool commits_legacy_log, const std::stop_token& stop_token) {
  StoredLog log{.directory = directory};
  const auto edit_copy = [&](const std::string& path) -> Status {
    if (!commits_legacy_log) return {};
    ASSIGN_OR_RETURN(*log.summary.mutable_legacy_log_end(), commit_legacy_log(path));
    return {};
  };
  ASSIGN_OR_RETURN(auto copy,
                   TemporaryMember::start_standalone_copy(options, directory, edit_copy));
  Status status = read_log_copy(*copy, stop_token, log);
  if (status.ok()) return log;
  // An etcd that fails on a value closes the connection before its exit can be observed.
  if (status.code() == ErrorCode::kUnavailable) {
    RETURN_IF_ERROR(sleep_for(rpc::kPollInterval, stop_token));
  }
  if (!copy->get_process().has_failed()) return status;
  status = copy->get_process().check_running();
  // The log is the cause only if etcd can start without it.
  RETURN_IF_ERROR(check_free_space(options.data_directory));
  copy.reset();
  ASSIGN_OR_RETURN(copy, TemporaryMember::start_new_member(options, {}, kMinElectionTimeout));
  RETURN_IF_ERROR(copy->wait_until_serving(stop_token).status());
  return Status(ErrorCode::kDataLoss, status.message());
}

// The result has no directory if the member is empty, or lacks a part of its bootstrap's import.
Result<StoredLog> summarize_log(const MemberOptions& options, const MemberDirectory& directory,
                                bool commits_legacy_log, const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(StoredLog log,
                   read_log(options, directory.path, commits_legacy_log, stop_token));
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
                              const std::stop_token& stop_token) {
  if (auto log = summarize_log(options, directory, /*commits_legacy_log=*/false, stop_token);
      !directory.is_legacy || (log.ok() ? log->summary.records().are_writes_flushed()
                                        : log.status().code() != ErrorCode::kDataLoss)) {
    return log;
  }
  return summarize_log(options, directory, /*commits_legacy_log=*/true, stop_token);
}

}  // namespace

Result<StoredLog> inspect_stored_logs(const MemberOptions& options,
                                      const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(options.data_directory));
  StoredLog latest;
  for (const MemberDirectory& directory : directories) {
    Result<StoredLog> log = inspect_log(options, directory, stop_token);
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
    RETURN_IF_ERROR(mark_as_voter(log->directory, log->summary.records()));
    if (latest.directory.empty() ||
        !continues_history(latest.summary.records(), log->summary.records()) ||
        !descends_from_last_writer(latest.summary.records(), log->summary) ||
        get_log_position(log->summary) >= get_log_position(latest.summary)) {
      latest = *std::move(log);
    }
  }
  if (!latest.directory.empty() && !latest.needs_later_etcd) {
    RETURN_IF_ERROR(remove_replaced_directories(options.data_directory, latest.directory,
                                                latest.summary.records()));
  }
  return latest;
}

}  // namespace spotps::etcd
