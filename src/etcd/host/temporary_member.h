#pragma once

#include <functional>
#include <stop_token>

#include "etcd/etcd_client.h"
#include "etcd/host/member_process.h"

namespace spotps::etcd {

constexpr std::chrono::milliseconds kMinElectionTimeout{10};

// Returns a peer URL with port 0: a member can listen on it, but no peer can connect to it.
std::string make_unreachable_peer_url(const MemberOptions& options);

// An etcd process in a scratch directory, which is deleted on destruction. It serves clients on an
// ephemeral loopback port, so no store reaches it. A coordinator runs at most one at a time.
class TemporaryMember {
 public:
  using StartResult = Result<std::unique_ptr<TemporaryMember>>;

  // Runs a copy of a stopped member's directory as a cluster of one. The copy loses the entries
  // above the stored commit index. edit_copy, if set, is first called with the copy's path.
  static StartResult start_standalone_copy(
      const MemberOptions& options, const std::string& directory,
      const std::function<Status(const std::string&)>& edit_copy = {});

  // Runs a member of a new cluster, at make_unreachable_peer_url.
  static StartResult start_new_member(const MemberOptions& options,
                                      std::vector<std::string> cluster_flags,
                                      std::chrono::milliseconds election_timeout);

  ~TemporaryMember();

  MemberProcess& get_process() { return *process_; }

  Result<EtcdClient> connect(base::Duration timeout) const;

  // Fails when the process exits, or after rpc::kRecoveryTimeout.
  Result<EtcdClient> wait_until_serving(const std::stop_token& stop_token);

 private:
  explicit TemporaryMember(const MemberOptions& options);

  Status start_process(const MemberOptions& options, std::vector<std::string> cluster_flags,
                       std::chrono::milliseconds election_timeout);
  Status reserve_client_port();

  const GrpcSecurity security_;
  const std::string directory_;
  int reservation_socket_ = -1;
  std::string client_address_;
  std::unique_ptr<MemberProcess> process_;
};

}  // namespace spotps::etcd
