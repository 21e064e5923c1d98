#pragma once

#include "coordinator/scheduler/scheduler_options.h"
#include "coordinator/scheduler/worker_state.h"

namespace spotps::coordinator {

// The mean and the maximum of the recent samples of a duration. Both are zero before the first.
class RecentDurations {
 public:
  // The mean covers about sample_span samples.
  void add_sample(base::Duration sample, uint64_t sample_span);

  bool is_empty() const { return sample_count_ == 0; }
  base::Duration get_mean() const { return mean_; }

  // Returns a duration that samples are unlikely to exceed, of at least base_deadline.
  base::Duration get_deadline(base::Duration base_deadline) const;

 private:
  uint64_t sample_count_ = 0;
  base::Duration mean_{0};
  // Of the current and the previous group of samples.
  std::array<base::Duration, 2> maxima_{};
};

// What the fleet's recent compute times and waits for servers say about a worker or an attempt, and
// the budget for speculative backups.
class TimingModel {
 public:
  explicit TimingModel(const SchedulerOptions& options) : options_(options) {}

  // worker_count sets how many samples the estimates span.
  void add_compute_time(base::Duration compute_time, size_t worker_count);
  // inactive_time is an attempt's longest WorkerReport::Attempt::inactive_us.
  void add_inactive_time(base::Duration inactive_time, size_t worker_count);
  // idle_time is the part of a committed attempt's life, from its start, that was not compute time.
  void add_idle_time(base::Duration idle_time, size_t worker_count);

  base::Duration get_typical_compute_time() const { return compute_times_.get_mean(); }
  base::Duration get_typical_server_wait() const { return server_waits_.get_mean(); }

  base::Duration get_expected_time(const WorkerState& worker) const;
  bool is_slow(const WorkerState& worker) const;

  // Returns whether compute_time is far beyond what both the worker and the fleet usually take.
  bool is_overdue(const WorkerState& worker, base::Duration compute_time) const;

  // Returns whether an attempt that is not overdue should free its slot within grant_lead_time.
  bool is_nearly_finished(const WorkerState& worker, const AttemptState& attempt,
                          base::TimePoint now) const;

  // Returns whether a backup started now should end before the attempt of a slow worker does.
  bool is_backup_faster(const WorkerState& worker, base::Duration compute_time) const;

  // The most attempts that a worker may hold. Falls when servers are slow to answer, because more
  // attempts would only lengthen their queues and make reads staler.
  size_t get_attempt_limit(const WorkerState& worker) const;

  // The progress deadlines of an attempt that was granted while prior_attempt_count others were
  // live.
  base::Duration get_compute_deadline(size_t prior_attempt_count) const;
  base::Duration get_inactivity_deadline(size_t prior_attempt_count) const;
  base::Duration get_wait_deadline(size_t prior_attempt_count) const;

  // A shorter wait for servers is ordinary.
  base::Duration get_long_wait_threshold() const;

  bool has_speculation_budget() const { return speculation_budget_ > 0; }
  // Returns the amount charged for a backup of an attempt that has computed for compute_time.
  double charge_speculation(base::Duration compute_time);
  void refund_speculation(double amount) { speculation_budget_ += amount; }

 private:
  base::Duration get_slow_threshold(base::Duration usual_time) const;

  SchedulerOptions options_;
  RecentDurations compute_times_;
  RecentDurations inactive_times_;
  RecentDurations server_waits_;
  // In typical units. Starts with enough for the backups that identify a slow worker.
  double speculation_budget_ = 16;
};

}  // namespace spotps::coordinator
