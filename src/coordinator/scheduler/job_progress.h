#pragma once

#include <vector>

#include "coordinator/scheduler/worker_state.h"
#include "protocol/job_state.h"

namespace spotps::coordinator {

// A job's units, which of them have a winner, and the limits that follow from those.
class JobProgress {
 public:
  explicit JobProgress(const protocol::JobState& state);

  // Returns whether min_clock has changed.
  bool apply_durable_state(const protocol::JobState& state);

  void record_winner(UnitRange units);
  bool is_loading() const;
  bool is_complete() const;
  bool requires_preparation() const;
  UnitIndex get_end_index() const;
  UnitIndex get_training_end_index() const;

  // Returns the first unit without a winner, or the end of the job.
  UnitIndex get_oldest_index() const;

  // Returns the first unit that cannot start before that of oldest_index is committed.
  UnitIndex get_clock_window_end(UnitIndex oldest_index) const;

  // Returns the limit once the units before index are committed.
  uint64_t get_in_flight_limit(UnitIndex index) const;

  uint64_t get_in_flight_limit() const;

  // Returns the most units that the rest of the job can have in flight. Once only validation units
  // remain, those count.
  uint64_t get_peak_in_flight_limit() const;

  UnitRange get_clock_units(protocol::Clock clock) const;
  uint32_t count_committed_units(protocol::Clock clock) const;

  // Returns 0 if no split is listed.
  int64_t get_mean_split_length() const;

  // Returns the number of listed splits if the unit is in none.
  size_t get_split_index(UnitIndex index) const;

  // Returns nullopt if the unit is in no listed split.
  std::optional<UnitIndex> find_split_end(UnitIndex index) const;

  const pb::SchedulingSpec& get_spec() const { return spec_; }
  const protocol::UnitNumbering& get_numbering() const { return numbering_; }
  protocol::Clock get_clock_count() const { return clock_count_; }
  protocol::Clock get_training_clock_count() const { return training_clock_count_; }
  uint32_t get_staleness_bound() const { return staleness_bound_; }
  const std::vector<UnitIndex>& get_split_ends() const { return split_ends_; }
  bool has_dense_windows() const { return has_dense_windows_; }
  base::Duration get_emulated_time() const { return emulated_time_; }
  protocol::Clock get_min_clock() const { return min_clock_; }
  uint64_t get_committed_unit_count() const { return committed_unit_count_; }
  const protocol::RangeSet& get_uncommitted_units() const { return uncommitted_units_; }

 private:
  pb::SchedulingSpec spec_;
  bool has_dense_windows_;
  protocol::UnitNumbering numbering_;
  protocol::Clock clock_count_;
  protocol::Clock training_clock_count_;
  uint32_t staleness_bound_;  // 0 under POLICY_BARRIER.
  std::vector<UnitIndex> split_ends_;
  base::Duration emulated_time_;
  // These two are durable.
  protocol::Clock min_clock_;
  uint64_t committed_unit_count_;
  protocol::RangeSet uncommitted_units_;  // Without a winner, durable or not.
};

}  // namespace spotps::coordinator
