#pragma once

#include <string>
#include <vector>

#include "etcd/etcd_client.h"
#include "etcd/supervisor/log_selection.h"
#include "etcd/supervisor/member_identity.h"
#include "etcd/supervisor/membership_state.h"

namespace spotps::etcd {

bool has_peer_url(const etcd_pb::Member& member, const std::string& url);

// Queries the other coordinators' membership services and etcd members. Every call blocks.
class PeerClient {
 public:
  PeerClient(const MemberOptions& options, MemberHost& host, const MembershipState& state,
             const MemberIdentity& identity);

  // Fails unless every peer answers or has been declared lost.
  Result<MemberReports> collect_reports() const;

  // Returns a client of a peer's member that has a quorum, or kFailedPrecondition if a peer's
  // address leads to another cluster.
  Result<EtcdClient> connect_to_quorum(uint64_t min_bootstrap_term) const;

  // Returns the keys of the inspected log that a coordinator has announced in report.
  Result<SharedEntries> fetch_log_entries(const std::string& coordinator_address,
                                          const pb::MemberReport& report) const;

  // Fails unless this coordinator's address leads to the report with stop_nonce. The address of a
  // machine that was replaced leads to its replacement, whose member must stay.
  Status check_own_address(uint64_t stop_nonce) const;

  // Returns whether stopping this coordinator's member helps: every peer can take part in a
  // bootstrap, and one is waiting to.
  bool is_restart_pending() const;

  // Returns whether there are peers, and each can take part in a bootstrap.
  bool can_replace_member() const;

  // Asks the peers to stop their members, if those are of the bootstrap with bootstrap_nonce.
  void stop_outdated_cluster(uint64_t bootstrap_nonce) const;

  // Returns the join_progress of the coordinator of learner, or 0 if it does not answer.
  uint64_t fetch_join_progress(const etcd_pb::Member& learner) const;

  bool does_peer_need_new_cluster() const;
  bool do_peers_have_leader() const;

  // In the next two, client is connected to this coordinator's member.
  // Returns whether too many voters have stopped for any election to succeed. They never return.
  bool is_quorum_lost(EtcdClient& client) const;
  // Returns whether the member is the only voter and a peer will never join it. records is a result
  // of read_records.
  bool is_superseded(EtcdClient& client, const Result<pb::MembershipRecords>& records) const;

 private:
  const MemberOptions& options_;
  MemberHost& host_;
  const MembershipState& state_;
  const MemberIdentity& identity_;
  std::vector<std::string> peer_addresses_;
};

}  // namespace spotps::etcd
