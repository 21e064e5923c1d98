#pragma once

#include <deque>

#include "base/executor.h"
#include "protocol/job_state.h"
#include "protocol/status.pb.h"

namespace spotps::coordinator {

// Returns the fields of the status that the log determines.
pb::JobStatus make_job_status(const protocol::JobState& state);

// Measures throughput and loss over the last few seconds.
class RateMeter {
 public:
  // Keeps a few samples for each second, however often it is called.
  void add_sample(const protocol::JobState& state, base::TimePoint now);

  // Sets examples_per_second, units_per_second and recent_loss.
  void fill_status(const protocol::JobState& state, base::TimePoint now,
                   pb::JobStatus& status) const;

 private:
  struct Sample {
    base::TimePoint time;
    uint64_t unit_count = 0;
    uint64_t example_count = 0;
    double loss_sum = 0;
  };

  std::deque<Sample> samples_;
};

}  // namespace spotps::coordinator
