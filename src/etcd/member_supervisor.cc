#include "etcd/member_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <random>

#include "base/file_system.h"
#include "etcd/cluster_identity.h"
#include "etcd/etcd_executable.h"
#include "etcd/first_election.h"
#include "etcd/key_transfer.h"
#include "etcd/member_addresses.h"
#include "etcd/member_directories.h"
#include "etcd/membership_records.h"
#include "etcd/polling.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr base::Duration kMembershipChangeTimeout = 3s;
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
// etcd's error if a joining member reaches no peer, as when name lookups are slow or fail.
constexpr std::string_view kUnreachablePeersError = "cannot fetch cluster info from peer urls";

bool has_peer_url(const etcd_pb::Member& member, const std::string& url) {
  return std::ranges::count(member.peer_urls(), url) > 0;
}

uint64_t generate_nonce() {
  std::random_device random;
  return uint64_t{random()} << 32 | random();
}

// Only local faults count as failures to start; a peer's fault can last for any time.
bool is_local_fault(const Status& status) {
  if (status.message().find(kUnreachablePeersError) != std::string::npos) return false;
  return status.code() == ErrorCode::kAborted || status.code() == ErrorCode::kIoError ||
         status.code() == ErrorCode::kDataLoss;
}

// Returns the seed term of a cluster with one voter, and nullopt if the cluster has more. records
// is a result of read_records.
Result<std::optional<uint64_t>> fetch_single_voter_term(
    EtcdClient& client, const Result<pb::MembershipRecords>& records) {
  RETURN_IF_ERROR(records.status());
  ASSIGN_OR_RETURN(const auto list, client.list_members());
  return count_voters(list) == 1 ? std::optional(records->seed_term()) : std::nullopt;
}

// source_report is that of the freshest log, or has no log at the first start.
pb::MembershipRecords make_seed_identity(const MemberReports& reports,
                                         const pb::MemberReport& source_report,
                                         const MemberOptions& options) {
  const std::vector<std::string>& addresses = options.coordinator_addresses;
  pb::MembershipRecords identity;
  identity.mutable_coordinator_addresses()->Assign(addresses.begin(), addresses.end());
  identity.set_seed_nonce(generate_nonce());
  identity.set_cluster_id(identity.seed_nonce());
  if (!source_report.has_log()) return identity;
  identity.set_cluster_id(source_report.log().records().cluster_id());
  identity.set_seed_term(compute_seed_term(reports));
  *identity.mutable_branches() = source_report.log().records().branches();
  if (is_minority_recovery(reports, addresses.size())) {
    pb::HistoryBranch& branch = *identity.add_branches();
    branch.set_seed_term(identity.seed_term());
    branch.set_nonce(identity.seed_nonce());
  }
  return identity;
}

}  // namespace

Result<std::unique_ptr<MemberSupervisor>> MemberSupervisor::start(
    MemberOptions options, net::EventLoop& loop, std::string credentials_directory,
    std::function<void(Status)> on_failure) {
  std::unique_ptr<MemberSupervisor> self(
      new MemberSupervisor(std::move(options), std::move(credentials_directory)));
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(self->options_.data_directory));
  for (const MemberDirectory& directory : directories) {
    if (directory.identity) self->set_identity(*directory.identity);
  }
  ASSIGN_OR_RETURN(self->service_,
                   MembershipService::start(loop, self->credentials_directory_, self->options_,
                                            self->make_running_report()));
  self->thread_ = std::jthread(
      [supervisor = self.get(), on_failure = std::move(on_failure)](std::stop_token stop_token) {
        supervisor->stop_token_ = std::move(stop_token);
        const Status status = supervisor->run();
        supervisor->process_.reset();
        if (!status.ok() && !supervisor->stop_token_.stop_requested()) on_failure(status);
      });
  return self;
}

