#include "etcd/supervisor/cluster_join.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "etcd/member_addresses.h"
#include "etcd/membership_records.h"
#include "etcd/supervisor/log_inspection.h"
#include "etcd/supervisor/member_directories.h"
#include "rpc/timing.h"

namespace spotps::etcd {

Result<etcd_pb::MemberAddResponse> ClusterJoin::replace_member(EtcdClient& quorum,
                                                               uint64_t stop_nonce) {
  ASSIGN_OR_RETURN(const auto list, quorum.list_members());
  if (cluster_id_ != list.header().cluster_id()) {
    RETURN_IF_ERROR(compare_logs(quorum));
    cluster_id_ = list.header().cluster_id();
    first_call_time_ = member_.host.now();
    learner_timer_ = ProgressTimer(first_call_time_);
  }
  if (!missing_commits_error_.ok()) {
    RETURN_IF_ERROR(member_.peers.check_own_address(stop_nonce));
    member_.peers.stop_outdated_cluster(records_.bootstrap_nonce());
    return missing_commits_error_;
  }
  const base::Duration waited_time = member_.host.now() - first_call_time_;
  if (list.members_size() == 1)
    RETURN_IF_ERROR(yield_to_earlier_peer(list.members(0), waited_time));
  RETURN_IF_ERROR(member_.peers.check_own_address(stop_nonce));
  const std::string peer_url = make_peer_url(options_, options_.address);
  for (const etcd_pb::Member& member : list.members()) {
    if (has_peer_url(member, peer_url)) {
      RETURN_IF_ERROR(remove_own_member(quorum, member, count_voters(list)));
    } else if (member.is_learner()) {
      RETURN_IF_ERROR(remove_other_learner(quorum, member));
    }
  }
  return quorum.add_learner(peer_url);
}

// Sets records_ and missing_commits_error_.
Status ClusterJoin::compare_logs(EtcdClient& quorum) {
  ASSIGN_OR_RETURN(records_, read_local_records(quorum));
  ASSIGN_OR_RETURN(const auto log, inspect_log_of_other_bootstrap(options_, member_.host,
                                                                  records_.bootstrap_nonce()));
  missing_commits_error_ =
      log ? check_missing_commits(records_, options_.address, *log, options_.coordinator_addresses,
                                  options_.recover_needs_credentials)
          : Status();
  if (missing_commits_error_.ok()) member_.identity.accept_bootstrap(records_.bootstrap_nonce());
  return {};
}

// Raft drops a membership change while another is pending, which costs a timeout. So of the two
// members that join a single voter, the later in --coordinators waits for rpc::kNodeTimeout.
Status ClusterJoin::yield_to_earlier_peer(const etcd_pb::Member& voter,
                                          base::Duration waited_time) const {
  const auto first = std::ranges::find_if(options_.coordinator_addresses, [&](const auto& address) {
    return !has_peer_url(voter, make_peer_url(options_, address));
  });
  if (first == options_.coordinator_addresses.end() || *first == options_.address ||
      waited_time > rpc::kNodeTimeout) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the etcd member of {} is joining first", *first);
}

Status ClusterJoin::remove_own_member(EtcdClient& quorum, const etcd_pb::Member& member,
                                      int voter_count) const {
  if (!member.is_learner()) {
    const std::string peer_url = make_peer_url(options_, options_.address);
    if (voter_count <= kMinVoterCount) {
      return make_error(ErrorCode::kUnavailable,
                        "the etcd member {:x} at {} is running, because the quorum needs its vote",
                        member.id(), peer_url);
    }
    // The stores count registered voters, so they must stop counting this one first.
    RETURN_IF_ERROR(register_learner(quorum, peer_url, member.id()));
  }
  return quorum.remove_member(member.id());
}

// etcd cannot make a removal conditional, so the learner may be promoted just before it. The
// revocation keeps the stores from ever counting it as the second voter.
Status ClusterJoin::remove_other_learner(EtcdClient& quorum, const etcd_pb::Member& learner) {
  learner_timer_.record_progress(member_.peers.fetch_join_progress(learner), member_.host.now());
  if (learner_timer_.get_silent_time(member_.host.now()) < learner_timeout_) {
    return make_error(ErrorCode::kUnavailable, "the etcd member {} is joining first",
                      fmt::join(learner.peer_urls(), ","));
  }
  spdlog::warn(
      "removing the etcd member {}, which has not joined within {:g} s of its last progress",
      fmt::join(learner.peer_urls(), ","), base::to_seconds(learner_timeout_));
  for (const std::string& peer_url : learner.peer_urls()) {
    RETURN_IF_ERROR(revoke_learner(quorum, peer_url, learner.id()));
  }
  return quorum.remove_member(learner.id());
}

Status ClusterJoin::start_member(EtcdClient& quorum, const etcd_pb::MemberAddResponse& addition,
                                 uint64_t bootstrap_term) {
  member_.publish_running_report();
  if (member_.state.get_bootstrap_term() != bootstrap_term) {
    return {ErrorCode::kUnavailable, "a bootstrap was accepted while this member was being added"};
  }
  std::vector<std::string> peer_urls;
  for (const etcd_pb::Member& member : addition.members()) {
    peer_urls.insert(peer_urls.end(), member.peer_urls().begin(), member.peer_urls().end());
  }
  ASSIGN_OR_RETURN(const std::string directory, member_.host.start_joining_member(peer_urls));
  RETURN_IF_ERROR(
      register_learner(quorum, make_peer_url(options_, options_.address), addition.member().id()));
  RETURN_IF_ERROR(verify_learner(quorum, addition.member().id(), directory));
  RETURN_IF_ERROR(mark_as_promoted(member_.host.get_file_system(), directory, records_));
  RETURN_IF_ERROR(promote_learner(quorum, addition.member().id()));
  RETURN_IF_ERROR(member_.complete_start(directory, /*is_joining=*/true));
  spdlog::info("the etcd member has joined as {:x}", addition.member().id());
  return {};
}

// A learner serves once it has caught up. Returns kDataLoss if its log is damaged.
Status ClusterJoin::verify_learner(EtcdClient& quorum, uint64_t member_id,
                                   const std::string& directory) {
  uint64_t received_bytes = 0;
  base::TimePoint measurement_time = member_.host.now();
  const auto publish_progress = [&](uint64_t verified_bytes) {
    member_.state.publish_join_progress(received_bytes + verified_bytes);
  };
  Status status = member_.call_until_success(
      /*is_joining=*/true,
      [&](EtcdClient& client, uint64_t id) -> Status {
        if (id == member_id) return verify_member(options_, client, publish_progress);
        return make_error(ErrorCode::kAborted, "{} leads to the etcd member {:x}; expected {:x}",
                          options_.address, id, member_id);
      },
      [&] {
        // A linearizable read sends a heartbeat, and so starts the catch-up before the next tick.
        static_cast<void>(read_records(quorum));
        if (member_.host.now() < measurement_time + rpc::kPollInterval) return;
        measurement_time = member_.host.now();
        received_bytes = std::max(
            received_bytes, measure_directory_size(member_.host.get_file_system(), directory));
        publish_progress(0);
      });
  if (status.code() != ErrorCode::kDataLoss) return status;
  return make_error(ErrorCode::kDataLoss, "the log that etcd's leader has sent is corrupt: {}",
                    status.message());
}

// An error leaves it unknown whether the member was promoted; inspect_stored_logs resolves that.
Status ClusterJoin::promote_learner(EtcdClient& quorum, uint64_t member_id) {
  const auto is_promoted = [member_id](const etcd_pb::Member& member) {
    return member.id() == member_id && !member.is_learner();
  };
  const base::TimePoint deadline = member_.host.now() + rpc::kRecoveryTimeout;
  while (true) {
    RETURN_IF_ERROR(member_.host.check_member_running());
    // etcd refuses until the learner has caught up.
    Status status = quorum.promote_member(member_id);
    if (status.code() != ErrorCode::kFailedPrecondition || member_.host.now() > deadline) {
      return status;
    }
    ASSIGN_OR_RETURN(const auto list, quorum.list_members());
    if (std::ranges::any_of(list.members(), is_promoted)) return {};
    RETURN_IF_ERROR(member_.host.sleep_for(kMinPollInterval));
  }
}

}  // namespace spotps::etcd
