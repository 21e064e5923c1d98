#include "etcd/supervisor/local_member.h"

#include "etcd/member_addresses.h"
#include "etcd/membership_records.h"
#include "etcd/supervisor/key_transfer.h"
#include "etcd/supervisor/member_directories.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

// etcd's error if a joining member reaches no peer, as when name lookups are slow or fail.
constexpr std::string_view kUnreachablePeersError = "cannot fetch cluster info from peer urls";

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

Status verify_member(const MemberOptions& options, EtcdClient& client) {
  ASSIGN_OR_RETURN(const auto records, read_local_records(client));
  if (records.is_damaged()) return {ErrorCode::kDataLoss, "its bootstrap record is invalid"};
  ASSIGN_OR_RETURN(const auto entries, export_entries(client));
  return options.verify_log(entries).status();
}

void LocalMember::publish_running_report(bool has_leader) {
  pb::MemberReport report = make_running_report(options, etcd_series);
  report.set_has_leader(has_leader);
  state.publish_report(std::move(report));
}

Status LocalMember::call_until_success(bool is_joining, const Call& call,
                                       EtcdClient* learner_quorum) const {
  const auto try_call = [&]() -> Status {
    ASSIGN_OR_RETURN(EtcdClient client, host.connect_to_member(options.address));
    ASSIGN_OR_RETURN(const auto status, client.get_status());
    client.set_timeout(kMembershipChangeTimeout);
    return call(client, status.header().member_id());
  };
  const base::TimePoint start_time = host.now();
  while (true) {
    RETURN_IF_ERROR(host.check_member_running());
    Status status = try_call();
    if (status.ok() || is_local_fault(status)) return status;
    const base::Duration waited_time = host.now() - start_time;
    if (waited_time > rpc::kRecoveryTimeout) return status;
    if (is_joining && waited_time > rpc::kNodeTimeout && peers.is_restart_pending()) {
      RETURN_IF_ERROR(peers.connect_to_quorum(state.get_bootstrap_term()).status());
    }
    // A linearizable read sends a heartbeat, and so starts a learner's catch-up before the next
    // tick.
    if (learner_quorum != nullptr) static_cast<void>(read_records(*learner_quorum));
    RETURN_IF_ERROR(host.sleep_for(kMinPollInterval));
  }
}

// The member has then applied a write of its own, so its log covers the old directory's.
Status LocalMember::complete_start(const std::string& directory, bool is_joining,
                                   bool is_verified) {
  pb::MembershipRecords records;
  RETURN_IF_ERROR(
      call_until_success(is_joining, [&](EtcdClient& client, uint64_t member_id) -> Status {
        RETURN_IF_ERROR(register_voter(client, make_peer_url(options, options.address), member_id));
        ASSIGN_OR_RETURN(records, read_local_records(client));
        return {};
      }));
  RETURN_IF_ERROR(mark_as_voter(host.get_file_system(), directory, records));
  identity.set_records(records);
  if (!is_verified) return {};
  return remove_replaced_directories(host.get_file_system(), options.data_directory, directory,
                                     records);
}

}  // namespace spotps::etcd
