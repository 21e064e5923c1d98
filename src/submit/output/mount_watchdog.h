#pragma once

#include <thread>

#include "submit/submitter_options.h"

namespace spotps::submit {

// Probes the file system of options.output_directory until its destruction. Warns if a probe
// blocks, and calls options.on_hung_output once one has blocked for options.outage_timeout
// during which base::file_progress_count has not changed.
class MountWatchdog {
 public:
  explicit MountWatchdog(const SubmitterOptions& options);

 private:
  std::jthread read_thread_;
  std::jthread write_thread_;
};

}  // namespace spotps::submit
