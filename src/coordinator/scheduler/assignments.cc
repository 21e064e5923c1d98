// Scheduler: which worker reads what. See journal/splits.md.

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

// A worker holds at most this many assignments for each that it can prepare at once.
constexpr size_t kMaxAssignmentsPerRead = 2;
// A worker that is not preferred, or is slower than this, counts as several times as loaded.
constexpr double kMinRelativeSpeed = 0.5;
constexpr int64_t kUnpreferredLoadFactor = 4;
// Assumed of a worker that has done nothing yet, whose memory and connections are cold.
constexpr double kStandbySpeed = 0.7;
// Reading ahead stops while this many workers have a ready run that a limit keeps from starting.
constexpr size_t kMaxWaitingWorkerCount = 64;
// This many assignments may be held, however narrow the window is.
constexpr size_t kMinAssignmentLimit = 256;
constexpr size_t kMaxSkippedSplitCount = 256;  // Bounds an event's cost.
// A reader that takes this many times the usual time is slow; beyond the second, it gets no split.
constexpr double kMaxNormalReadTimeRatio = 1.2;
constexpr size_t kMaxReadTimeRatio = 10;

// Returns the length that cuts unit_count units evenly into the fewest runs of at most max_length.
int64_t get_even_length(int64_t unit_count, int64_t max_length) {
  const int64_t run_count = (unit_count + max_length - 1) / max_length;
  return (unit_count + run_count - 1) / run_count;
}

}  // namespace

// Orders workers by the time that they would take for one more assignment.
std::optional<WorkerQueue::Priority> Scheduler::get_read_priority(const WorkerState& worker) const {
  if (!can_read(worker)) return std::nullopt;
  if (has_late_read(worker)) return WorkerQueue::Priority{2, std::ssize(worker.reads)};
  if (!has_read_capacity(worker, protocol::kAllUnits.end)) {
    const base::TimePoint free_at = now_ + estimate_backlog(worker, protocol::kAllUnits.end);
    return WorkerQueue::Priority{1, free_at.time_since_epoch() / rpc::kHeartbeatInterval};
  }
  const double speed = worker.get_compute_time() > base::Duration{0}
                           ? timing_.get_relative_speed(worker)
                           : std::min(worker.committed_unit_count > 0 ? 1 : kStandbySpeed,
                                      1 / timing_.get_read_time_ratio(worker, now_));
  const bool is_fast = is_preferred(worker) && speed > kMinRelativeSpeed;
  constexpr int64_t kLoadScale = 1 << 16;
  const int64_t load = kLoadScale * (std::ssize(open_units_.get_ranges(worker.id)) + 1) *
                       (is_fast ? 1 : kUnpreferredLoadFactor) / worker.read_depth;
  return WorkerQueue::Priority{0, static_cast<int64_t>(static_cast<double>(load) / speed)};
}

// A worker does its oldest units first, so only those before index delay an assignment there. The
// oldest open unit can therefore always be assigned.
bool Scheduler::has_read_capacity(const WorkerState& worker, UnitIndex index) const {
  const size_t assignment_count =
      std::ranges::count_if(open_units_.get_ranges(worker.id),
                            [index](const auto& entry) { return entry.first <= index; });
  if (assignment_count >= kMaxAssignmentsPerRead * worker.read_depth) return false;
  // A new worker gains one split each tick, or the first to join would take those of the others.
  const int64_t start_depth =
      split_ends_.empty() ? INT64_MAX : 1 + (now_ - worker.reading_since) / options_.tick_interval;
  const int64_t read_count = std::ranges::count_if(
      worker.reads, [index](const ReadState& read) { return read.units.end <= index; });
  return read_count <
             std::min<int64_t>(worker.is_waiting_for_memory ? 1 : worker.read_depth, start_depth) &&
         estimate_backlog(worker, index) <= 2 * timing_.get_read_time() + rpc::kHeartbeatInterval;
}

// Returns the time in which the worker computes its attempts and its assigned units before end.
base::Duration Scheduler::estimate_backlog(const WorkerState& worker, UnitIndex end) const {
  base::Duration time{0};
  if (is_loading()) return time;
  for (const auto& [range_end, entry] : open_units_.get_ranges(worker.id)) {
    if (range_end <= end) time += entry.units.size() * timing_.get_expected_time(worker);
  }
  for (const AttemptState& attempt : worker.attempts) {
    if (attempt.phase == pb::ATTEMPT_PUSHING) continue;
    const Prediction prediction = timing_.predict_finish(worker, attempt, now_);
    const base::Duration planned_time = attempt.units.size() * timing_.get_expected_time(worker);
    // A delay that may be the whole fleet's is no reason to prefer another worker.
    time += std::min(
        prediction.remaining_time,
        planned_time + (prediction.is_uncertain ? base::Duration{0} : rpc::kReassignmentDeadline));
  }
  return time / worker.pipeline_depth + std::max(worker.suspended_until - now_, base::Duration{0}) +
         (worker.has_aborted_attempt ? now_ - worker.progressed_at : base::Duration{0});
}

