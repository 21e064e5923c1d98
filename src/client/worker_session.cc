#include "client/worker_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/text_format.h"
#include "client/request_limit.h"
#include "protocol/messaging.h"
#include "protocol/training_clocks.h"
#include "protocol/worker_usage.h"
#include "rpc/timing.h"

namespace spotps::client {
namespace {

constexpr base::Duration kTickInterval = rpc::kWorkerHeartbeatInterval / 2;

// The shortest warning of a revocation is 30 s.
constexpr base::Duration kDrainTimeout = 2 * rpc::kReassignmentDeadline;

// A process that uses a smaller share of one core is only polling.
constexpr double kMinActiveCpuFraction = 0.01;

uint64_t convert_to_microseconds(base::Duration duration) {
  return std::max<int64_t>(duration / std::chrono::microseconds(1), 0);
}

AttemptEvent convert_to_event(PushOutcome outcome) {
  if (outcome == PushOutcome::kSaved) return AttemptEvent::kSaved;
  return outcome == PushOutcome::kRejected ? AttemptEvent::kRejected : AttemptEvent::kUnknown;
}

pb::WeightedMetrics make_weighted_metrics(const UnitMetrics& metrics) {
  pb::WeightedMetrics weighted;
  if (metrics.has_loss == false) return weighted;
  if (!metrics.has_loss.has_value() && metrics.loss_sum == 0) {
    weighted.set_default_loss_example_count(metrics.example_count);
  }
  weighted.set_example_count(metrics.example_count);
  weighted.set_weight_sum(metrics.mean_weight * static_cast<double>(metrics.example_count));
  weighted.set_loss_sum(metrics.mean_weight * metrics.loss_sum);
  weighted.set_label_sum(metrics.mean_weight * metrics.label_sum);
  return weighted;
}

Status make_ended_error() { return {ErrorCode::kAborted, "the worker has left the job"}; }

template <typename Callback, typename Value>
void post_result(base::Executor& executor, Callback callback, Value value) {
  executor.post([callback = std::move(callback), value = std::move(value)]() mutable {
    callback(std::move(value));
  });
}

// Returns whether servers should keep the keys of reads, so that a push of the same keys omits
// them.
bool is_worth_retaining(const std::vector<ShardRead>& reads, size_t min_slice_bytes) {
  return std::ranges::any_of(
      reads, [&](const ShardRead& read) { return read.slice.size() >= min_slice_bytes; });
}

}  // namespace

pb::FailureKind classify_failure(const Status& error) {
  const bool is_malformed =
      error.code() == ErrorCode::kInvalidArgument || error.code() == ErrorCode::kDataLoss;
  return is_malformed ? pb::FAILURE_REPRODUCIBLE : pb::FAILURE_RETRYABLE;
}

WorkerSession::WorkerSession(WorkerSessionOptions options, base::Executor& executor,
                             net::Transport& transport)
    : options_(std::move(options)),
      executor_(executor),
      transport_(transport),
      clock_(executor, kTickInterval),
      link_(options_, executor, clock_, transport, *this),
      channels_(options_, executor, clock_, transport),
      pull_router_(executor, channels_),
      push_tracker_(executor, channels_, link_,
                    std::bind_front(&WorkerSession::handle_push_outcome, this)) {}

void WorkerSession::start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  push_tracker_.set_phase_handler(callbacks_.on_push_phase);
  push_tracker_.set_staged_handler([this](protocol::AttemptId attempt_id) {
    notify_event(attempts_.at(attempt_id), AttemptEvent::kStaged);
  });
  transport_.set_handler(this);
  link_.start();
  last_tick_time_ = last_report_time_ = executor_.now();
  executor_.post_after(kTickInterval, [this] { run_tick(); });
}