MemberSupervisor::MemberSupervisor(MemberOptions options, std::string credentials_directory)
    : options_(std::move(options)),
      credentials_directory_(std::move(credentials_directory)),
      peer_addresses_(options_.coordinator_addresses) {
  std::erase(peer_addresses_, options_.address);
}

Status MemberSupervisor::check_identity(const std::string& endpoint,
                                        const pb::MembershipRecords& records) const {
  RETURN_IF_ERROR(check_coordinator_addresses(endpoint, records, options_.coordinator_addresses));
  const std::lock_guard lock(identity_mutex_);
  if (!identity_ || continues_history(records, *identity_)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the etcd of {} is {}, but {} has the log of {}. If that log is out of date, "
                    "start this coordinator with an empty directory",
                    endpoint, describe_history(records), options_.data_directory,
                    describe_history(*identity_));
}

bool MemberSupervisor::is_member_voting() const {
  return steady_clock::now() < last_read_time_.load() + rpc::kReplyTimeout;
}

void MemberSupervisor::set_identity(const pb::MembershipRecords& identity) {
  const std::lock_guard lock(identity_mutex_);
  identity_ = identity;
}

Status MemberSupervisor::run() {
  bool needs_new_cluster = false;
  for (int failure_count = 0; !stop_token_.stop_requested();) {
    Status status = start_member(needs_new_cluster);
    needs_new_cluster = is_etcd_too_old(status);
    if (status.ok()) {
      failure_count = 0;
      monitor_member();
      const Status exit_status = process_->check_running();
      process_.reset();
      service_->publish_report(make_running_report());
      if (exit_status.ok()) continue;
      spdlog::warn("{}", exit_status.message());
      if (!options_.restart_delay) break;
      RETURN_IF_ERROR(sleep_for(*options_.restart_delay, stop_token_));
      continue;
    }
    process_.reset();
    if (stop_token_.stop_requested()) break;
    if (is_local_fault(status) && ++failure_count == kMaxStartFailureCount) return status;
    spdlog::warn("cannot start the etcd member: {}", status.message());
    RETURN_IF_ERROR(sleep_for(kStartRetryDelay, stop_token_));
  }
  return {};
}

// etcd raises the cluster's version while it has no member of the earlier series, as happens
// briefly in replace_member. start_status is a result of start_member.
bool MemberSupervisor::is_etcd_too_old(const Status& start_status) const {
  if (std::ranges::none_of(kVersionErrors, [&](const char* text) {
        return start_status.message().find(text) != std::string::npos;
      })) {
    return false;
  }
  const Result<MemberReports> reports = collect_peer_reports();
  return reports.ok() && std::ranges::all_of(*reports, [this](const auto& entry) {
           return entry.second.etcd_series() > etcd_series_;
         });
}