// More concurrent reads than the store can serve would only delay the oldest ones. Reading further
// ahead would occupy workers that the job does not need.
bool Scheduler::may_read_ahead(UnitIndex index) const {
  if (!options_.enable_concurrency_limits) return true;
  if ((grant_constraint_ == Constraint::kServers ||
       grant_constraint_ == Constraint::kInFlightLimit) &&
      !is_loading() && grant_queue_.size() >= kMaxWaitingWorkerCount) {
    return false;
  }
  const UnitIndex oldest_index = std::max<UnitIndex>(get_oldest_index(), 0);
  const int64_t window_size = get_window_end(oldest_index) - oldest_index;
  return read_limit_.allows_request(fetch_count_, now_) &&
         (index < oldest_index + 2 * window_size ||
          open_units_.get_assignees().size() < kMinAssignmentLimit);
}

// Returns whether the unassigned units go ahead of what workers hold, and of the limits on reads.
bool Scheduler::is_urgent(UnitRange units) const {
  const RetryState& retry = open_units_.get_ranges(kNoWorker).find(units.begin)->value;
  return retry.is_retry || retry.run_length > 0 || units.begin == get_oldest_index();
}

// Returns whether the unassigned units cannot wait for an idle reader: their attempt was aborted,
// their read was interrupted, or half of kReassignmentDeadline has passed since their fault.
bool Scheduler::is_overdue(UnitRange units, const RetryState& retry) const {
  return units.begin < retry.aborted_end || retry.has_interrupted_read ||
         (retry.interrupted_at && now_ - *retry.interrupted_at > rpc::kReassignmentDeadline / 2);
}

void Scheduler::update_overdue_units() {
  has_overdue_units_ =
      spec_.prepares_runs() && !fixed_assignment_ &&
      std::ranges::any_of(open_units_.get_ranges(kNoWorker), [this](const auto& entry) {
        return entry.first > 0 && is_overdue(entry.second.units, entry.second.value);
      });
}

// Returns the first overdue units that the worker accepts.
std::optional<protocol::UnitRange> Scheduler::find_overdue_units(const WorkerState& worker) {
  if (!has_overdue_units_) return std::nullopt;
  size_t candidate_count = 0;
  for (const auto& [end, entry] : open_units_.get_ranges(kNoWorker)) {
    if (end <= 0 || !is_overdue(entry.units, entry.value)) continue;
    const bool is_own_late_read = worker.find_read(entry.units) != nullptr && has_late_read(worker);
    if (!is_own_late_read && accepts_units(worker, entry.units, entry.value)) return entry.units;
    if (++candidate_count == kMaxCandidateCount) break;
  }
  has_overdue_units_ = candidate_count > 0;
  return std::nullopt;
}

// Returns whether a worker is reading the unit before index, in the same split.
bool Scheduler::follows_read(UnitIndex index) const {
  const auto* entry = open_units_.get_assignees().find(index - 1);
  return entry != nullptr && entry->value != kNoWorker && find_split_end(index - 1) != index &&
         workers_.at(entry->value).find_read({index - 1, index}) != nullptr;
}

// Returns the unassigned units, from units on, whose first part to read next. A part is cheapest
// with the seek hint of the previous one, so the splits in a quarter of the window alternate.
protocol::UnitRange Scheduler::choose_part(UnitRange units) const {
  const UnitIndex end = units.begin + (get_window_end(get_oldest_index()) - units.begin) / 4;
  for (UnitIndex index = units.begin; index < end; index = find_split_end(index).value_or(end)) {
    const auto* entry = open_units_.get_ranges(kNoWorker).find_next(index);
    if (entry == nullptr) break;
    index = std::max(index, entry->units.begin);
    if (index < end && !entry->value.is_retry && !follows_read(index))
      return {index, entry->units.end};
  }
  return units;
}

// Returns the first unassigned units, from units on, that are urgent or whose host is not
// congested.
std::optional<protocol::UnitRange> Scheduler::skip_congested_hosts(const WorkerState& worker,
                                                                   std::optional<UnitRange> units) {
  for (size_t count = 0; units && !is_urgent(*units); ++count) {
    if (count == kMaxSkippedSplitCount) return std::nullopt;
    const size_t split_index = get_split_index(units->begin);
    if (!host_queues_.is_congested(split_index, read_limit_, now_)) break;
    units = find_unassigned_units(worker, split_ends_[split_index]);
  }
  return units;
}

