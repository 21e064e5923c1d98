#include "client/session_options.h"

#include <algorithm>

namespace spotps::client {

base::Duration compute_reconnect_delay(const WorkerSessionOptions& options,
                                       base::Duration outage_duration, base::Executor& executor) {
  const base::Duration delay =
      std::clamp(outage_duration / 4, options.min_reconnect_delay, options.max_reconnect_delay);
  return delay / 2 + delay * static_cast<int64_t>(executor.generate_random() % 1024) / 1024;
}

}  // namespace spotps::client
