// Scheduler: what workers report to hold.

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

constexpr uint32_t kMaxReadDepth = 1024;
// Bounds a checkpoint's size. The next coordinator assigns the earlier ranges first in any case.
constexpr size_t kMaxLoggedRangeCount = 64;

// Ignores units if they overlap ranges or exceed valid_units.
void add_range(protocol::UnitRange units, protocol::UnitRange valid_units,
               protocol::RangeSet& ranges) {
  if (valid_units.contains(units) && !ranges.overlaps(units)) ranges.insert(units);
}

void add_ranges(const google::protobuf::RepeatedField<int64_t>& bounds,
                protocol::UnitRange valid_units, protocol::RangeSet& ranges) {
  for (int index = 0; index + 1 < bounds.size(); index += 2) {
    add_range({bounds[index], bounds[index + 1]}, valid_units, ranges);
  }
}

bool is_sample(const WorkerState& worker, const ReadState& read) {
  return read.is_timed && !worker.failures && !worker.is_draining;
}

}  // namespace

// The report is the truth about what the worker holds. Assignments follow it in both directions,
// which covers releases, lost messages and a failover.
void Scheduler::update_held_units(WorkerState& worker, const pb::WorkerReport& report) {
  constexpr double kMaxCpuSeconds = 1e3;  // Prevents an overflow.
  if (const double seconds = report.usage().cpu_seconds(); seconds > 0 && worker.attempts.empty()) {
    for (ReadState& read : worker.reads) {
      read.cpu_time += base::from_seconds(std::min(seconds, kMaxCpuSeconds));
    }
  }
  const pb::HeldUnits& input = report.input();
  seek_hints_.add_hints(input, {get_oldest_index(), numbering_.get_clock_begin(clock_count_)});
  adopt_standby_hints(worker, input);
  worker.faster_split_ends.assign(input.faster_split_ends().begin(),
                                  input.faster_split_ends().end());
  if (input.sequence() != worker.input_sequence) {
    // The report predates the last update, or that was lost.
    if (!worker.input_sent_at || now_ - *worker.input_sent_at >= rpc::kWorkerHeartbeatInterval) {
      effects_.updates[worker.id].set_input_sequence(worker.input_sequence);
    }
    return;
  }
  worker.input_sent_at.reset();
  if (worker.read_depth == 0) worker.reading_since = now_;
  worker.read_depth = std::min(input.read_depth(), kMaxReadDepth);
  worker.is_waiting_for_memory = input.is_waiting_for_memory();
  worker.reader_inactive_time = convert_milliseconds(input.inactive_ms());
  const UnitRange valid_units{0, numbering_.get_clock_begin(clock_count_)};
  worker.unprepared_units = worker.ready_runs = {};
  for (const auto& range : input.unprepared_ranges()) {
    add_range({range.begin(), range.end()}, valid_units, worker.unprepared_units);
  }
  add_ranges(input.ready_run_bounds(), valid_units, worker.ready_runs);
  update_reads(worker, input);
  const auto& bounds = input.prepared_bounds();
  for (int index = 0; index + 1 < bounds.size(); index += 2)
    failure_policy_.record_prepared_units({bounds[index], bounds[index + 1]});

  protocol::RangeSet held_units = worker.unprepared_units;
  add_ranges(input.prepared_bounds(), valid_units, held_units);
  std::vector<UnitRange> obsolete_ranges;
  for (const auto& [end, entry] : worker.unprepared_units) {
    if (WorkerState* reader = find_overtaking_reader(worker, entry.units)) {
      open_units_.move_units(entry.units, worker.id, reader->id, {});
      update_queues(*reader);
      obsolete_ranges.push_back(entry.units);
      continue;
    }
    std::ranges::copy(uncommitted_units_.list_gaps(entry.units),
                      std::back_inserter(obsolete_ranges));
  }
  for (const auto& [end, run] : worker.ready_runs) {
    const bool is_one_clock = numbering_.get_first_run(run.units, run.units.size()) == run.units;
    if (!is_one_clock || !uncommitted_units_.covers(run.units))
      obsolete_ranges.push_back(run.units);
  }
  for (const UnitRange units : obsolete_ranges) {
    send_revocation(worker, units);
    held_units.erase(units);
  }

  for (const UnitRange units : open_units_.get_ranges(worker.id).list_overlaps(valid_units)) {
    for (const UnitRange released_units : held_units.list_gaps(units)) {
      open_units_.move_units(released_units, worker.id, kNoWorker, {});
    }
  }
  if (worker.is_draining || worker.is_stalled) return;
  for (const auto& [end, entry] : held_units) adopt_units(worker, entry.units);
}

// Returns another worker that is reading the units, if the worker's fetch of them is late and the
// first of them is committed. That fetch would only take bandwidth from the other. Else null.
WorkerState* Scheduler::find_overtaking_reader(const WorkerState& worker, UnitRange units) {
  const ReadState* read = worker.find_read(units);
  if (uncommitted_units_.find(units.begin) != nullptr || !find_split_end(units.begin) ||
      fixed_assignment_ || read == nullptr || read->is_fetched ||
      !timing_.predict_finish(worker, *read, /*move_count=*/0, now_).misses_deadline) {
    return nullptr;
  }
  for (auto& [other_id, other] : workers_) {
    const auto* entry = other.unprepared_units.find(units.end - 1);
    if (entry != nullptr && entry->units.begin > units.begin && can_read(other) &&
        other.fault_count == 0 && !other.failures) {
      return &other;
    }
  }
  return nullptr;
}

