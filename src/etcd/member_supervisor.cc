#include "etcd/member_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>

#include "etcd/cluster_bootstrap.h"
#include "etcd/cluster_join.h"
#include "etcd/etcd_executable.h"
#include "etcd/member_directories.h"
#include "etcd/membership_records.h"
#include "etcd/polling.h"

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr base::Duration kStartRetryDelay = 300ms;
constexpr int kMaxStartFailureCount = 8;
// A member without a leader for this many election timeouts stops, if a peer waits for that.
constexpr int kLeaderlessElectionCount = 6;
// A member that serves no read is replaced if its peers work; one that answers nothing, if their
// coordinators can take part in a recovery. The count exempts a paused machine.
constexpr base::Duration kHungMemberTimeout = 2 * rpc::kReassignmentDeadline;
constexpr int kMaxFailedReadCount = 10;
// etcd's errors if the cluster's version was raised before, or during, a member's start.
constexpr std::array kVersionErrors = {"incompatible with current running cluster", "downgrade"};
// The wait for another coordinator's learner. It doubles with each failed join of this coordinator,
// so that two slow members do not remove each other for ever.
constexpr base::Duration kMinLearnerTimeout = rpc::kReassignmentDeadline / 2;
constexpr base::Duration kMaxLearnerTimeout = 2 * rpc::kRecoveryTimeout;

// etcd raises the cluster's version while it has no member of the earlier series, as happens
// briefly in a join. start_status is a result of start_member.
bool is_etcd_too_old(const LocalMember& member, const Status& start_status) {
  if (std::ranges::none_of(kVersionErrors, [&](const char* text) {
        return start_status.message().find(text) != std::string::npos;
      })) {
    return false;
  }
  const Result<MemberReports> reports = member.peers.collect_reports();
  return reports.ok() && std::ranges::all_of(*reports, [&](const auto& entry) {
           return entry.second.etcd_series() > member.etcd_series;
         });
}

// A new member copies the leader's database, and cannot join while that is damaged. member_ids are
// those of the previous call.
Status verify_after_membership_change(const MemberOptions& options, EtcdClient& client,
                                      std::set<uint64_t>& member_ids) {
  ASSIGN_OR_RETURN(const auto list, client.list_members());
  const bool is_first_call = member_ids.empty();
  bool has_new_member = false;
  for (const auto& member : list.members()) has_new_member |= member_ids.insert(member.id()).second;
  if (is_first_call || !has_new_member) return {};
  ASSIGN_OR_RETURN(EtcdClient reader, connect_to_member(options, options.address));
  return verify_member(options, reader);
}

}  // namespace

Result<std::unique_ptr<MemberSupervisor>> MemberSupervisor::start(
    MemberOptions options, net::EventLoop& loop, std::string credentials_directory,
    std::function<void(Status)> on_failure) {
  std::unique_ptr<MemberSupervisor> self(new MemberSupervisor(std::move(options)));
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(self->options_.data_directory));
  for (const MemberDirectory& directory : directories) {
    if (directory.identity) self->identity_.set_records(*directory.identity);
  }
  ASSIGN_OR_RETURN(self->service_, MembershipService::start(
                                       loop, credentials_directory, self->options_,
                                       make_running_report(self->options_, /*etcd_series=*/0)));
  self->thread_ =
      std::jthread([&supervisor = *self, credentials_directory = std::move(credentials_directory),
                    on_failure = std::move(on_failure)](const std::stop_token& stop_token) {
        const PeerClient peers(supervisor.options_, credentials_directory, *supervisor.service_,
                               supervisor.identity_);
        LocalMember member{supervisor.options_, *supervisor.service_, supervisor.identity_, peers,
                           stop_token};
        const Status status = supervisor.run(member);
        member.process.reset();
        if (!status.ok() && !stop_token.stop_requested()) on_failure(status);
      });
  return self;
}

bool MemberSupervisor::is_member_voting() const {
  return steady_clock::now() < last_read_time_.load() + rpc::kReplyTimeout;
}

Status MemberSupervisor::run(LocalMember& member) {
  learner_timeout_ = kMinLearnerTimeout;
  bool needs_new_cluster = false;
  for (int failure_count = 0; !member.stop_token.stop_requested();) {
    Status status = start_member(member, needs_new_cluster);
    needs_new_cluster = is_etcd_too_old(member, status);
    if (status.ok()) {
      failure_count = 0;
      learner_timeout_ = kMinLearnerTimeout;
      monitor_member(member);
      const Status exit_status = member.process->check_running();
      member.process.reset();
      member.publish_running_report();
      if (exit_status.ok()) continue;
      spdlog::warn("{}", exit_status.message());
      if (!options_.restart_delay) break;
      RETURN_IF_ERROR(sleep_for(*options_.restart_delay, member.stop_token));
      continue;
    }
    member.process.reset();
    if (member.stop_token.stop_requested()) break;
    if (is_local_fault(status) && ++failure_count == kMaxStartFailureCount) return status;
    spdlog::warn("cannot start the etcd member: {}", status.message());
    RETURN_IF_ERROR(sleep_for(kStartRetryDelay, member.stop_token));
  }
  return {};
}

