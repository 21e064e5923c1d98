#include "etcd/log_inspection.h"

#include <spdlog/spdlog.h>

#include "etcd/key_transfer.h"
#include "etcd/legacy_log.h"
#include "etcd/member_directories.h"
#include "etcd/membership_records.h"
#include "etcd/seed_selection.h"

namespace spotps::etcd {
namespace {

constexpr int64_t kEmptyRevision = 1;
// Version 0.1.0 wrote no records; each of its seeds raised the Raft term by this much.
constexpr uint64_t kRaftTermsPerUnrecordedSeed = 1'000'000;

// Returns a log whose copy serves, or kDataLoss if etcd cannot start from directory.
Result<StoredLog> start_log_copy(const MemberOptions& options, const std::string& directory,
                                 bool commits_legacy_log, const std::stop_token& stop_token) {
  StoredLog log{.directory = directory};
  const auto edit_copy = [&](const std::string& path) -> Status {
    if (!commits_legacy_log) return {};
    ASSIGN_OR_RETURN(*log.summary.mutable_legacy_log_end(), commit_legacy_log(path));
    return {};
  };
  ASSIGN_OR_RETURN(log.copy, TemporaryMember::start_standalone_copy(options, directory, edit_copy));
  const Status status = log.copy->wait_until_serving(stop_token).status();
  if (status.ok()) return log;
  if (!log.copy->get_process().has_failed()) return status;
  // The log is the cause only if etcd can start without it.
  RETURN_IF_ERROR(check_free_space(options.data_directory));
  log.copy.reset();
  ASSIGN_OR_RETURN(log.copy, TemporaryMember::start_new_member(options, {}, kMinElectionTimeout));
  RETURN_IF_ERROR(log.copy->wait_until_serving(stop_token).status());
  return Status(ErrorCode::kDataLoss, status.message());
}

// The result has no directory if the member is empty, or lacks a part of its seed's import.
Result<StoredLog> summarize_log(const MemberOptions& options, const MemberDirectory& directory,
                                bool commits_legacy_log, const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(StoredLog log,
                   start_log_copy(options, directory.path, commits_legacy_log, stop_token));
  ASSIGN_OR_RETURN(EtcdClient client, log.copy->wait_until_serving(stop_token));
  ASSIGN_OR_RETURN(const auto response, client.read_range(make_records_request()));
  log.summary.set_revision(response.header().revision());
  pb::MembershipRecords& records = *log.summary.mutable_records();
  records = parse_records(response);
  if (records.is_initialized()) return log;
  if (!directory.is_legacy || records.seed_term() != 0 ||
      log.summary.revision() == kEmptyRevision) {
    return StoredLog();
  }
  records.set_seed_term(log.summary.legacy_log_end().term() / kRaftTermsPerUnrecordedSeed);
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
  StoredLog freshest;
  for (const MemberDirectory& directory : directories) {
    freshest.copy.reset();
    Result<StoredLog> log = inspect_log(options, directory, stop_token);
    if (log.status().code() == ErrorCode::kDataLoss) {
      // etcd also refuses the directory of a learner, which has acknowledged no write.
      if (!directory.is_voter) continue;
      spdlog::warn("the etcd log in {} is corrupt: {}", directory.path, log.status().message());
      freshest.is_corrupt = freshest.directory.empty();
      continue;
    }
    RETURN_IF_ERROR(log.status());
    if (log->directory.empty()) continue;
    if (freshest.directory.empty() ||
        get_log_position(log->summary) >= get_log_position(freshest.summary)) {
      freshest = *std::move(log);
    }
  }
  if (!freshest.directory.empty()) {
    RETURN_IF_ERROR(mark_as_voter(options.data_directory, freshest.directory));
  }
  return freshest;
}

Result<std::vector<KeyValue>> export_stored_log(const MemberOptions& options, StoredLog& log,
                                                const std::stop_token& stop_token) {
  std::unique_ptr<TemporaryMember> copy = std::move(log.copy);
  if (!copy) {
    ASSIGN_OR_RETURN(
        StoredLog restarted_log,
        start_log_copy(options, log.directory, log.summary.has_legacy_log_end(), stop_token));
    copy = std::move(restarted_log.copy);
  }
  ASSIGN_OR_RETURN(EtcdClient client, copy->wait_until_serving(stop_token));
  return export_entries(client);
}

}  // namespace spotps::etcd