// Returns OK when the member is a voter. With needs_new_cluster, it waits for a new seed for up to
// rpc::kRecoveryTimeout before it joins the running cluster.
Status MemberSupervisor::start_member(bool needs_new_cluster) {
  // A package upgrade can replace the executable under a running coordinator.
  ASSIGN_OR_RETURN(etcd_series_, read_etcd_series(options_.executable));
  pb::MemberReport report = make_running_report();
  report.set_is_stopped(true);
  report.set_stop_nonce(generate_nonce());
  report.set_needs_new_cluster(needs_new_cluster);
  const uint64_t initial_term = service_->get_seed_term();
  ASSIGN_OR_RETURN(const auto directories, list_member_directories(options_.data_directory));
  report.set_is_inspected(directories.empty());
  log_entries_.reset();
  service_->publish_report(report);
  yield_deadline_.reset();

  const base::TimePoint start_time = steady_clock::now();
  base::TimePoint request_time = start_time;  // Of needs_new_cluster.
  for (base::TimePoint warning_time = start_time + rpc::kWarningInterval;;) {
    Status obstacle;
    const uint64_t accepted_term = service_->get_seed_term();
    if (!report.needs_new_cluster()) {
      request_time = steady_clock::now();
    } else if (accepted_term != initial_term ||
               steady_clock::now() >= request_time + rpc::kRecoveryTimeout) {
      report.set_needs_new_cluster(false);
      service_->publish_report(report, log_entries_);
    }
    if (Result<EtcdClient> quorum = connect_to_quorum(accepted_term);
        quorum.ok() && !report.needs_new_cluster()) {
      quorum->set_timeout(kMembershipChangeTimeout);
      const auto addition = replace_member(*quorum, report.stop_nonce());
      if (addition.ok()) return join_cluster(*quorum, *addition, accepted_term);
      obstacle = addition.status();
    } else {
      const Result<SeedContents> contents = prepare_seed(report);
      if (contents.ok()) return start_seed(*contents);
      obstacle = contents.status();
      if (is_local_fault(obstacle)) return obstacle;
      if (quorum.status().code() == ErrorCode::kFailedPrecondition) obstacle = quorum.status();
    }
    service_->publish_start_error(obstacle.message());
    if (steady_clock::now() >= warning_time) {
      warning_time = steady_clock::now() + rpc::kWarningInterval;
      spdlog::warn("the etcd member cannot start yet: {}", obstacle.message());
    }
    const base::Duration waited_time = steady_clock::now() - start_time;
    RETURN_IF_ERROR(
        sleep_for(std::clamp(waited_time / 40, kMinPollInterval, rpc::kPollInterval), stop_token_));
  }
}

// Returns when the process has exited or must stop.
void MemberSupervisor::monitor_member() {
  Result<EtcdClient> client = connect_to_member(options_.address);
  base::TimePoint last_leader_time = steady_clock::now();
  last_read_time_ = last_leader_time;
  int failed_read_count = 0;
  std::set<uint64_t> member_ids;
  do {
    if (!client.ok()) client = connect_to_member(options_.address);
    const auto status = client.ok() ? client->get_status() : client.status();
    if (!status.ok()) client = status.status();
    const bool has_leader = status.ok() && status->leader_id() != 0;
    service_->publish_report(make_running_report(has_leader));
    const auto records = has_leader ? read_records(*client) : Status(ErrorCode::kUnavailable, "");
    if (records.ok()) {
      last_read_time_ = steady_clock::now();
      failed_read_count = 0;
    } else if (++failed_read_count >= kMaxFailedReadCount &&
               steady_clock::now() - last_read_time_.load() > kHungMemberTimeout &&
               (status.ok() ? do_peers_have_leader() : collect_peer_reports().ok())) {
      spdlog::warn("the etcd member is hung: replacing it");
      return;
    }
    if (has_leader) {
      last_leader_time = steady_clock::now();
      if (is_superseded_seed(*client, records)) {
        spdlog::warn("a later etcd seed was proposed: stopping this member");
        return;
      }
      if (records.ok() && records->has_joining_member() && does_peer_need_new_cluster()) {
        spdlog::warn("a peer's etcd is too old to join: stopping this member, to restart etcd");
        return;
      }
      if (const Status error = verify_after_membership_change(*client, member_ids);
          error.code() == ErrorCode::kDataLoss) {
        spdlog::warn("the etcd log is corrupt: {}; stopping this member", error.message());
        return;
      }
    } else if ((steady_clock::now() - last_leader_time >
                    kLeaderlessElectionCount * options_.election_timeout ||
                (client.ok() && is_quorum_lost(*client))) &&
               is_restart_pending()) {
      spdlog::warn("etcd has no quorum: stopping this member, to restart from the freshest log");
      return;
    }
  } while (sleep_for(rpc::kPollInterval, stop_token_).ok() && process_->check_running().ok());
}

