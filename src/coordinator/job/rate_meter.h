#pragma once

#include <deque>
#include <optional>

#include "base/executor.h"
#include "protocol/job_state.h"
#include "protocol/status.pb.h"

namespace spotps::coordinator {

// Measures throughput and loss as weighted means over a period. Commits come in bursts, so their
// weights fall smoothly to zero at both ends of the period: the result then does not depend on
// whether a burst lies just inside or just outside. See journal/status-figures.md.
class RateMeter {
 public:
  // Call at every tick. attempt_time is the typical time from a grant to its commit.
  void add_sample(const protocol::JobState& state, base::Duration attempt_time,
                  base::TimePoint now);

  // Sets the recent and sustained rates and recent_loss.
  void fill_status(base::TimePoint now, pb::JobStatus& status) const;

 private:
  struct Work {
    double unit_count = 0;
    double example_count = 0;
    double loss_sum = 0;

    void add_work(const Work& other, double factor);
  };

  struct Sample {
    base::TimePoint time;
    Work work;
  };

  // The time between two samples.
  struct Gap {
    base::TimePoint end_time;
    base::Duration duration{0};
  };

  // Returns the two longest gaps that end after `time`, the longest first.
  std::pair<Gap, Gap> find_longest_gaps(base::TimePoint time) const;

  // Returns the work per second in the period that ends at now, as if skipped_gap had no length.
  Work compute_rates(base::Duration period, Gap skipped_gap, base::TimePoint now) const;

  std::optional<Work> totals_;  // At the last add_sample.
  std::deque<Sample> samples_;
  base::TimePoint start_time_;  // samples_ has all work since then.
  base::Duration attempt_time_{0};
};

}  // namespace spotps::coordinator
