#include "coordinator/scheduler/scheduler_counters.h"

#include <utility>

namespace spotps::coordinator {

void SchedulerCounters::start_clock_timer() {
  if (!clock_advanced_at_) clock_advanced_at_ = context_.now;
}

void SchedulerCounters::restart_clock_timer(bool waits_for_grant) {
  clock_advanced_at_ = waits_for_grant ? std::nullopt : std::optional(context_.now);
}

void SchedulerCounters::count_elapsed_time(base::Duration duration) {
  if (progress_.is_complete()) return;
  const double seconds = base::to_seconds(duration);
  counters_.set_worker_seconds(counters_.worker_seconds() + fleet_.get_trainer_count() * seconds);
  if (!clock_advanced_at_ || progress_.get_min_clock() == protocol::kLoadClock) return;
  counters_.set_training_seconds(counters_.training_seconds() + seconds);
  counters_.set_max_clock_stall_seconds(std::max(
      counters_.max_clock_stall_seconds(), base::to_seconds(context_.now - *clock_advanced_at_)));
}

void SchedulerCounters::add_skipped_time(base::Duration duration) {
  if (clock_advanced_at_) *clock_advanced_at_ -= duration;
  count_elapsed_time(duration);
}

void SchedulerCounters::count_departure(WorkerState& worker, base::TimePoint interrupted_at) {
  // A worker that leaves between two runs loses its next one.
  worker.has_lost_units |=
      worker.committed_unit_count > 0 && interrupted_at - worker.progressed_at < kSuspicionTimeout;
  count_reassignment(worker);
  if (!worker.is_loader && !progress_.is_complete())
    counters_.set_revocation_count(counters_.revocation_count() + 1);
}

void SchedulerCounters::count_reassignment(WorkerState& worker) {
  if (!worker.has_lost_units || worker.is_loader || progress_.is_complete() ||
      std::exchange(worker.is_reassignment_counted, true)) {
    return;
  }
  counters_.set_reassignment_count(counters_.reassignment_count() + 1);
}

void SchedulerCounters::record_reassignment_time(std::optional<base::TimePoint>& interrupted_at) {
  if (const auto start_time = std::exchange(interrupted_at, std::nullopt)) {
    counters_.set_max_reassignment_seconds(std::max(counters_.max_reassignment_seconds(),
                                                    base::to_seconds(context_.now - *start_time)));
  }
}

}  // namespace spotps::coordinator