std::optional<Grant> WorkerSession::start_next_attempt(protocol::Clock min_clock,
                                                       protocol::Clock max_clock) {
  Attempt* next = nullptr;
  bool is_idle = true;
  for (auto& [attempt_id, attempt] : attempts_) {
    is_idle &= attempt.phase == pb::ATTEMPT_QUEUED;
    const protocol::Clock clock = attempt.grant.unit.clock;
    if (attempt.phase != pb::ATTEMPT_QUEUED || clock < min_clock || clock > max_clock) continue;
    if (next == nullptr || clock < next->grant.unit.clock) next = &attempt;
  }
  // Load units are taken without the program's request.
  if (max_clock > protocol::kLoadClock &&
      requests_.record_request(next != nullptr, is_idle, executor_.now())) {
    schedule_report();
  }
  if (next == nullptr) return std::nullopt;
  set_phase(*next, pb::ATTEMPT_COMPUTING);
  notify_event(*next, AttemptEvent::kStarted);
  schedule_report();
  return next->grant;
}

PreparedRun WorkerSession::get_prepared_run(protocol::AttemptId attempt_id) const {
  const auto entry = attempts_.find(attempt_id);
  return entry == attempts_.end() ? nullptr : entry->second.prepared;
}

void WorkerSession::start_input(InputCallbacks callbacks) {
  if (is_draining_ || is_stopped_) return;
  input_.start(std::move(callbacks));
  schedule_report();
}

void WorkerSession::stop_input() {
  input_.stop();
  schedule_report();
}

void WorkerSession::add_ready_run(protocol::UnitRange units, PreparedRun prepared) {
  input_.add_ready_run(units, std::move(prepared));
  schedule_report();
}

void WorkerSession::fail_read(protocol::UnitIndex index, std::string reason, pb::FailureKind kind) {
  if (!input_.fail_read(index)) return;
  add_failure(protocol::UnitNumbering(spec_).get_unit(index), std::move(reason), kind)
      .set_unit_index(index);
  schedule_report();
}

void WorkerSession::release_units(protocol::UnitRange units) {
  input_.release_units(units);
  schedule_report();
}

void WorkerSession::set_can_load(bool can_load) {
  can_load_ = can_load;
  schedule_report();
}

void WorkerSession::pull(protocol::AttemptId attempt_id, std::vector<ShardRead> reads,
                         PullCallback callback) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end()) {
    return post_result(executor_, std::move(callback), make_ended_error());
  }
  if (reads.empty()) return post_result(executor_, std::move(callback), PulledValues());
  Attempt& attempt = entry->second;
  if (attempt.pull_count++ == 0) set_phase(attempt, pb::ATTEMPT_PULLING);
  if (!attempt.first_pull_time) attempt.first_pull_time = executor_.now();
  notify_event(attempt, AttemptEvent::kPullStarted);
  const bool is_retaining = is_worth_retaining(reads, options_.min_retained_slice_bytes) &&
                            !std::exchange(attempt.has_retaining_pull, true);
  pull_router_.start_pull(
      attempt.grant.unit.clock, min_pull_log_index_, is_retaining ? attempt_id : 0,
      std::move(reads),
      [this, attempt_id, callback = std::move(callback)](Result<PulledValues> result) mutable {
        handle_pull_result(attempt_id, result);
        post_result(executor_, std::move(callback), std::move(result));
      });
}

void WorkerSession::require_observed_commits() {
  min_pull_log_index_ = std::max(min_pull_log_index_, max_pulled_log_index_);
}