// A single voter is its own quorum, even if a later seed has acknowledged writes that it lacks.
// Returns kFailedPrecondition if a peer's address leads to another cluster.
Result<EtcdClient> MemberSupervisor::connect_to_quorum(uint64_t min_seed_term) const {
  Status error(ErrorCode::kUnavailable, "the other etcd members have no quorum");
  std::optional<uint64_t> other_seed_nonce;
  for (const std::string& address : peer_addresses_) {
    Result<EtcdClient> client = connect_to_member(address);
    if (!client.ok()) continue;
    const auto records = read_records(*client);
    const auto term = fetch_single_voter_term(*client, records);
    if (!term.ok() || term->value_or(min_seed_term) < min_seed_term) continue;
    Status mismatch = check_identity(address, *records);
    if (mismatch.ok()) return client;
    error = std::move(mismatch);
    // If both peers are members of one cluster, it is this coordinator's disk that is foreign.
    if (check_coordinator_addresses(address, *records, options_.coordinator_addresses).ok() &&
        std::exchange(other_seed_nonce, records->seed_nonce()) == records->seed_nonce()) {
      return client;
    }
  }
  return error;
}

// The address of a machine that was replaced leads to its replacement, whose member must stay.
Status MemberSupervisor::check_own_address(uint64_t stop_nonce) const {
  ASSIGN_OR_RETURN(const pb::MemberReport report,
                   fetch_member_report(options_.address, credentials_directory_));
  if (report.stop_nonce() == stop_nonce) return {};
  return make_error(ErrorCode::kUnavailable,
                    "this coordinator's address {} leads to another coordinator", options_.address);
}

// Removes this coordinator's old identity and adds a new one as a learner, of which etcd allows
// one.
Result<etcd_pb::MemberAddResponse> MemberSupervisor::replace_member(EtcdClient& quorum,
                                                                    uint64_t stop_nonce) {
  ASSIGN_OR_RETURN(const auto list, quorum.list_members());
  const std::string peer_url = make_peer_url(options_, options_.address);
  if (list.members_size() == 1) RETURN_IF_ERROR(yield_to_earlier_peer(list.members(0)));
  RETURN_IF_ERROR(check_own_address(stop_nonce));
  for (const etcd_pb::Member& member : list.members()) {
    if (!has_peer_url(member, peer_url)) {
      if (!member.is_learner()) continue;
      // A timeout would not do: a learner that is promoted meanwhile may be one of only two voters.
      if (std::ranges::none_of(service_->get_declared_losses().machine_addresses,
                               [&](const std::string& address) {
                                 return has_peer_url(member, make_peer_url(options_, address));
                               })) {
        return make_error(ErrorCode::kUnavailable,
                          "the etcd member {} is joining first. If its machine is gone for good, "
                          "run `spotps recover`",
                          fmt::join(member.peer_urls(), ","));
      }
    }
    if (!member.is_learner()) {
      if (count_voters(list) <= kMinVoterCount) {
        return make_error(
            ErrorCode::kUnavailable,
            "the etcd member {:x} at {} is running, because the quorum needs its vote", member.id(),
            peer_url);
      }
      // The stores count registered voters, so they must stop counting this one first.
      RETURN_IF_ERROR(register_learner(quorum, peer_url, member.id()));
    }
    RETURN_IF_ERROR(quorum.remove_member(member.id()));
  }
  return quorum.add_learner(peer_url);
}

// Raft drops a membership change while another is pending, which costs a timeout. So of the two
// members that join a seed, the later in --coordinators waits for rpc::kNodeTimeout.
Status MemberSupervisor::yield_to_earlier_peer(const etcd_pb::Member& seed) {
  const auto first = std::ranges::find_if(options_.coordinator_addresses, [&](const auto& address) {
    return !has_peer_url(seed, make_peer_url(options_, address));
  });
  if (!yield_deadline_) yield_deadline_ = steady_clock::now() + rpc::kNodeTimeout;
  if (first == options_.coordinator_addresses.end() || *first == options_.address ||
      steady_clock::now() > *yield_deadline_) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the etcd member of {} is joining first", *first);
}

