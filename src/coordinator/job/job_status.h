#pragma once

#include <deque>

#include "base/executor.h"
#include "protocol/job_state.h"
#include "protocol/status.pb.h"

namespace spotps::coordinator {

// Returns the fields of the status that the log determines.
pb::JobStatus make_job_status(const protocol::JobState& state);

// Measures throughput and loss over the last few seconds, or the last few units of each worker if
// they take longer. A window starts and ends at a commit, because commits come in bursts.
class RateMeter {
 public:
  // Keeps a few samples for each second, however often it is called.
  void add_sample(const protocol::JobState& state, base::TimePoint now);

  // Sets the recent and sustained rates and recent_loss. Requires that worker_count is set.
  void fill_status(base::TimePoint now, pb::JobStatus& status) const;

 private:
  struct Sample {
    base::TimePoint time;
    uint64_t unit_count = 0;
    uint64_t example_count = 0;
    double loss_sum = 0;
  };

  struct Rates {
    double units_per_second = 0;
    double examples_per_second = 0;
    double loss = 0;
  };

  // If skips_stall, a single gap between commits that far exceeds all others does not count.
  Rates compute_rates(base::Duration min_duration, uint64_t min_unit_count, bool skips_stall,
                      base::TimePoint now) const;

  std::deque<Sample> samples_;  // Each has more units than the previous one.
  base::TimePoint start_time_;  // Of the first sample, which is not taken at a commit.
};

}  // namespace spotps::coordinator
