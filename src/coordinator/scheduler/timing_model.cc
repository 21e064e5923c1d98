#include "coordinator/scheduler/timing_model.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMinSampleSpan = 32;
constexpr uint64_t kSamplesPerMaximum = 512;
// Limits the effect of one outlier on a mean and on a deadline.
constexpr int kMaxOutlierRatio = 10;
constexpr base::Duration kMaxOutlierMargin = 200ms;
constexpr double kMinBackupCost = 2;
constexpr double kMaxBackupCost = 32;
constexpr size_t kMaxDeadlineDoublings = 16;
// A longer typical wait means that requests are queueing at the servers.
constexpr base::Duration kMaxUnloadedServerWait = 100ms;

base::Duration double_deadline(base::Duration deadline, size_t doubling_count) {
  return deadline * (1 << std::min(doubling_count, kMaxDeadlineDoublings));
}

uint64_t get_sample_span(size_t worker_count) {
  return std::max<uint64_t>(kMinSampleSpan, worker_count);
}

}  // namespace

void RecentDurations::add_sample(base::Duration sample, uint64_t sample_span) {
  if (sample_count_ % kSamplesPerMaximum == 0) maxima_ = {base::Duration{0}, maxima_[0]};
  maxima_[0] = std::max(maxima_[0], sample);
  if (sample_count_++ > 0) sample = std::min(sample, kMaxOutlierRatio * mean_ + kMaxOutlierMargin);
  mean_ += (sample - mean_) / static_cast<int64_t>(std::min(sample_count_, sample_span));
}

base::Duration RecentDurations::get_deadline(base::Duration base_deadline) const {
  return std::clamp(base::scale_duration(std::ranges::max(maxima_), 1.5), base_deadline,
                    std::max(2 * base_deadline, kMaxOutlierRatio * mean_));
}

void TimingModel::add_compute_time(base::Duration compute_time, size_t worker_count) {
  const uint64_t sample_span = get_sample_span(worker_count);
  compute_times_.add_sample(compute_time, sample_span);
  speculation_budget_ = std::min(speculation_budget_ + options_.speculation_fraction,
                                 static_cast<double>(sample_span));
}

void TimingModel::add_inactive_time(base::Duration inactive_time, size_t worker_count) {
  inactive_times_.add_sample(inactive_time, get_sample_span(worker_count));
}

void TimingModel::add_idle_time(base::Duration idle_time, size_t worker_count) {
  // A worker may start an attempt this much early, to overlap its pull with the previous attempt.
  const base::Duration early_start = std::clamp(options_.grant_lead_time, base::Duration{0},
                                                std::max(base::Duration{0}, idle_time));
  server_waits_.add_sample(std::max(base::Duration{0}, idle_time - early_start),
                           get_sample_span(worker_count));
}

base::Duration TimingModel::get_expected_time(const WorkerState& worker) const {
  const base::Duration worker_time = worker.get_compute_time();
  return worker_time > base::Duration{0} ? worker_time : get_typical_compute_time();
}

bool TimingModel::is_slow(const WorkerState& worker) const {
  return worker.get_compute_time() > get_slow_threshold(get_typical_compute_time());
}

bool TimingModel::is_overdue(const WorkerState& worker, base::Duration compute_time) const {
  const base::Duration usual_time = std::max(worker.get_compute_time(), get_typical_compute_time());
  return !compute_times_.is_empty() && compute_time > get_slow_threshold(usual_time);
}

bool TimingModel::is_nearly_finished(const WorkerState& worker, const AttemptState& attempt,
                                     base::TimePoint now) const {
  const base::Duration compute_time = attempt.get_compute_time(now);
  base::Duration remaining_time = get_expected_time(worker) - compute_time;
  if (attempt.phase != pb::ATTEMPT_COMPUTING) remaining_time += get_typical_server_wait();
  return !compute_times_.is_empty() && remaining_time <= options_.grant_lead_time &&
         !is_overdue(worker, compute_time);
}

bool TimingModel::is_backup_faster(const WorkerState& worker, base::Duration compute_time) const {
  const base::Duration typical_time = get_typical_compute_time();
  const base::Duration remaining_time = worker.get_compute_time() - compute_time;
  return is_slow(worker) &&
         (remaining_time > get_slow_threshold(typical_time) || remaining_time < -typical_time);
}

size_t TimingModel::get_attempt_limit(const WorkerState& worker) const {
  const base::Duration server_wait = std::max(get_typical_server_wait(), kMaxUnloadedServerWait);
  const size_t unloaded_limit = size_t{worker.pipeline_depth} * options_.max_attempts_per_slot;
  return std::max<size_t>(worker.pipeline_depth + 1,
                          unloaded_limit * kMaxUnloadedServerWait / server_wait);
}

base::Duration TimingModel::get_compute_deadline(size_t prior_attempt_count) const {
  return double_deadline(compute_times_.get_deadline(options_.progress_deadline),
                         prior_attempt_count);
}

base::Duration TimingModel::get_inactivity_deadline(size_t prior_attempt_count) const {
  return double_deadline(inactive_times_.get_deadline(options_.progress_deadline),
                         prior_attempt_count);
}

base::Duration TimingModel::get_wait_deadline(size_t prior_attempt_count) const {
  return double_deadline(server_waits_.get_deadline(options_.progress_deadline),
                         prior_attempt_count);
}

base::Duration TimingModel::get_long_wait_threshold() const {
  return std::max(options_.silence_threshold,
                  base::scale_duration(get_typical_server_wait(), options_.slow_ratio));
}

double TimingModel::charge_speculation(base::Duration compute_time) {
  // If the unit is long on every worker, the backup repeats all of it; assume it is halfway.
  const double typical_seconds =
      base::to_seconds(get_slow_threshold(get_typical_compute_time())) / options_.slow_ratio;
  const double cost = std::clamp(2 * base::to_seconds(compute_time) / typical_seconds,
                                 kMinBackupCost, kMaxBackupCost);
  speculation_budget_ -= cost;
  return cost;
}

// Includes the wait for servers: a backup must wait too, and a pipelined worker's compute times
// include the waits of its other attempts.
base::Duration TimingModel::get_slow_threshold(base::Duration usual_time) const {
  return base::scale_duration(usual_time + get_typical_server_wait(), options_.slow_ratio) +
         2 * options_.tick_interval;
}

}  // namespace spotps::coordinator