void WorkerSession::push(protocol::AttemptId attempt_id, std::vector<base::Buffer> slices,
                         const UnitMetrics& metrics, PushCallback callback) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end()) {
    return post_result(executor_, std::move(callback), PushOutcome::kRejected);
  }
  Attempt& attempt = entry->second;
  SPOTPS_CHECK(!attempt.push_callback && slices.size() == spec_.shard_count());
  attempt.push_callback = std::move(callback);
  pb::UnitMetrics commit_metrics;
  if (!metrics.encoded_quality.empty() &&
      !commit_metrics.mutable_quality()->ParseFromString(metrics.encoded_quality)) {
    commit_metrics.clear_quality();
  }
  commit_metrics.set_example_count(metrics.example_count);
  commit_metrics.set_loss_sum(metrics.loss_sum);
  commit_metrics.set_label_sum(metrics.label_sum);
  commit_metrics.set_bad_row_count(metrics.bad_row_count);
  commit_metrics.set_zero_weight_example_count(metrics.zero_weight_example_count);
  commit_metrics.set_zero_weight_label_sum(metrics.zero_weight_label_sum);
  if (attempt.grant.unit.clock >= protocol::get_training_clock_count(spec_)) {
    *commit_metrics.mutable_weighted() = make_weighted_metrics(metrics);
  }
  for (const base::Buffer& slice : slices) attempt.push_byte_count += slice.size();
  attempt.waiting_push = {std::move(slices), std::move(commit_metrics)};
  start_waiting_push(attempt);
}

// A revoked attempt cannot commit, so its push need not wait.
void WorkerSession::start_waiting_push(Attempt& attempt) {
  if (!attempt.waiting_push || (attempt.pull_count > 0 && !attempt.is_revoked)) return;
  if (attempt.phase != pb::ATTEMPT_PUSHING) set_phase(attempt, pb::ATTEMPT_PUSHING);
  const bool is_revoked = attempt.is_revoked || is_stopped_;
  if (is_revoked) {
    attempt.push_byte_count = 0;
  } else if (!is_request_allowed(attempt.push_byte_count, started_push_byte_count_) ||
             !is_push_permitted(*attempt.waiting_push)) {
    return;
  }
  started_push_byte_count_ += attempt.push_byte_count;
  WaitingPush push = *std::exchange(attempt.waiting_push, std::nullopt);
  notify_event(attempt, AttemptEvent::kPushStarted);
  schedule_report();

  pb::CommitRequest commit;
  commit.set_attempt_id(attempt.grant.attempt_id);
  *commit.mutable_metrics() = std::move(push.metrics);
  if (attempt.read_progress) commit.set_read_progress(*attempt.read_progress);
  push_tracker_.start_push(std::move(commit), std::move(push.slices),
                           std::move(attempt.retained_reads), is_revoked);
}

// Announces a push that is too large to start without a permit.
bool WorkerSession::is_push_permitted(WaitingPush& push) {
  if (push.is_announced) return push.is_permitted;
  push.is_announced = std::ranges::any_of(
      stage_sizer_.compute_sizes(push.slices, channels_.get_shard_map()),
      [&](const pb::StageSize& size) { return size.total_bytes() > max_unannounced_stage_bytes_; });
  if (push.is_announced) schedule_report();
  return !push.is_announced;
}

void WorkerSession::handle_permit(protocol::AttemptId attempt_id) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || !entry->second.waiting_push) return;
  entry->second.waiting_push->is_permitted = true;
  start_waiting_push(entry->second);
}

void WorkerSession::release_attempt(protocol::AttemptId attempt_id) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || entry->second.push_callback) return;
  next_report_.add_released_attempt_ids(attempt_id);
  remove_attempt(attempt_id, AttemptEvent::kReleased);
}

void WorkerSession::fail_attempt(protocol::AttemptId attempt_id, std::string reason,
                                 pb::FailureKind kind) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || entry->second.push_callback) return;
  add_failure(entry->second.grant.unit, std::move(reason), kind).set_attempt_id(attempt_id);
  remove_attempt(attempt_id, AttemptEvent::kFailed);
}

pb::WorkerReport::Failure& WorkerSession::add_failure(protocol::UnitId unit, std::string reason,
                                                      pb::FailureKind kind) {
  pb::WorkerReport::Failure& failure = *next_report_.add_failures();
  failure.set_reason(protocol::sanitize_failure_reason(std::move(reason)));
  failure.set_kind(kind);
  if (!std::exchange(has_logged_failure_, true)) {
    spdlog::warn("unit (partition {}, clock {}) failed: {}", unit.partition, unit.clock,
                 base::escape_for_terminal(failure.reason()));
  }
  return failure;
}

