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
  bool is_loader = false;
  uint32_t pipeline_depth = 1;

  // The resolution of every timeout below.
  base::Duration tick_interval = std::chrono::milliseconds(250);
  base::Duration heartbeat_interval = std::chrono::milliseconds(500);
  // A longer gap between ticks is a pause of this process, not silence of its peers.
  base::Duration pause_threshold = std::chrono::seconds(1);

  // The delay before another connection is a quarter of the outage so far, within these limits.
  base::Duration min_reconnect_delay = std::chrono::milliseconds(40);
  base::Duration max_reconnect_delay = std::chrono::seconds(1);
  // When a hello has had no answer for this long, the worker also asks the next coordinator.
  base::Duration hello_timeout = std::chrono::seconds(1);
  // The connection of an unanswered hello is closed after this long.
  base::Duration candidate_timeout = std::chrono::seconds(8);
  // The mean period at which a worker with a session opens its missing connections to the standbys.
  base::Duration standby_connect_interval = std::chrono::seconds(8);
  // After this much silence the worker asks the other coordinators, and keeps its session.
  base::Duration failover_timeout = std::chrono::milliseconds(1500);
  // After this much silence a connection to a server is replaced. The session's coordinator gets no
  // more reports, and is asked on a new connection whether it still has the session.
  base::Duration connection_timeout = std::chrono::seconds(4);
  // The session fails after this long without an active coordinator.
  base::Duration coordinator_timeout = std::chrono::minutes(5);
  // A draining session gives up its pushes after this long without an active coordinator.
  base::Duration drain_timeout = std::chrono::seconds(10);
  // The wait for open attempts after the job has ended.
  base::Duration linger_timeout = std::chrono::seconds(2);

  // The timeouts of pulls and stages double with each retry, up to 8 times.
  base::Duration pull_timeout = std::chrono::seconds(1);
  base::Duration stage_timeout = std::chrono::seconds(4);
  base::Duration commit_timeout = std::chrono::seconds(1);
  // A new server without replicas is connected to after a random delay of up to this long.
  base::Duration max_preconnect_delay = std::chrono::milliseconds(500);
  // Pulls avoid a server for this long after it failed a request.
  base::Duration server_avoidance_time = std::chrono::seconds(3);
  // A server that keeps a request waiting for this long is reported to the coordinator.
  base::Duration unresponsive_threshold = std::chrono::seconds(2);
};

// Returns a randomized delay before the next connection, for an outage of outage_duration so far.
base::Duration compute_reconnect_delay(const WorkerSessionOptions& options,
                                       base::Duration outage_duration, base::Executor& executor);

}  // namespace spotps::client
