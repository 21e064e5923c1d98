#include "coordinator/scheduler/read_assigner.h"

#include <utility>

namespace spotps::coordinator {
namespace {

// Reading ahead stops while this many workers have a ready run that a limit keeps from starting.
constexpr size_t kMaxWaitingWorkerCount = 64;
// This many assignments may be held, however narrow the clock window is.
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

void ReadAssigner::assign_units(Constraint grant_constraint) {
  if (context_.now < failover_.get_assignments_start_at()) return;
  while (WorkerState* worker = queues_.get_read_queue().find_first()) {
    if (const std::optional<UnitRange> overdue_units = find_overdue_units(*worker)) {
      assign_split(*worker, *overdue_units);
      continue;
    }
    std::optional<UnitRange> units = choice_.find_unassigned_units(*worker, 0);
    const bool has_other_offer = has_overdue_units_ || choice_.has_skipped_units(0, units);
    units = skip_congested_hosts(*worker, units);
    if (units && is_urgent(*units)) {
      if (!queues_.has_read_capacity(*worker, units->begin)) units.reset();
    } else if (!units || !may_read_ahead(units->begin, grant_constraint) ||
               queues_.get_read_queue().get_priority(*worker)[0] > 0) {
      if (!has_other_offer) return;
      units.reset();
    } else {
      units = queues_.has_read_capacity(*worker, protocol::kAllUnits.end)
                  ? choose_split(*worker, *units)
                  : std::nullopt;
    }
    if (units) {
      assign_split(*worker, *units);
    } else {
      queues_.defer_worker(queues_.get_read_queue(), *worker);
    }
  }
}

void ReadAssigner::assign_backup(WorkerState& worker, UnitRange run) {
  const bool has_full_length = run.size() >= leases_.get_runs().at(run.begin).retry.run_length;
  const UnitIndex end = has_full_length ? find_read_end(worker, run, {.is_retry = true}) : run.end;
  set_assignee(worker, {run.end, end}, run.size());
  send_assignment(worker, {run.begin, std::max(run.end, end)}, run.size(), run.end);
}

void ReadAssigner::unassign_units(WorkerState& worker, UnitRange units, RetryState cause) {
  cause.is_retry = true;
  for (const UnitRange part : leases_.get_open_units().get_ranges(worker.id).list_overlaps(units)) {
    cause.requires_worker_with_commit =
        cause.interrupted_at && worker.committed_unit_count == 0 &&
        leases_.get_open_units().get_ranges(worker.id).find(part.begin)->value.is_retry;
    cause.has_interrupted_read = worker.find_read(part) != nullptr;
    leases_.get_open_units().move_units(part, worker.id, kNoWorker, cause);
    worker.has_lost_units = true;
  }
}

void ReadAssigner::take_back_units(WorkerState& worker, UnitRange units) {
  leases_.get_open_units().move_units(units, worker.id, kNoWorker, {});
  send_revocation(worker, units);
}

void ReadAssigner::empty_spare(WorkerState& worker) {
  const OpenUnits& open_units = leases_.get_open_units();
  std::vector<UnitRange> ranges =
      open_units.get_ranges(worker.id).list_overlaps(protocol::kAllUnits);
  // It also holds units that have been moved from it.
  for (const auto& [end, entry] : worker.unprepared_units) ranges.push_back(entry.units);
  for (const auto& [end, entry] : worker.ready_runs) ranges.push_back(entry.units);
  for (UnitRange units : ranges) {
    const auto* assignee = open_units.get_assignees().find(units.begin);
    if (assignee == nullptr) continue;  // A backup's.
    const RetryState& retry = open_units.get_ranges(assignee->value).find(units.begin)->value;
    units.begin = std::max(units.begin, retry.aborted_end);
    if (units.begin < units.end) take_back_units(worker, units);
  }
}

void ReadAssigner::send_revocation(WorkerState& worker, UnitRange units) {
  pb::WorkerUpdate::Range& range = *start_input_update(worker).add_revoked_ranges();
  range.set_begin(units.begin);
  range.set_end(units.end);
  worker.unprepared_units.erase(units);
  worker.ready_runs.erase_entries(units);
  for (ReadState& read : worker.reads) read.is_timed &= !read.units.overlaps(units);
}

void ReadAssigner::update_overdue_units() {
  has_overdue_units_ =
      progress_.get_spec().prepares_runs() && !context_.fixed_assignment &&
      std::ranges::any_of(
          leases_.get_open_units().get_ranges(kNoWorker), [this](const auto& entry) {
            return entry.first > 0 && is_overdue(entry.second.units, entry.second.value);
          });
}

void ReadAssigner::mark_assignments_logged() { has_unlogged_assignments_ = false; }

// More concurrent reads than the store can serve would only delay the oldest ones. Reading further
// ahead would occupy workers that the job does not need.
bool ReadAssigner::may_read_ahead(UnitIndex index, Constraint grant_constraint) const {
  if (!context_.options.enable_concurrency_limits) return true;
  if ((grant_constraint == Constraint::kServers ||
       grant_constraint == Constraint::kInFlightLimit) &&
      !progress_.is_loading() && queues_.get_grant_queue().size() >= kMaxWaitingWorkerCount) {
    return false;
  }
  const UnitIndex oldest_index = std::max<UnitIndex>(progress_.get_oldest_index(), 0);
  const int64_t clock_window_size = progress_.get_clock_window_end(oldest_index) - oldest_index;
  return reads_.get_read_limit().allows_request(reads_.get_fetch_count(), context_.now) &&
         (index < oldest_index + 2 * clock_window_size ||
          leases_.get_open_units().get_assignees().size() < kMinAssignmentLimit);
}

// Returns whether the unassigned units go ahead of what workers hold, and of the limits on reads.
bool ReadAssigner::is_urgent(UnitRange units) const {
  const RetryState& retry = leases_.get_open_units().get_ranges(kNoWorker).find(units.begin)->value;
  return retry.is_retry || retry.run_length > 0 || units.begin == progress_.get_oldest_index();
}

// Returns whether the unassigned units cannot wait for an idle reader: their attempt was aborted,
// their read was interrupted, or half of kReassignmentDeadline has passed since their fault.
bool ReadAssigner::is_overdue(UnitRange units, const RetryState& retry) const {
  return units.begin < retry.aborted_end || retry.has_interrupted_read ||
         (retry.interrupted_at &&
          context_.now - *retry.interrupted_at > rpc::kReassignmentDeadline / 2);
}

// Returns the first overdue units that the worker accepts.
std::optional<UnitRange> ReadAssigner::find_overdue_units(const WorkerState& worker) {
  if (!has_overdue_units_) return std::nullopt;
  size_t candidate_count = 0;
  for (const auto& [end, entry] : leases_.get_open_units().get_ranges(kNoWorker)) {
    if (end <= 0 || !is_overdue(entry.units, entry.value)) continue;
    const bool is_own_late_read =
        worker.find_read(entry.units) != nullptr && fleet_.has_late_read(worker);
    if (!is_own_late_read && choice_.accepts_units(worker, entry.units, entry.value))
      return entry.units;
    if (++candidate_count == kMaxCandidateCount) break;
  }
  has_overdue_units_ = candidate_count > 0;
  return std::nullopt;
}

// Returns whether a worker is reading the unit before index, in the same split.
bool ReadAssigner::follows_read(UnitIndex index) const {
  const auto* entry = leases_.get_open_units().get_assignees().find(index - 1);
  return entry != nullptr && entry->value != kNoWorker &&
         progress_.find_split_end(index - 1) != index &&
         fleet_.get_workers().at(entry->value).find_read({index - 1, index}) != nullptr;
}

// Returns the unassigned units, from units on, whose first part to read next. A part is cheapest
// with the seek hint of the previous one, so the splits in a quarter of the clock window alternate.
UnitRange ReadAssigner::choose_part(UnitRange units) const {
  const UnitIndex end =
      units.begin +
      (progress_.get_clock_window_end(progress_.get_oldest_index()) - units.begin) / 4;
  for (UnitIndex index = units.begin; index < end;
       index = progress_.find_split_end(index).value_or(end)) {
    const auto* entry = leases_.get_open_units().get_ranges(kNoWorker).find_next(index);
    if (entry == nullptr) break;
    index = std::max(index, entry->units.begin);
    if (index < end && !entry->value.is_retry && !follows_read(index))
      return {index, entry->units.end};
  }
  return units;
}

// Returns the first unassigned units, from units on, that are urgent or whose host is not
// congested.
std::optional<UnitRange> ReadAssigner::skip_congested_hosts(const WorkerState& worker,
                                                            std::optional<UnitRange> units) {
  for (size_t count = 0; units && !is_urgent(*units); ++count) {
    if (count == kMaxSkippedSplitCount) return std::nullopt;
    const size_t split_index = progress_.get_split_index(units->begin);
    if (!reads_.get_host_queues().is_congested(split_index, reads_.get_read_limit(), context_.now))
      break;
    units = choice_.find_unassigned_units(worker, progress_.get_split_ends()[split_index]);
  }
  return units;
}

// Returns the unassigned units to read next, from units on, so that reads finish in about the
// input's order: a long split starts early, and a slow reader gets a late one or none.
std::optional<UnitRange> ReadAssigner::choose_split(const WorkerState& worker,
                                                    UnitRange units) const {
  if (!progress_.find_split_end(units.begin) || context_.fixed_assignment ||
      !context_.options.enable_read_ordering)
    return units;
  if (lengths_.is_compute_bound(worker)) return choose_part(units);
  const int64_t mean_length = progress_.get_mean_split_length();

  // Any delay of the last round of reads extends the job, because they are trained in order.
  const bool is_ending = progress_.get_spec().taper_fraction() > 0 &&
                         progress_.get_split_ends().back() - units.begin <
                             static_cast<int64_t>(reads_.get_read_count()) * mean_length;
  if (is_ending && context_.timing.get_typical_compute_time() > base::Duration{0} &&
      (!context_.timing.has_normal_speed(worker) || worker.reads.size() >= worker.core_count)) {
    return std::nullopt;
  }

  const double time_ratio =
      std::max(context_.timing.get_read_time_ratio(worker, context_.now), 1.0);
  const bool is_slow = time_ratio > kMaxNormalReadTimeRatio;
  std::optional<UnitRange> latest_split;
  double max_delay = 0;
  UnitRange split{units.begin, units.begin};
  for (size_t count = 0; count <= kMaxReadTimeRatio * reads_.get_read_count(); ++count) {
    const auto* entry = leases_.get_open_units().get_ranges(kNoWorker).find_next(split.end);
    if (entry == nullptr) break;
    split.begin = std::max(split.end, entry->units.begin);
    const std::optional<UnitIndex> split_end = progress_.find_split_end(split.begin);
    if (!split_end) break;
    split.end = std::min(entry->units.end, *split_end);
    if (entry->value.is_retry ||
        reads_.get_host_queues().is_congested(progress_.get_split_index(split.begin),
                                              reads_.get_read_limit(), context_.now))
      continue;
    // In units by which the fleet's reads advance until this one would finish.
    const double delay = (time_ratio * split.size() - mean_length) * reads_.get_read_count() -
                         (split.begin - units.begin);
    if (is_slow && delay <= 0) {
      // The clock window must allow for as much delay again.
      if (split.begin - units.begin > progress_.get_clock_window_end(split.begin) - split.begin)
        break;
      return split;
    }
    if (!is_slow && (!latest_split || delay > max_delay)) {
      latest_split = split;
      max_delay = delay;
    }
  }
  return latest_split;
}

// Extends units, within their split, over the unassigned ranges that follow. A lost worker leaves
// several, which one read serves. A retry may be assigned whole, so it takes no other units. An
// aborted run gets a read of its own if it would wait for the others.
UnitIndex ReadAssigner::find_read_end(const WorkerState& worker, UnitRange units,
                                      const RetryState& retry) {
  const UnitIndex split_end = progress_.find_split_end(units.begin).value_or(units.end);
  while (const auto* next = leases_.get_open_units().get_ranges(kNoWorker).find(units.end)) {
    const bool delays_aborted_run =
        units.end < next->value.aborted_end &&
        units.size() * context_.timing.get_slot_time(worker) > rpc::kWorkerHeartbeatInterval;
    if (units.end >= split_end || context_.fixed_assignment || delays_aborted_run ||
        (retry.is_retry && !next->value.is_retry) ||
        next->value.is_retried_singly != retry.is_retried_singly ||
        context_.failure_policy.has_suspect(next->units) ||
        !choice_.accepts_units(worker, next->units, next->value)) {
      break;
    }
    units.end = next->units.end;
  }
  return std::min(units.end, split_end);
}

// Assigns the first split, part of a split or run of the unassigned units.
void ReadAssigner::assign_split(WorkerState& worker, UnitRange units) {
  const OpenUnits::Ranges& ranges = leases_.get_open_units().get_ranges(kNoWorker);
  const RetryState& first_retry = ranges.find(units.begin)->value;
  const bool is_retried_singly = first_retry.is_retried_singly;
  const bool is_suspect = first_retry.is_retry && context_.failure_policy.has_suspect(units);
  const std::optional<UnitIndex> split_end = progress_.find_split_end(units.begin);
  if (split_end) {
    units.end =
        is_suspect ? std::min(units.end, *split_end) : find_read_end(worker, units, first_retry);
    const int64_t part_count = units.size() / lengths_.choose_part_length(worker, units.begin);
    const UnitIndex part_end = units.begin + units.size() / std::max<int64_t>(part_count, 1);
    // Overdue parts would all be read at once, and delay each other.
    if (!is_overdue({part_end, units.end}, first_retry)) units.end = part_end;
  } else {
    units = progress_.get_numbering().get_first_run(units, is_suspect ? 1 : units.size());
  }
  const UnitIndex middle_index = units.begin + (split_end ? units.size() / 2 : 0);
  int64_t run_length =
      get_even_length(units.size(), lengths_.choose_run_length(worker, middle_index));
  // Runs that two workers cut differently would invalidate each other.
  if (first_retry.is_retry && first_retry.run_length > 0) run_length = first_retry.run_length;
  if (is_retried_singly) run_length = 1;
  if (!split_end) units = progress_.get_numbering().get_first_run(units, run_length);

  // An interrupted read would otherwise wait until the worker has trained its older units.
  const bool needs_memory = first_retry.has_interrupted_read && worker.is_waiting_for_memory;
  has_unlogged_assignments_ |= split_end && !first_retry.is_retry;
  set_assignee(worker, units, run_length);
  reads_.record_assignment();
  const RetryState& retry = leases_.get_open_units().get_ranges(worker.id).find(units.begin)->value;
  send_assignment(worker, units, run_length,
                  std::max(retry.aborted_end, units.begin + (needs_memory ? 1 : 0)));
}

void ReadAssigner::set_assignee(const WorkerState& worker, UnitRange units, int64_t run_length) {
  RetryState retry = leases_.get_open_units().erase_units(units);
  retry.run_length = run_length;
  counters_.record_reassignment_time(retry.interrupted_at);
  leases_.get_open_units().insert_units(units, worker.id, std::move(retry));
}

void ReadAssigner::send_assignment(WorkerState& worker, UnitRange units, int64_t run_length,
                                   UnitIndex urgent_end) {
  pb::WorkerUpdate::Range& assignment = *start_input_update(worker).add_assignments();
  assignment.set_begin(units.begin);
  assignment.set_end(units.end);
  assignment.set_run_length(run_length);
  assignment.set_urgent_unit_count(std::clamp(urgent_end, units.begin, units.end) - units.begin);
  seek_hints_.attach_nearest_hint(context_.effects.updates[worker.id]);
  // A worker that gets its own units back continues to read them.
  if (!worker.unprepared_units.covers(units) || worker.find_read(units) == nullptr) {
    reads_.add_read(worker, {.units = units,
                             .assigned_at = context_.now,
                             .is_timed = !worker.ready_runs.overlaps(units)});
  }
  queues_.update_queues(worker);
}

pb::WorkerUpdate& ReadAssigner::start_input_update(WorkerState& worker) {
  pb::WorkerUpdate& update = context_.effects.updates[worker.id];
  if (update.input_sequence() == 0) update.set_input_sequence(++worker.input_sequence);
  worker.input_sent_at = context_.now;
  return update;
}

}  // namespace spotps::coordinator