// Returns OK when the member is a voter. With needs_new_cluster, it waits for a bootstrap for up to
// rpc::kRecoveryTimeout before it joins the running cluster.
Status MemberSupervisor::start_member(LocalMember& member, bool needs_new_cluster) {
  // A package upgrade can replace the executable under a running coordinator.
  ASSIGN_OR_RETURN(member.etcd_series, read_etcd_series(options_.executable));
  pb::MemberReport report = make_running_report(options_, member.etcd_series);
  report.set_is_stopped(true);
  report.set_stop_nonce(generate_nonce());
  report.set_needs_new_cluster(needs_new_cluster);
  const uint64_t initial_term = service_->get_bootstrap_term();
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(options_.data_directory));
  report.set_is_inspected(directories.empty());
  ClusterBootstrap bootstrap(member, std::move(report));
  ClusterJoin join(member, learner_timeout_);

  const base::TimePoint start_time = steady_clock::now();
  base::TimePoint request_time = start_time;  // Of needs_new_cluster.
  for (base::TimePoint warning_time = start_time + rpc::kWarningInterval;;) {
    Status error;
    const uint64_t accepted_term = service_->get_bootstrap_term();
    if (!bootstrap.get_report().needs_new_cluster()) {
      request_time = steady_clock::now();
    } else if (accepted_term != initial_term ||
               steady_clock::now() >= request_time + rpc::kRecoveryTimeout) {
      bootstrap.clear_new_cluster_request();
    }
    if (Result<EtcdClient> quorum = member.peers.connect_to_quorum(accepted_term);
        quorum.ok() && !bootstrap.get_report().needs_new_cluster()) {
      quorum->set_timeout(kMembershipChangeTimeout);
      const auto addition = join.replace_member(*quorum, bootstrap.get_report().stop_nonce());
      if (addition.ok()) {
        learner_timeout_ = std::min(2 * learner_timeout_, kMaxLearnerTimeout);
        return join.start_member(*quorum, *addition, accepted_term);
      }
      error = addition.status();
    } else {
      const auto contents = bootstrap.prepare_contents();
      if (contents.ok()) return bootstrap.start_cluster(*contents);
      error = contents.status();
      if (is_local_fault(error)) return error;
      if (quorum.status().code() == ErrorCode::kFailedPrecondition) error = quorum.status();
    }
    service_->publish_start_error(error.message());
    if (steady_clock::now() >= warning_time) {
      warning_time = steady_clock::now() + rpc::kWarningInterval;
      spdlog::warn("the etcd member cannot start yet: {}", error.message());
    }
    const base::Duration waited_time = steady_clock::now() - start_time;
    RETURN_IF_ERROR(sleep_for(std::clamp(waited_time / 40, kMinPollInterval, rpc::kPollInterval),
                              member.stop_token));
  }
}

// Returns when the process has exited or must stop.
void MemberSupervisor::monitor_member(const LocalMember& member) {
  Result<EtcdClient> client = connect_to_member(options_, options_.address);
  base::TimePoint last_leader_time = steady_clock::now();
  last_read_time_ = last_leader_time;
  int failed_read_count = 0;
  std::set<uint64_t> member_ids;
  do {
    if (!client.ok()) client = connect_to_member(options_, options_.address);
    const auto status = client.ok() ? client->get_status() : client.status();
    if (!status.ok()) client = status.status();
    const bool has_leader = status.ok() && status->leader_id() != 0;
    member.publish_running_report(has_leader);
    const auto records = has_leader ? read_records(*client) : Status(ErrorCode::kUnavailable, "");
    if (records.ok()) {
      last_read_time_ = steady_clock::now();
      failed_read_count = 0;
    } else if (++failed_read_count >= kMaxFailedReadCount &&
               steady_clock::now() - last_read_time_.load() > kHungMemberTimeout &&
               (status.ok() ? member.peers.do_peers_have_leader()
                            : member.peers.collect_reports().ok())) {
      spdlog::warn("the etcd member is hung: replacing it");
      return;
    }
    if (has_leader) {
      last_leader_time = steady_clock::now();
      if (member.peers.is_superseded(*client, records)) {
        spdlog::warn("a later etcd bootstrap was proposed: stopping this member");
        return;
      }
      if (records.ok() && records->has_joining_member() &&
          member.peers.does_peer_need_new_cluster()) {
        spdlog::warn("a peer's etcd is too old to join: stopping this member, to restart etcd");
        return;
      }
      if (const Status error = verify_after_membership_change(options_, *client, member_ids);
          error.code() == ErrorCode::kDataLoss) {
        spdlog::warn("the etcd log is corrupt: {}; stopping this member", error.message());
        return;
      }
    } else if ((steady_clock::now() - last_leader_time >
                    kLeaderlessElectionCount * options_.election_timeout ||
                (client.ok() && member.peers.is_quorum_lost(*client))) &&
               member.peers.is_restart_pending()) {
      spdlog::warn("etcd has no quorum: stopping this member, to restart from the latest log");
      return;
    }
  } while (sleep_for(rpc::kPollInterval, member.stop_token).ok() &&
           member.process->check_running().ok());
}

}  // namespace spotps::etcd
