#pragma once

#include <optional>

#include "etcd/supervisor/local_member.h"
#include "etcd/supervisor/progress_timer.h"

namespace spotps::etcd {

// Replaces a stopped member by a new identity in a cluster that has a quorum. The new member is a
// learner, which cannot vote, until it has caught up and its log is verified.
class ClusterJoin {
 public:
  // etcd allows one learner. That of another coordinator is removed once it has made no progress
  // for learner_timeout.
  ClusterJoin(LocalMember& member, base::Duration learner_timeout)
      : member_(member), options_(member.options), learner_timeout_(learner_timeout) {}

  // Removes this coordinator's old identity and adds a new one as a learner. If this
  // coordinator's log has commits that the cluster lacks, stops the cluster instead. The call may
  // be repeated after an error.
  Result<etcd_pb::MemberAddResponse> replace_member(EtcdClient& quorum, uint64_t stop_nonce);

  // Starts the added member, and returns OK when it is a voter. bootstrap_term is the one that this
  // coordinator had accepted when it chose quorum.
  Status start_member(EtcdClient& quorum, const etcd_pb::MemberAddResponse& addition,
                      uint64_t bootstrap_term);

 private:
  Status compare_logs(EtcdClient& quorum);
  Status yield_to_earlier_peer(const etcd_pb::Member& voter, base::Duration waited_time) const;
  Status remove_own_member(EtcdClient& quorum, const etcd_pb::Member& member,
                           int voter_count) const;
  Status remove_other_learner(EtcdClient& quorum, const etcd_pb::Member& learner);
  Status verify_learner(EtcdClient& quorum, uint64_t member_id, const std::string& directory);
  Status promote_learner(EtcdClient& quorum, uint64_t member_id);

  LocalMember& member_;
  const MemberOptions& options_;
  const base::Duration learner_timeout_;
  // etcd's ID of the cluster that replace_member has last seen. The rest concerns that cluster.
  std::optional<uint64_t> cluster_id_;
  base::TimePoint first_call_time_;
  pb::MembershipRecords records_;
  Status missing_commits_error_;
  ProgressTimer learner_timer_{first_call_time_};
};

}  // namespace spotps::etcd
