#pragma once

#include <functional>
#include <string>

#include "etcd/supervisor/key_transfer.h"
#include "etcd/supervisor/peer_client.h"

namespace spotps::etcd {

constexpr base::Duration kMembershipChangeTimeout = std::chrono::seconds(3);

// Only local faults count as failures to start; a peer's fault can last for any time.
bool is_local_fault(const Status& status);

// Returns the report of a member that is not stopped.
pb::MemberReport make_running_report(const MemberOptions& options, uint32_t etcd_series);

// Returns kDataLoss if the database of client's member is damaged. Any other error proves nothing.
Status verify_member(const MemberOptions& options, EtcdClient& client,
                     const ProgressCallback& on_progress = {});

// One coordinator's etcd member, and the steps that a join and a bootstrap share.
struct LocalMember {
  // Takes a client and the ID of the starting member.
  using Call = std::function<Status(EtcdClient&, uint64_t)>;

  void publish_running_report(bool has_leader = false);

  // Repeats call until it succeeds, or for rpc::kRecoveryTimeout without join_progress. A joining
  // member gives up if the cluster loses its quorum, because the others then wait for it.
  Status call_until_success(bool is_joining, const Call& call,
                            const std::function<void()>& on_retry = {}) const;

  // Records in etcd and in directory that the member votes, and replaces the earlier directories.
  // Requires that its log is verified.
  Status complete_start(const std::string& directory, bool is_joining);

  const MemberOptions& options;
  MemberHost& host;
  MembershipState state{host, options.data_directory};
  MemberIdentity identity{options};
  const PeerClient peers{options, host, state, identity};
  uint32_t etcd_series = 0;  // At the last start.
};

}  // namespace spotps::etcd
