#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "base/executor.h"

namespace spotps::client {

struct WorkerSessionOptions {
  std::vector<std::string> coordinators;  // Not empty.
  std::string name;
  std::string zone;  // Empty for none.
  bool is_loader = false;
  uint32_t pipeline_depth = 1;
  uint32_t max_run_length = 1;
  uint32_t core_count = 1;
  // Servers keep the keys of an attempt's first pull with a slice of this size, for its push.
  size_t min_retained_slice_bytes = 512;

  // The session fails after this long without an active coordinator.
  base::Duration coordinator_timeout = std::chrono::minutes(5);
};

}  // namespace spotps::client