Status MemberSupervisor::join_cluster(EtcdClient& quorum,
                                      const etcd_pb::MemberAddResponse& addition,
                                      uint64_t seed_term) {
  service_->publish_report(make_running_report());
  if (service_->get_seed_term() != seed_term) {
    return {ErrorCode::kUnavailable, "a seed was accepted while this member was being added"};
  }
  log_entries_.reset();
  ASSIGN_OR_RETURN(const std::string directory, create_member_directory(options_.data_directory));
  std::vector<std::string> peer_urls;
  for (const etcd_pb::Member& member : addition.members()) {
    peer_urls.insert(peer_urls.end(), member.peer_urls().begin(), member.peer_urls().end());
  }
  const ProcessOptions process_options = make_process_options(
      options_, directory, {make_initial_cluster_flag(options_, peer_urls), kExistingClusterFlag});
  ASSIGN_OR_RETURN(process_, MemberProcess::start(options_, process_options));
  RETURN_IF_ERROR(register_learner(quorum, process_options.peer_url, addition.member().id()));
  ASSIGN_OR_RETURN(const bool is_verified, verify_learner(quorum, addition.member().id()));
  RETURN_IF_ERROR(promote_learner(quorum, addition.member().id()));
  RETURN_IF_ERROR(register_member(directory, /*is_seed=*/false, is_verified));
  spdlog::info("the etcd member has joined as {:x}", addition.member().id());
  return {};
}

// The member has then applied a write of its own, so its log covers the old directory's.
Status MemberSupervisor::register_member(const std::string& directory, bool is_seed,
                                         bool is_verified) {
  pb::MembershipRecords identity;
  RETURN_IF_ERROR(call_own_member(is_seed, [&](EtcdClient& client, uint64_t member_id) -> Status {
    RETURN_IF_ERROR(register_voter(client, make_peer_url(options_, options_.address), member_id));
    ASSIGN_OR_RETURN(identity, read_local_records(client));
    return {};
  }));
  RETURN_IF_ERROR(mark_as_voter(directory, identity));
  set_identity(identity);
  if (!is_verified) return {};
  return remove_replaced_directories(options_.data_directory, directory, identity);
}

// Returns kDataLoss if the member's own database is damaged.
Status MemberSupervisor::verify_member(EtcdClient& client) const {
  ASSIGN_OR_RETURN(const auto records, read_local_records(client));
  if (records.is_damaged()) return {ErrorCode::kDataLoss, "its seed record is invalid"};
  ASSIGN_OR_RETURN(const auto entries, export_entries(client));
  return options_.verify_log(entries).status();
}

// A new member copies the leader's database, and cannot join while that is damaged. member_ids are
// those of the previous call.
Status MemberSupervisor::verify_after_membership_change(EtcdClient& client,
                                                        std::set<uint64_t>& member_ids) const {
  ASSIGN_OR_RETURN(const auto list, client.list_members());
  const bool is_first_call = member_ids.empty();
  bool has_new_member = false;
  for (const auto& member : list.members()) has_new_member |= member_ids.insert(member.id()).second;
  if (is_first_call || !has_new_member) return {};
  ASSIGN_OR_RETURN(EtcdClient reader, connect_to_member(options_.address));
  return verify_member(reader);
}

// A learner serves once it has caught up. Returns false if its log could not be read, as when a
// compaction removes the revision, and kDataLoss if that log is damaged.
Result<bool> MemberSupervisor::verify_learner(EtcdClient& quorum, uint64_t member_id) {
  Status status;
  RETURN_IF_ERROR(call_own_member(
      /*is_seed=*/false,
      [&](EtcdClient& client, uint64_t id) -> Status {
        if (id != member_id) {
          return make_error(ErrorCode::kAborted, "{} leads to the etcd member {:x}; expected {:x}",
                            options_.address, id, member_id);
        }
        status = verify_member(client);
        return {};
      },
      &quorum));
  if (status.code() != ErrorCode::kDataLoss) return status.ok();
  return make_error(ErrorCode::kDataLoss, "the log that etcd's leader has sent is corrupt: {}",
                    status.message());
}

