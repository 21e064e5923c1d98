#include "client/open_attempts.h"

#include <algorithm>
#include <utility>

#include "client/commit_metrics.h"
#include "client/request_limit.h"
#include "protocol/training_clocks.h"

namespace spotps::client {
namespace {

AttemptEvent convert_to_event(PushOutcome outcome) {
  if (outcome == PushOutcome::kSaved) return AttemptEvent::kSaved;
  return outcome == PushOutcome::kRejected ? AttemptEvent::kRejected : AttemptEvent::kUnknown;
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

OpenAttempts::OpenAttempts(const WorkerSessionOptions& options, base::Executor& executor,
                           CoordinatorLink& link, ServerChannels& channels, HeldInput& input,
                           WorkerReporter& reporter, const ShutdownState& shutdown,
                           const pb::JobSpec& spec)
    : options_(options),
      executor_(executor),
      channels_(channels),
      input_(input),
      reporter_(reporter),
      shutdown_(shutdown),
      spec_(spec),
      pull_router_(executor, channels),
      push_tracker_(executor, channels, link,
                    std::bind_front(&OpenAttempts::handle_push_outcome, this)) {}

void OpenAttempts::start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  inactivity_.start(callbacks_.get_compute_cpu_time, executor_.now());
  push_tracker_.set_phase_handler(callbacks_.on_push_phase);
  push_tracker_.set_staged_handler([this](protocol::AttemptId attempt_id) {
    notify_event(attempts_.at(attempt_id), AttemptEvent::kStaged);
  });
}

void OpenAttempts::accept_permits(const pb::WorkerUpdate& update) {
  max_unannounced_stage_bytes_ = update.max_unannounced_stage_bytes();
  for (const protocol::AttemptId attempt_id : update.permitted_attempt_ids())
    handle_permit(attempt_id);
}

void OpenAttempts::apply_revocations(const pb::WorkerUpdate& update) {
  for (const protocol::AttemptId attempt_id : update.revoked_attempt_ids())
    revoke_attempt(attempt_id);
  for (const protocol::AttemptId attempt_id : update.recalled_attempt_ids()) {
    const auto entry = attempts_.find(attempt_id);
    if (entry != attempts_.end() && entry->second.phase == pb::ATTEMPT_QUEUED) {
      release_attempt(attempt_id);
    }
  }
}

std::optional<Grant> OpenAttempts::start_next_attempt(protocol::Clock min_clock,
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
    reporter_.schedule_report();
  }
  if (next == nullptr) return std::nullopt;
  set_phase(*next, pb::ATTEMPT_COMPUTING);
  notify_event(*next, AttemptEvent::kStarted);
  reporter_.schedule_report();
  return next->grant;
}

PreparedRun OpenAttempts::get_prepared_run(protocol::AttemptId attempt_id) const {
  const auto entry = attempts_.find(attempt_id);
  return entry == attempts_.end() ? nullptr : entry->second.prepared;
}

void OpenAttempts::pull(protocol::AttemptId attempt_id, std::vector<ShardRead> reads,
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

void OpenAttempts::require_observed_commits() {
  min_pull_log_index_ = std::max(min_pull_log_index_, max_pulled_log_index_);
}

void OpenAttempts::push(protocol::AttemptId attempt_id, std::vector<base::Buffer> slices,
                        const UnitMetrics& metrics, PushCallback callback) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end()) {
    return post_result(executor_, std::move(callback), PushOutcome::kRejected);
  }
  Attempt& attempt = entry->second;
  SPOTPS_CHECK(!attempt.push_callback && slices.size() == spec_.shard_count());
  attempt.push_callback = std::move(callback);
  for (const base::Buffer& slice : slices) attempt.push_byte_count += slice.size();
  const bool is_validation = attempt.grant.unit.clock >= protocol::get_training_clock_count(spec_);
  attempt.waiting_push = {std::move(slices), make_commit_metrics(metrics, is_validation)};
  start_waiting_push(attempt);
}

// A revoked attempt cannot commit, so its push need not wait.
void OpenAttempts::start_waiting_push(Attempt& attempt) {
  if (!attempt.waiting_push || (attempt.pull_count > 0 && !attempt.is_revoked)) return;
  if (attempt.phase != pb::ATTEMPT_PUSHING) set_phase(attempt, pb::ATTEMPT_PUSHING);
  const bool is_revoked = attempt.is_revoked || shutdown_.is_stopped();
  if (is_revoked) {
    attempt.push_byte_count = 0;
  } else if (!is_request_allowed(attempt.push_byte_count, started_push_byte_count_) ||
             !is_push_permitted(*attempt.waiting_push)) {
    return;
  }
  started_push_byte_count_ += attempt.push_byte_count;
  WaitingPush push = *std::exchange(attempt.waiting_push, std::nullopt);
  notify_event(attempt, AttemptEvent::kPushStarted);
  reporter_.schedule_report();

  pb::CommitRequest commit;
  commit.set_attempt_id(attempt.grant.attempt_id);
  *commit.mutable_metrics() = std::move(push.metrics);
  if (attempt.read_progress) commit.set_read_progress(*attempt.read_progress);
  push_tracker_.start_push(std::move(commit), std::move(push.slices),
                           std::move(attempt.retained_reads), is_revoked);
}

// Announces a push that is too large to start without a permit.
bool OpenAttempts::is_push_permitted(WaitingPush& push) {
  if (push.is_announced) return push.is_permitted;
  push.is_announced = std::ranges::any_of(
      compute_stage_sizes(push),
      [&](const pb::StageSize& size) { return size.total_bytes() > max_unannounced_stage_bytes_; });
  if (push.is_announced) reporter_.schedule_report();
  return !push.is_announced;
}

