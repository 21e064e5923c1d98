#include "etcd/log_recovery.h"

#include "etcd/membership_records.h"
#include "etcd/polling.h"
#include "etcd/temporary_member.h"

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr base::Duration kTrialPollInterval = 20ms;
constexpr base::Duration kTransferTimeout = 10s;
// etcd accepts 128 operations and 1.5 MiB in a transaction.
constexpr int kMaxBatchEntryCount = 128;
constexpr size_t kMaxBatchBytes = 1 << 20;

base::TimePoint compute_trial_deadline(const MemberOptions& options) {
  return steady_clock::now() + kTransferTimeout + 20 * options.election_timeout;
}

Result<std::vector<KeyValue>> export_entries(TemporaryMember& member,
                                             const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(EtcdClient client, member.wait_until_serving(stop_token));
  client.set_timeout(kTransferTimeout);
  etcd_pb::RangeRequest request;
  request.set_key(std::string(1, '\0'));
  request.set_range_end(request.key());  // No upper bound.
  request.set_limit(kMaxBatchEntryCount);
  std::vector<KeyValue> entries;
  while (true) {
    ASSIGN_OR_RETURN(auto response, client.read_range(request));
    if (response.entries().empty()) return entries;
    for (etcd_pb::StoredValue& entry : *response.mutable_entries()) {
      request.set_key(entry.key() + '\0');
      if (entry.key().starts_with(kRecordPrefix)) continue;
      entries.push_back({entry.key(), std::move(*entry.mutable_value())});
    }
  }
}

// The term is read after the leader, so it is at least that leader's.
Result<pb::TrialStatus> fetch_trial_status(const TemporaryMember& member) {
  ASSIGN_OR_RETURN(EtcdClient client, member.connect(kProbeTimeout));
  ASSIGN_OR_RETURN(const auto status, client.get_status());
  ASSIGN_OR_RETURN(const auto response, client.read_range(make_records_request()));
  pb::TrialStatus trial;
  trial.set_is_leader(status.leader_id() == status.header().member_id());
  trial.set_raft_term(response.header().raft_term());
  return trial;
}

// The seed's side of the trials.
class TrialDriver {
 public:
  TrialDriver(const RecoveryContext& context, MemberReports reports)
      : context_(context), reports_(std::move(reports)) {
    reports_.erase(context.options.address);
  }

  // Returns the peer with the fresher log.
  Result<std::string> compare_peers(const std::string& first, const std::string& second) {
    const base::TimePoint deadline = compute_trial_deadline(context_.options);
    RETURN_IF_ERROR(start_trial(first, /*uses_empty_log=*/false));
    RETURN_IF_ERROR(start_trial(second, /*uses_empty_log=*/false));
    while (reports_[first].trial().raft_term() == 0 || reports_[second].trial().raft_term() == 0) {
      RETURN_IF_ERROR(poll_trial(first, deadline));
      RETURN_IF_ERROR(poll_trial(second, deadline));
    }
    const pb::MemberReport left = reports_[first];
    const pb::MemberReport right = reports_[second];
    RETURN_IF_ERROR(end_trials());
    // A second leader may have received its entries from the first.
    if (left.trial().is_leader() == right.trial().is_leader() ||
        std::max(left.trial().raft_term(), right.trial().raft_term()) >
            std::max(left.log().next_raft_term(), right.log().next_raft_term())) {
      return make_error(ErrorCode::kUnavailable,
                        "the trial election of {} and {} took more than one term", first, second);
    }
    return left.trial().is_leader() ? first : second;
  }

  // Returns the keys of the fresher of this coordinator's log and partner's.
  Result<std::vector<KeyValue>> export_with_partner(const std::string& partner,
                                                    bool uses_empty_log) {
    ASSIGN_OR_RETURN(const auto copy,
                     TemporaryMember::start_voting_copy(context_.options, context_.log.directory,
                                                        context_.log.summary.peer_url()));
    const base::TimePoint deadline = compute_trial_deadline(context_.options);
    // An empty voter exits unless a peer already listens and has replayed its membership changes.
    if (uses_empty_log) RETURN_IF_ERROR(sleep_for(kProbeTimeout, context_.stop_token));
    RETURN_IF_ERROR(start_trial(partner, uses_empty_log));
    while (!fetch_trial_status(*copy).ok()) {
      if (Status status = copy->get_process().check_running(); !status.ok()) {
        return copy->get_process().has_failed()
                   ? Status(ErrorCode::kFailedPrecondition, status.message())
                   : status;
      }
      RETURN_IF_ERROR(poll_trial(partner, deadline));
    }
    return export_entries(*copy, context_.stop_token);
  }

  // Returns when no peer runs a copy. Success also shows that no third member has taken part in the
  // last trial.
  Status end_trials() {
    Status first_error;
    for (const auto& [address, report] : reports_) {
      const Status status = end_trial(address);
      if (first_error.ok()) first_error = status;
    }
    return first_error;
  }