// An error leaves it unknown whether the member was promoted; inspect_stored_logs resolves that.
Status MemberSupervisor::promote_learner(EtcdClient& quorum, uint64_t member_id) {
  const auto is_promoted = [member_id](const etcd_pb::Member& member) {
    return member.id() == member_id && !member.is_learner();
  };
  const base::TimePoint deadline = steady_clock::now() + rpc::kRecoveryTimeout;
  while (true) {
    RETURN_IF_ERROR(process_->check_running());
    // etcd refuses until the learner has caught up.
    Status status = quorum.promote_member(member_id);
    if (status.code() != ErrorCode::kFailedPrecondition || steady_clock::now() > deadline) {
      return status;
    }
    ASSIGN_OR_RETURN(const auto list, quorum.list_members());
    if (std::ranges::any_of(list.members(), is_promoted)) return {};
    RETURN_IF_ERROR(sleep_for(kMinPollInterval, stop_token_));
  }
}

Status MemberSupervisor::inspect_own_log(pb::MemberReport& own_report) {
  if (own_report.is_inspected()) return {};
  ASSIGN_OR_RETURN(StoredLog log, inspect_stored_logs(options_, stop_token_));
  own_report.set_is_inspected(true);
  own_report.set_has_corrupt_log(log.is_corrupt);
  own_report.set_needs_later_etcd(log.needs_later_etcd);
  if (!log.directory.empty()) {
    *own_report.mutable_log() = log.summary;
    log_entries_ = std::make_shared<std::vector<KeyValue>>(std::move(log.entries));
    set_identity(log.summary.records());
  }
  service_->publish_report(own_report, log_entries_);
  return {};
}

// Inspects this coordinator's log once all members are stopped. The result includes own_report.
Result<MemberReports> MemberSupervisor::collect_inspected_reports(pb::MemberReport& own_report) {
  ASSIGN_OR_RETURN(MemberReports reports, collect_peer_reports());
  for (const auto& [address, report] : reports) {
    if (report.is_stopped()) continue;
    return make_error(ErrorCode::kUnavailable, "the etcd member of {} is running", address);
  }
  RETURN_IF_ERROR(inspect_own_log(own_report));
  reports[options_.address] = own_report;
  reports[options_.address].set_seed_term(service_->get_seed_term());
  restore_lineages(reports);
  return reports;
}

// Fails unless this coordinator is the seed.
Result<MemberSupervisor::SeedContents> MemberSupervisor::prepare_seed(
    pb::MemberReport& own_report) {
  ASSIGN_OR_RETURN(const MemberReports reports, collect_inspected_reports(own_report));
  const bool has_all_reports = reports.size() == options_.coordinator_addresses.size();
  ASSIGN_OR_RETURN(const std::string source, select_seed(reports, has_all_reports));
  const pb::MemberReport& source_report = reports.at(source);
  if (source_report.has_log()) {
    RETURN_IF_ERROR(check_log_majority(reports, options_.coordinator_addresses,
                                       service_->get_declared_losses().log_addresses,
                                       !credentials_directory_.empty()));
  }
  if (const std::string seed = select_first_member(reports, source); seed != options_.address) {
    return make_error(ErrorCode::kUnavailable, "{} has the {} and starts first", seed,
                      seed == source ? "freshest log" : "earliest etcd version");
  }
  RETURN_IF_ERROR(check_own_address(own_report.stop_nonce()));
  SeedContents contents{.identity = make_seed_identity(reports, source_report, options_),
                        .entries = log_entries_};
  extend_lineage(source_report.log(), contents.identity);
  if (source != options_.address && source_report.has_log()) {
    ASSIGN_OR_RETURN(contents.entries,
                     fetch_log_entries(source, credentials_directory_, source_report));
  }
  RETURN_IF_ERROR(propose_as_seed(reports, contents.identity.seed_term()));
  if (!source_report.has_log()) {
    spdlog::info("no coordinator has an etcd log: creating the cluster");
    return contents;
  }
  spdlog::info(
      "restarting etcd from the freshest of {} logs, with {} keys, in seed term {}",
      std::ranges::count_if(reports, [](const auto& entry) { return entry.second.has_log(); }),
      contents.entries->size(), contents.identity.seed_term());
  return contents;
}

