#include "etcd/supervisor/member_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "etcd/membership_records.h"
#include "etcd/supervisor/member_directories.h"

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;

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
// briefly in a join. start_status is the error of a start.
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

}  // namespace

Status MemberSupervisor::load_stored_state() {
  ASSIGN_OR_RETURN(const auto directories,
                   list_member_directories(host_.get_file_system(), options_.data_directory));
  for (const MemberDirectory& directory : directories) {
    if (directory.is_voter && directory.identity) member_.identity.set_records(*directory.identity);
  }
  RETURN_IF_ERROR(member_.state.load_bootstrap_term());
  member_.publish_running_report();
  return {};
}

bool MemberSupervisor::is_member_voting() const {
  return host_.now() < last_read_time_.load() + rpc::kReplyTimeout;
}

Status MemberSupervisor::run() {
  learner_timeout_ = kMinLearnerTimeout;
  for (Phase phase = Phase::kStopped; phase != Phase::kEnded && !host_.is_stop_requested();) {
    Result<Transition> transition = run_phase(phase);
    if (host_.is_stop_requested()) break;
    if (Status error = transition.status(); !error.ok()) {
      attempt_.reset();
      needs_new_cluster_ = is_etcd_too_old(member_, error);
      host_.stop_member();
      if (is_local_fault(error) && ++start_failure_count_ == kMaxStartFailureCount) return error;
      spdlog::warn("cannot start the etcd member: {}", error.message());
      transition = Transition{Phase::kStopped, kStartRetryDelay};
    }
    phase = transition->phase;
    if (transition->delay > 0s && !host_.sleep_for(transition->delay).ok()) break;
  }
  host_.stop_member();
  return {};
}

Result<MemberSupervisor::Transition> MemberSupervisor::run_phase(Phase phase) {
  switch (phase) {
    case Phase::kStopped:
      return announce_stop();
    case Phase::kWaiting:
      return select_start(*attempt_);
    case Phase::kJoining:
      learner_timeout_ = std::min(2 * learner_timeout_, kMaxLearnerTimeout);
      RETURN_IF_ERROR(attempt_->join.start_member(*attempt_->quorum, attempt_->addition,
                                                  attempt_->accepted_term));
      return begin_voting();
    case Phase::kBootstrapping:
      RETURN_IF_ERROR(attempt_->bootstrap.start_cluster(attempt_->contents));
      return begin_voting();
    case Phase::kVoting:
      return monitor_voter();
    case Phase::kEnded:
      break;
  }
  return Transition{Phase::kEnded};
}

Result<MemberSupervisor::Transition> MemberSupervisor::announce_stop() {
  // A package upgrade can replace the executable under a running coordinator.
  ASSIGN_OR_RETURN(member_.etcd_series, host_.read_etcd_series());
  pb::MemberReport report = make_running_report(options_, member_.etcd_series);
  report.set_is_stopped(true);
  report.set_stop_nonce(host_.generate_nonce());
  report.set_needs_new_cluster(needs_new_cluster_);
  const uint64_t initial_term = member_.state.get_bootstrap_term();
  ASSIGN_OR_RETURN(const auto directories,
                   list_member_directories(host_.get_file_system(), options_.data_directory));
  report.set_is_inspected(directories.empty());
  attempt_ = std::make_unique<StartAttempt>(StartAttempt{.bootstrap = {member_, std::move(report)},
                                                         .join = {member_, learner_timeout_},
                                                         .initial_term = initial_term,
                                                         .start_time = host_.now()});
  return Transition{Phase::kWaiting};
}

Result<MemberSupervisor::Transition> MemberSupervisor::select_start(StartAttempt& attempt) {
  ClusterBootstrap& bootstrap = attempt.bootstrap;
  attempt.accepted_term = member_.state.get_bootstrap_term();
  if (!bootstrap.get_report().needs_new_cluster()) {
    attempt.request_time = host_.now();
  } else if (attempt.accepted_term != attempt.initial_term ||
             host_.now() >= attempt.request_time + rpc::kRecoveryTimeout) {
    bootstrap.clear_new_cluster_request();
  }
  Status error;
  if (Result<EtcdClient> quorum = member_.peers.connect_to_quorum(attempt.accepted_term);
      quorum.ok() && !bootstrap.get_report().needs_new_cluster()) {
    quorum->set_timeout(kMembershipChangeTimeout);
    auto addition = attempt.join.replace_member(*quorum, bootstrap.get_report().stop_nonce());
    if (addition.ok()) {
      attempt.quorum = std::move(quorum);
      attempt.addition = *std::move(addition);
      return Transition{Phase::kJoining};
    }
    error = addition.status();
    if (is_local_fault(error)) return error;
  } else {
    auto contents = bootstrap.prepare_contents();
    if (contents.ok()) {
      attempt.contents = *std::move(contents);
      return Transition{Phase::kBootstrapping};
    }
    error = contents.status();
    if (is_local_fault(error)) return error;
    if (quorum.status().code() == ErrorCode::kFailedPrecondition) error = quorum.status();
  }
  member_.state.publish_start_error(error.message());
  if (host_.now() >= attempt.warning_time) {
    attempt.warning_time = host_.now() + rpc::kWarningInterval;
    spdlog::warn("the etcd member cannot start yet: {}", error.message());
  }
  const base::Duration waited_time = host_.now() - attempt.start_time;
  return Transition{Phase::kWaiting,
                    std::clamp(waited_time / 40, kMinPollInterval, rpc::kPollInterval)};
}