 private:
  Status start_trial(const std::string& address, bool uses_empty_log) {
    pb::TrialRequest request;
    request.set_number(reports_[address].trial_count() + 1);
    request.set_uses_empty_log(uses_empty_log);
    return send_request(address, request);
  }

  Status poll_trial(const std::string& address, base::TimePoint deadline) {
    RETURN_IF_ERROR(sleep_for(kTrialPollInterval, context_.stop_token));
    pb::TrialRequest request;
    request.set_number(reports_[address].trial_count());
    RETURN_IF_ERROR(send_request(address, request));
    if (reports_[address].has_trial() && steady_clock::now() < deadline) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "the trial election with {} has elected no leader", address);
  }

  Status end_trial(const std::string& address) {
    pb::TrialRequest request;
    request.set_number(reports_[address].trial_count());
    request.set_is_end(true);
    while (true) {
      RETURN_IF_ERROR(send_request(address, request));
      if (!reports_[address].has_trial()) return {};
      RETURN_IF_ERROR(sleep_for(kTrialPollInterval, context_.stop_token));
    }
  }

  // Updates reports_. Fails if the peer has restarted or has accepted another seed's trial.
  Status send_request(const std::string& address, const pb::TrialRequest& trial) {
    pb::MemberReport& report = reports_[address];
    pb::MembershipRequest request;
    *request.mutable_trial() = trial;
    request.mutable_trial()->set_stop_nonce(report.stop_nonce());
    ASSIGN_OR_RETURN(pb::MemberReport reply,
                     fetch_member_report(address, context_.credentials_directory, request));
    if (reply.stop_nonce() != report.stop_nonce() || reply.trial_count() != trial.number()) {
      return make_error(ErrorCode::kUnavailable, "{} has changed its state during the recovery",
                        address);
    }
    report = std::move(reply);
    return {};
  }

  const RecoveryContext& context_;
  MemberReports reports_;
};

Result<std::vector<KeyValue>> execute_plan(const RecoveryContext& context, TrialDriver& driver,
                                           const RecoveryPlan& plan) {
  if (plan.partners.empty()) {
    const StoredLog& log = context.log;
    ASSIGN_OR_RETURN(const auto copy,
                     plan.needs_whole_log
                         ? TemporaryMember::start_voting_copy(context.options, log.directory,
                                                              log.summary.peer_url())
                         : TemporaryMember::start_standalone_copy(context.options, log.directory));
    return export_entries(*copy, context.stop_token);
  }
  std::string partner = plan.partners[0];
  if (plan.partners.size() > 1) {
    ASSIGN_OR_RETURN(partner, driver.compare_peers(plan.partners[0], plan.partners[1]));
  }
  return driver.export_with_partner(partner, plan.uses_empty_log);
}

}  // namespace

Result<std::vector<KeyValue>> export_freshest_log(const RecoveryContext& context,
                                                  MemberReports reports, const RecoveryPlan& plan) {
  TrialDriver driver(context, std::move(reports));
  RETURN_IF_ERROR(driver.end_trials());  // Those of an interrupted recovery.
  Result<std::vector<KeyValue>> entries = execute_plan(context, driver, plan);
  RETURN_IF_ERROR(driver.end_trials());
  return entries;
}

Status import_entries(EtcdClient& client, const std::vector<KeyValue>& entries) {
  client.set_timeout(kTransferTimeout);
  for (auto entry = entries.begin(); entry != entries.end();) {
    etcd_pb::TransactionRequest request;
    for (size_t byte_count = 0;
         entry != entries.end() && request.on_success_size() < kMaxBatchEntryCount; ++entry) {
      byte_count += entry->key.size() + entry->value.size();
      if (byte_count > kMaxBatchBytes && !request.on_success().empty()) break;
      etcd_pb::PutRequest& put = *request.add_on_success()->mutable_put();
      put.set_key(entry->key);
      put.set_value(entry->value);
    }
    RETURN_IF_ERROR(client.execute_transaction(request).status());
  }
  return {};
}

Status serve_trial(const RecoveryContext& context, MembershipService& service) {
  const base::TimePoint deadline = compute_trial_deadline(context.options) + kStartTimeout;
  ASSIGN_OR_RETURN(const auto member,
                   service.get_trial_request().uses_empty_log()
                       ? TemporaryMember::start_empty_voter(context.options)
                       : TemporaryMember::start_voting_copy(context.options, context.log.directory,
                                                            context.log.summary.peer_url()));
  for (bool is_reported = false; !service.get_trial_request().is_end();) {
    RETURN_IF_ERROR(member->get_process().check_running());
    if (steady_clock::now() > deadline) {
      return {ErrorCode::kDeadlineExceeded, "the seed has not ended its trial election"};
    }
    if (!is_reported) {
      const Result<pb::TrialStatus> status = fetch_trial_status(*member);
      if (status.ok()) service.publish_trial_status(*status);
      is_reported = status.ok();
    }
    RETURN_IF_ERROR(sleep_for(kTrialPollInterval, context.stop_token));
  }
  return {};
}

}  // namespace spotps::etcd