// Returns the unassigned units to read next, from units on, so that reads finish in about the
// input's order: a long split starts early, and a slow reader gets a late one or none.
std::optional<protocol::UnitRange> Scheduler::choose_split(const WorkerState& worker,
                                                           UnitRange units) const {
  if (!find_split_end(units.begin) || fixed_assignment_ || !options_.enable_read_ordering)
    return units;
  if (is_compute_bound(worker)) return choose_part(units);
  const int64_t mean_length = get_mean_split_length();

  // Any delay of the last round of reads extends the job, because they are trained in order.
  const bool is_ending =
      spec_.taper_fraction() > 0 &&
      split_ends_.back() - units.begin < static_cast<int64_t>(read_count_) * mean_length;
  if (is_ending && timing_.get_typical_compute_time() > base::Duration{0} &&
      (!timing_.has_normal_speed(worker) || worker.reads.size() >= worker.core_count)) {
    return std::nullopt;
  }

  const double time_ratio = std::max(timing_.get_read_time_ratio(worker, now_), 1.0);
  const bool is_slow = time_ratio > kMaxNormalReadTimeRatio;
  std::optional<UnitRange> latest_split;
  double max_delay = 0;
  UnitRange split{units.begin, units.begin};
  for (size_t count = 0; count <= kMaxReadTimeRatio * read_count_; ++count) {
    const auto* entry = open_units_.get_ranges(kNoWorker).find_next(split.end);
    if (entry == nullptr) break;
    split.begin = std::max(split.end, entry->units.begin);
    const std::optional<UnitIndex> split_end = find_split_end(split.begin);
    if (!split_end) break;
    split.end = std::min(entry->units.end, *split_end);
    if (entry->value.is_retry ||
        host_queues_.is_congested(get_split_index(split.begin), read_limit_, now_))
      continue;
    // In units by which the fleet's reads advance until this one would finish.
    const double delay =
        (time_ratio * split.size() - mean_length) * read_count_ - (split.begin - units.begin);
    if (is_slow && delay <= 0) {
      // The window must allow for as much delay again.
      if (split.begin - units.begin > get_window_end(split.begin) - split.begin) break;
      return split;
    }
    if (!is_slow && (!latest_split || delay > max_delay)) {
      latest_split = split;
      max_delay = delay;
    }
  }
  return latest_split;
}

void Scheduler::assign_units() {
  if (now_ < assignments_start_at_) return;
  while (WorkerState* worker = read_queue_.find_first()) {
    if (const std::optional<UnitRange> overdue_units = find_overdue_units(*worker)) {
      assign_split(*worker, *overdue_units);
      continue;
    }
    std::optional<UnitRange> units = find_unassigned_units(*worker, 0);
    const bool has_other_offer = has_overdue_units_ || has_skipped_units(0, units);
    units = skip_congested_hosts(*worker, units);
    if (units && is_urgent(*units)) {
      if (!has_read_capacity(*worker, units->begin)) units.reset();
    } else if (!units || !may_read_ahead(units->begin) ||
               read_queue_.get_priority(*worker)[0] > 0) {
      if (!has_other_offer) return;
      units.reset();
    } else {
      units = has_read_capacity(*worker, protocol::kAllUnits.end) ? choose_split(*worker, *units)
                                                                  : std::nullopt;
    }
    if (units) {
      assign_split(*worker, *units);
    } else {
      defer_worker(read_queue_, *worker);
    }
  }
}

// Extends units, within their split, over the unassigned ranges that follow. A lost worker leaves
// several, which one read serves. A retry may be assigned whole, so it takes no other units.
protocol::UnitIndex Scheduler::find_read_end(const WorkerState& worker, UnitRange units,
                                             const RetryState& retry) {
  const UnitIndex split_end = find_split_end(units.begin).value_or(units.end);
  while (const auto* next = open_units_.get_ranges(kNoWorker).find(units.end)) {
    if (units.end >= split_end || fixed_assignment_ || (retry.is_retry && !next->value.is_retry) ||
        next->value.is_retried_singly != retry.is_retried_singly ||
        failure_policy_.has_suspect(next->units) ||
        !accepts_units(worker, next->units, next->value)) {
      break;
    }
    units.end = next->units.end;
  }
  return std::min(units.end, split_end);
}