void WorkerSession::deduct_compute_time(protocol::AttemptId attempt_id, base::Duration duration) {
  const auto entry = attempts_.find(attempt_id);
  if (entry != attempts_.end()) entry->second.compute_time -= duration;
}

void WorkerSession::drain() {
  if (std::exchange(is_draining_, true)) return;
  stop_input();
  release_queued_attempts();
  stop_if_finished();
}

void WorkerSession::start_drain_timeout() {
  if (!drain_timeout_start_) drain_timeout_start_ = executor_.now();
}

bool WorkerSession::is_drain_blocked() const {
  if (!drain_timeout_start_) return false;
  const base::TimePoint cutoff_time = executor_.now() - kDrainTimeout;
  return *drain_timeout_start_ <= cutoff_time &&
         std::ranges::any_of(attempts_, [&](const auto& entry) {
           const Attempt& attempt = entry.second;
           return (attempt.phase == pb::ATTEMPT_PULLING || attempt.phase == pb::ATTEMPT_PUSHING) &&
                  attempt.phase_start_time <= cutoff_time;
         });
}

void WorkerSession::stop(const Status& status) {
  if (std::exchange(is_stopped_, true)) return;
  pull_router_.abort_pulls(status.ok() ? make_ended_error() : status);
  for (auto& [attempt_id, attempt] : attempts_) start_waiting_push(attempt);
  push_tracker_.abort_pushes();
  input_.stop();
  for (const protocol::AttemptId attempt_id : list_attempt_ids()) release_attempt(attempt_id);
  send_report();
  channels_.stop();
  link_.stop();
  if (callbacks_.on_ended) post_result(executor_, callbacks_.on_ended, status);
}

void WorkerSession::handle_frame(net::ConnectionId connection, net::PeerRole role,
                                 net::Frame frame) {
  const Result<pb::Message> message = protocol::decode_message(frame, role);
  if (!message.ok()) {
    transport_.close(connection);
    return handle_close(connection, message.status());
  }
  if (link_.owns_connection(connection)) return link_.handle_message(connection, *message);
  channels_.handle_message(connection, *message, std::move(frame.payload));
}

void WorkerSession::handle_close(net::ConnectionId connection, const Status& reason) {
  if (link_.owns_connection(connection)) return link_.handle_close(connection, reason);
  channels_.handle_close(connection, reason);
}

void WorkerSession::handle_coordinator_message(const pb::Message& message) {
  if (is_coordinator_silent_) schedule_report();
  if (message.has_worker_welcome()) {
    handle_welcome(message.worker_welcome());
  } else if (message.has_worker_update()) {
    handle_update(message.worker_update());
  } else if (message.has_commit_reply()) {
    push_tracker_.handle_commit_reply(message.request_id(), message.commit_reply());
  }
}

void WorkerSession::revoke_all_attempts() {
  for (const protocol::AttemptId attempt_id : list_attempt_ids()) revoke_attempt(attempt_id);
}

void WorkerSession::handle_welcome(const pb::WorkerWelcome& welcome) {
  if (spec_.job_id() == 0) {
    spec_ = welcome.spec();
    stage_sizer_ = StageSizer(spec_);
    if (callbacks_.on_joined) executor_.post(callbacks_.on_joined);
  } else if (welcome.spec().workload() != spec_.workload() && !is_draining_ &&
             !options_.is_loader) {
    return stop({ErrorCode::kAborted,
                 "the job was resumed with a new URL or --max-bad-rows; start the worker again"});
  }
  channels_.set_term_nonce(welcome.term_nonce());
  update_shard_map(welcome.shard_map());
  push_tracker_.repeat_commits(base::Duration(0));
  const std::pair session_id(welcome.term_nonce(), welcome.worker_id());
  if (std::exchange(session_id_, session_id) != session_id) input_.reset_sequence();
  if (is_draining_ || can_load_ || spec_.scheduling().prepares_runs()) schedule_report();
}

