// Scheduler: what workers report to hold.

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

constexpr uint32_t kMaxReadDepth = 1024;

// Ignores ranges that overlap an earlier one or exceed valid_units.
void add_ranges(const google::protobuf::RepeatedField<int64_t>& bounds,
                protocol::UnitRange valid_units, protocol::RangeSet& ranges) {
  for (int index = 0; index + 1 < bounds.size(); index += 2) {
    const protocol::UnitRange units{bounds[index], bounds[index + 1]};
    if (valid_units.contains(units) && !ranges.overlaps(units)) ranges.insert(units);
  }
}

}  // namespace

// The report is the truth about what the worker holds. Assignments follow it in both directions,
// which covers releases, lost messages and a failover.
void Scheduler::update_held_units(WorkerState& worker, const pb::HeldUnits& input) {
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
  worker.reader_inactive_time =
      std::chrono::milliseconds(std::min<uint64_t>(input.inactive_ms(), UINT32_MAX));
  const UnitRange valid_units{0, numbering_.get_clock_begin(clock_count_)};
  worker.unprepared_units = worker.ready_runs = {};
  add_ranges(input.unprepared_bounds(), valid_units, worker.unprepared_units);
  add_ranges(input.ready_run_bounds(), valid_units, worker.ready_runs);
  update_reads(worker);

  protocol::RangeSet held_units = worker.unprepared_units;
  add_ranges(input.prepared_bounds(), valid_units, held_units);
  std::vector<UnitRange> obsolete_ranges;
  for (const auto& [end, entry] : worker.unprepared_units) {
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

void Scheduler::update_reads(WorkerState& worker) {
  for (ReadState& read : worker.reads) {
    if (read.is_timed && worker.ready_runs.overlaps(read.units))
      timing_.record_partial_read(read, now_);
    if (!worker.is_waiting_for_memory || !worker.unprepared_units.overlaps(read.units)) continue;
    read.started_at = now_;
    read.is_timed = false;
  }
  std::erase_if(worker.reads, [&](const ReadState& read) {
    if (worker.unprepared_units.overlaps(read.units)) return false;
    if (read.is_timed && !worker.failures && !worker.is_draining) {
      timing_.record_read(worker, read, now_);
      store_verified_at_ = std::max(store_verified_at_, read.started_at);
      read_limit_.add_sample(now_ - read.started_at, read_count_);
      move_credit_ = std::min(move_credit_ + kMoveFraction, kMaxMoveCredit);
    }
    --read_count_;
    return true;
  });
}

// Assigns to the worker those of its held units that no worker is assigned.
void Scheduler::adopt_units(WorkerState& worker, UnitRange units) {
  for (const UnitRange part : open_units_.get_ranges(kNoWorker).list_overlaps(units)) {
    if (open_units_.get_ranges(kNoWorker).find(part.begin)->value.avoids_worker(worker.id))
      continue;
    RetryState retry = open_units_.erase_units(part);
    retry.interrupted_at.reset();
    open_units_.insert_units(part, worker.id, std::move(retry));
    if (worker.unprepared_units.overlaps(part) && worker.find_read(part) == nullptr) {
      // A failover must not restart the timeout of a hung read.
      worker.reads.push_back({.units = part,
                              .assigned_at = now_,
                              .started_at = now_ - worker.reader_inactive_time,
                              .is_timed = false});
      ++read_count_;
    }
  }
}

}  // namespace spotps::coordinator
