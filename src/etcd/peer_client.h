#pragma once

#include <string>
#include <vector>

#include "etcd/etcd_client.h"
#include "etcd/log_selection.h"
#include "etcd/member_identity.h"
#include "etcd/membership_service.h"

namespace spotps::etcd {

bool has_peer_url(const etcd_pb::Member& member, const std::string& url);

Result<EtcdClient> connect_to_member(const MemberOptions& options,
                                     const std::string& coordinator_address);

// Queries the other coordinators' membership services and etcd members. Every call blocks.
class PeerClient {
 public:
  PeerClient(const MemberOptions& options, std::string credentials_directory,
             const MembershipService& service, const MemberIdentity& identity);

  const std::string& get_credentials_directory() const { return credentials_directory_; }

  // Fails unless every peer answers or has been declared lost.
  Result<MemberReports> collect_reports() const;

  // Returns a client of a peer's member that has a quorum, or kFailedPrecondition if a peer's
  // address leads to another cluster.
  Result<EtcdClient> connect_to_quorum(uint64_t min_bootstrap_term) const;

  // Fails unless this coordinator's address leads to the report with stop_nonce. The address of a
  // machine that was replaced leads to its replacement, whose member must stay.
  Status check_own_address(uint64_t stop_nonce) const;

  // Returns whether stopping this coordinator's member helps: every peer can take part in a
  // bootstrap, and one is waiting to.
  bool is_restart_pending() const;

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
  const std::string credentials_directory_;
  const MembershipService& service_;
  const MemberIdentity& identity_;
  std::vector<std::string> peer_addresses_;
};

}  // namespace spotps::etcd