void OpenAttempts::handle_permit(protocol::AttemptId attempt_id) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || !entry->second.waiting_push) return;
  entry->second.waiting_push->is_permitted = true;
  start_waiting_push(entry->second);
}

void OpenAttempts::release_attempt(protocol::AttemptId attempt_id) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || entry->second.push_callback) return;
  reporter_.add_release(attempt_id);
  remove_attempt(attempt_id, AttemptEvent::kReleased);
}

void OpenAttempts::fail_attempt(protocol::AttemptId attempt_id, std::string reason,
                                pb::FailureKind kind) {
  const auto entry = attempts_.find(attempt_id);
  if (entry == attempts_.end() || entry->second.push_callback) return;
  reporter_.add_failure(entry->second.grant.unit, std::move(reason), kind)
      .set_attempt_id(attempt_id);
  remove_attempt(attempt_id, AttemptEvent::kFailed);
}

void OpenAttempts::deduct_compute_time(protocol::AttemptId attempt_id, base::Duration duration) {
  const auto entry = attempts_.find(attempt_id);
  if (entry != attempts_.end()) entry->second.compute_time -= duration;
}

void OpenAttempts::revoke_all_attempts() {
  for (const protocol::AttemptId attempt_id : list_attempt_ids()) revoke_attempt(attempt_id);
}

void OpenAttempts::handle_pull_result(protocol::AttemptId attempt_id,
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

void OpenAttempts::handle_push_outcome(protocol::AttemptId attempt_id,
                                       const Result<PushOutcome>& outcome,
                                       protocol::LogIndex log_index) {
  min_pull_log_index_ = std::max(min_pull_log_index_, log_index);
  started_push_byte_count_ -= attempts_.at(attempt_id).push_byte_count;
  for (auto& [other_id, attempt] : attempts_) start_waiting_push(attempt);
  post_result(executor_, std::exchange(attempts_.at(attempt_id).push_callback, nullptr), outcome);
  if (outcome.ok()) return remove_attempt(attempt_id, convert_to_event(*outcome));
  fail_attempt(attempt_id, outcome.status().message(), classify_failure(outcome.status()));
}

void OpenAttempts::accept_grants(const pb::WorkerUpdate& update) {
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
    if (attempt_id <= previous_attempt_id || !shutdown_.accepts_grants()) {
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

void OpenAttempts::revoke_attempt(protocol::AttemptId attempt_id) {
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

void OpenAttempts::release_queued_attempts() {
  for (const protocol::AttemptId attempt_id : list_attempt_ids()) {
    if (attempts_.at(attempt_id).phase == pb::ATTEMPT_QUEUED) release_attempt(attempt_id);
  }
}

std::vector<protocol::AttemptId> OpenAttempts::list_attempt_ids() const {
  std::vector<protocol::AttemptId> attempt_ids;
  attempt_ids.reserve(attempts_.size());
  for (const auto& [attempt_id, attempt] : attempts_) attempt_ids.push_back(attempt_id);
  return attempt_ids;
}

protocol::UnitRange OpenAttempts::get_units(const Grant& grant) const {
  const protocol::UnitIndex begin = protocol::UnitNumbering(spec_).get_index(grant.unit);
  return {begin, begin + grant.unit_count};
}

void OpenAttempts::notify_event(const Attempt& attempt, AttemptEvent event) const {
  if (callbacks_.on_event) callbacks_.on_event(attempt.grant, event);
}

void OpenAttempts::remove_attempt(protocol::AttemptId attempt_id, AttemptEvent event) {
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
    std::optional<base::Duration> training_latency;
    if (attempt.first_pull_time && clock >= 0 && clock < protocol::get_training_clock_count(spec_))
      training_latency = executor_.now() - *attempt.first_pull_time;
    reporter_.record_commit(training_latency);
  } else {
    reporter_.schedule_report();
  }
  attempts_.erase(attempt_id);
  callbacks_.on_removed();
}

void OpenAttempts::abort_all_attempts(const Status& status) {
  pull_router_.abort_pulls(status.ok() ? make_ended_error() : status);
  for (auto& [attempt_id, attempt] : attempts_) start_waiting_push(attempt);
  push_tracker_.abort_pushes();
  input_.stop();
  for (const protocol::AttemptId attempt_id : list_attempt_ids()) release_attempt(attempt_id);
}

void OpenAttempts::set_phase(Attempt& attempt, pb::AttemptPhase phase) {
  const base::TimePoint now = executor_.now();
  attempt.set_phase(phase, now);
  inactivity_.record_activity(now);
}

std::optional<base::TimePoint> OpenAttempts::find_oldest_wait_start() const {
  std::optional<base::TimePoint> start_time;
  for (const auto& [attempt_id, attempt] : attempts_) {
    if (!attempt.is_waiting_for_servers()) continue;
    start_time = std::min(start_time.value_or(attempt.phase_start_time), attempt.phase_start_time);
  }
  return start_time;
}

void OpenAttempts::deduct_suspended_time(base::TimePoint now, base::Duration duration) {
  inactivity_.record_activity(now);
  for (auto& [attempt_id, attempt] : attempts_) {
    if (attempt.phase != pb::ATTEMPT_COMPUTING) continue;
    attempt.compute_time -= std::min(duration, now - attempt.phase_start_time);
  }
}

void OpenAttempts::fill_report(pb::WorkerReport& report, base::TimePoint now) const {
  requests_.fill_report(report);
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
      const auto sizes = compute_stage_sizes(*push);
      entry.mutable_announced_stage_sizes()->Add(sizes.begin(), sizes.end());
    }
    attempt.report_times(entry, now, inactivity_.get_inactive_time());
  }
}

}  // namespace spotps::client
