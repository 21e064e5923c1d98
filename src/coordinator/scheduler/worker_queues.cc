#include "coordinator/scheduler/worker_queues.h"

namespace spotps::coordinator {
namespace {

// A worker holds at most this many assignments for each that it can prepare at once.
constexpr size_t kMaxAssignmentsPerRead = 2;
// A worker that is not preferred, or is slower than this, counts as several times as loaded.
constexpr double kMinRelativeSpeed = 0.5;
constexpr int64_t kUnpreferredLoadFactor = 4;
// Assumed of a worker that has done nothing yet, whose memory and connections are cold.
constexpr double kUntriedSpeed = 0.7;

}  // namespace

void WorkerQueues::update_queues(WorkerState& worker) {
  fleet_.schedule_check(worker, context_.now);
  grant_queue_.update_worker(worker, get_grant_priority(worker));
  read_queue_.update_worker(worker, get_read_priority(worker));
}

void WorkerQueues::defer_worker(WorkerQueue& queue, WorkerState& worker) {
  queue.remove_worker(worker);
  deferred_worker_ids_.push_back(worker.id);
}

void WorkerQueues::requeue_deferred_workers() {
  for (const WorkerId worker_id : deferred_worker_ids_) {
    if (WorkerState* worker = fleet_.find_worker(worker_id)) update_queues(*worker);
  }
  deferred_worker_ids_.clear();
}

void WorkerQueues::dequeue_worker(WorkerState& worker) {
  grant_queue_.remove_worker(worker);
  read_queue_.remove_worker(worker);
}

std::optional<uint32_t> WorkerQueues::count_busy_slots(const WorkerState& worker) const {
  if (!fleet_.is_eligible(worker) || !fleet_.is_available(worker)) return std::nullopt;
  // Only the next report tells whether a queued attempt has met the request.
  if (worker.requests_unit &&
      (!*worker.requests_unit ||
       std::ranges::count(worker.attempts, pb::ATTEMPT_QUEUED, &AttemptState::phase) > 0)) {
    return std::nullopt;
  }
  uint32_t busy_count = 0;
  uint32_t finishing_count = 0;
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.is_sending()) continue;
    ++busy_count;
    if (context_.timing.get_time_to_next_grant(worker, attempt, context_.now) ==
        base::Duration{0}) {
      ++finishing_count;
    }
  }
  const uint32_t depth = worker.pipeline_depth;
  const bool has_free_slot = busy_count < depth + std::min(finishing_count, depth) &&
                             worker.attempts.size() < context_.timing.get_attempt_limit(worker);
  return has_free_slot ? std::optional(busy_count) : std::nullopt;
}

std::optional<UnitRange> WorkerQueues::find_ready_run(const WorkerState& worker) const {
  if (const std::optional<UnitRange> run = find_aborted_run(worker)) return run;
  for (const auto& [end, run] : worker.ready_runs) {
    if (!leases_.get_open_units().get_assignees().covers(run.units)) continue;
    // A faulty worker does not compete with the one that has replaced it.
    const WorkerId assignee = leases_.get_open_units().get_assignees().find(run.units.begin)->value;
    if (worker.fault_count == 0 || assignee == worker.id || assignee == kNoWorker) return run.units;
  }
  return std::nullopt;
}

int64_t WorkerQueues::get_grant_rank(const WorkerState& worker, UnitRange ready_run) const {
  return find_aborted_run(worker) ? 0 : ready_run.begin;
}

bool WorkerQueues::has_read_capacity(const WorkerState& worker, UnitIndex index) const {
  const size_t assignment_count =
      std::ranges::count_if(leases_.get_open_units().get_ranges(worker.id),
                            [index](const auto& entry) { return entry.first <= index; });
  if (assignment_count >= kMaxAssignmentsPerRead * worker.read_depth) return false;
  // A deep model's training hides its later reads, which now would take the store from the load.
  if (assignment_count > 0 && progress_.is_loading() && !progress_.get_split_ends().empty() &&
      progress_.has_dense_windows())
    return false;
  // A new worker gains one split each tick, or the first to join would take those of the others.
  const int64_t start_depth =
      progress_.get_split_ends().empty()
          ? INT64_MAX
          : 1 + (context_.now - worker.reading_since) / context_.options.tick_interval;
  const int64_t read_count = std::ranges::count_if(
      worker.reads, [index](const ReadState& read) { return read.units.end <= index; });
  return read_count <
             std::min<int64_t>(worker.is_waiting_for_memory ? 1 : worker.read_depth, start_depth) &&
         estimate_backlog(worker, index) <=
             2 * context_.timing.get_read_time() + rpc::kHeartbeatInterval;
}