// Assigns the first split, part of a split or run of the unassigned units to next_worker, unless a
// standby has decoded their split in advance.
void Scheduler::assign_split(WorkerState& next_worker, UnitRange units) {
  const OpenUnits::Ranges& ranges = open_units_.get_ranges(kNoWorker);
  const RetryState& first_retry = ranges.find(units.begin)->value;
  WorkerState* const standby = find_standby_decoder(units, first_retry);
  WorkerState& worker = standby != nullptr ? *standby : next_worker;
  const bool is_retried_singly = first_retry.is_retried_singly;
  const bool is_suspect = first_retry.is_retry && failure_policy_.has_suspect(units);
  const std::optional<UnitIndex> split_end = find_split_end(units.begin);
  if (split_end) {
    units.end =
        is_suspect ? std::min(units.end, *split_end) : find_read_end(worker, units, first_retry);
    const int64_t part_count = units.size() / choose_part_length(worker, units.begin);
    const UnitIndex part_end = units.begin + units.size() / std::max<int64_t>(part_count, 1);
    // Overdue parts would all be read at once, and delay each other.
    if (!is_overdue({part_end, units.end}, first_retry)) units.end = part_end;
  } else {
    units = numbering_.get_first_run(units, is_suspect ? 1 : units.size());
  }
  const UnitIndex middle_index = units.begin + (split_end ? units.size() / 2 : 0);
  int64_t run_length = get_even_length(units.size(), choose_run_length(worker, middle_index));
  // Runs that two workers cut differently would invalidate each other.
  if (first_retry.is_retry && first_retry.run_length > 0) run_length = first_retry.run_length;
  if (is_retried_singly) run_length = 1;
  if (!split_end) units = numbering_.get_first_run(units, run_length);

  has_unlogged_assignments_ |= split_end && !first_retry.is_retry;
  set_assignee(worker, units, run_length);
  read_limit_.record_request(fetch_count_, now_);
  const RetryState& retry = open_units_.get_ranges(worker.id).find(units.begin)->value;
  // A standby gives its decoder only to urgent units.
  const UnitIndex min_urgent_end = units.begin + (standby != nullptr ? 1 : 0);
  send_assignment(worker, units, run_length, std::max(retry.aborted_end, min_urgent_end));
}

// The same read serves the interrupted units that follow, as after a worker's silence.
void Scheduler::assign_backup(WorkerState& worker, UnitRange run) {
  const bool has_full_length = run.size() >= runs_.at(run.begin).retry.run_length;
  const UnitIndex end = has_full_length ? find_read_end(worker, run, {.is_retry = true}) : run.end;
  set_assignee(worker, {run.end, end}, run.size());
  send_assignment(worker, {run.begin, std::max(run.end, end)}, run.size(), run.end);
}

void Scheduler::set_assignee(const WorkerState& worker, UnitRange units, int64_t run_length) {
  RetryState retry = open_units_.erase_units(units);
  retry.run_length = run_length;
  record_reassignment_time(retry.interrupted_at);
  open_units_.insert_units(units, worker.id, std::move(retry));
}

void Scheduler::send_assignment(WorkerState& worker, UnitRange units, int64_t run_length,
                                UnitIndex urgent_end) {
  pb::WorkerUpdate::Range& assignment = *start_input_update(worker).add_assignments();
  assignment.set_begin(units.begin);
  assignment.set_end(units.end);
  assignment.set_run_length(run_length);
  assignment.set_urgent_unit_count(std::clamp(urgent_end, units.begin, units.end) - units.begin);
  seek_hints_.attach_nearest_hint(effects_.updates[worker.id]);
  // A worker that gets its own units back continues to read them.
  if (!worker.unprepared_units.covers(units) || worker.find_read(units) == nullptr) {
    add_read(worker,
             {.units = units, .assigned_at = now_, .is_timed = !worker.ready_runs.overlaps(units)});
  }
  update_queues(worker);
}

void Scheduler::send_revocation(WorkerState& worker, UnitRange units) {
  pb::WorkerUpdate::Range& range = *start_input_update(worker).add_revoked_ranges();
  range.set_begin(units.begin);
  range.set_end(units.end);
  worker.unprepared_units.erase(units);
  worker.ready_runs.erase_entries(units);
  for (ReadState& read : worker.reads) read.is_timed &= !read.units.overlaps(units);
}

pb::WorkerUpdate& Scheduler::start_input_update(WorkerState& worker) {
  pb::WorkerUpdate& update = effects_.updates[worker.id];
  if (update.input_sequence() == 0) update.set_input_sequence(++worker.input_sequence);
  worker.input_sent_at = now_;
  return update;
}

// The worker keeps what it holds, and is still granted the runs that it has ready first.
void Scheduler::unassign_units(WorkerState& worker, UnitRange units, RetryState cause) {
  cause.is_retry = true;
  for (const UnitRange part : open_units_.get_ranges(worker.id).list_overlaps(units)) {
    cause.needs_proven_worker = cause.interrupted_at && worker.committed_unit_count == 0 &&
                                open_units_.get_ranges(worker.id).find(part.begin)->value.is_retry;
    cause.has_interrupted_read = worker.find_read(part) != nullptr;
    open_units_.move_units(part, worker.id, kNoWorker, cause);
    worker.has_lost_units = true;
  }
}

}  // namespace spotps::coordinator
