#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <thread>

#include "etcd/etcd_client.h"
#include "etcd/member_directories.h"
#include "etcd/member_options.h"
#include "etcd/member_process.h"
#include "etcd/membership_service.h"
#include "etcd/seed_selection.h"

namespace spotps::etcd {

// Keeps one coordinator's etcd member in the cluster, on a thread of its own.
//
// A disk can come back empty or old, and etcd would let such a member vote. So a stopped member
// never simply restarts:
// - If the other members have a quorum, it is removed, and a new identity joins as a learner and is
//   promoted when it has caught up.
// - Otherwise the supervisors stop all members and compare their logs. The freshest log restarts
//   as the only member (the seed), and the others join it. Clients wait for a second voter.
// - A seed starts at a term above all earlier seeds', which its peers store first. So the log of an
//   abandoned seed never outranks later writes, and no member joins a seed that is superseded.
class MemberSupervisor {
 public:
  // on_failure is called on the supervisor's thread if etcd cannot be started. Stop loop before
  // destroying the supervisor.
  static Result<std::unique_ptr<MemberSupervisor>> start(MemberOptions options,
                                                         net::EventLoop& loop,
                                                         std::string credentials_directory,
                                                         std::function<void(Status)> on_failure);

 private:
  MemberSupervisor(MemberOptions options, std::string credentials_directory);

  Status run();
  Status start_member();
  void monitor_member();

  Result<EtcdClient> connect_to_quorum(uint64_t min_seed_term) const;
  Result<etcd_pb::MemberAddResponse> replace_member(EtcdClient& quorum);
  Status yield_to_earlier_peer(const etcd_pb::Member& seed);
  Status join_cluster(EtcdClient& quorum, const etcd_pb::MemberAddResponse& addition,
                      uint64_t seed_term);
  Status promote_learner(EtcdClient& quorum, uint64_t member_id);

  Result<uint64_t> propose_as_seed(pb::MemberReport own_report) const;
  Status start_seed(const StoredLog& log, uint64_t seed_term);
  Status trigger_first_election() const;
  bool is_superseded_seed(EtcdClient& client) const;
  bool is_restart_pending() const;

  Result<MemberReports> collect_peer_reports() const;
  Result<EtcdClient> wait_until_serving(bool is_seed);
  Result<EtcdClient> connect_to_member(const std::string& coordinator_address) const;
  pb::MemberReport make_running_report(bool has_leader = false) const;
  Status sleep_for(base::Duration duration) const;

  const MemberOptions options_;
  const std::string credentials_directory_;
  std::vector<std::string> peer_addresses_;
  std::unique_ptr<MembershipService> service_;
  std::unique_ptr<MemberProcess> process_;
  std::optional<base::TimePoint> yield_deadline_;
  std::stop_token stop_token_;
  std::jthread thread_;
};

}  // namespace spotps::etcd
