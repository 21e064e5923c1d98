#pragma once

#include <algorithm>
#include <chrono>

#include "base/executor.h"

// The intervals from which the timeouts of all processes are derived.

namespace spotps::rpc {

// The work of a failed worker is reassigned within this time.
constexpr base::Duration kReassignmentDeadline = std::chrono::seconds(10);

// Between coordinators, and between a server and the active coordinator.
constexpr base::Duration kHeartbeatInterval = std::chrono::milliseconds(100);

// Between a worker and the active coordinator, which may have thousands of them.
constexpr base::Duration kWorkerHeartbeatInterval = 5 * kHeartbeatInterval;

// The silence after which work is routed around a peer. It allows for a TCP retransmission.
constexpr base::Duration get_suspicion_timeout(base::Duration heartbeat_interval) {
  return heartbeat_interval + 4 * kHeartbeatInterval;
}

// The silence after which a peer with punctual heartbeats has failed.
constexpr base::Duration get_failure_timeout(base::Duration heartbeat_interval) {
  return 5 * (heartbeat_interval + kHeartbeatInterval);
}

// The silence of a server or coordinator that counts as poor service, though not as a failure.
constexpr base::Duration kLateHeartbeatDelay = 3 * kHeartbeatInterval;

// The failure timeout of a server or coordinator.
constexpr base::Duration kNodeTimeout = get_failure_timeout(kHeartbeatInterval);

// The most that late heartbeats or other signs of activity add to a failure timeout.
constexpr base::Duration kMaxTimeoutExtension = kReassignmentDeadline / 2 - kNodeTimeout;

// The wait for a reply after which a request goes to another peer, or the peer is reported.
constexpr base::Duration kReplyTimeout = 2 * kNodeTimeout;

// The time that a process or a cluster gets to start, stop or recover.
constexpr base::Duration kRecoveryTimeout = 6 * kReassignmentDeadline;

// Between checks of a state whose changes no message announces.
constexpr base::Duration kPollInterval = 2 * kHeartbeatInterval;

// The time for which a problem lasts before it is logged, and between such messages.
constexpr base::Duration kWarningInterval = kReassignmentDeadline / 2;

// Returns the delay before the next attempt to reach a peer, with jitter. It grows in proportion to
// the outage so far, up to two heartbeat intervals.
inline base::Duration compute_retry_delay(base::Duration heartbeat_interval,
                                          base::Duration outage_duration,
                                          base::Executor& executor) {
  const double outage_ratio =
      base::to_seconds(outage_duration) / base::to_seconds(2 * kNodeTimeout);
  const base::Duration delay =
      base::scale_duration(heartbeat_interval, std::clamp(outage_ratio, 1.0 / 16, 2.0));
  return delay / 2 + delay * static_cast<int64_t>(executor.generate_random() % 1024) / 1024;
}

}  // namespace spotps::rpc
