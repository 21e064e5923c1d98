#include "etcd/supervisor/local_member.h"

#include "etcd/member_addresses.h"
#include "etcd/membership_records.h"
#include "etcd/supervisor/member_directories.h"
#include "etcd/supervisor/progress_timer.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

// etcd's error if a joining member reaches no peer, as when name lookups are slow or fail.
constexpr std::string_view kUnreachablePeersError = "cannot fetch cluster info from peer urls";
constexpr int kMaxVerificationCount = 3;

}  // namespace

bool is_local_fault(const Status& status) {
  if (status.message().find(kUnreachablePeersError) != std::string::npos) return false;
  return status.code() == ErrorCode::kAborted || status.code() == ErrorCode::kIoError ||
         status.code() == ErrorCode::kDataLoss;
}

pb::MemberReport make_running_report(const MemberOptions& options, uint32_t etcd_series) {
  pb::MemberReport report;
  report.mutable_coordinator_addresses()->Assign(options.coordinator_addresses.begin(),
                                                 options.coordinator_addresses.end());
  report.set_etcd_series(etcd_series);
  return report;
}

// Compactions can be more frequent than a long log can be read. Between two truncations, the keys
// of several revisions still form a valid log. A truncation causes an error that does not repeat.
Status verify_member(const MemberOptions& options, EtcdClient& client,
                     const ProgressCallback& on_progress) {
  ASSIGN_OR_RETURN(const auto records, read_local_records(client));
  if (records.coordinator_addresses().empty())
    return {ErrorCode::kDataLoss, "its bootstrap record is invalid"};
  Status previous_error;
  for (int index = 0; index < kMaxVerificationCount; ++index) {
    ASSIGN_OR_RETURN(const ExportedEntries exported, export_entries(client, on_progress));
    Status status = options.verify_log(exported.entries).status();
    if (status.ok() || exported.has_one_revision || status.message() == previous_error.message())
      return status;
    previous_error = std::move(status);
  }
  return {ErrorCode::kUnavailable, "the etcd log was truncated during each verification"};
}

void LocalMember::publish_running_report(bool has_leader) {
  pb::MemberReport report = make_running_report(options, etcd_series);
  report.set_has_leader(has_leader);
  state.publish_report(std::move(report));
}

Status LocalMember::call_until_success(bool is_joining, const Call& call,
                                       const std::function<void()>& on_retry) const {
  const auto try_call = [&]() -> Status {
    ASSIGN_OR_RETURN(EtcdClient client, host.connect_to_member(options.address));
    ASSIGN_OR_RETURN(const auto status, client.get_status());
    client.set_timeout(kMembershipChangeTimeout);
    return call(client, status.header().member_id());
  };
  const base::TimePoint start_time = host.now();
  ProgressTimer timer(start_time);
  while (true) {
    RETURN_IF_ERROR(host.check_member_running());
    Status status = try_call();
    if (status.ok() || is_local_fault(status)) return status;
    const base::Duration waited_time = host.now() - start_time;
    timer.record_progress(state.get_join_progress(), host.now());
    if (timer.get_silent_time(host.now()) > rpc::kRecoveryTimeout) return status;
    if (is_joining && waited_time > rpc::kNodeTimeout && peers.is_restart_pending()) {
      RETURN_IF_ERROR(peers.connect_to_quorum(state.get_bootstrap_term()).status());
    }
    if (on_retry) on_retry();
    RETURN_IF_ERROR(host.sleep_for(kMinPollInterval));
  }
}

// The member has then applied a write of its own, so its log covers the old directory's.
Status LocalMember::complete_start(const std::string& directory, bool is_joining) {
  pb::MembershipRecords records;
  RETURN_IF_ERROR(
      call_until_success(is_joining, [&](EtcdClient& client, uint64_t member_id) -> Status {
        RETURN_IF_ERROR(register_voter(client, make_peer_url(options, options.address), member_id));
        ASSIGN_OR_RETURN(records, read_local_records(client));
        return {};
      }));
  RETURN_IF_ERROR(mark_as_voter(host.get_file_system(), directory, records));
  identity.set_records(records);
  return remove_replaced_directories(host.get_file_system(), options.data_directory, directory,
                                     records);
}

}  // namespace spotps::etcd