void Scheduler::update_reads(WorkerState& worker, const pb::HeldUnits& input) {
  for (const auto& range : input.unprepared_ranges()) {
    const UnitRange units{range.begin(), range.end()};
    if (units.empty() || !worker.unprepared_units.covers(units)) continue;
    const base::TimePoint waiting_since = now_ - convert_milliseconds(range.waiting_ms());
    if (worker.find_read(units) == nullptr) {
      // An earlier coordinator or session assigned it, and its deadline must not restart.
      add_read(
          worker,
          {.units = units, .assigned_at = now_, .started_at = waiting_since, .is_timed = false});
    }
    for (ReadState& read : worker.reads) {
      if (read.units.overlaps(units)) read.waiting_since = waiting_since;
    }
  }
  for (ReadState& read : worker.reads) {
    const auto is_fetching = [&read](const pb::HeldUnits::UnpreparedRange& range) {
      return !range.is_fetched() && read.units.overlaps({range.begin(), range.end()});
    };
    if (std::ranges::none_of(input.unprepared_ranges(), is_fetching)) finish_fetch(worker, read);
    if (worker.ready_runs.overlaps(read.units)) timing_.record_partial_read(read, now_);
    if (!worker.is_waiting_for_memory || !worker.unprepared_units.overlaps(read.units)) continue;
    read.started_at = now_;
    read.is_timed = false;
  }
  std::erase_if(worker.reads, [&](const ReadState& read) {
    if (worker.unprepared_units.overlaps(read.units)) return false;
    if (is_sample(worker, read)) {
      timing_.record_read(worker, read, now_);
      utilization_.add_read_units(read.units.size());
      move_credit_ = std::min(move_credit_ + kMoveFraction, kMaxMoveCredit);
    }
    --read_count_;
    return true;
  });
}

void Scheduler::add_read(WorkerState& worker, const ReadState& read) {
  worker.reads.push_back(read);
  ++read_count_;
  ++fetch_count_;
  host_queues_.add_fetch(get_split_index(read.units.begin), now_);
}

// Decoding is no load on a remote store, so the limit on reads neither counts nor times it.
void Scheduler::finish_fetch(const WorkerState& worker, ReadState& read) {
  if (std::exchange(read.is_fetched, true)) return;
  read.fetched_at = now_;
  if (is_sample(worker, read)) {
    read_limit_.add_sample(now_ - read.started_at, fetch_count_);
    host_queues_.add_sample(get_split_index(read.units.begin), now_ - read.started_at, now_);
    // The probe wins if no earlier fetch of its units has finished.
    if (store_probe_.units.overlaps(read.units)) {
      store_probe_.units = {};
      if (read.assigned_at >= store_probe_.started_at) store_verified_at_ = store_probe_.started_at;
    }
  }
  // A late fetch is probably the store's fault, and so not part of the worker's read time.
  if (worker.unprepared_units.overlaps(read.units)) {
    read.started_at = std::max(read.started_at, now_ - read_limit_.get_latency());
  }
  --fetch_count_;
  host_queues_.remove_fetch(get_split_index(read.units.begin));
}

// Assigns to the worker those of its held units that no worker is assigned.
void Scheduler::adopt_units(WorkerState& worker, UnitRange units) {
  for (const UnitRange part : open_units_.get_ranges(kNoWorker).list_overlaps(units)) {
    if (open_units_.get_ranges(kNoWorker).find(part.begin)->value.avoids_worker(worker.id))
      continue;
    RetryState retry = open_units_.erase_units(part);
    retry.interrupted_at.reset();
    open_units_.insert_units(part, worker.id, std::move(retry));
  }
}

void Scheduler::add_assigned_bounds(pb::SchedulerCheckpoint& checkpoint) const {
  if (split_ends_.empty()) return;
  protocol::RangeSet unread_units;
  for (const auto& [end, entry] : open_units_.get_ranges(kNoWorker)) {
    if (!entry.value.is_retry) unread_units.insert(entry.units);
  }
  for (const auto& [end, entry] : inherited_assignments_) unread_units.erase(entry.units);
  const std::vector<UnitRange> ranges = unread_units.list_gaps({0, split_ends_.back()});
  for (const UnitRange units :
       std::span(ranges).last(std::min(ranges.size(), kMaxLoggedRangeCount))) {
    checkpoint.add_assigned_bounds(units.begin);
    checkpoint.add_assigned_bounds(units.end);
  }
}

void Scheduler::inherit_assignments(const pb::SchedulerCheckpoint& checkpoint) {
  if (split_ends_.empty() || fixed_assignment_) return;
  add_ranges(checkpoint.assigned_bounds(), {0, split_ends_.back()}, inherited_assignments_);
}

// A worker that was lost with the previous coordinator has no session whose end would do this. A
// fleet of only new workers has no backlog, and reads in the input's order.
void Scheduler::retry_lost_assignments() {
  if (!rejoin_deadline_ || now_ < *rejoin_deadline_) return;
  for (const auto& [end, entry] : std::exchange(inherited_assignments_, {})) {
    open_units_.move_units(entry.units, kNoWorker, kNoWorker,
                           {.is_retry = true, .has_interrupted_read = true});
  }
}

}  // namespace spotps::coordinator