void WorkerSession::handle_update(const pb::WorkerUpdate& update) {
  if (link_.is_welcomed()) {
    if (update.has_shard_map()) update_shard_map(update.shard_map());
    if (update.probes_servers()) channels_.probe_idle_servers();
    max_unannounced_stage_bytes_ = update.max_unannounced_stage_bytes();
    for (const protocol::AttemptId attempt_id : update.permitted_attempt_ids())
      handle_permit(attempt_id);
    accept_grants(update);
    if (input_.handle_update(update, clock_.now())) schedule_report();
    for (const protocol::AttemptId attempt_id : update.revoked_attempt_ids())
      revoke_attempt(attempt_id);
    for (const protocol::AttemptId attempt_id : update.recalled_attempt_ids()) {
      const auto entry = attempts_.find(attempt_id);
      if (entry != attempts_.end() && entry->second.phase == pb::ATTEMPT_QUEUED) {
        release_attempt(attempt_id);
      }
    }
  }
  if (!update.exclusion_reason().empty() && !std::exchange(has_logged_exclusion_, true)) {
    spdlog::error(
        "worker {} is excluded until a retry succeeds, because other workers complete the units "
        "that it fails: {}",
        options_.name, base::escape_for_terminal(update.exclusion_reason()));
  }
  handle_job_phase(update);
}

void WorkerSession::handle_job_phase(const pb::WorkerUpdate& update) {
  if (update.phase() == pb::PHASE_FAILED) {
    return stop(
        make_error(ErrorCode::kFailedPrecondition, "the job failed: {}", update.failure_reason()));
  }
  if (update.phase() == pb::PHASE_PAUSED) {
    return stop(make_error(ErrorCode::kFailedPrecondition, "the job is paused: {}",
                           update.failure_reason()));
  }
  if (update.phase() == pb::PHASE_CANCELLED) {
    return stop({ErrorCode::kFailedPrecondition, update.failure_reason()});
  }
  const bool is_load_complete = options_.is_loader && link_.is_welcomed() &&
                                update.phase() == pb::PHASE_RUNNING && update.min_clock() >= 0;
  const bool is_training_complete =
      update.phase() == pb::PHASE_SEALED || update.phase() == pb::PHASE_EXPORTED;
  if (!is_load_complete && !is_training_complete) return;
  // Until the export ends, the servers still answer the pulls of attempts that have lost.
  if (!linger_deadline_) linger_deadline_ = executor_.now() + rpc::kReplyTimeout;
  input_.stop();
  revoke_all_attempts();
  if (update.phase() == pb::PHASE_EXPORTED && !push_tracker_.has_pushes()) return stop({});
  stop_if_finished();
}

void WorkerSession::handle_pull_result(protocol::AttemptId attempt_id,
                                       const Result<PulledValues>& result) {
  if (result.ok()) max_pulled_log_index_ = std::max(max_pulled_log_index_, result->max_log_index);
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || entry->second.phase != pb::ATTEMPT_PULLING) return;
  Attempt& attempt = entry->second;
  if (--attempt.pull_count == 0) set_phase(attempt, pb::ATTEMPT_COMPUTING);
  if (!result.ok()) return start_waiting_push(attempt);
  if (!result->retained_reads.empty()) attempt.retained_reads = result->retained_reads;
  attempt.read_progress =
      std::min(attempt.read_progress.value_or(result->progress), result->progress);
  notify_event(attempt, AttemptEvent::kPullFinished);
  start_waiting_push(attempt);
}

void WorkerSession::handle_push_outcome(protocol::AttemptId attempt_id,
                                        const Result<PushOutcome>& outcome,
                                        protocol::LogIndex log_index) {
  min_pull_log_index_ = std::max(min_pull_log_index_, log_index);
  started_push_byte_count_ -= attempts_.at(attempt_id).push_byte_count;
  for (auto& [other_id, attempt] : attempts_) start_waiting_push(attempt);
  post_result(executor_, std::exchange(attempts_.at(attempt_id).push_callback, nullptr), outcome);
  if (outcome.ok()) return remove_attempt(attempt_id, convert_to_event(*outcome));
  fail_attempt(attempt_id, outcome.status().message(), classify_failure(outcome.status()));
}

