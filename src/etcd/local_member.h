#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "etcd/member_process.h"
#include "etcd/peer_client.h"

namespace spotps::etcd {

constexpr base::Duration kMembershipChangeTimeout = std::chrono::seconds(3);

uint64_t generate_nonce();

// Only local faults count as failures to start; a peer's fault can last for any time.
bool is_local_fault(const Status& status);

// Returns the report of a member that is not stopped.
pb::MemberReport make_running_report(const MemberOptions& options, uint32_t etcd_series);

// Returns kDataLoss if the database of client's member is damaged.
Status verify_member(const MemberOptions& options, EtcdClient& client);

// One coordinator's etcd process, and the steps that a join and a bootstrap share. It belongs to
// the supervisor's thread.
struct LocalMember {
  // Takes a client and the ID of the starting member.
  using Call = std::function<Status(EtcdClient&, uint64_t)>;

  void publish_running_report(bool has_leader = false) const;

  // Repeats call until it succeeds. A joining member gives up if the cluster loses its quorum,
  // because the others then wait for it.
  Status call_until_success(bool is_joining, const Call& call,
                            EtcdClient* learner_quorum = nullptr) const;

  // Records in etcd and in directory that the member votes. If its log is_verified, that replaces
  // the earlier directories.
  Status complete_start(const std::string& directory, bool is_joining, bool is_verified) const;

  const MemberOptions& options;
  MembershipService& service;
  MemberIdentity& identity;
  const PeerClient& peers;
  std::stop_token stop_token;
  uint32_t etcd_series = 0;  // At the last start.
  std::unique_ptr<MemberProcess> process;
};

}  // namespace spotps::etcd