Status MemberSupervisor::propose_as_seed(const MemberReports& reports, uint64_t term) const {
  // The peers' acceptance shows that all members were stopped at one instant, with these logs.
  for (const auto& [address, report] : reports) {
    if (address == options_.address) continue;
    pb::MembershipRequest request;
    request.mutable_seed_proposal()->set_stop_nonce(report.stop_nonce());
    request.mutable_seed_proposal()->set_term(term);
    const auto reply = fetch_member_report(address, credentials_directory_, request);
    if (!reply.ok() || !reply->is_proposal_accepted()) {
      return make_error(ErrorCode::kUnavailable, "{} has not accepted this member as the seed",
                        address);
    }
  }
  return {};
}

// Stores and joining members ignore the cluster until the registration, which is its last write.
Status MemberSupervisor::start_seed(const SeedContents& contents) {
  service_->publish_report(make_running_report());  // From here on, proposals are refused.
  log_entries_.reset();
  const pb::MembershipRecords& identity = contents.identity;
  if (identity.seed_term() != 0) RETURN_IF_ERROR(service_->raise_seed_term(identity.seed_term()));
  ASSIGN_OR_RETURN(NewCluster cluster, start_new_cluster(options_, stop_token_));
  process_ = std::move(cluster.process);
  const auto conditions =
      make_import_conditions(identity, make_peer_url(options_, options_.address));
  RETURN_IF_ERROR(call_own_member(/*is_seed=*/true, [&](EtcdClient& client, uint64_t) -> Status {
    RETURN_IF_ERROR(write_seed_record(client, identity));
    return contents.entries ? import_entries(client, *contents.entries, conditions) : Status();
  }));
  return register_member(cluster.directory, /*is_seed=*/true, /*is_verified=*/true);
}

// Returns whether this member is the only voter and a peer will never join it.
bool MemberSupervisor::is_superseded_seed(EtcdClient& client,
                                          const Result<pb::MembershipRecords>& records) const {
  const auto term = fetch_single_voter_term(client, records);
  if (!term.ok() || !term->has_value()) return false;
  return std::ranges::any_of(
      peer_addresses_, [&, own_term = term->value_or(0)](const std::string& address) {
        const auto report = fetch_member_report(address, credentials_directory_);
        return report.ok() && report->seed_term() > own_term &&
               std::ranges::equal(report->coordinator_addresses(), options_.coordinator_addresses);
      });
}

bool MemberSupervisor::does_peer_need_new_cluster() const {
  const Result<MemberReports> reports = collect_peer_reports();
  return reports.ok() && std::ranges::any_of(*reports, [](const auto& entry) {
           return entry.second.needs_new_cluster();
         });
}

bool MemberSupervisor::do_peers_have_leader() const {
  const Result<MemberReports> reports = collect_peer_reports();
  return reports.ok() && std::ranges::count_if(*reports, [](const auto& entry) {
                           return entry.second.has_leader();
                         }) >= kMinVoterCount;
}

// Returns whether stopping this member helps: every peer can take part in selecting a seed, and
// one is waiting to.
bool MemberSupervisor::is_restart_pending() const {
  const Result<MemberReports> reports = collect_peer_reports();
  return reports.ok() && (reports->size() < peer_addresses_.size() ||
                          std::ranges::any_of(*reports, [](const auto& entry) {
                            return entry.second.is_stopped();
                          }));
}