base::Duration WorkerQueues::estimate_backlog(const WorkerState& worker, UnitIndex end) const {
  base::Duration time{0};
  if (progress_.is_loading()) return time;
  for (const auto& [range_end, entry] : leases_.get_open_units().get_ranges(worker.id)) {
    if (range_end <= end) time += entry.units.size() * context_.timing.get_slot_time(worker);
  }
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.phase == pb::ATTEMPT_PUSHING) continue;
    const Prediction prediction = context_.timing.predict_finish(worker, attempt, context_.now);
    const base::Duration planned_time =
        attempt.units.size() * context_.timing.get_expected_time(worker);
    // A delay that may be the whole fleet's is no reason to prefer another worker.
    time += std::min(
        prediction.remaining_time,
        planned_time + (prediction.is_uncertain ? base::Duration{0} : rpc::kReassignmentDeadline));
  }
  return time / worker.pipeline_depth +
         std::max(worker.suspended_until - context_.now, base::Duration{0}) +
         (worker.has_aborted_attempt ? context_.now - worker.progressed_at : base::Duration{0});
}

// Returns a ready run that repeats an aborted attempt. It is inside the clock window, so it delays
// the worker's older runs only by its own duration.
std::optional<UnitRange> WorkerQueues::find_aborted_run(const WorkerState& worker) const {
  for (const auto& [end, entry] : leases_.get_open_units().get_ranges(worker.id)) {
    if (entry.units.begin >= entry.value.aborted_end) continue;
    // A job's last clock window can end inside the aborted run, and must not block the oldest unit.
    if (entry.units.begin >= progress_.get_clock_window_end(progress_.get_oldest_index())) break;
    const auto* run = worker.ready_runs.find(entry.units.begin);
    if (run != nullptr && leases_.get_open_units().get_assignees().covers(run->units))
      return run->units;
  }
  return std::nullopt;
}

std::optional<WorkerQueue::Priority> WorkerQueues::get_grant_priority(
    const WorkerState& worker) const {
  const std::optional<uint32_t> busy_count = count_busy_slots(worker);
  if (!busy_count) return std::nullopt;
  if (!progress_.requires_preparation()) {
    // A worker that has been idle since another was cut off may share that fault.
    return WorkerQueue::Priority{
        *busy_count,
        context_.timing.is_slow(worker) || worker.has_unresponsive_server || worker.has_lost_pull,
        worker.committed_at < context_.isolation_seen_at};
  }
  const std::optional<UnitRange> run = find_ready_run(worker);
  if (!run) return std::nullopt;
  return WorkerQueue::Priority{*busy_count >= worker.pipeline_depth, get_grant_rank(worker, *run)};
}

// Returns the time in which the worker computes its assigned units whose attempt was aborted.
base::Duration WorkerQueues::estimate_aborted_backlog(const WorkerState& worker) const {
  int64_t unit_count = 0;
  for (const auto& [end, entry] : leases_.get_open_units().get_ranges(worker.id))
    unit_count += std::clamp(entry.value.aborted_end, entry.units.begin, end) - entry.units.begin;
  return unit_count / worker.pipeline_depth * context_.timing.get_slot_time(worker);
}

// Orders workers by the time that they would take for one more assignment. An aborted run overtakes
// all but other aborted runs, so those count first.
std::optional<WorkerQueue::Priority> WorkerQueues::get_read_priority(
    const WorkerState& worker) const {
  if (!fleet_.can_read(worker)) return std::nullopt;
  if (fleet_.has_late_read(worker)) return WorkerQueue::Priority{2, std::ssize(worker.reads)};
  const int64_t aborted_rank = estimate_aborted_backlog(worker) / rpc::kWorkerHeartbeatInterval;
  if (aborted_rank > 0 || !has_read_capacity(worker, protocol::kAllUnits.end)) {
    const base::TimePoint free_at =
        context_.now + estimate_backlog(worker, protocol::kAllUnits.end);
    return WorkerQueue::Priority{1, aborted_rank,
                                 free_at.time_since_epoch() / rpc::kHeartbeatInterval};
  }
  const double speed =
      worker.get_compute_time() > base::Duration{0}
          ? context_.timing.get_relative_speed(worker)
          : std::min(worker.committed_unit_count > 0 ? 1 : kUntriedSpeed,
                     1 / context_.timing.get_read_time_ratio(worker, context_.now));
  const bool is_fast = fleet_.is_preferred(worker) && speed > kMinRelativeSpeed;
  constexpr int64_t kLoadScale = 1 << 16;
  const int64_t load = kLoadScale *
                       (std::ssize(leases_.get_open_units().get_ranges(worker.id)) + 1) *
                       (is_fast ? 1 : kUnpreferredLoadFactor) / worker.read_depth;
  return WorkerQueue::Priority{0, static_cast<int64_t>(static_cast<double>(load) / speed)};
}

}  // namespace spotps::coordinator
