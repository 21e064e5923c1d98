// Scheduler: the limits, and how many units a run or an assignment covers. See journal/splits.md.

#include <cmath>

#include "coordinator/scheduler/scheduler.h"
#include "protocol/in_flight_limit.h"

namespace spotps::coordinator {
namespace {

// With fewer runs in flight, servers are idle while workers compute.
constexpr double kMinRunCount = 8;
// A run that is this much shorter than the longest takes hardly less time than a longer one.
constexpr double kMaxLengthRatio = 16;
// Below this compute time, a run's fixed costs outweigh what more workers in parallel gain.
constexpr base::Duration kMinRunTime = std::chrono::milliseconds(80);
// The least compute time for which part of a split is worth a read of its own.
constexpr base::Duration kMinPartTime = std::chrono::seconds(2);
constexpr int kMinComputeToReadRatio = 3;
// The window holds this many parts for each worker, so that a slow one does not block it.
constexpr double kPartsPerWorker = 3;

double count_units_within(base::Duration time, base::Duration unit_time) {
  return unit_time == base::Duration{0} ? INFINITY
                                        : base::to_seconds(time) / base::to_seconds(unit_time);
}

}  // namespace

// Returns the limit once the units before index are committed.
uint64_t Scheduler::get_in_flight_limit(UnitIndex index) const {
  const UnitIndex training_end = numbering_.get_clock_begin(training_clock_count_);
  if (index < 0 || index >= training_end) return UINT64_MAX;
  return protocol::get_in_flight_limit(spec_, index, training_end);
}

uint64_t Scheduler::get_in_flight_limit() const {
  return is_loading() ? UINT64_MAX
                      : get_in_flight_limit(static_cast<UnitIndex>(committed_unit_count_));
}

// Returns the first unit without a winner, or the end of the job.
protocol::UnitIndex Scheduler::get_oldest_index() const {
  return uncommitted_units_.empty() ? numbering_.get_clock_begin(clock_count_)
                                    : uncommitted_units_.begin()->second.units.begin;
}

// Returns the first unit that cannot start before that of oldest_index is committed.
protocol::UnitIndex Scheduler::get_window_end(UnitIndex oldest_index) const {
  if (oldest_index < 0) return 0;
  const protocol::Clock clock = numbering_.get_unit(oldest_index).clock;
  const bool is_training = clock < training_clock_count_;
  UnitIndex end = numbering_.get_clock_begin(
      std::min(clock + staleness_bound_ + 1, is_training ? training_clock_count_ : clock_count_));
  const auto is_stale = [&](UnitIndex index) {
    return protocol::would_end_stale(spec_, oldest_index, index,
                                     numbering_.get_clock_begin(training_clock_count_));
  };
  if (!is_training || !is_stale(end - 1)) return end;
  for (UnitIndex allowed_index = oldest_index; end - allowed_index > 1;) {
    const UnitIndex middle_index = allowed_index + (end - allowed_index) / 2;
    (is_stale(middle_index) ? end : allowed_index) = middle_index;
  }
  return end;
}

// Returns the length of a run in an unlimited fleet, if open_count units may be in flight.
double Scheduler::get_min_run_length(double open_count, base::Duration unit_time,
                                     uint32_t max_length) const {
  const base::Duration time =
      std::min(std::max(timing_.get_exchange_time(), kMinRunTime), options_.run_time);
  const double length = std::min(count_units_within(time, unit_time),
                                 std::max(open_count / kMinRunCount, max_length / kMaxLengthRatio));
  return std::clamp<double>(std::floor(length), 1, max_length);
}

// Short runs let more workers share the units that may be in flight, and long ones cost the servers
// less. So a run is the worker's share, but grows for as long as it would spend more time on the
// servers than in its computation.
int64_t Scheduler::choose_run_length(const WorkerState& worker, UnitIndex index) const {
  // Without an assignment, a new or failing worker can be tried on single units at no cost.
  const bool is_untried = worker.get_compute_time() == base::Duration{0} || worker.failures;
  if (worker.max_run_length == 1 || index < 0 || (is_untried && !spec_.prepares_runs())) return 1;
  // An assigned run starts later, when the window has moved on.
  const int64_t window_size =
      get_window_end(spec_.prepares_runs() ? index : get_oldest_index()) - index;
  const double open_count =
      std::min(static_cast<double>(spec_.prepares_runs() ? get_in_flight_limit(index)
                                                         : get_in_flight_limit()),
               static_cast<double>(window_size));
  // Besides those that compute, one attempt of each worker is pushing.
  const double share = std::min(
      timing_.get_relative_speed(worker) / static_cast<double>(slot_count_ + trainer_count_), 1.0);
  const base::Duration unit_time =
      is_loading() ? emulated_time_ : timing_.get_expected_time(worker);
  const double length =
      std::max(std::min(share * open_count, count_units_within(options_.run_time, unit_time)),
               get_min_run_length(open_count, unit_time, worker.max_run_length));
  return static_cast<int64_t>(std::clamp<double>(length, 1, worker.max_run_length));
}

// Returns the least length of an assignment that cuts a split: the worker's share of the window,
// unless it would compute that in less time than a read takes. Toward the job's end, parts shrink
// for as long as they are worth a read.
int64_t Scheduler::choose_part_length(const WorkerState& worker, UnitIndex index) const {
  const double unit_seconds =
      base::to_seconds(timing_.get_expected_time(worker)) / worker.pipeline_depth;
  if (unit_seconds == 0 || is_loading()) return INT32_MAX;
  const double speed = std::min(base::to_seconds(timing_.get_typical_compute_time()) /
                                    base::to_seconds(timing_.get_expected_time(worker)),
                                1.0);
  const double share = speed / (kPartsPerWorker * trainer_count_);
  const double read_length = base::to_seconds(timing_.get_read_time()) / unit_seconds;
  const double length = std::max({share * static_cast<double>(get_window_end(index) - index),
                                  base::to_seconds(kMinPartTime) / unit_seconds,
                                  kMinComputeToReadRatio * read_length});
  const double max_length =
      share * (staleness_bound_ + 1.0) * static_cast<double>(numbering_.get_clock_begin(1));
  return static_cast<int64_t>(
      std::clamp<double>(std::max(std::min(length, max_length), read_length), 1, INT32_MAX));
}

// Returns 0 if no split is listed.
int64_t Scheduler::get_mean_split_length() const {
  return split_ends_.empty() ? 0
                             : std::max<int64_t>(split_ends_.back() / std::ssize(split_ends_), 1);
}

// Returns whether the worker takes longer to compute a listed split than to read it.
bool Scheduler::is_compute_bound(const WorkerState& worker) const {
  return get_mean_split_length() * timing_.get_typical_compute_time() >
         worker.pipeline_depth * timing_.get_read_time();
}

// Returns the number of listed splits if the unit is in none.
size_t Scheduler::get_split_index(UnitIndex index) const {
  return std::ranges::upper_bound(split_ends_, index) - split_ends_.begin();
}

// Returns nullopt if the unit is in no listed split.
std::optional<protocol::UnitIndex> Scheduler::find_split_end(UnitIndex index) const {
  const auto end = std::ranges::upper_bound(split_ends_, index);
  return end == split_ends_.end() ? std::nullopt : std::optional(*end);
}

}  // namespace spotps::coordinator