MemberSupervisor::Transition MemberSupervisor::begin_voting() {
  attempt_.reset();
  needs_new_cluster_ = false;
  start_failure_count_ = 0;
  learner_timeout_ = kMinLearnerTimeout;
  health_ = std::make_unique<VoterHealth>(VoterHealth{
      .client = host_.connect_to_member(options_.address), .last_leader_time = host_.now()});
  last_read_time_ = health_->last_leader_time;
  return {Phase::kVoting};
}

MemberSupervisor::Transition MemberSupervisor::monitor_voter() {
  if (host_.check_member_running().ok() && !should_stop_voter(*health_))
    return {Phase::kVoting, rpc::kPollInterval};
  health_.reset();
  const Status exit_status = host_.check_member_running();
  host_.stop_member();
  member_.publish_running_report();
  if (exit_status.ok()) return {Phase::kStopped};
  spdlog::warn("{}", exit_status.message());
  if (!options_.restart_delay) return {Phase::kEnded};
  return {Phase::kStopped, *options_.restart_delay};
}

// A new member copies the leader's database, and cannot join while that is damaged.
void MemberSupervisor::verify_voter(VoterHealth& health, EtcdClient& client) {
  if (health.is_corrupt) return;
  health.needs_verification |= member_.state.take_verification_request();
  if (const auto list = client.list_members(); list.ok()) {
    const bool is_first_list = health.member_ids.empty();
    for (const etcd_pb::Member& member : list->members())
      health.needs_verification |= health.member_ids.insert(member.id()).second && !is_first_list;
  }
  if (!health.needs_verification) return;
  Result<EtcdClient> reader = host_.connect_to_member(options_.address);
  const Status status = reader.ok() ? verify_member(options_, *reader) : reader.status();
  health.needs_verification = !status.ok();
  health.is_corrupt = status.code() == ErrorCode::kDataLoss;
  if (health.is_corrupt) spdlog::warn("the etcd log is corrupt: {}", status.message());
}

bool MemberSupervisor::should_stop_voter(VoterHealth& health) {
  const PeerClient& peers = member_.peers;
  Result<EtcdClient>& client = health.client;
  if (!client.ok()) client = host_.connect_to_member(options_.address);
  const auto status = client.ok() ? client->get_status() : client.status();
  if (!status.ok()) client = status.status();
  const bool has_leader = status.ok() && status->leader_id() != 0;
  member_.publish_running_report(has_leader);
  const auto records = has_leader ? read_records(*client) : Status(ErrorCode::kUnavailable, "");
  if (records.ok()) {
    last_read_time_ = host_.now();
    health.failed_read_count = 0;
  } else if (++health.failed_read_count >= kMaxFailedReadCount &&
             host_.now() - last_read_time_.load() > kHungMemberTimeout &&
             (status.ok() ? peers.do_peers_have_leader() : peers.collect_reports().ok())) {
    spdlog::warn("the etcd member is hung: replacing it");
    return true;
  }
  if (has_leader) {
    health.last_leader_time = host_.now();
    if (peers.is_superseded(*client, records)) {
      spdlog::warn("a later etcd bootstrap was proposed: stopping this member");
      return true;
    }
    if (records.ok() && records->has_joining_member() && peers.does_peer_need_new_cluster()) {
      spdlog::warn("a peer's etcd is too old to join: stopping this member, to restart etcd");
      return true;
    }
    if (records.ok() &&
        member_.state.take_outdated_bootstrap_nonce() == records->bootstrap_nonce()) {
      spdlog::warn("a peer's log has commits that this etcd lacks: stopping this member");
      return true;
    }
    health.needs_verification |= records.ok() && records->is_damaged();
    verify_voter(health, *client);
    // While a peer is down, a stop would end the quorum, and no recovery could restore it.
    if (health.is_corrupt && peers.can_replace_member()) {
      spdlog::warn("stopping this member, to replace its corrupt etcd log");
      return true;
    }
  } else if ((host_.now() - health.last_leader_time >
                  kLeaderlessElectionCount * options_.election_timeout ||
              (client.ok() && peers.is_quorum_lost(*client))) &&
             peers.is_restart_pending()) {
    spdlog::warn("etcd has no quorum: stopping this member, to restart from the latest log");
    return true;
  }
  return false;
}

}  // namespace spotps::etcd