void WorkerSession::update_shard_map(const pb::ShardMap& map) {
  const bool is_first_map = channels_.get_shard_map().shards().empty();
  channels_.update_shard_map(spec_.job_id(), map);
  // The connections, which can take seconds, then open during the first read and not in an attempt.
  if (is_first_map && spec_.scheduling().prepares_runs()) channels_.probe_idle_servers();
  push_tracker_.handle_map_change();
}

void WorkerSession::accept_grants(const pb::WorkerUpdate& update) {
  const protocol::AttemptId previous_attempt_id = highest_attempt_id_;
  for (const pb::WorkerUpdate::Grant& grant : update.grants()) {
    const protocol::AttemptId attempt_id = grant.attempt_id();
    if (attempts_.contains(attempt_id)) continue;
    highest_attempt_id_ = std::max(highest_attempt_id_, attempt_id);
    Attempt& attempt = attempts_[attempt_id];
    attempt.grant = {.attempt_id = attempt_id,
                     .unit = {grant.clock(), grant.partition()},
                     .unit_count = 1 + grant.further_unit_count(),
                     .in_flight_unit_count = grant.in_flight_unit_count(),
                     .committed_unit_count = grant.committed_unit_count()};
    // A run that is alone in flight is not amplified, so it must not miss an earlier commit.
    if (attempt.grant.in_flight_unit_count == attempt.grant.unit_count) {
      min_pull_log_index_ = std::max(min_pull_log_index_, update.log_index());
    }
    notify_event(attempt, AttemptEvent::kGranted);
    // An older ID may duplicate an attempt that has ended, and an attempt must run only once.
    if (attempt_id <= previous_attempt_id || is_draining_ || linger_deadline_) {
      release_attempt(attempt_id);
    } else if (spec_.scheduling().prepares_runs() && grant.clock() != protocol::kLoadClock) {
      const auto prepared = input_.start_attempt(get_units(attempt.grant), attempt_id);
      attempt.prepared = prepared.value_or(nullptr);
      if (!prepared) release_attempt(attempt_id);
    }
  }
  if (highest_attempt_id_ != previous_attempt_id && callbacks_.on_granted) {
    executor_.post(callbacks_.on_granted);
  }
}

void WorkerSession::revoke_attempt(protocol::AttemptId attempt_id) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || std::exchange(entry->second.is_revoked, true)) return;
  notify_event(entry->second, AttemptEvent::kRevoked);
  if (entry->second.phase == pb::ATTEMPT_QUEUED) {
    requests_.record_missed_grant();
    return release_attempt(attempt_id);
  }
  push_tracker_.revoke_push(attempt_id);
  start_waiting_push(entry->second);
}

void WorkerSession::release_queued_attempts() {
  for (const protocol::AttemptId attempt_id : list_attempt_ids()) {
    if (attempts_.at(attempt_id).phase == pb::ATTEMPT_QUEUED) release_attempt(attempt_id);
  }
}

std::vector<protocol::AttemptId> WorkerSession::list_attempt_ids() const {
  std::vector<protocol::AttemptId> attempt_ids;
  attempt_ids.reserve(attempts_.size());
  for (const auto& [attempt_id, attempt] : attempts_) attempt_ids.push_back(attempt_id);
  return attempt_ids;
}

protocol::UnitRange WorkerSession::get_units(const Grant& grant) const {
  const protocol::UnitIndex begin = protocol::UnitNumbering(spec_).get_index(grant.unit);
  return {begin, begin + grant.unit_count};
}

