#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "etcd/local_member.h"

namespace spotps::etcd {

// Keeps one coordinator's etcd member in the cluster, on a thread of its own.
//
// A disk can come back empty or old, and etcd would let such a member vote. So a stopped member
// never simply restarts:
// - If the other members have a quorum, it joins them under a new identity (ClusterJoin).
// - Otherwise the supervisors stop all members and start a new cluster from the log with the
//   highest position (ClusterBootstrap). Clients wait for a second voter.
// - A bootstrap has a term above all earlier ones, which the peers store first. So the log of an
//   abandoned bootstrap never replaces later writes, and no member joins a superseded one.
// - A log is verified before it is offered for a bootstrap, and before its member is promoted. A
//   member joins only its own cluster (MemberIdentity), unless both peers serve another.
// - A minority of the logs is used only after `spotps recover` has declared the others lost.
class MemberSupervisor {
 public:
  // on_failure is called on the supervisor's thread if etcd cannot be started. Stop loop before
  // destroying the supervisor.
  static Result<std::unique_ptr<MemberSupervisor>> start(MemberOptions options,
                                                         net::EventLoop& loop,
                                                         std::string credentials_directory,
                                                         std::function<void(Status)> on_failure);

  const MemberIdentity& get_identity() const { return identity_; }

  // Thread-safe. Returns why the stopped member cannot start, or "".
  std::string get_start_error() const { return service_->get_start_error(); }

  // Thread-safe. Returns whether the member has just served a linearizable read.
  bool is_member_voting() const;

 private:
  explicit MemberSupervisor(MemberOptions options) : options_(std::move(options)) {}

  Status run(LocalMember& member);
  Status start_member(LocalMember& member, bool needs_new_cluster);
  void monitor_member(const LocalMember& member);

  const MemberOptions options_;
  MemberIdentity identity_{options_};
  std::unique_ptr<MembershipService> service_;
  base::Duration learner_timeout_{};  // See ClusterJoin.
  std::atomic<base::TimePoint> last_read_time_ = base::TimePoint::min();
  std::jthread thread_;
};

}  // namespace spotps::etcd
