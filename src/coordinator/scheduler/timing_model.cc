#include "coordinator/scheduler/timing_model.h"

#include <utility>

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
// If more computations than this finish although they were overdue, a hang looks like a long unit.
constexpr double kMaxOverdueFraction = 0.005;
constexpr double kOverdueSampleSpan = 256;

// Returns whether a computation has used half of the time between its expected end and the last
// moment for a backup. The other half is for a worker to become free.
bool is_overdue(base::Duration compute_time, base::Duration expected_time) {
  constexpr base::Duration kLastBackupTime =
      rpc::kReassignmentDeadline - rpc::kWorkerHeartbeatInterval / 2;
  return expected_time < kLastBackupTime && 2 * compute_time > expected_time + kLastBackupTime;
}

// Returns the overrun that predicts a finish kReassignmentDeadline late, unless recent attempts
// varied by more. It doubles with each further attempt, so a unit that is slow everywhere gets few.
base::Duration get_max_overrun(const RecentDurations& durations, size_t prior_attempt_count) {
  constexpr size_t kMaxDoublingCount = 16;
  return std::max(rpc::kReassignmentDeadline / (1 + kOverrunRatio), durations.get_spread()) *
         (1 << std::min(prior_attempt_count, kMaxDoublingCount));
}

double get_ratio(base::Duration duration, base::Duration typical_duration) {
  return std::min<double>(
      base::to_seconds(duration + 1ms) / base::to_seconds(typical_duration + 1ms),
      kMaxOutlierRatio);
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

void RecentMedian::add_sample(base::Duration sample, size_t sample_span) {
  samples_.push_back(sample);
  while (samples_.size() > sample_span) samples_.pop_front();
  if (8 * ++new_sample_count_ < samples_.size()) return;
  new_sample_count_ = 0;
  std::vector<base::Duration> samples(samples_.begin(), samples_.end());
  const auto middle = samples.begin() + std::ssize(samples) / 2;
  std::ranges::nth_element(samples, middle);
  median_ = *middle;
}

TimingModel::TimingModel(const SchedulerOptions& options, base::Duration emulated_time,
                         bool prefetches_pulls)
    : options_(options), sample_span_(kMinSampleSpan), prefetches_pulls_(prefetches_pulls) {
  reset_attempt_times(emulated_time);
}

void TimingModel::reset_attempt_times(base::Duration emulated_time) {
  mean_speed_ = overdue_fraction_ = 0;
  mean_run_length_ = 1;
  pull_times_ = push_times_ = compute_times_ = inactive_times_ = server_waits_ = {};
  all_server_waits_ = {};
  if (emulated_time == kZero) return;
  compute_times_.add_sample(emulated_time, sample_span_);
  inactive_times_.add_sample(emulated_time, sample_span_);
}

void TimingModel::set_worker_count(size_t worker_count) {
  worker_count_ = worker_count;
  sample_span_ = std::max<uint64_t>(kMinSampleSpan, worker_count);
}

void TimingModel::record_computation(WorkerState& worker, const AttemptState& attempt) {
  const base::Duration unit_time = attempt.reported_compute_time / attempt.units.size();
  // Only a worker's next computation tells a long unit from a worker that has become slow.
  const bool was_overdue = std::exchange(
      worker.was_overdue,
      !compute_times_.is_empty() && is_overdue(attempt.reported_compute_time,
                                               attempt.units.size() * get_expected_time(worker)));
  const bool was_unit_long = was_overdue && unit_time < kSlowRatio * get_typical_compute_time();
  overdue_fraction_ +=
      (static_cast<double>(was_unit_long) - overdue_fraction_) / kOverdueSampleSpan;
  worker.add_compute_time(unit_time);
  compute_times_.add_sample(unit_time, sample_span_);
  if (const double speed = get_speed(worker); speed > 0) {
    mean_speed_ +=
        (speed - mean_speed_) / (mean_speed_ > 0 ? static_cast<double>(sample_span_) : 1);
  }
  mean_run_length_ += (static_cast<double>(attempt.units.size()) - mean_run_length_) /
                      static_cast<double>(sample_span_);
  inactive_times_.add_sample(attempt.max_inactive_time, sample_span_);
}

base::Duration TimingModel::measure_server_wait(const AttemptState& attempt,
                                                base::TimePoint now) const {
  const base::Duration idle_time = now - attempt.started_at - attempt.get_compute_time(now);
  // A worker may start an attempt this much early, to overlap its pull with the previous attempt.
  const base::Duration early_start = std::max(kZero, options_.grant_lead_time);
  return std::max(kZero, idle_time - early_start);
}

// A long run has more bytes, but a short one is not assumed to have fewer.
double TimingModel::get_transfer_ratio(const AttemptState& attempt) const {
  return std::max(static_cast<double>(attempt.units.size()) / mean_run_length_, 1.0);
}

void TimingModel::add_server_wait(WorkerState& worker, const AttemptState& attempt,
                                  base::Duration server_wait) const {
  worker.recent_server_waits[worker.server_wait_count++ % worker.recent_server_waits.size()] =
      base::scale_duration(server_wait, 1 / get_transfer_ratio(attempt));
  worker.had_slow_link = has_slow_link(worker);
}

std::optional<base::Duration> TimingModel::record_commit(WorkerState& worker,
                                                         const AttemptState& attempt,
                                                         base::TimePoint now) {
  const base::Duration server_wait = measure_server_wait(attempt, now);
  committed_grant_time_ = std::max(committed_grant_time_, attempt.granted_at);
  // A change that all workers share moves the median before each has three samples of it.
  all_server_waits_.add_sample(server_wait, 4 * worker_count_);
  add_server_wait(worker, attempt, server_wait);
  if (has_slow_link(worker)) return std::nullopt;
  server_waits_.add_sample(server_wait, sample_span_);
  pull_times_.add_sample(attempt.pull_time, sample_span_);
  if (attempt.phase == pb::ATTEMPT_PUSHING) {
    push_times_.add_sample(now - attempt.blocked_since, sample_span_);
  }
  return server_wait;
}

// A worker that loses every race gives no other sample; assume that it was halfway.
void TimingModel::record_lost_race(WorkerState& worker, const AttemptState& attempt,
                                   base::TimePoint now) const {
  if (attempt.phase != pb::ATTEMPT_QUEUED && !worker.is_silent &&
      (attempt.is_blocked() || has_slow_link(worker)))
    add_server_wait(worker, attempt,
                    2 * (now - attempt.started_at) - attempt.get_compute_time(now));
}

void TimingModel::record_read(WorkerState& worker, const ReadState& read, base::TimePoint now) {
  read_times_.add_sample(now - read.started_at, kMinSampleSpan);
  mean_read_length_ += (static_cast<double>(read.units.size()) - mean_read_length_) /
                       static_cast<double>(std::min(read_times_.get_count(), kMinSampleSpan));
  const double ratio = get_ratio(now - read.started_at, get_read_time(read.units.size()));
  worker.read_time_ratio =
      worker.read_time_ratio == 0 ? ratio : std::lerp(worker.read_time_ratio, ratio, 1.0 / 4);
}

// A worker whose reads all move gives no other sample; assume that it was halfway.
void TimingModel::record_moved_read(WorkerState& worker, const ReadState& read,
                                    base::TimePoint now) const {
  if (read_times_.is_empty()) return;
  worker.read_time_ratio = get_ratio(2 * (now - read.started_at), get_read_time(read.units.size()));
}

void TimingModel::record_partial_read(const ReadState& read, base::TimePoint now) {
  partial_read_time_ = std::max(partial_read_time_, now - read.started_at);
}

double TimingModel::get_read_time_ratio(const WorkerState& worker, base::TimePoint now) const {
  double ratio = worker.read_time_ratio == 0 ? 1 : worker.read_time_ratio;
  if (read_times_.is_empty()) return ratio;
  for (const ReadState& read : worker.reads) {
    ratio = std::max(ratio, get_ratio(now - read.started_at, get_read_time(read.units.size())));
  }
  return ratio;
}

// The end of a pull is not reported, so it is assumed to take as long as a push.
base::Duration TimingModel::get_exchange_time() const {
  return std::max(2 * push_times_.get_mean(), get_typical_server_wait());
}

base::Duration TimingModel::get_read_time(int64_t unit_count) const {
  if (read_times_.is_empty()) return partial_read_time_;
  return base::scale_duration(read_times_.get_mean(),
                              std::max(static_cast<double>(unit_count) / mean_read_length_, 1.0));
}

base::Duration TimingModel::get_expected_time(const WorkerState& worker) const {
  const base::Duration worker_time = worker.get_compute_time();
  return worker_time > kZero ? worker_time : get_typical_compute_time();
}

// get_attempt_limit lets no push of a slow link overlap the next attempt.
base::Duration TimingModel::get_slot_time(const WorkerState& worker) const {
  const base::Duration compute_time = get_expected_time(worker);
  if (!has_slow_link(worker)) return compute_time;
  return compute_time + base::scale_duration(worker.get_server_wait(), 1 / mean_run_length_);
}

double TimingModel::get_speed(const WorkerState& worker) const {
  return worker.get_compute_time() > kZero ? 1 / base::to_seconds(get_slot_time(worker)) : 0;
}

base::Duration TimingModel::get_attempt_time(int64_t unit_count) const {
  return options_.tick_interval + unit_count * get_typical_compute_time() +
         get_typical_server_wait();
}

double TimingModel::get_relative_speed(const WorkerState& worker) const {
  return mean_speed_ > 0 && get_speed(worker) > 0 ? get_speed(worker) / mean_speed_ : 1;
}

bool TimingModel::has_normal_speed(const WorkerState& worker) const {
  return get_speed(worker) > mean_speed_ / kSlowRatio;
}

// Compares whole runs, and ignores differences that are too short to matter.
bool TimingModel::is_slow(const WorkerState& worker) const {
  return base::scale_duration(worker.get_compute_time() / kSlowRatio - get_typical_compute_time(),
                              mean_run_length_) > options_.tick_interval ||
         has_slow_link(worker);
}

bool TimingModel::has_slow_link(const WorkerState& worker) const {
  const base::Duration run_time =
      base::scale_duration(get_typical_compute_time(), mean_run_length_);
  return run_time + worker.get_server_wait() >
         kSlowRatio * (run_time + all_server_waits_.get_median() + options_.tick_interval);
}

Prediction TimingModel::predict_finish(const WorkerState& worker, const AttemptState& attempt,
                                       base::TimePoint now) const {
  const base::Duration expected_time = attempt.units.size() * get_expected_time(worker);
  const base::Duration compute_time = attempt.get_compute_time(now);
  Prediction prediction;
  base::Duration overrun = kZero;
  bool is_silent = worker.is_silent;
  const AttemptState* blocked = attempt.is_blocked() ? &attempt : worker.find_pull();
  // Another attempt's pull explains no delay from before its start.
  if (blocked != nullptr && attempt.phase == pb::ATTEMPT_COMPUTING &&
      compute_time - expected_time - (now - blocked->blocked_since) >
          get_max_overrun({}, attempt.prior_attempt_count)) {
    blocked = nullptr;
  }
  if (is_silent) {
    prediction.delayed_since = worker.reported_at;
  } else if (blocked != nullptr) {
    prediction.delayed_since = blocked->blocked_since;
    prediction.is_uncertain = !blocked->isolated_since;
    // The end of a pull is not reported at once, so only a report shows that it is still waiting.
    overrun = blocked->listed_at - blocked->isolated_since.value_or(blocked->blocked_since) -
              get_typical_server_wait();
    prediction.misses_deadline = overrun + (now - blocked->listed_at) >
                                 get_max_overrun(server_waits_, attempt.prior_attempt_count);
    is_silent = blocked->isolated_since && worker.has_unresponsive_server && overrun > kZero;
  } else {
    prediction.delayed_since =
        attempt.phase == pb::ATTEMPT_QUEUED ? worker.progressed_at : now - compute_time;
    prediction.is_uncertain = compute_times_.is_empty();
    overrun = now - prediction.delayed_since - expected_time;
    prediction.misses_deadline =
        overrun > get_max_overrun(compute_times_, attempt.prior_attempt_count) ||
        worker.is_stalled_between_units(now);
    prediction.is_overdue = attempt.phase == pb::ATTEMPT_COMPUTING &&
                            attempt.prior_attempt_count == 0 && !prediction.is_uncertain &&
                            overdue_fraction_ <= kMaxOverdueFraction &&
                            is_overdue(compute_time, expected_time);
    // Without an expected time, only the deadline can be missed.
    if (prediction.is_uncertain && !prediction.misses_deadline) overrun = kZero;
    is_silent = attempt.inactive_time - inactive_times_.get_mean() >
                get_max_overrun(inactive_times_, attempt.prior_attempt_count);
  }
  const base::Duration planned_time =
      attempt.phase == pb::ATTEMPT_PUSHING ? kZero : std::max(kZero, expected_time - compute_time);
  prediction.overrun = std::max(kZero, overrun);
  prediction.remaining_time =
      is_silent ? Prediction::kInfinite : planned_time + kOverrunRatio * prediction.overrun;
  prediction.misses_deadline |= is_silent;
  add_pull_delay(attempt, now, prediction);
  add_link_delay(worker, attempt, now, prediction);
  return prediction;
}

// The attempt is expected to take as long as its worker's last ones, but only as far as its own
// overrun confirms that. A link that has recovered therefore wins its race.
void TimingModel::add_link_delay(const WorkerState& worker, const AttemptState& attempt,
                                 base::TimePoint now, Prediction& prediction) const {
  prediction.has_slow_link = has_slow_link(worker);
  if (!prediction.has_slow_link || attempt.phase == pb::ATTEMPT_QUEUED ||
      prediction.misses_deadline)
    return;
  const base::Duration wait =
      now - attempt.started_at - attempt.units.size() * get_expected_time(worker);
  const base::Duration own_overrun =
      wait - base::scale_duration(worker.get_server_wait(), get_transfer_ratio(attempt));
  prediction.remaining_time =
      std::min(kOverrunRatio * std::max(kZero, wait - get_typical_server_wait()),
               std::max(-own_overrun, kOverrunRatio * own_overrun));
  prediction.is_uncertain = false;
}

// Waits for pulls add up, although none of them is late. The fleet's longest sum does not extend
// this deadline, because that is the slow link's own.
void TimingModel::add_pull_delay(const AttemptState& attempt, base::TimePoint now,
                                 Prediction& prediction) const {
  const base::Duration usual_time = pull_times_.get_mean();
  const base::Duration overrun = attempt.pull_time - usual_time;
  if (attempt.phase == pb::ATTEMPT_PUSHING || overrun < usual_time ||
      overrun <= get_max_overrun({}, attempt.prior_attempt_count) ||
      (prediction.misses_deadline && !prediction.is_uncertain)) {
    return;
  }
  prediction.overrun += overrun;
  if (prediction.remaining_time != Prediction::kInfinite)
    prediction.remaining_time += kOverrunRatio * overrun;
  prediction.delayed_since = attempt.started_at;
  prediction.misses_deadline = true;
  // The servers are not the cause if a whole attempt has fitted into the overrun.
  prediction.is_uncertain = committed_grant_time_ < now - overrun;
}

Prediction TimingModel::predict_finish(const WorkerState& worker, const ReadState& read,
                                       uint32_t move_count, base::TimePoint now) const {
  const base::Duration elapsed_time = now - read.started_at;
  const base::Duration inactive_time = std::min(worker.reader_inactive_time, elapsed_time);
  if (inactive_time > get_max_overrun({}, move_count)) {
    return {.remaining_time = Prediction::kInfinite,
            .delayed_since = now - inactive_time,
            .misses_deadline = true};
  }
  // Until a read has finished, the deadline applies to the wait for the next ready run. That of a
  // shuffled split is long, but uses the CPU.
  constexpr int kMaxTimePerCpuTime = 8;
  const bool is_uncertain = read_times_.is_empty();
  base::Duration planned_time = is_uncertain
                                    ? read.waiting_since + kMaxTimePerCpuTime * read.cpu_time - now
                                    : get_read_time(read.units.size()) - elapsed_time;
  // Other workers may have a faster link. With one read each at most, they may have none to show
  // it.
  if (is_uncertain && worker.reads.size() == 1 && worker.link_limited_time > kZero)
    planned_time = std::min(planned_time, -std::min(worker.link_limited_time, elapsed_time));
  // A late fetch does not predict a late decoding.
  const base::Duration overrun = std::clamp(-planned_time, kZero, now - read.fetched_at);
  // The spread includes the reads of faulty workers, so it extends the timeout only by half.
  const bool misses_deadline = overrun > std::min(get_max_overrun(read_times_, move_count),
                                                  get_max_overrun({}, move_count) * 3 / 2);
  if (is_uncertain && !misses_deadline) return {.is_uncertain = true};
  return {.remaining_time = std::max(kZero, planned_time) + kOverrunRatio * overrun,
          .overrun = overrun,
          .delayed_since = now,
          .misses_deadline = misses_deadline,
          .is_uncertain = is_uncertain};
}

std::optional<base::Duration> TimingModel::get_time_to_next_grant(const WorkerState& worker,
                                                                  const AttemptState& attempt,
                                                                  base::TimePoint now) const {
  base::Duration remaining_time =
      attempt.units.size() * get_expected_time(worker) - attempt.get_compute_time(now);
  if (compute_times_.is_empty() || -remaining_time > get_attempt_time(attempt.units.size())) {
    return std::nullopt;
  }
  // The times of pulls vary as much as a computation lasts, so a later grant would idle the cores.
  if (prefetches_pulls_) return kZero;
  if (attempt.phase != pb::ATTEMPT_COMPUTING) remaining_time += get_typical_server_wait();
  return std::max(kZero, remaining_time - options_.grant_lead_time);
}

bool TimingModel::are_servers_queueing() const {
  return get_typical_server_wait() >
         std::max(kMaxUnloadedServerWait,
                  base::scale_duration(get_typical_compute_time(), mean_run_length_));
}

size_t TimingModel::get_attempt_limit(const WorkerState& worker) const {
  if (has_slow_link(worker)) return worker.pipeline_depth;
  const base::Duration server_wait = std::max(get_typical_server_wait(), kMaxUnloadedServerWait);
  const size_t unloaded_limit = worker.pipeline_depth * kMaxAttemptsPerSlot;
  return std::max<size_t>(worker.pipeline_depth + 1,
                          unloaded_limit * kMaxUnloadedServerWait / server_wait);
}

}  // namespace spotps::coordinator
