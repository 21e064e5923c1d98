#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>

#include "etcd/etcd_client.h"
#include "etcd/log_inspection.h"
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
// - Otherwise the supervisors stop all members and compare their logs. One of them, the seed,
//   copies the keys of the freshest log into a new cluster, and the others join it. Clients wait
//   for a second voter.
// - A seed starts at a term above all earlier seeds', which its peers store first. So the log of an
//   abandoned seed never outranks later writes, and no member joins a seed that is superseded.
// - A log is verified before it is offered to a seed, and before its member is promoted. A member
//   joins only its own cluster (see cluster_identity.h), unless both peers serve another.
// - A minority of the logs starts a seed only after `spotps recover` has declared the others lost.
class MemberSupervisor {
 public:
  // on_failure is called on the supervisor's thread if etcd cannot be started. Stop loop before
  // destroying the supervisor.
  static Result<std::unique_ptr<MemberSupervisor>> start(MemberOptions options,
                                                         net::EventLoop& loop,
                                                         std::string credentials_directory,
                                                         std::function<void(Status)> on_failure);

  // Thread-safe. Returns kFailedPrecondition unless the records, which endpoint has served, are of
  // the cluster of this coordinator's log. Without a log, only the addresses are compared.
  Status check_identity(const std::string& endpoint, const pb::MembershipRecords& records) const;

  // Thread-safe. Returns why the stopped member cannot start, or "".
  std::string get_start_error() const { return service_->get_start_error(); }

  // Thread-safe. Returns whether the member has just served a linearizable read.
  bool is_member_voting() const;

 private:
  struct SeedContents {
    pb::MembershipRecords identity;  // Its seed_term is 0 for the first start.
    SharedEntries entries;           // Null for the first start.
  };

  MemberSupervisor(MemberOptions options, std::string credentials_directory);

  Status run();
  bool is_etcd_too_old(const Status& start_status) const;
  Status start_member(bool needs_new_cluster);
  void monitor_member();

  Result<EtcdClient> connect_to_quorum(uint64_t min_seed_term) const;
  Status check_own_address(uint64_t stop_nonce) const;
  Result<etcd_pb::MemberAddResponse> replace_member(EtcdClient& quorum, uint64_t stop_nonce);
  Status yield_to_earlier_peer(const etcd_pb::Member& seed);
  Status join_cluster(EtcdClient& quorum, const etcd_pb::MemberAddResponse& addition,
                      uint64_t seed_term);
  Result<bool> verify_learner(EtcdClient& quorum, uint64_t member_id);
  Status promote_learner(EtcdClient& quorum, uint64_t member_id);

  Status inspect_own_log(pb::MemberReport& own_report);
  Result<MemberReports> collect_inspected_reports(pb::MemberReport& own_report);
  Result<SeedContents> prepare_seed(pb::MemberReport& own_report);
  Status propose_as_seed(const MemberReports& reports, uint64_t term) const;
  Status start_seed(const SeedContents& contents);
  bool is_superseded_seed(EtcdClient& client, const Result<pb::MembershipRecords>& records) const;
  bool does_peer_need_new_cluster() const;
  bool do_peers_have_leader() const;
  bool is_restart_pending() const;
  bool is_quorum_lost(EtcdClient& client) const;

  Result<MemberReports> collect_peer_reports() const;
  Status register_member(const std::string& directory, bool is_seed, bool is_verified);
  Status verify_member(EtcdClient& client) const;
  Status verify_after_membership_change(EtcdClient& client, std::set<uint64_t>& member_ids) const;
  void set_identity(const pb::MembershipRecords& identity);
  Status call_own_member(bool is_seed, const std::function<Status(EtcdClient&, uint64_t)>& call,
                         EtcdClient* learner_quorum = nullptr);
  Result<EtcdClient> connect_to_member(const std::string& coordinator_address) const;
  pb::MemberReport make_running_report(bool has_leader = false) const;

  const MemberOptions options_;
  const std::string credentials_directory_;
  std::vector<std::string> peer_addresses_;
  std::unique_ptr<MembershipService> service_;
  std::unique_ptr<MemberProcess> process_;
  uint32_t etcd_series_ = 0;  // At the last start_member.
  std::optional<base::TimePoint> yield_deadline_;
  SharedEntries log_entries_;  // Of the published report's log.
  mutable std::mutex identity_mutex_;
  std::optional<pb::MembershipRecords> identity_;  // Of this coordinator's newest log.
  std::atomic<base::TimePoint> last_read_time_ = base::TimePoint::min();
  std::stop_token stop_token_;
  std::jthread thread_;
};

}  // namespace spotps::etcd
