#pragma once

#include <atomic>
#include <memory>
#include <set>

#include "etcd/supervisor/cluster_bootstrap.h"
#include "etcd/supervisor/cluster_join.h"
#include "rpc/timing.h"

namespace spotps::etcd {

// Keeps one coordinator's etcd member in the cluster. It is a deterministic state machine, whose
// observations and actions all pass through a MemberHost.
//
// A disk can come back empty or old, and etcd would let such a member vote. So a stopped member
// never simply restarts:
// - If the other members have a quorum, it joins them under a new identity (ClusterJoin).
// - Otherwise the supervisors stop all members and start a new cluster from the log with the
//   highest position (ClusterBootstrap). Clients wait for a second voter.
// - A bootstrap has a term above all earlier ones, which the peers store first. So the log of an
//   abandoned bootstrap never replaces later writes, and no member joins a superseded one.
// - A log is verified before it is offered for a bootstrap, and before its member is promoted. A
//   member joins only its own history (MemberIdentity), unless both peers serve another of the same
//   cluster.
// - A member whose log has commits that the cluster lacks does not join. It stops the cluster,
//   which then waits for an operator.
// - A minority of the logs is used only after `spotps recover` has declared the others lost.
class MemberSupervisor {
 public:
  MemberSupervisor(const MemberOptions& options, MemberHost& host)
      : options_(options), host_(host), member_{options, host} {}

  // Must precede the other calls.
  Status load_stored_state();

  // Returns after a stop request, after an exit of etcd without a restart_delay, or with an error
  // if etcd cannot be started. The member is then stopped.
  Status run();

  // These four are thread-safe.
  MembershipState& get_membership_state() { return member_.state; }
  const MemberIdentity& get_identity() const { return member_.identity; }
  // Returns why the stopped member cannot start, or "".
  std::string get_start_error() const { return member_.state.get_start_error(); }
  // Returns whether the member has just served a linearizable read.
  bool is_member_voting() const;

 private:
  enum class Phase {
    kStopped,        // To kWaiting.
    kWaiting,        // To kJoining or kBootstrapping.
    kJoining,        // To kVoting.
    kBootstrapping,  // To kVoting.
    kVoting,         // To kStopped or kEnded.
    kEnded,
  };
  // An error returns to kStopped, as a failed start.
  struct Transition {
    Phase phase;
    base::Duration delay{};
  };

  // The variables of kWaiting, which kJoining and kBootstrapping complete.
  struct StartAttempt {
    ClusterBootstrap bootstrap;
    ClusterJoin join;
    uint64_t initial_term;
    base::TimePoint start_time;
    base::TimePoint request_time = start_time;  // Of needs_new_cluster.
    base::TimePoint warning_time = start_time + rpc::kWarningInterval;
    uint64_t accepted_term = 0;
    Result<EtcdClient> quorum = Status(ErrorCode::kUnavailable, "");
    etcd_pb::MemberAddResponse addition;
    ClusterBootstrap::Contents contents;
  };
  // The variables of kVoting.
  struct VoterHealth {
    Result<EtcdClient> client;
    base::TimePoint last_leader_time;
    int failed_read_count = 0;
    std::set<uint64_t> member_ids;
    bool needs_verification = false;  // Until a verification has completed.
    bool is_corrupt = false;
  };

  Result<Transition> run_phase(Phase phase);
  Result<Transition> announce_stop();
  Result<Transition> select_start(StartAttempt& attempt);
  Transition begin_voting();
  Transition monitor_voter();
  void verify_voter(VoterHealth& health, EtcdClient& client);
  bool should_stop_voter(VoterHealth& health);

  const MemberOptions& options_;
  MemberHost& host_;
  LocalMember member_;
  std::unique_ptr<StartAttempt> attempt_;
  std::unique_ptr<VoterHealth> health_;
  // The next start waits for a bootstrap for up to rpc::kRecoveryTimeout before it joins.
  bool needs_new_cluster_ = false;
  int start_failure_count_ = 0;
  base::Duration learner_timeout_{};  // See ClusterJoin.
  std::atomic<base::TimePoint> last_read_time_ = base::TimePoint::min();
};

}  // namespace spotps::etcd
