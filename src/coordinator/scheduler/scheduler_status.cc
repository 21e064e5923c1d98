// Scheduler: its part of JobStatus.

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxBlockingUnitCount = 16;
constexpr size_t kMaxOpenClockCount = 64;
// A shorter wait for the staleness bound is part of normal progress.
constexpr base::Duration kMinReportedStall = rpc::kReassignmentDeadline / 5;

bool is_excluded(const WorkerState& worker) {
  return worker.failures && worker.failures->is_excluded;
}

}  // namespace

void Scheduler::fill_status(bool detailed, pb::JobStatus& status) const {
  status.set_worker_count(trainer_count_);
  status.set_wait_reason(describe_wait());
  failure_policy_.fill_status(workers_, now_, status);
  if (!detailed) return;
  for (const auto& [worker_id, worker] : workers_) {
    pb::WorkerStatus& worker_status = *status.add_workers();
    worker_status.set_worker_id(worker_id);
    worker_status.set_name(worker.name);
    worker_status.set_state(describe_state(worker));
    if (worker.failures) worker_status.set_failure_reason(worker.failures->reason);
    worker_status.set_clock(worker.clock);
    worker_status.set_partition_count(partitions_.count_partitions(worker_id));
    worker_status.set_committed_unit_count(worker.committed_unit_count);
    worker_status.set_unit_seconds(base::to_seconds(timing_.get_expected_time(worker)));
  }
  for (uint32_t partition = 0; partition < partition_count_; ++partition) {
    status.add_partition_owners(
        min_clock_ == protocol::kLoadClock ? kNoWorker : partitions_.get_owner(partition));
  }
  add_open_clocks(status);
  for (pb::BlockingUnit& unit : list_blocking_units(kMaxBlockingUnitCount)) {
    *status.add_blocking_units() = std::move(unit);
  }
}

std::string Scheduler::describe_wait() const {
  if (min_clock_ >= clock_count_ || has_failed_) return "";
  if (!pause_reason_.empty()) return pause_reason_;
  if (slot_count_ == 0) {
    return fmt::format(
        "waiting for {}: 0 connected, 1 required",
        min_clock_ == protocol::kLoadClock ? "a loader of the initial model" : "workers");
  }
  if (std::ranges::all_of(workers_, [](const auto& entry) { return is_excluded(entry.second); })) {
    return fmt::format("waiting for workers: all {} connected are excluded", workers_.size());
  }
  if (std::string retries = failure_policy_.describe_retries(); !retries.empty()) return retries;
  if (!clock_advanced_at_ || now_ - *clock_advanced_at_ < kMinReportedStall) return "";
  const bool is_granting = partitions_.count_ungranted_units(min_clock_ + staleness_bound_) > 0;
  if (is_granting &&
      now_ - servers_verified_at_ < kMinReportedStall + 3 * (timing_.get_typical_compute_time() +
                                                             timing_.get_typical_server_wait())) {
    return "";
  }
  const auto winners = winner_counts_.find(min_clock_);
  std::string reason = fmt::format("clock {} has {} of {} units committed", min_clock_,
                                   winners == winner_counts_.end() ? 0 : winners->second,
                                   partitions_.get_partition_count());
  for (const pb::BlockingUnit& unit : list_blocking_units(1)) {
    reason += unit.worker_name().empty()
                  ? fmt::format("; partition {} is waiting for a worker", unit.partition())
                  : fmt::format("; partition {} has been on {} for {:.1f} s", unit.partition(),
                                unit.worker_name(), unit.leased_seconds());
  }
  const auto blocked_count = std::ranges::count_if(workers_, [this](const auto& entry) {
    return std::ranges::any_of(entry.second.attempts, [this](const AttemptState& attempt) {
      return attempt.is_blocked() && now_ - attempt.blocked_since > kSuspicionTimeout;
    });
  });
  if (blocked_count > 0) {
    reason +=
        fmt::format("; {} of {} workers are waiting for servers", blocked_count, workers_.size());
  }
  return reason;
}

std::string Scheduler::describe_state(const WorkerState& worker) const {
  if (worker.is_draining) return "draining";
  if (is_excluded(worker)) return "excluded";
  if (worker.is_silent || worker.is_stalled || worker.has_aborted_attempt) return "stalled";
  if (timing_.is_slow(worker)) return "slow";
  return worker.attempts.empty() ? "idle" : "running";
}

std::vector<pb::BlockingUnit> Scheduler::list_blocking_units(size_t max_count) const {
  std::vector<pb::BlockingUnit> blocking_units;
  const auto add_unit = [&](protocol::UnitId unit) -> pb::BlockingUnit& {
    pb::BlockingUnit& blocking_unit = blocking_units.emplace_back();
    blocking_unit.set_partition(unit.partition);
    blocking_unit.set_clock(unit.clock);
    return blocking_unit;
  };
  for (const auto& [unit, unit_state] : units_) {
    if (unit.clock != min_clock_ || blocking_units.size() == max_count) break;
    pb::BlockingUnit& blocking_unit = add_unit(unit);
    if (unit_state.attempt_ids.empty()) continue;
    const protocol::AttemptId attempt_id = unit_state.attempt_ids.front();
    const WorkerState& worker = workers_.at(leases_.at(attempt_id).worker_id);
    const auto attempt = std::ranges::find(worker.attempts, attempt_id, &AttemptState::id);
    blocking_unit.set_worker_name(worker.name);
    blocking_unit.set_leased_seconds(base::to_seconds(now_ - attempt->granted_at));
  }
  const std::optional<protocol::UnitId> ungranted_unit = partitions_.find_lowest_unit(kNoWorker);
  if (blocking_units.size() < max_count && ungranted_unit && ungranted_unit->clock == min_clock_) {
    add_unit(*ungranted_unit);
  }
  return blocking_units;
}

void Scheduler::add_open_clocks(pb::JobStatus& status) const {
  std::map<protocol::Clock, pb::ClockStatus> clocks;
  if (min_clock_ < clock_count_) clocks[min_clock_];
  for (const auto& [clock, count] : winner_counts_) clocks[clock].set_committed_unit_count(count);
  for (const auto& [unit, unit_state] : units_) {
    if (unit_state.attempt_ids.empty()) continue;
    pb::ClockStatus& clock_status = clocks[unit.clock];
    clock_status.set_leased_unit_count(clock_status.leased_unit_count() + unit_state.unit_count);
  }
  for (auto& [clock, clock_status] : clocks) {
    if (static_cast<size_t>(status.open_clocks_size()) == kMaxOpenClockCount) break;
    clock_status.set_clock(clock);
    *status.add_open_clocks() = std::move(clock_status);
  }
}

}  // namespace spotps::coordinator
