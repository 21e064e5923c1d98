// Scheduler: grants for jobs whose workers read their partitions ahead. See
// journal/remote-input.md.

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

// A wait for a read-ahead makes a worker slow briefly. Only work renews its timing, so the grace
// period recurs.
constexpr std::chrono::seconds kSlowGracePeriod(5);
constexpr std::chrono::seconds kSlowRetryInterval(60);

bool is_persistently_slow(const WorkerState& worker, base::TimePoint now) {
  return worker.slow_since && (now - *worker.slow_since) % kSlowRetryInterval >= kSlowGracePeriod;
}

}  // namespace

bool Scheduler::may_take_partition(const WorkerState& worker, uint32_t partition) const {
  const auto entry = workers_.find(partitions_.get_owner(partition));
  if (entry == workers_.end() || entry->first == worker.id) return true;
  const WorkerState& owner = entry->second;
  if (!is_eligible(owner) || owner.is_draining || owner.is_silent || owner.is_stalled ||
      now_ < owner.suspended_until) {
    return true;
  }
  if (is_persistently_slow(worker, now_)) return false;
  return is_persistently_slow(owner, now_) ||
         partitions_.count_partitions(owner.id) > partitions_.count_partitions(worker.id) + 1;
}

std::optional<protocol::UnitId> Scheduler::find_affine_unit(const WorkerState& worker) const {
  const protocol::UnitId first_unit = partitions_.get_first_ungranted_unit();
  if (first_unit.clock >= clock_count_) return std::nullopt;
  if (may_take_partition(worker, first_unit.partition)) return first_unit;
  const std::optional<protocol::UnitId> unit = partitions_.find_own_unit(worker.id);
  // The last training clock is granted in order.
  const bool is_ordered =
      unit && spec_.taper_fraction() > 0 && unit->clock == training_clock_count_ - 1;
  return is_ordered ? std::nullopt : unit;
}

// Grants a new unit to the first ready worker that may take one. Returns false if there is none.
bool Scheduler::grant_affine_unit() {
  if (!pause_reason_.empty() || is_in_flight_limit_reached()) return false;
  for (const auto& entry : ready_workers_) {
    WorkerState& worker = *entry.second;
    if (const std::optional<protocol::UnitId> unit = find_new_unit(worker)) {
      grant_unit(worker, *unit);
      update_readiness(worker);
      return true;
    }
  }
  return false;
}

}  // namespace spotps::coordinator