void WorkerSession::set_phase(Attempt& attempt, pb::AttemptPhase phase) {
  const base::TimePoint now = executor_.now();
  if (attempt.phase == pb::ATTEMPT_COMPUTING)
    attempt.compute_time += now - attempt.phase_start_time;
  if (attempt.phase == pb::ATTEMPT_PULLING)
    attempt.pull_time += std::min(now - attempt.phase_start_time, rpc::kNodeTimeout);
  attempt.phase = phase;
  attempt.phase_start_time = last_activity_time_ = now;
}

void WorkerSession::notify_event(const Attempt& attempt, AttemptEvent event) const {
  if (callbacks_.on_attempt_event) callbacks_.on_attempt_event(attempt.grant, event);
}

void WorkerSession::remove_attempt(protocol::AttemptId attempt_id, AttemptEvent event) {
  const Attempt& attempt = attempts_.at(attempt_id);
  notify_event(attempt, event);
  if (attempt.phase != pb::ATTEMPT_QUEUED && attempt.grant.unit.clock > protocol::kLoadClock)
    requests_.record_attempt_end(executor_.now());
  // A lease also ends with its coordinator, whose successor grants the run again.
  const bool has_lost_lease =
      event == AttemptEvent::kRejected || (event == AttemptEvent::kReleased && attempt.is_revoked);
  input_.end_attempt(get_units(attempt.grant), attempt_id, /*keeps_run=*/has_lost_lease);
  if (event == AttemptEvent::kSaved) {
    const protocol::Clock clock = attempt.grant.unit.clock;
    if (attempt.first_pull_time && clock >= 0 && clock < protocol::get_training_clock_count(spec_))
      protocol::add_latency(executor_.now() - *attempt.first_pull_time, unreported_usage_);
    has_logged_failure_ = false;
    if (std::exchange(has_logged_exclusion_, false)) {
      spdlog::info("worker {} is no longer excluded", options_.name);
    }
  } else {
    schedule_report();
  }
  attempts_.erase(attempt_id);
  stop_if_finished();
}

void WorkerSession::run_tick() {
  if (is_stopped_) return;
  executor_.post_after(kTickInterval, [this] { run_tick(); });
  const base::TimePoint now = executor_.now();
  const base::Duration gap = now - std::exchange(last_tick_time_, now);
  clock_.tick();
  if ((linger_deadline_ && now >= *linger_deadline_) || is_drain_blocked() ||
      (is_draining_ && link_.get_silence_duration() >= rpc::kReassignmentDeadline)) {
    return stop({});
  }
  // A server on a silent coordinator's machine is probably silent too, and the next coordinator
  // should hear of it from the start, also from a worker without attempts.
  const bool is_silent = link_.is_coordinator_suspected();
  if (!std::exchange(is_coordinator_silent_, is_silent) && is_silent)
    channels_.probe_idle_servers();
  if (gap > rpc::get_failure_timeout(rpc::kWorkerHeartbeatInterval)) deduct_suspended_time(gap);
  update_activity(gap);
  channels_.check_timeouts();
  if (link_.is_awaiting_admission()) channels_.close_idle_connections();
  push_tracker_.repeat_commits(rpc::kNodeTimeout);
  // The next tick would be late, so a heartbeat that is due before it is sent now.
  if (now - last_report_time_ + kTickInterval > rpc::kWorkerHeartbeatInterval) send_report();
  link_.check_timeouts();
}

// The time for which the whole process was stopped is no sign that a unit hangs.
void WorkerSession::deduct_suspended_time(base::Duration duration) {
  last_activity_time_ = last_tick_time_;
  for (auto& [attempt_id, attempt] : attempts_) {
    if (attempt.phase != pb::ATTEMPT_COMPUTING) continue;
    attempt.compute_time -= std::min(duration, last_tick_time_ - attempt.phase_start_time);
  }
}

