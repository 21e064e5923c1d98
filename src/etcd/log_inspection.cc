#include "etcd/log_inspection.h"

#include <spdlog/spdlog.h>

#include "etcd/member_directories.h"
#include "etcd/membership_records.h"
#include "etcd/seed_selection.h"
#include "etcd/temporary_member.h"

namespace spotps::etcd {
namespace {

constexpr int64_t kEmptyRevision = 1;
// Version 0.1.0 wrote no records; each of its seeds raised the Raft term by this much.
constexpr uint64_t kRaftTermsPerUnrecordedSeed = 1'000'000;

// Returns kDataLoss if etcd cannot start from directory.
Result<pb::LogSummary> summarize_log(const MemberOptions& options, const std::string& directory,
                                     const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(auto copy, TemporaryMember::start_standalone_copy(options, directory));
  Result<EtcdClient> client = copy->wait_until_serving(stop_token);
  if (!client.ok()) {
    if (!copy->get_process().has_failed()) return client.status();
    // The log is the cause only if etcd can start without it.
    RETURN_IF_ERROR(check_free_space(options.data_directory));
    copy.reset();
    ASSIGN_OR_RETURN(copy, TemporaryMember::start_new_member(options, {}, kMinElectionTimeout));
    RETURN_IF_ERROR(copy->wait_until_serving(stop_token).status());
    return Status(ErrorCode::kDataLoss, client.status().message());
  }
  ASSIGN_OR_RETURN(const auto response, client->read_range(make_records_request()));
  ASSIGN_OR_RETURN(const auto list, client->list_members());
  pb::LogSummary summary;
  *summary.mutable_records() = parse_records(response);
  summary.set_revision(response.header().revision());
  summary.set_member_id(response.header().member_id());
  summary.set_next_raft_term(response.header().raft_term());
  for (const etcd_pb::Member& member : list.members()) {
    if (member.id() == summary.member_id() && !member.peer_urls().empty()) {
      summary.set_peer_url(member.peer_urls(0));
    }
  }
  return summary;
}

// Returns whether a member that was interrupted while starting had received its seed's whole import
// and its own addition.
bool has_caught_up(const pb::LogSummary& log, const std::string& peer_url) {
  const pb::MembershipRecords& records = log.records();
  return log.peer_url() == peer_url && (records.is_initialized() || records.seed_term() == 0);
}

}  // namespace

Result<StoredLog> inspect_stored_logs(const MemberOptions& options,
                                      const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(options.data_directory));
  StoredLog freshest;
  for (const MemberDirectory& directory : directories) {
    Result<pb::LogSummary> log = summarize_log(options, directory.path, stop_token);
    if (log.status().code() == ErrorCode::kDataLoss) {
      // etcd also refuses the directory of a learner, which has acknowledged no write.
      if (!directory.is_voter) continue;
      spdlog::warn("the etcd log in {} is corrupt: {}", directory.path, log.status().message());
      freshest.is_corrupt = freshest.directory.empty();
      continue;
    }
    RETURN_IF_ERROR(log.status());
    if (log->revision() == kEmptyRevision ||
        (!directory.is_voter && !has_caught_up(*log, make_peer_url(options, options.address)))) {
      continue;
    }
    if (!log->records().is_initialized()) {
      log->mutable_records()->set_seed_term(log->next_raft_term() / kRaftTermsPerUnrecordedSeed);
    }
    if (freshest.directory.empty() ||
        get_log_position(*log) >= get_log_position(freshest.summary)) {
      freshest = {directory.path, *std::move(log)};
    }
  }
  if (!freshest.directory.empty()) {
    RETURN_IF_ERROR(mark_as_voter(options.data_directory, freshest.directory));
  }
  return freshest;
}

}  // namespace spotps::etcd
