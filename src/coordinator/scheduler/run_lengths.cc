#include "coordinator/scheduler/run_lengths.h"

#include <cmath>

namespace spotps::coordinator {
namespace {

// With fewer runs in flight, servers are idle while workers compute.
constexpr double kMinRunCount = 8;
// A run that is this much shorter than the longest takes hardly less time than a longer one.
constexpr double kMaxLengthRatio = 16;
// The runs of a job that prefetches its pulls hide each other's exchanges, so only their fixed
// bytes limit how short they are.
constexpr double kMaxPrefetchedLengthRatio = 4;
// In such a job, a large fleet has fewer runs that wait for servers than workers. Its runs are then
// longer, and cost the servers less. A small fleet would lose its overlap, and does not load them.
// See journal/deep-night-speed.md.
constexpr double kMinWaitingRunCount = 8;
constexpr double kWaitingRunsPerWorker = 1.0 / 3;
// Below this compute time, a run's fixed costs outweigh what more workers in parallel gain.
constexpr base::Duration kMinRunTime = std::chrono::milliseconds(80);
// The least compute time for which part of a split is worth a read of its own.
constexpr base::Duration kMinPartTime = std::chrono::seconds(2);
constexpr int kMinComputeToReadRatio = 3;
// The clock window holds this many parts for each worker, so that a slow one does not block it.
constexpr double kPartsPerWorker = 3;

double count_units_within(base::Duration time, base::Duration unit_time) {
  return unit_time == base::Duration{0} ? INFINITY
                                        : base::to_seconds(time) / base::to_seconds(unit_time);
}

}  // namespace

double RunLengths::get_min_run_length(double open_count, base::Duration unit_time,
                                      uint32_t max_length) const {
  const base::Duration time = std::min(std::max(context_.timing.get_exchange_time(), kMinRunTime),
                                       context_.options.run_time);
  double length = std::min(count_units_within(time, unit_time),
                           std::max(open_count / kMinRunCount, max_length / kMaxLengthRatio));
  if (progress_.get_spec().max_pipeline_depth() > 0)
    length = std::min(length, max_length / kMaxPrefetchedLengthRatio);
  return std::clamp<double>(std::floor(length), 1, max_length);
}

int64_t RunLengths::choose_run_length(const WorkerState& worker, UnitIndex index) const {
  // Without an assignment, a new or failing worker can be tried on single units at no cost.
  const bool is_untried = worker.get_compute_time() == base::Duration{0} || worker.failures;
  if (worker.max_run_length == 1 || index < 0 ||
      (is_untried && !progress_.get_spec().prepares_runs()))
    return 1;
  // An assigned run starts later, when the clock window has moved on.
  const int64_t clock_window_size =
      progress_.get_clock_window_end(
          progress_.get_spec().prepares_runs() ? index : progress_.get_oldest_index()) -
      index;
  const double open_count = std::min(static_cast<double>(progress_.get_spec().prepares_runs()
                                                             ? progress_.get_in_flight_limit(index)
                                                             : progress_.get_in_flight_limit()),
                                     static_cast<double>(clock_window_size));
  // Besides those that compute, one attempt of each worker is pushing.
  auto waiting_run_count = static_cast<double>(fleet_.get_trainer_count());
  if (progress_.get_spec().max_pipeline_depth() > 0) {
    waiting_run_count = std::min(waiting_run_count,
                                 kMinWaitingRunCount + kWaitingRunsPerWorker * waiting_run_count);
  }
  const double share =
      std::min(context_.timing.get_relative_speed(worker) /
                   (static_cast<double>(fleet_.get_slot_count()) + waiting_run_count),
               1.0);
  const base::Duration unit_time = progress_.is_loading()
                                       ? progress_.get_emulated_time()
                                       : context_.timing.get_expected_time(worker);
  // unit_time includes a prefetched run's wait for the worker's other runs.
  const base::Duration max_time =
      context_.options.run_time * (progress_.get_spec().max_pipeline_depth() + 1);
  const double length =
      std::max(std::min(share * open_count, count_units_within(max_time, unit_time)),
               get_min_run_length(open_count, unit_time, worker.max_run_length));
  return static_cast<int64_t>(std::clamp<double>(length, 1, worker.max_run_length));
}

UnitRange RunLengths::choose_run(const WorkerState& worker, UnitRange units) const {
  const RetryState& retry = leases_.get_open_units().get_ranges(kNoWorker).find(units.begin)->value;
  return progress_.get_numbering().get_first_run(
      units, retry.is_retried_singly ? 1 : choose_run_length(worker, units.begin));
}

int64_t RunLengths::choose_part_length(const WorkerState& worker, UnitIndex index) const {
  const double unit_seconds =
      base::to_seconds(context_.timing.get_slot_time(worker)) / worker.pipeline_depth;
  if (unit_seconds == 0 || progress_.is_loading()) return INT32_MAX;
  const double speed = std::min(base::to_seconds(context_.timing.get_typical_compute_time()) /
                                    base::to_seconds(context_.timing.get_slot_time(worker)),
                                1.0);
  const double share = speed / (kPartsPerWorker * fleet_.get_trainer_count());
  const double read_length = base::to_seconds(context_.timing.get_read_time()) / unit_seconds;
  const double length = std::max(
      {share * static_cast<double>(progress_.get_clock_window_end(index) - index),
       base::to_seconds(kMinPartTime) / unit_seconds, kMinComputeToReadRatio * read_length});
  const double max_length = share * (progress_.get_staleness_bound() + 1.0) *
                            static_cast<double>(progress_.get_numbering().get_clock_begin(1));
  return static_cast<int64_t>(
      std::clamp<double>(std::max(std::min(length, max_length), read_length), 1, INT32_MAX));
}

bool RunLengths::is_compute_bound(const WorkerState& worker) const {
  return progress_.get_mean_split_length() * context_.timing.get_typical_compute_time() >
         worker.pipeline_depth * context_.timing.get_read_time();
}

}  // namespace spotps::coordinator