void WorkerSession::update_activity(base::Duration elapsed_time) {
  if (!callbacks_.get_compute_cpu_time) return;
  const base::Duration previous_cpu_time =
      std::exchange(compute_cpu_time_, callbacks_.get_compute_cpu_time());
  const bool is_waiting_for_servers = std::ranges::any_of(attempts_, [](const auto& entry) {
    return entry.second.phase == pb::ATTEMPT_PULLING || entry.second.phase == pb::ATTEMPT_PUSHING;
  });
  if (is_waiting_for_servers || compute_cpu_time_ - previous_cpu_time >=
                                    base::scale_duration(elapsed_time, kMinActiveCpuFraction)) {
    last_activity_time_ = last_tick_time_;
  }
}

void WorkerSession::schedule_report() {
  if (std::exchange(is_report_scheduled_, true)) return;
  executor_.post([this] {
    is_report_scheduled_ = false;
    if (link_.is_welcomed()) send_report();
  });
}

// Until the welcome arrives, the heartbeat is a repeated hello.
void WorkerSession::send_report() {
  // A running coordinator then ends the session, and grants no more units that would never arrive.
  // A paused one counts no silence.
  if (link_.has_session_timed_out()) return;
  last_report_time_ = executor_.now();
  if (!link_.is_welcomed()) return link_.send_hello();
  pb::Message message;
  pb::WorkerReport& report = *message.mutable_worker_report();
  report.Swap(&next_report_);
  report.set_sequence(++report_sequence_);
  report.set_draining(is_draining_);
  report.set_can_load(can_load_);
  requests_.fill_report(report);
  input_.fill_report(report, clock_.now());
  report.set_map_version(channels_.get_shard_map().version());
  for (const protocol::ServerId server_id : channels_.list_unresponsive_servers()) {
    report.add_unresponsive_server_ids(server_id);
  }
  for (const protocol::ServerId server_id : channels_.list_late_servers()) {
    report.add_late_server_ids(server_id);
  }
  if (callbacks_.take_usage && (last_report_time_ >= next_usage_time_ || is_stopped_)) {
    next_usage_time_ = last_report_time_ + rpc::kHeartbeatInterval;
    *report.mutable_usage() = std::exchange(unreported_usage_, {});
    callbacks_.take_usage(*report.mutable_usage());
    channels_.take_usage(report);
  }
  for (const auto& [attempt_id, attempt] : attempts_) {
    pb::WorkerReport::Attempt& entry = *report.add_attempts();
    entry.set_attempt_id(attempt_id);
    entry.set_phase(attempt.phase);
    if (attempt.is_revoked) {
      entry.add_revoked_unit_bounds(get_units(attempt.grant).begin);
      entry.add_revoked_unit_bounds(get_units(attempt.grant).end);
    }
    if (const auto& push = attempt.waiting_push;
        push && push->is_announced && !push->is_permitted) {
      const auto sizes = stage_sizer_.compute_sizes(push->slices, channels_.get_shard_map());
      entry.mutable_announced_stage_sizes()->Add(sizes.begin(), sizes.end());
    }
    entry.set_pulled_us(convert_to_microseconds(attempt.pull_time));
    const base::Duration phase_time = last_report_time_ - attempt.phase_start_time;
    const bool is_computing = attempt.phase == pb::ATTEMPT_COMPUTING;
    entry.set_compute_us(convert_to_microseconds(attempt.compute_time +
                                                 (is_computing ? phase_time : base::Duration(0))));
    if (!is_computing && attempt.phase != pb::ATTEMPT_QUEUED) {
      entry.set_blocked_us(convert_to_microseconds(phase_time));
    } else if (is_computing && callbacks_.get_compute_cpu_time) {
      entry.set_inactive_us(convert_to_microseconds(last_tick_time_ - last_activity_time_));
    }
  }
  link_.send(std::move(message));
}

// Stops in a task of its own, because the callers are in the middle of changing attempts.
void WorkerSession::stop_if_finished() {
  if ((is_draining_ || linger_deadline_) && attempts_.empty()) {
    executor_.post([this] { stop({}); });
  }
}

}  // namespace spotps::client