// Returns whether too many voters have stopped for any election to succeed. They never return.
bool MemberSupervisor::is_quorum_lost(EtcdClient& client) const {
  const auto list = client.list_members();
  if (!list.ok()) return false;
  const Result<MemberReports> reports = collect_peer_reports();
  if (!reports.ok()) return false;
  const auto stopped_count = std::ranges::count_if(list->members(), [&](const auto& member) {
    return !member.is_learner() && std::ranges::any_of(*reports, [&](const auto& entry) {
      return entry.second.is_stopped() &&
             has_peer_url(member, make_peer_url(options_, entry.first));
    });
  });
  return 2 * stopped_count >= count_voters(*list);
}

// Fails unless every peer answers or has been declared lost.
Result<MemberReports> MemberSupervisor::collect_peer_reports() const {
  MemberReports reports;
  for (const std::string& address : peer_addresses_) {
    Result<pb::MemberReport> report = fetch_member_report(address, credentials_directory_);
    if (is_rejection(report.status())) {
      return make_error(ErrorCode::kUnavailable,
                        "{} runs, but with other credentials or another release ({})", address,
                        report.status().message());
    }
    if (!report.ok()) {
      if (service_->get_declared_losses().machine_addresses.contains(address)) continue;
      return make_error(ErrorCode::kUnavailable,
                        "etcd has no quorum, so all coordinators are required, and {0} does not "
                        "answer ({1}). If it is gone for good, run `spotps recover --lost {0}`",
                        address, report.status().message());
    }
    if (!std::ranges::equal(report->coordinator_addresses(), options_.coordinator_addresses)) {
      return make_error(ErrorCode::kUnavailable, "{} has --coordinators {}; expected {}", address,
                        fmt::join(report->coordinator_addresses(), ","),
                        fmt::join(options_.coordinator_addresses, ","));
    }
    reports[address] = *std::move(report);
  }
  return reports;
}

// Repeats call, with a client and the ID of the starting member, until it succeeds. A joining
// member gives up if the cluster loses its quorum, because the others then wait for it.
Status MemberSupervisor::call_own_member(bool is_seed,
                                         const std::function<Status(EtcdClient&, uint64_t)>& call,
                                         EtcdClient* learner_quorum) {
  const auto try_call = [&]() -> Status {
    ASSIGN_OR_RETURN(EtcdClient client, connect_to_member(options_.address));
    ASSIGN_OR_RETURN(const auto status, client.get_status());
    client.set_timeout(kMembershipChangeTimeout);
    return call(client, status.header().member_id());
  };
  const base::TimePoint start_time = steady_clock::now();
  while (true) {
    RETURN_IF_ERROR(process_->check_running());
    Status status = try_call();
    if (status.ok() || is_local_fault(status)) return status;
    const base::Duration waited_time = steady_clock::now() - start_time;
    if (waited_time > rpc::kRecoveryTimeout) return status;
    if (!is_seed && waited_time > rpc::kNodeTimeout && is_restart_pending()) {
      RETURN_IF_ERROR(connect_to_quorum(service_->get_seed_term()).status());
    }
    // A linearizable read sends a heartbeat, and so starts a learner's catch-up before the next
    // tick.
    if (learner_quorum != nullptr) static_cast<void>(read_records(*learner_quorum));
    RETURN_IF_ERROR(sleep_for(kMinPollInterval, stop_token_));
  }
}

Result<EtcdClient> MemberSupervisor::connect_to_member(
    const std::string& coordinator_address) const {
  return EtcdClient::connect(derive_address(coordinator_address, MemberPort::kEtcdClient),
                             options_.security, rpc::kNodeTimeout);
}

pb::MemberReport MemberSupervisor::make_running_report(bool has_leader) const {
  pb::MemberReport report;
  report.mutable_coordinator_addresses()->Assign(options_.coordinator_addresses.begin(),
                                                 options_.coordinator_addresses.end());
  report.set_has_leader(has_leader);
  report.set_etcd_series(etcd_series_);
  return report;
}

}  // namespace spotps::etcd
