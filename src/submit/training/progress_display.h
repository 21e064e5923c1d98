#pragma once

#include <string>

#include "base/executor.h"
#include "protocol/status.pb.h"

namespace spotps::submit {

// Returns, for example,
//   " 42% clock 21/50  10.5M examples  4.10M/s  loss 0.4612  8 workers  3.5s left".
std::string format_progress(const pb::JobStatus& status);

// Shows progress on standard error. On a terminal it redraws one line; otherwise it prints lines
// at growing intervals, so that the log of a long job stays short.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ~ProgressDisplay();

  // Cheap when no output is due.
  void show_status(const pb::JobStatus& status);

 private:
  const bool is_terminal_;
  const base::TimePoint start_time_;
  base::TimePoint next_output_time_;
  bool has_logged_zone_warning_ = false;
};

}  // namespace spotps::submit
