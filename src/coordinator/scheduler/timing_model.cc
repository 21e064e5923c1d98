#include "coordinator/scheduler/timing_model.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kZero{0};
constexpr uint64_t kMinSampleSpan = 32;
constexpr uint64_t kSamplesPerMaximum = 512;
// Limits the effect of one outlier on a mean and on a spread.
constexpr int kMaxOutlierRatio = 10;
constexpr base::Duration kMaxOutlierMargin = 2 * rpc::kHeartbeatInterval;
// A worker that takes this many times the usual time is slow.
constexpr int kSlowRatio = 2;
// An attempt that has overrun its expected time needs this many times the overrun to finish.
constexpr int kOverrunRatio = 2;
// Attempts that a worker may hold, pushes included, per unit of its pipeline_depth.
constexpr size_t kMaxAttemptsPerSlot = 18;
// A longer typical wait means that requests are queueing at the servers.
constexpr base::Duration kMaxUnloadedServerWait = 100ms;

// Returns the overrun that predicts a finish kReassignmentDeadline late, unless recent attempts
// varied by more. It doubles with each further attempt, so a unit that is slow everywhere gets few.
base::Duration get_max_overrun(const RecentDurations& durations, const AttemptState& attempt) {
  constexpr size_t kMaxDoublingCount = 16;
  return std::max(rpc::kReassignmentDeadline / (1 + kOverrunRatio), durations.get_spread()) *
         (1 << std::min(attempt.prior_attempt_count, kMaxDoublingCount));
}

double get_speed(const WorkerState& worker) {
  const base::Duration unit_time = worker.get_compute_time();
  return unit_time > kZero ? 1 / base::to_seconds(unit_time) : 0;
}

}  // namespace

void RecentDurations::add_sample(base::Duration sample, uint64_t sample_span) {
  if (sample_count_ % kSamplesPerMaximum == 0) maxima_ = {kZero, maxima_[0]};
  maxima_[0] = std::max(maxima_[0], sample);
  if (sample_count_++ > 0) sample = std::min(sample, kMaxOutlierRatio * mean_ + kMaxOutlierMargin);
  mean_ += (sample - mean_) / static_cast<int64_t>(std::min(sample_count_, sample_span));
}

base::Duration RecentDurations::get_spread() const {
  return std::min(base::scale_duration(std::ranges::max(maxima_), 1.5) - mean_,
                  std::max(kMaxOutlierRatio * mean_ - mean_, rpc::kReassignmentDeadline * 3 / 4));
}

TimingModel::TimingModel(const SchedulerOptions& options, base::Duration emulated_time)
    : options_(options), sample_span_(kMinSampleSpan) {
  if (emulated_time == kZero) return;
  compute_times_.add_sample(emulated_time, sample_span_);
  inactive_times_.add_sample(emulated_time, sample_span_);
}

void TimingModel::set_worker_count(size_t worker_count) {
  sample_span_ = std::max<uint64_t>(kMinSampleSpan, worker_count);
}

void TimingModel::record_computation(WorkerState& worker, const AttemptState& attempt) {
  const base::Duration unit_time = attempt.reported_compute_time / attempt.unit_count;
  worker.add_compute_time(unit_time);
  compute_times_.add_sample(unit_time, sample_span_);
  if (const double speed = get_speed(worker); speed > 0) {
    mean_speed_ +=
        (speed - mean_speed_) / (mean_speed_ > 0 ? static_cast<double>(sample_span_) : 1);
  }
  inactive_times_.add_sample(attempt.max_inactive_time, sample_span_);
}

void TimingModel::record_commit(const AttemptState& attempt, base::TimePoint now) {
  const base::Duration idle_time = now - attempt.started_at - attempt.get_compute_time(now);
  // A worker may start an attempt this much early, to overlap its pull with the previous attempt.
  const base::Duration early_start = std::max(kZero, options_.grant_lead_time);
  server_waits_.add_sample(std::max(kZero, idle_time - early_start), sample_span_);
}

