#include "coordinator/scheduler/failure_policy.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "rpc/timing.h"

// journal/failure-policy.md explains the thresholds.

namespace spotps::coordinator {
namespace {

// Attempts of a unit that must end alike before the unit is suspected.
constexpr uint32_t kConfirmationCount = 3;
// Attempts, with backoff between them, before a unit is blamed for what may have another cause.
constexpr uint32_t kMaxAttemptCount = 8;
// A unit is blamed for its workers' departures if revocations explain them with less probability.
constexpr double kMaxCoincidenceProbability = 1e-12;
// An attempt that may still be making progress gets this many times the time of an inactive one.
constexpr int kActiveTimeoutRatio = 5;
// No attempt is hung before it has taken this many times a unit's usual time.
constexpr int kMinHangRatio = 20;
// Longer than a machine takes to restart.
constexpr base::Duration kDepartedWorkerRetention = std::chrono::minutes(5);
constexpr int kMaxListedWorkerCount = 16;
constexpr int kMaxCheckpointUnitCount = 16;

// A worker's default name is "<host name>:<pid>".
std::string remove_process_id(const std::string& name) {
  const size_t index = name.find_last_not_of("0123456789");
  return index != std::string::npos && name[index] == ':' ? name.substr(0, index) : name;
}

// Returns an upper bound on the probability of at least success_count successes.
double bound_binomial_tail(uint64_t trial_count, uint64_t success_count, double probability) {
  double log_bound = 0;
  for (uint64_t index = 0; index < success_count; ++index) {
    log_bound += std::log(probability * static_cast<double>(trial_count - index) /
                          static_cast<double>(success_count - index));
  }
  return std::exp(std::min(log_bound, 0.0));
}

base::TimePoint estimate_departure_time(const WorkerState& worker, base::TimePoint now) {
  return std::min(now, worker.reported_at + rpc::kWorkerHeartbeatInterval);
}

}  // namespace

base::Duration compute_backoff(uint32_t fault_count) {
  constexpr uint32_t kMaxDoublingCount = 16;
  return std::min(
      rpc::kWorkerHeartbeatInterval / 8 * (1 << std::min(fault_count, kMaxDoublingCount)),
      rpc::kReassignmentDeadline / 2);
}

void FailurePolicy::add_worker(WorkerState& worker, base::TimePoint now) {
  update_exposure(now);
  ++worker_count_;
  if (now - departed_workers_pruned_at_ > kDepartedWorkerRetention) {
    departed_workers_pruned_at_ = now;
    std::erase_if(departed_workers_, [now](const auto& entry) {
      return now - entry.second->failed_at > kDepartedWorkerRetention;
    });
  }
  if (auto predecessor = departed_workers_.extract(remove_process_id(worker.name))) {
    worker.failures = std::move(predecessor.mapped());
    if (worker.failures->crash_count >= kConfirmationCount) {
      worker.suspended_until = now + compute_backoff(worker.failures->crash_count);
    }
  }
}

void FailurePolicy::withdraw_losses(const WorkerState& worker) {
  for (auto& [index, history] : units_) {
    const size_t loss_count = std::erase(history.lost_process_nonces, worker.process_nonce);
    history.loss_count -= loss_count;
    history.fault_count -= loss_count;
  }
}

void FailurePolicy::remove_worker(WorkerState& worker, std::span<const UnitTask> lost_tasks,
                                  bool has_healthier_worker, base::TimePoint now) {
  update_exposure(now);
  --worker_count_;
  ++fleet_exposure_.departure_count;
  fleet_exposure_.worker_seconds -= base::to_seconds(now - estimate_departure_time(worker, now));
  if (worker.is_draining) lost_tasks = {};
  const bool is_crash = !lost_tasks.empty() && worker.committed_unit_count == 0;
  if (is_crash) record_crash(worker, now);
  if (worker.failures) departed_workers_.emplace(remove_process_id(worker.name), worker.failures);
  for (const UnitTask& task : lost_tasks) {
    if (is_crash) {
      auto& failed_workers = units_[task.units.begin].failed_workers;
      if (std::ranges::count(failed_workers, worker.failures) == 0)
        failed_workers.push_back(worker.failures);
      if (has_healthier_worker || worker.failures->is_excluded) continue;
    }
    record_loss(worker, task, now);
  }
}

// A revocation looks the same, so it takes several in a row to exclude a worker.
void FailurePolicy::record_crash(WorkerState& worker, base::TimePoint now) {
  if (!worker.failures) {
    worker.failures = std::make_shared<WorkerFailures>(
        WorkerFailures{.reason = "its process ended during a unit, before its first commit; check "
                                 "its memory and its log"});
  }
  WorkerFailures& failures = *worker.failures;
  failures.worker_name = worker.name;
  failures.failed_at = now;
  failures.is_excluded |= ++failures.crash_count >= kConfirmationCount && failures.contradicted_at;
}

void FailurePolicy::record_failure(WorkerState& worker, const pb::WorkerReport::Failure& failure,
                                   const std::optional<UnitTask>& task, base::TimePoint now) {
  const bool is_first_result = !worker.failures && worker.committed_unit_count == 0;
  if (!worker.failures) worker.failures = std::make_shared<WorkerFailures>();
  WorkerFailures& failures = *worker.failures;
  failures.worker_name = worker.name;
  failures.reason = failure.reason();
  failures.failed_at = now;

  if (!task) {
    // It failed so slowly that a backup has already won.
    failures.is_excluded |= std::exchange(failures.contradicted_at, now).has_value();
    return;
  }
  failures.is_excluded |= failures.contradicted_at && task->started_at >= *failures.contradicted_at;
  const std::string description = fmt::format("on worker {}: {}", worker.name, failure.reason());
  if (failure.kind() == pb::FAILURE_PERMANENT) {
    return pause_job(task->units, "failed " + description);
  }
  if (failures.is_excluded) return;

  UnitHistory& history = units_[task->units.begin];
  history.has_failed_attempt |= failure.attempt_id() != 0;
  if (std::exchange(history.has_recovered, false) && !history.has_failed_attempt)
    reset_failures(history);
  // The failure of a run may be that of any of its units.
  if (task->units.size() == 1) history.failed_workers.push_back(worker.failures);
  history.last_failure = description;
  // Without backoff, a unit passes quickly over any number of misconfigured new workers.
  if (!is_first_result) record_fault(history, now);
  record_unit_failure(*task, failure.kind(), history, now);
}

// The other failed reads may not be retried for long, so they count as recovered until they fail
// again. The counts stay until then, because those of an earlier term may be of attempts.
void FailurePolicy::record_prepared_units(protocol::UnitRange units) {
  const auto is_failing_read = [](const auto& entry) {
    const UnitHistory& history = entry.second;
    return history.failure_count > 0 && history.reproducible_failure_count == 0 &&
           !history.has_failed_attempt && !history.has_recovered;
  };
  if (units.empty() || std::none_of(units_.lower_bound(units.begin), units_.lower_bound(units.end),
                                    is_failing_read)) {
    return;
  }
  for (auto& entry : units_) entry.second.has_recovered |= is_failing_read(entry);
}

void FailurePolicy::reset_failures(UnitHistory& history) {
  --failing_unit_count_;
  history.fault_count = history.loss_count;
  history.failure_count = history.isolated_failure_count = 0;
  history.failing_time = {};
}

void FailurePolicy::record_unit_failure(const UnitTask& task, pb::FailureKind kind,
                                        UnitHistory& history, base::TimePoint now) {
  if (history.failure_count++ == 0) {
    ++failing_unit_count_;
    history.first_failed_at = history.last_failed_at = now;
  }
  // A wait for workers is not part of an outage.
  history.failing_time += std::min(now - std::exchange(history.last_failed_at, now),
                                   now - task.started_at + rpc::kReassignmentDeadline);
  if (kind == pb::FAILURE_REPRODUCIBLE) ++history.reproducible_failure_count;
  if (failing_unit_count_ == 1) ++history.isolated_failure_count;

  const bool fails_alone =
      std::min(history.isolated_failure_count, history.fault_count) >= kMaxAttemptCount &&
      succeeded_grant_time_ > history.first_failed_at;
  if (fails_alone || history.reproducible_failure_count >= kConfirmationCount) {
    pause_job(task.units,
              fmt::format("failed {} times, last {}", history.failure_count, history.last_failure));
  } else if (history.failing_time >= outage_timeout_) {
    pause_job(task.units,
              fmt::format("still fails after {:.0f} s of retries ({} failing in all), last {}",
                          base::to_seconds(history.failing_time), failing_unit_count_,
                          history.last_failure));
  }
}

// Revocations do not depend on the unit that a worker holds. Each departure therefore hits this
// unit with a probability equal to the unit's share of the worker time, whatever their rate.
void FailurePolicy::record_loss(const WorkerState& worker, const UnitTask& task,
                                base::TimePoint now) {
  UnitHistory& history = units_[task.units.begin];
  record_fault(history, now);
  history.lost_process_nonces.push_back(worker.process_nonce);
  if (history.loss_count++ == 0) {
    history.fleet_exposure_at_first_loss = fleet_exposure_;
    history.lost_attempt_seconds = 0;
    return;
  }
  // The worker of a very short attempt may have been gone before the grant.
  history.lost_attempt_seconds += base::to_seconds(std::max(
      estimate_departure_time(worker, now) - task.started_at, rpc::kHeartbeatInterval / 4));
  const Exposure& start = history.fleet_exposure_at_first_loss;
  const double fleet_seconds = fleet_exposure_.worker_seconds - start.worker_seconds;
  if (history.loss_count < kMaxAttemptCount || history.lost_attempt_seconds >= fleet_seconds ||
      bound_binomial_tail(fleet_exposure_.departure_count - start.departure_count,
                          history.loss_count - 1, history.lost_attempt_seconds / fleet_seconds) >
          kMaxCoincidenceProbability) {
    return;
  }
  pause_job(task.units,
            fmt::format("lost its worker {} times in a row, last {}, which revocations do not "
                        "explain; it may crash the worker or exhaust its memory",
                        history.loss_count, worker.name));
}

void FailurePolicy::record_commit(WorkerState& worker, const AttemptState& attempt,
                                  base::TimePoint now) {
  worker.failures.reset();
  succeeded_grant_time_ = std::max(succeeded_grant_time_, attempt.granted_at);
  auto entry = units_.lower_bound(attempt.units.begin);
  for (; entry != units_.end() && entry->first < attempt.units.end; entry = units_.erase(entry)) {
    if (entry->second.failure_count > 0) --failing_unit_count_;
    for (const auto& failures : entry->second.failed_workers) {
      if (!failures->contradicted_at) failures->contradicted_at = now;
    }
  }
}

void FailurePolicy::check_for_hang(std::span<const UnitTask> tasks,
                                   std::optional<base::Duration> typical_time,
                                   std::optional<base::TimePoint> outage_seen_at,
                                   base::TimePoint now) {
  const base::Duration timeout = typical_time
                                     ? std::max(outage_timeout_, kMinHangRatio * *typical_time)
                                     : kActiveTimeoutRatio * outage_timeout_;
  const size_t hung_count = std::ranges::count_if(tasks, [&](const UnitTask& task) {
    return task.inactive_time > timeout ||
           task.compute_time > (typical_time ? kActiveTimeoutRatio * timeout : timeout);
  });
  if (hung_count == 0 || hung_count < std::min<size_t>(tasks.size(), kConfirmationCount)) return;
  // A healthy worker needs time to rejoin and to finish its own units before it takes this one.
  const base::Duration recovery_time =
      rpc::kReassignmentDeadline + 2 * typical_time.value_or(base::Duration{0});
  if (hung_count == 1 && outage_seen_at && now - *outage_seen_at < recovery_time) return;
  pause_job(tasks.front().units,
            fmt::format("hangs: it has not finished in {:.0f} s on any worker ({} tried); if it is "
                        "only slow, raise --outage-timeout-ms",
                        base::to_seconds(now - tasks.front().started_at), tasks.size()));
}

bool FailurePolicy::has_suspect(protocol::UnitRange units) const {
  return std::any_of(
      units_.lower_bound(units.begin), units_.lower_bound(units.end),
      [](const auto& entry) { return entry.second.fault_count >= kConfirmationCount; });
}

void FailurePolicy::restore_unit(const pb::SchedulerCheckpoint::FailingUnit& unit,
                                 base::TimePoint now) {
  units_[unit.unit_index()] = {
      .fault_count = unit.fault_count(),
      .failure_count = unit.failure_count(),
      .reproducible_failure_count = unit.reproducible_failure_count(),
      .isolated_failure_count = unit.isolated_failure_count(),
      .first_failed_at = now,
      .last_failed_at = now,
      .failing_time = base::from_seconds(unit.failing_seconds()),
      .last_failure = "under the previous coordinator",
      .loss_count = unit.loss_count(),
      .fleet_exposure_at_first_loss = {-unit.worker_seconds(),
                                       -static_cast<int64_t>(unit.departure_count())},
      .lost_attempt_seconds = unit.lost_attempt_seconds()};
  if (unit.failure_count() > 0) ++failing_unit_count_;
}

void FailurePolicy::fill_checkpoint(pb::SchedulerCheckpoint& checkpoint) const {
  for (const auto& [index, history] : units_) {
    // One lost worker is an ordinary revocation.
    if (history.failure_count == 0 && history.loss_count <= 1) continue;
    pb::SchedulerCheckpoint::FailingUnit& unit = *checkpoint.add_failing_units();
    unit.set_unit_index(index);
    unit.set_failing_seconds(base::to_seconds(history.failing_time));
    unit.set_fault_count(history.fault_count);
    unit.set_failure_count(history.failure_count);
    unit.set_reproducible_failure_count(history.reproducible_failure_count);
    unit.set_isolated_failure_count(history.isolated_failure_count);
    unit.set_loss_count(history.loss_count);
    unit.set_lost_attempt_seconds(history.lost_attempt_seconds);
    const Exposure& start = history.fleet_exposure_at_first_loss;
    unit.set_worker_seconds(fleet_exposure_.worker_seconds - start.worker_seconds);
    unit.set_departure_count(fleet_exposure_.departure_count - start.departure_count);
    if (checkpoint.failing_units_size() == kMaxCheckpointUnitCount) return;
  }
}

std::string FailurePolicy::describe_retries() const {
  for (const auto& [unit, history] : units_) {
    if ((history.has_recovered ? history.loss_count : history.fault_count) < kConfirmationCount)
      continue;
    if (history.failure_count == 0 || history.has_recovered) {
      return fmt::format("retrying {}, which has lost its worker {} times", describe_unit(unit),
                         history.loss_count);
    }
    return fmt::format("retrying {} for {:.0f} of at most {:.0f} s; it failed {}",
                       describe_unit(unit), base::to_seconds(history.failing_time),
                       base::to_seconds(outage_timeout_), history.last_failure);
  }
  return "";
}

void FailurePolicy::fill_status(const std::map<WorkerId, WorkerState>& workers, base::TimePoint now,
                                pb::JobStatus& status) const {
  const auto add_if_excluded = [&status](const WorkerFailures& failures) {
    if (!failures.is_excluded) return;
    status.set_excluded_worker_count(status.excluded_worker_count() + 1);
    if (status.excluded_workers_size() == kMaxListedWorkerCount) return;
    pb::ExcludedWorker& excluded_worker = *status.add_excluded_workers();
    excluded_worker.set_name(failures.worker_name);
    excluded_worker.set_reason(failures.reason);
  };
  for (const auto& [worker_id, worker] : workers) {
    if (worker.failures) add_if_excluded(*worker.failures);
  }
  for (const auto& [name, failures] : departed_workers_) {
    if (now - failures->failed_at <= kDepartedWorkerRetention) add_if_excluded(*failures);
  }
}

void FailurePolicy::record_fault(UnitHistory& history, base::TimePoint now) {
  // A backoff is never extended, so that other units cannot delay this one indefinitely.
  if (++history.fault_count >= kConfirmationCount && !are_suspects_quarantined(now)) {
    suspects_held_until_ = now + compute_backoff(history.fault_count);
  }
}

void FailurePolicy::update_exposure(base::TimePoint now) {
  fleet_exposure_.worker_seconds += static_cast<double>(worker_count_) *
                                    base::to_seconds(now - std::exchange(fleet_changed_at_, now));
}

std::string FailurePolicy::describe_unit(protocol::UnitIndex index) const {
  const protocol::UnitId unit = numbering_.get_unit(index);
  return fmt::format("unit (partition {}, clock {})", unit.partition, unit.clock);
}

void FailurePolicy::pause_job(protocol::UnitRange units, std::string_view description) {
  if (pause_) return;
  const auto entry = units_.find(units.begin);
  const std::string further_units =
      units.size() > 1 ? fmt::format(" or one of the next {}", units.size() - 1) : "";
  pause_ = {
      .unit = numbering_.get_unit(units.begin),
      .reason = fmt::format("{}{} {}", describe_unit(units.begin), further_units, description),
      .has_error_message = entry != units_.end() && entry->second.failure_count > 0};
}

}  // namespace spotps::coordinator
