#pragma once

#include <deque>

#include "coordinator/scheduler/scheduler_options.h"
#include "coordinator/scheduler/worker_state.h"

namespace spotps::coordinator {

// The mean and the spread of the recent samples of a duration. Both are zero before the first.
class RecentDurations {
 public:
  // The mean covers about sample_span samples.
  void add_sample(base::Duration sample, uint64_t sample_span);

  bool is_empty() const { return sample_count_ == 0; }
  uint64_t get_count() const { return sample_count_; }
  base::Duration get_mean() const { return mean_; }

  // Returns an excess over the mean that samples are unlikely to reach.
  base::Duration get_spread() const;

 private:
  uint64_t sample_count_ = 0;
  base::Duration mean_{0};
  // Of the current and the previous group of samples.
  std::array<base::Duration, 2> maxima_{};
};

// The median of the recent samples of a duration, or zero before the first.
class RecentMedian {
 public:
  // The median covers the last sample_span samples, and lags by up to an eighth of them.
  void add_sample(base::Duration sample, size_t sample_span);
  base::Duration get_median() const { return median_; }

 private:
  std::deque<base::Duration> samples_;
  size_t new_sample_count_ = 0;
  base::Duration median_{0};
};

// When an attempt or a read will finish.
struct Prediction {
  static constexpr base::Duration kInfinite = base::Duration::max();

  base::Duration remaining_time{0};
  base::Duration overrun{0};  // The time that it has taken beyond the expected.
  // When the attempt started the computation or the wait that delays it.
  base::TimePoint delayed_since;
  // It will finish more than kReassignmentDeadline late, and later than recent attempts did.
  bool misses_deadline = false;
  // It may be hung, and a later backup would start after kReassignmentDeadline.
  bool is_overdue = false;
  // No comparable attempt has finished, so the delay may be the whole fleet's.
  bool is_uncertain = false;
  // Its worker has a slow link, so the units would not be late on other workers.
  bool has_slow_link = false;
};

// What the fleet's recent reads, compute times and waits for servers say about a worker's work.
// Compute times are per unit.
class TimingModel {
 public:
  // emulated_time is the idle time that the job adds to each unit, possibly zero.
  // With prefetches_pulls, a worker pulls for its next attempt while it computes the current one.
  TimingModel(const SchedulerOptions& options, base::Duration emulated_time, bool prefetches_pulls);

  // Discards all samples but those of reads.
  void reset_attempt_times(base::Duration emulated_time);
  // Sets how many samples the estimates span.
  void set_worker_count(size_t worker_count);
  // Call when the attempt has finished computing.
  void record_computation(WorkerState& worker, const AttemptState& attempt);
  // Returns the time for which the attempt waited for servers, or nullopt if the worker has a slow
  // link, whose waits say nothing about the servers.
  std::optional<base::Duration> record_commit(WorkerState& worker, const AttemptState& attempt,
                                              base::TimePoint now);
  // Call when a late attempt is revoked.
  void record_lost_race(WorkerState& worker, const AttemptState& attempt,
                        base::TimePoint now) const;
  // Call when all its units are prepared.
  void record_read(WorkerState& worker, const ReadState& read, base::TimePoint now);
  // Call when its units move to another worker because it is slow.
  void record_moved_read(WorkerState& worker, const ReadState& read, base::TimePoint now) const;
  // Call when some of its units are prepared. This is the estimate until a read has finished.
  void record_partial_read(const ReadState& read, base::TimePoint now);

  base::Duration get_typical_compute_time() const { return compute_times_.get_mean(); }
  base::Duration get_typical_server_wait() const { return server_waits_.get_mean(); }
  base::Duration get_expected_time(const WorkerState& worker) const;

  // Returns the time for which a unit occupies a slot of the worker. That is get_expected_time,
  // unless the worker has a slow link.
  base::Duration get_slot_time(const WorkerState& worker) const;

  // Returns the time that an attempt's pull and push usually take, or zero before the first.
  base::Duration get_exchange_time() const;

  // Returns the time from an assignment of unit_count units until all are prepared, or zero before
  // the first. A short one is assumed to take as long as the usual one.
  base::Duration get_read_time(int64_t unit_count = 1) const;

  // Returns the worker's recent read time over the fleet's, or 1 if that is unknown.
  double get_read_time_ratio(const WorkerState& worker, base::TimePoint now) const;

  // Returns the time from a request for an attempt of unit_count units to its commit.
  base::Duration get_attempt_time(int64_t unit_count) const;

  // Returns the worker's speed over the fleet's mean speed, or 1 if it is not yet measured.
  double get_relative_speed(const WorkerState& worker) const;

  // Returns false if the worker's speed is not yet measured.
  bool has_normal_speed(const WorkerState& worker) const;
  // By its computations or by its link.
  bool is_slow(const WorkerState& worker) const;
  // Returns whether its waits for servers make its attempts much longer than most that commit.
  bool has_slow_link(const WorkerState& worker) const;

  Prediction predict_finish(const WorkerState& worker, const AttemptState& attempt,
                            base::TimePoint now) const;

  // The units of the read have been moved move_count times.
  Prediction predict_finish(const WorkerState& worker, const ReadState& read, uint32_t move_count,
                            base::TimePoint now) const;

  // Returns the time until the next grant is due for the attempt's compute slot, or nullopt if that
  // is unknown.
  std::optional<base::Duration> get_time_to_next_grant(const WorkerState& worker,
                                                       const AttemptState& attempt,
                                                       base::TimePoint now) const;

  // Returns whether attempts wait for servers longer than unloaded ones take, and than they
  // compute.
  bool are_servers_queueing() const;

  // The most attempts that a worker may hold. Falls when servers or its link are slow, because more
  // attempts would only lengthen their queues and make reads staler.
  size_t get_attempt_limit(const WorkerState& worker) const;

 private:
  double get_speed(const WorkerState& worker) const;
  base::Duration measure_server_wait(const AttemptState& attempt, base::TimePoint now) const;
  double get_transfer_ratio(const AttemptState& attempt) const;
  void add_server_wait(WorkerState& worker, const AttemptState& attempt,
                       base::Duration server_wait) const;
  void add_link_delay(const WorkerState& worker, const AttemptState& attempt, base::TimePoint now,
                      Prediction& prediction) const;
  void add_pull_delay(const AttemptState& attempt, base::TimePoint now,
                      Prediction& prediction) const;

  SchedulerOptions options_;
  uint64_t sample_span_;
  double mean_speed_ = 0;  // In units per second.
  const bool prefetches_pulls_;
  double mean_run_length_ = 1;
  // Of the recent computations, those that were overdue although their worker was not slow.
  double overdue_fraction_ = 0;
  double mean_read_length_ = 0;
  base::Duration partial_read_time_{0};
  RecentDurations read_times_;
  base::TimePoint committed_grant_time_;  // The latest of the attempts that have committed.
  RecentDurations pull_times_;
  RecentDurations push_times_;
  RecentDurations compute_times_;
  RecentDurations inactive_times_;
  RecentDurations server_waits_;  // These and those of pulls and pushes omit slow links.
  size_t worker_count_ = 0;
  RecentMedian all_server_waits_;
};

}  // namespace spotps::coordinator
