// Scheduler: how many units an attempt covers. See journal/runs-of-units.md.

#include <utility>

#include "coordinator/scheduler/scheduler.h"
#include "protocol/in_flight_limit.h"

namespace spotps::coordinator {

// A run takes run_time, unless the worker's share of the open units is less. Runs therefore shrink
// as the window closes and as the job ends.
uint32_t Scheduler::choose_run_length(const WorkerState& worker) const {
  const double relative_speed = timing_.get_relative_speed(worker);
  if (worker.max_run_length == 1 || relative_speed == 0 || worker.failures) return 1;
  const double open_count =
      std::min(static_cast<double>(get_in_flight_limit()),
               partitions_.count_ungranted_units(min_clock_ + staleness_bound_));
  // Besides those that compute, one attempt of each worker is pushing.
  const double share =
      std::min(relative_speed / static_cast<double>(slot_count_ + trainer_count_), 1.0);
  const double timed_count =
      base::to_seconds(options_.run_time) / base::to_seconds(worker.get_compute_time());
  return static_cast<uint32_t>(
      std::clamp<double>(std::min(timed_count, share * open_count), 1, worker.max_run_length));
}

Scheduler::UnitState& Scheduler::open_run(const WorkerState& worker, protocol::UnitId unit) {
  UnitState& run = units_[unit];
  run.unit_count = partitions_.count_consecutive_units(unit, choose_run_length(worker));
  for (uint32_t index = 0; index < run.unit_count; ++index) {
    partitions_.mark_granted({unit.clock, unit.partition + index});
  }
  in_flight_unit_count_ += run.unit_count;
  return run;
}

// A run without live attempts is cut to the worker's length, and the remainder stays pending.
Scheduler::UnitState& Scheduler::reopen_run(const WorkerState& worker, protocol::UnitId unit) {
  pending_units_.erase(unit);
  UnitState& run = units_.at(unit);
  run.is_retried_singly |= !run.failed_worker_ids.empty() || failure_policy_.is_suspect(unit);
  const uint32_t length = run.is_retried_singly ? 1 : choose_run_length(worker);
  if (!run.attempt_ids.empty() || length >= run.unit_count) return run;
  const protocol::UnitId next_unit{unit.clock, unit.partition + length};
  const UnitState whole_run = run;
  run.unit_count = length;
  UnitState& remainder = units_[next_unit];  // Invalidates run.
  remainder = whole_run;
  remainder.unit_count -= length;
  remainder.backup_cost = 0;
  pending_units_.insert(next_unit);
  return units_.at(unit);
}

uint64_t Scheduler::get_in_flight_limit() const {
  if (min_clock_ == protocol::kLoadClock || min_clock_ >= training_clock_count_) return UINT64_MAX;
  const uint64_t unit_count = uint64_t{partition_count_} * training_clock_count_;
  return protocol::get_in_flight_limit(spec_, committed_unit_count_, unit_count);
}

bool Scheduler::is_in_flight_limit_reached() const {
  if (min_clock_ == protocol::kLoadClock || min_clock_ >= training_clock_count_ || units_.empty()) {
    return false;
  }
  const auto get_index = [this](protocol::UnitId unit) -> uint64_t {
    return unit.clock * partition_count_ + unit.partition;
  };
  return in_flight_unit_count_ + next_run_length_ > get_in_flight_limit() ||
         protocol::would_end_stale(spec_, get_index(units_.begin()->first),
                                   get_index(partitions_.get_first_ungranted_unit()),
                                   get_index({training_clock_count_, 0}));
}

}  // namespace spotps::coordinator
