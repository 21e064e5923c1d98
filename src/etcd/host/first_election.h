#pragma once

#include "etcd/host/temporary_member.h"

namespace spotps::etcd {

struct NewCluster {
  std::string directory;
  std::unique_ptr<MemberProcess> process;
  // No longer a member. The caller destroys it off the critical path, as that deletes large files.
  std::unique_ptr<TemporaryMember> first_leader;
};

// Starts this coordinator's member, in a new directory, as the only member of an empty cluster.
//
// etcd has no call that starts an election, and a short election timeout would stay in force. So a
// temporary member with a short timeout wins the first election, transfers its leadership and is
// removed. If that fails, the member starts alone and is elected after its own timeout.
Result<NewCluster> start_new_cluster(const MemberOptions& options,
                                     const std::stop_token& stop_token);

}  // namespace spotps::etcd
