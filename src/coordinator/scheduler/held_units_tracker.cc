#include "coordinator/scheduler/held_units_tracker.h"

#include <utility>

#include "coordinator/scheduler/unit_ranges.h"

namespace spotps::coordinator {
namespace {

constexpr uint32_t kMaxReadDepth = 1024;

}  // namespace

void HeldUnitsTracker::update_held_units(WorkerState& worker, const pb::WorkerReport& report) {
  constexpr double kMaxCpuSeconds = 1e3;  // Prevents an overflow.
  if (const double seconds = report.usage().cpu_seconds(); seconds > 0 && worker.attempts.empty()) {
    for (ReadState& read : worker.reads) {
      read.cpu_time += base::from_seconds(std::min(seconds, kMaxCpuSeconds));
    }
  }
  const pb::HeldUnits& input = report.input();
  assigner_.get_seek_hints().add_hints(input, progress_.get_uncommitted_units());
  if (input.sequence() != worker.input_sequence) {
    // The report predates the last update, or that was lost.
    if (!worker.input_sent_at ||
        context_.now - *worker.input_sent_at >= rpc::kWorkerHeartbeatInterval) {
      context_.effects.updates[worker.id].set_input_sequence(worker.input_sequence);
    }
    return;
  }
  worker.input_sent_at.reset();
  if (worker.read_depth == 0) worker.reading_since = context_.now;
  worker.read_depth = std::min(input.read_depth(), kMaxReadDepth);
  worker.is_waiting_for_memory = input.is_waiting_for_memory();
  worker.reader_inactive_time = convert_milliseconds(input.inactive_ms());
  worker.link_limited_time = convert_milliseconds(input.link_limited_ms());
  const UnitRange valid_units{0, progress_.get_end_index()};
  worker.unprepared_units = worker.ready_runs = {};
  for (const auto& range : input.unprepared_ranges()) {
    add_range({range.begin(), range.end()}, valid_units, worker.unprepared_units);
  }
  add_ranges(input.ready_run_bounds(), valid_units, worker.ready_runs);
  reads_.update_reads(worker, input);
  const auto& bounds = input.prepared_bounds();
  for (int index = 0; index + 1 < bounds.size(); index += 2)
    context_.failure_policy.record_prepared_units({bounds[index], bounds[index + 1]});

  protocol::RangeSet held_units = worker.unprepared_units;
  add_ranges(input.prepared_bounds(), valid_units, held_units);
  std::vector<UnitRange> obsolete_ranges;
  for (const auto& [end, entry] : worker.unprepared_units) {
    if (WorkerState* reader = find_overtaking_reader(worker, entry.units)) {
      leases_.get_open_units().move_units(entry.units, worker.id, reader->id, {});
      queues_.update_queues(*reader);
      obsolete_ranges.push_back(entry.units);
      continue;
    }
    std::ranges::copy(progress_.get_uncommitted_units().list_gaps(entry.units),
                      std::back_inserter(obsolete_ranges));
  }
  for (const auto& [end, run] : worker.ready_runs) {
    const bool is_one_clock =
        progress_.get_numbering().get_first_run(run.units, run.units.size()) == run.units;
    if (!is_one_clock || !progress_.get_uncommitted_units().covers(run.units))
      obsolete_ranges.push_back(run.units);
  }
  for (const UnitRange units : obsolete_ranges) {
    assigner_.send_revocation(worker, units);
    held_units.erase(units);
  }

  for (const UnitRange units :
       leases_.get_open_units().get_ranges(worker.id).list_overlaps(valid_units)) {
    for (const UnitRange released_units : held_units.list_gaps(units)) {
      leases_.get_open_units().move_units(released_units, worker.id, kNoWorker, {});
    }
  }
  if (worker.is_draining || worker.is_stalled) return;
  for (const auto& [end, entry] : held_units) adopt_units(worker, entry.units);
}

// Returns another worker that is reading the units, if the worker's fetch of them is late and the
// first of them is committed. That fetch would only take bandwidth from the other. Else null.
WorkerState* HeldUnitsTracker::find_overtaking_reader(const WorkerState& worker, UnitRange units) {
  const ReadState* read = worker.find_read(units);
  if (progress_.get_uncommitted_units().find(units.begin) != nullptr ||
      !progress_.find_split_end(units.begin) || context_.fixed_assignment || read == nullptr ||
      read->is_fetched ||
      !context_.timing.predict_finish(worker, *read, /*move_count=*/0, context_.now)
           .misses_deadline) {
    return nullptr;
  }
  for (auto& [other_id, other] : fleet_.get_workers()) {
    const auto* entry = other.unprepared_units.find(units.end - 1);
    if (entry != nullptr && entry->units.begin > units.begin && fleet_.can_read(other) &&
        other.fault_count == 0 && !other.failures) {
      return &other;
    }
  }
  return nullptr;
}

// Assigns to the worker those of its held units that no worker is assigned.
void HeldUnitsTracker::adopt_units(WorkerState& worker, UnitRange units) {
  for (const UnitRange part : leases_.get_open_units().get_ranges(kNoWorker).list_overlaps(units)) {
    if (leases_.get_open_units()
            .get_ranges(kNoWorker)
            .find(part.begin)
            ->value.avoids_worker(worker.id))
      continue;
    RetryState retry = leases_.get_open_units().erase_units(part);
    retry.interrupted_at.reset();
    leases_.get_open_units().insert_units(part, worker.id, std::move(retry));
  }
}

}  // namespace spotps::coordinator
