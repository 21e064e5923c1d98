#include "coordinator/scheduler/read_tracker.h"

#include <utility>

namespace spotps::coordinator {
namespace {

// journal/splits.md measures these.
constexpr double kMinFetchCount = 96;
constexpr double kMaxFetchLatencyRatio = 1.3;
// The share of reads that may be repeated only because they are slow, and the most at once.
constexpr double kMoveFraction = 0.05;
constexpr double kMaxReassignmentTokenCount = 32;

bool is_sample(const WorkerState& worker, const ReadState& read) {
  return read.is_timed && !worker.failures && !worker.is_draining;
}

}  // namespace

ReadTracker::ReadTracker(SchedulerContext& context, const JobProgress& progress)
    : context_(context),
      progress_(progress),
      read_limit_(kMinFetchCount, kMaxFetchLatencyRatio, kToleratedLatency),
      host_queues_(progress_.get_spec()),
      reassignment_token_count_(
          std::min(kMoveFraction * progress_.get_spec().split_unit_counts_size(),
                   kMaxReassignmentTokenCount)) {}

void ReadTracker::add_read(WorkerState& worker, const ReadState& read) {
  worker.reads.push_back(read);
  ++read_count_;
  ++fetch_count_;
  host_queues_.add_fetch(progress_.get_split_index(read.units.begin), context_.now);
}

void ReadTracker::record_assignment() { read_limit_.record_request(fetch_count_, context_.now); }

void ReadTracker::update_reads(WorkerState& worker, const pb::HeldUnits& input) {
  for (const auto& range : input.unprepared_ranges()) {
    const UnitRange units{range.begin(), range.end()};
    if (units.empty() || !worker.unprepared_units.covers(units)) continue;
    const base::TimePoint waiting_since = context_.now - convert_milliseconds(range.waiting_ms());
    if (worker.find_read(units) == nullptr) {
      // An earlier coordinator or session assigned it, and its deadline must not restart.
      add_read(worker, {.units = units,
                        .assigned_at = context_.now,
                        .started_at = waiting_since,
                        .is_timed = false});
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
    if (worker.ready_runs.overlaps(read.units))
      context_.timing.record_partial_read(read, context_.now);
    if (!worker.is_waiting_for_memory || !worker.unprepared_units.overlaps(read.units)) continue;
    read.started_at = context_.now;
    read.is_timed = false;
  }
  std::erase_if(worker.reads, [&](const ReadState& read) {
    if (worker.unprepared_units.overlaps(read.units)) return false;
    if (is_sample(worker, read)) {
      context_.timing.record_read(worker, read, context_.now);
      context_.utilization.add_read_units(read.units.size());
      reassignment_token_count_ =
          std::min(reassignment_token_count_ + kMoveFraction, kMaxReassignmentTokenCount);
    }
    --read_count_;
    return true;
  });
}

void ReadTracker::remove_reads(WorkerState& worker) {
  read_count_ -= worker.reads.size();
  for (ReadState& read : worker.reads) {
    read.is_timed = false;
    finish_fetch(worker, read);
  }
}

bool ReadTracker::allows_repeated_read(const WorkerState& worker, UnitRange units,
                                       const Prediction& prediction) {
  if (prediction.remaining_time == Prediction::kInfinite) return true;
  const bool is_fetched = worker.find_read(units)->is_fetched;
  const bool loads_store = progress_.find_split_end(units.begin).has_value();
  if (prediction.misses_deadline) {
    const base::TimePoint due_at = context_.now - prediction.overrun;
    if ((is_fetched && !prediction.is_uncertain) || !loads_store || store_verified_at_ > due_at)
      return true;
    if (store_probe_.started_at < (units.contains(progress_.get_oldest_index())
                                       ? context_.now - prediction.overrun / 2
                                       : due_at)) {
      store_probe_ = {units, worker.id, context_.now};
    }
    if (store_probe_.late_worker_id == worker.id) return true;
  }
  const bool is_worker_slow =
      is_fetched && (!context_.timing.has_normal_speed(worker) ||
                     prediction.remaining_time >= 2 * context_.timing.get_read_time());
  if ((loads_store && !is_worker_slow) ||
      host_queues_.is_slow(progress_.get_split_index(units.begin), read_limit_, context_.now))
    return false;
  if (prediction.is_uncertain || reassignment_token_count_ < 1) return false;
  --reassignment_token_count_;
  return true;
}

// Decoding is no load on a remote store, so the limit on reads neither counts nor times it.
void ReadTracker::finish_fetch(const WorkerState& worker, ReadState& read) {
  if (std::exchange(read.is_fetched, true)) return;
  read.fetched_at = context_.now;
  if (is_sample(worker, read)) {
    read_limit_.add_sample(context_.now - read.started_at, fetch_count_);
    host_queues_.add_sample(progress_.get_split_index(read.units.begin),
                            context_.now - read.started_at, context_.now);
    // The probe wins if no earlier fetch of its units has finished.
    if (store_probe_.units.overlaps(read.units)) {
      store_probe_.units = {};
      if (read.assigned_at >= store_probe_.started_at) store_verified_at_ = store_probe_.started_at;
    }
  }
  // A late fetch is probably the store's fault, and so not part of the worker's read time.
  if (worker.unprepared_units.overlaps(read.units)) {
    read.started_at = std::max(read.started_at, context_.now - read_limit_.get_latency());
  }
  --fetch_count_;
  host_queues_.remove_fetch(progress_.get_split_index(read.units.begin));
}

}  // namespace spotps::coordinator
