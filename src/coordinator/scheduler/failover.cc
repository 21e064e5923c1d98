#include "coordinator/scheduler/failover.h"

#include <utility>

#include "coordinator/scheduler/unit_ranges.h"

namespace spotps::coordinator {
namespace {

// The time within which the workers of a failed coordinator reach its successor.
constexpr base::Duration kMaxFailoverDuration =
    rpc::get_failure_timeout(rpc::kWorkerHeartbeatInterval);
// Bounds a checkpoint's size. The next coordinator assigns the earlier ranges first in any case.
constexpr size_t kMaxLoggedRangeCount = 64;

}  // namespace

Failover::Failover(SchedulerContext& context, const JobProgress& progress, WorkerFleet& fleet,
                   LeaseTable& leases, SchedulerCounters& counters,
                   const pb::SchedulerCheckpoint& checkpoint)
    : context_(context),
      progress_(progress),
      fleet_(fleet),
      leases_(leases),
      counters_(counters),
      assignments_start_at_(context_.now) {
  missing_worker_count_ = checkpoint.worker_count();
  previous_busy_worker_count_ = checkpoint.busy_worker_count();
  // A new worker that joins first would otherwise be assigned what the others hold.
  if (missing_worker_count_ > 0 && !progress_.get_split_ends().empty())
    assignments_start_at_ = context_.now + rpc::kWorkerHeartbeatInterval;
  inherit_assignments(checkpoint);
  earlier_failover_seconds_ = checkpoint.failover_seconds();
  first_oldest_index_ = progress_.get_oldest_index();
  for (const auto& unit : checkpoint.failing_units()) {
    if (progress_.get_uncommitted_units().find(unit.unit_index()) != nullptr)
      context_.failure_policy.restore_unit(unit, context_.now);
  }
}

void Failover::record_rejoin(const WorkerState& worker, const pb::WorkerHello& hello) {
  context_.failure_policy.withdraw_losses(worker);
  const base::Duration silence = convert_milliseconds(hello.coordinator_silence_ms());
  // After a short failover, no other worker follows the only one.
  if (fleet_.get_trainer_count() > 1 || missing_worker_count_ != 1 ||
      silence > rpc::kReassignmentDeadline)
    context_.outage_seen_at = context_.now;
  if (missing_worker_count_ > 0) --missing_worker_count_;
  rejoin_deadline_ =
      std::min(context_.now, context_.started_at + kMaxFailoverDuration) + kSuspicionTimeout;
  const base::Duration outage_time = silence - (context_.now - context_.started_at);
  if (outage_time > base::Duration{0})
    outage_time_ = std::min(outage_time, outage_time_.value_or(outage_time));
}

void Failover::postpone_assignments() {
  if (!progress_.get_split_ends().empty() &&
      context_.now - context_.started_at < kMaxFailoverDuration &&
      fleet_.get_trainer_count() > rejoined_count_ + rejoined_count_ / 10) {
    rejoined_count_ = fleet_.get_trainer_count();
    assignments_start_at_ = context_.now + rpc::kWorkerHeartbeatInterval;
  }
}

void Failover::record_grant(UnitRange units) {
  if (!first_oldest_granted_at_ && units.contains(first_oldest_index_))
    first_oldest_granted_at_ = context_.now;
}

void Failover::retry_lost_assignments() {
  if (!rejoin_deadline_ || context_.now < *rejoin_deadline_) return;
  OpenUnits& open_units = leases_.get_open_units();
  // The oldest unit's read may have met faults already, so it too gets a second reader early.
  if (const auto* assignee = open_units.get_assignees().find(first_oldest_index_);
      assignee != nullptr && inherited_assignments_.find(first_oldest_index_) != nullptr) {
    const WorkerId worker_id = assignee->value;
    open_units.move_units(open_units.get_ranges(worker_id).find(first_oldest_index_)->units,
                          worker_id, worker_id, {.is_retry = true});
  }
  for (const auto& [end, entry] : std::exchange(inherited_assignments_, {})) {
    open_units.move_units(entry.units, kNoWorker, kNoWorker,
                          {.is_retry = true, .has_interrupted_read = true});
  }
}

void Failover::count_missing_workers() {
  if (context_.now - context_.started_at < rpc::kReassignmentDeadline || progress_.is_complete())
    return;
  counters_.get_counters().set_max_reassignment_seconds(
      std::max(counters_.get_counters().max_reassignment_seconds(), get_failover_seconds()));
  const uint32_t lost_count = std::exchange(missing_worker_count_, 0);
  counters_.get_counters().set_revocation_count(counters_.get_counters().revocation_count() +
                                                lost_count);
  counters_.get_counters().set_reassignment_count(
      counters_.get_counters().reassignment_count() +
      std::min(lost_count, previous_busy_worker_count_));
}

pb::SchedulerCheckpoint Failover::make_checkpoint() const {
  const auto busy_count =
      static_cast<uint32_t>(std::ranges::count_if(fleet_.get_workers(), [this](const auto& entry) {
        const WorkerState& worker = entry.second;
        return !worker.is_loader && (!worker.attempts.empty() ||
                                     !leases_.get_open_units().get_ranges(worker.id).empty());
      }));
  pb::SchedulerCheckpoint checkpoint;
  checkpoint.set_worker_count(fleet_.get_trainer_count() + missing_worker_count_);
  checkpoint.set_busy_worker_count(busy_count +
                                   std::min(missing_worker_count_, previous_busy_worker_count_));
  checkpoint.set_failover_seconds(get_failover_seconds());
  add_assigned_bounds(checkpoint);
  context_.failure_policy.fill_checkpoint(checkpoint);
  return checkpoint;
}

// Returns the time from the previous coordinator's end to the next grant of the oldest unit, or 0
// if no busy worker is missing. The log has no leases, so that unit stands for those workers'.
double Failover::get_failover_seconds() const {
  if (std::min(missing_worker_count_, previous_busy_worker_count_) == 0) return 0;
  return std::max(
      earlier_failover_seconds_,
      base::to_seconds(outage_time_.value_or(base::Duration{0}) +
                       (first_oldest_granted_at_.value_or(context_.now) - context_.started_at)));
}

void Failover::add_assigned_bounds(pb::SchedulerCheckpoint& checkpoint) const {
  if (progress_.get_split_ends().empty()) return;
  protocol::RangeSet unread_units;
  for (const auto& [end, entry] : leases_.get_open_units().get_ranges(kNoWorker)) {
    if (!entry.value.is_retry) unread_units.insert(entry.units);
  }
  for (const auto& [end, entry] : inherited_assignments_) unread_units.erase(entry.units);
  const std::vector<UnitRange> ranges =
      unread_units.list_gaps({0, progress_.get_split_ends().back()});
  for (const UnitRange units :
       std::span(ranges).last(std::min(ranges.size(), kMaxLoggedRangeCount))) {
    checkpoint.add_assigned_bounds(units.begin);
    checkpoint.add_assigned_bounds(units.end);
  }
}

void Failover::inherit_assignments(const pb::SchedulerCheckpoint& checkpoint) {
  if (progress_.get_split_ends().empty() || context_.fixed_assignment) return;
  add_ranges(checkpoint.assigned_bounds(), {0, progress_.get_split_ends().back()},
             inherited_assignments_);
}

}  // namespace spotps::coordinator