base::Duration TimingModel::get_expected_time(const WorkerState& worker) const {
  const base::Duration worker_time = worker.get_compute_time();
  return worker_time > kZero ? worker_time : get_typical_compute_time();
}

base::Duration TimingModel::get_attempt_time(uint32_t unit_count) const {
  return options_.tick_interval + unit_count * get_typical_compute_time() +
         get_typical_server_wait();
}

double TimingModel::get_relative_speed(const WorkerState& worker) const {
  return mean_speed_ > 0 ? get_speed(worker) / mean_speed_ : 0;
}

// A pipelined worker's compute times include the waits of its other attempts.
bool TimingModel::is_slow(const WorkerState& worker) const {
  return worker.get_compute_time() > kSlowRatio * get_attempt_time(1);
}

Prediction TimingModel::predict_finish(const WorkerState& worker, const AttemptState& attempt,
                                       base::TimePoint now) const {
  const base::Duration expected_time = attempt.unit_count * get_expected_time(worker);
  const base::Duration compute_time = attempt.get_compute_time(now);
  Prediction prediction;
  base::Duration overrun = kZero;
  bool is_silent = worker.is_silent;
  if (is_silent) {
    prediction.delayed_since = worker.reported_at;
  } else if (const AttemptState* blocked = attempt.is_blocked() ? &attempt : worker.find_pull()) {
    prediction.delayed_since = blocked->blocked_since;
    prediction.is_uncertain = !blocked->isolated_since;
    // The end of a pull is not reported at once, so only a report shows that it is still waiting.
    overrun = blocked->listed_at - blocked->isolated_since.value_or(blocked->blocked_since) -
              get_typical_server_wait();
    prediction.misses_deadline =
        overrun + (now - blocked->listed_at) > get_max_overrun(server_waits_, attempt);
    is_silent = blocked->isolated_since && worker.has_unresponsive_server && overrun > kZero;
  } else {
    prediction.delayed_since =
        attempt.phase == pb::ATTEMPT_QUEUED ? worker.progressed_at : now - compute_time;
    prediction.is_uncertain = compute_times_.is_empty();
    overrun = now - prediction.delayed_since - expected_time;
    prediction.misses_deadline = overrun > get_max_overrun(compute_times_, attempt);
    // Without an expected time, only the deadline can be missed.
    if (prediction.is_uncertain && !prediction.misses_deadline) overrun = kZero;
    is_silent = attempt.inactive_time - inactive_times_.get_mean() >
                get_max_overrun(inactive_times_, attempt);
  }
  const base::Duration planned_time =
      attempt.phase == pb::ATTEMPT_PUSHING ? kZero : std::max(kZero, expected_time - compute_time);
  prediction.overrun = std::max(kZero, overrun);
  prediction.remaining_time =
      is_silent ? Prediction::kInfinite : planned_time + kOverrunRatio * prediction.overrun;
  prediction.misses_deadline |= is_silent;
  return prediction;
}

std::optional<base::Duration> TimingModel::get_time_to_next_grant(const WorkerState& worker,
                                                                  const AttemptState& attempt,
                                                                  base::TimePoint now) const {
  base::Duration remaining_time =
      attempt.unit_count * get_expected_time(worker) - attempt.get_compute_time(now);
  if (compute_times_.is_empty() || -remaining_time > get_attempt_time(attempt.unit_count)) {
    return std::nullopt;
  }
  if (attempt.phase != pb::ATTEMPT_COMPUTING) remaining_time += get_typical_server_wait();
  return std::max(kZero, remaining_time - options_.grant_lead_time);
}

size_t TimingModel::get_attempt_limit(const WorkerState& worker) const {
  const base::Duration server_wait = std::max(get_typical_server_wait(), kMaxUnloadedServerWait);
  const size_t unloaded_limit = worker.pipeline_depth * kMaxAttemptsPerSlot;
  return std::max<size_t>(worker.pipeline_depth + 1,
                          unloaded_limit * kMaxUnloadedServerWait / server_wait);
}

}  // namespace spotps::coordinator
