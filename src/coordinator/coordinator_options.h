#pragma once

#include <string>
#include <vector>

#include "base/executor.h"
#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {

struct LogOptions {
  // The active coordinator writes to the store at least this often, as its sign of life.
  base::Duration heartbeat_interval = std::chrono::milliseconds(200);
  // A store request without a result is repeated after this long, without cancelling it.
  base::Duration repeat_interval = std::chrono::milliseconds(400);
  // The active coordinator resigns when one transaction has no known result for this long, unless
  // the standbys cannot read the store either.
  base::Duration write_timeout = std::chrono::seconds(3);
  // It then resigns after this long, which bounds the replies that wait for the transaction.
  base::Duration outage_timeout = std::chrono::seconds(60);
  // The period at which a standby reads the log.
  base::Duration poll_interval = std::chrono::milliseconds(50);
  // Most of a transaction's cost to etcd and the servers is fixed. So a batch that has only commits
  // waits until it holds group_fraction of the units in flight, or until max_group_interval after
  // the previous transaction's start. See journal/commit-groups.md.
  double group_fraction = 0.25;
  base::Duration max_group_interval = std::chrono::milliseconds(10);
  // A batch is closed by the first record that takes it past this size.
  size_t max_batch_bytes = size_t{128} << 10;
  // The log is truncated when at least this many batches can be removed.
  size_t min_truncated_batch_count = 256;
  // A truncation ends at the first batch that takes its history page past this many units.
  size_t history_page_unit_count = 32768;
  // The store is compacted after this many transactions.
  size_t compaction_write_count = 2000;
};

struct ElectionOptions {
  base::Duration ping_interval = std::chrono::milliseconds(100);
  // A standby takes over when neither a ping nor the store shows a sign of life for this long.
  base::Duration takeover_timeout = std::chrono::milliseconds(1500);
  // The same, while connections to the active coordinator fail.
  base::Duration unreachable_takeover_timeout = std::chrono::milliseconds(700);
  // The active coordinator resigns when it is cut off from most peers for this long.
  base::Duration isolation_timeout = std::chrono::seconds(3);
  // The same, when it has lost most of the workers that it had and a standby hears them. Unlike
  // workers that have yet to join, these cannot be waiting in a queue.
  base::Duration worker_loss_timeout = std::chrono::milliseconds(750);
};

struct PlacementOptions {
  // A server is lost when it sends nothing for this long, or when its port refuses connections.
  base::Duration server_timeout = std::chrono::seconds(2);
  // Accepting a fleet's TLS connections can keep a healthy server busy for seconds. For
  // connection_period after a server or a worker starts, each connection that this causes adds
  // connection_grace to the server's timeouts and to rebalance_delay.
  base::Duration connection_grace = std::chrono::milliseconds(5);
  base::Duration connection_period = std::chrono::seconds(15);
  // The most that this adds to server_timeout while the server has a session, whose heartbeats wait
  // for no handshake of their own.
  base::Duration max_session_grace = std::chrono::seconds(2);
  // After servers of several machines were lost together, which usually means a restart, replicas
  // stay in place until no server has left or returned for this long.
  base::Duration mass_failure_delay = std::chrono::seconds(3);
  // A server receives replicas for balance only after it has been live for this long.
  base::Duration rebalance_delay = std::chrono::seconds(1);
  // The most replicas that one server receives in one round of rebalancing.
  uint32_t max_move_count = 16;
  // A server is evicted when it has failed its workers, or its disk has stalled, for this long.
  base::Duration eviction_timeout = std::chrono::seconds(2);
  // The shortest time between two evictions.
  base::Duration eviction_interval = std::chrono::seconds(10);
  // A server's first eviction lasts this long, and each further one twice as long as the last.
  base::Duration eviction_duration = std::chrono::seconds(30);
  // Grants stop while a synced replica is this many batches behind the log.
  uint64_t max_apply_lag = 2000;
};

struct CoordinatorOptions {
  // This coordinator's address, which is one of coordinator_addresses.
  std::string address;
  // In the same order on every coordinator.
  std::vector<std::string> coordinator_addresses;
  // Precedes every key in the store, so that several clusters can share one etcd.
  std::string key_prefix = "spotps/";

  base::Duration worker_heartbeat_interval = std::chrono::milliseconds(400);
  base::Duration server_heartbeat_interval = std::chrono::milliseconds(200);
  // The period at which counters are logged. A failover loses at most this much of them.
  base::Duration counter_interval = std::chrono::seconds(1);
  // No more is queued for a peer that has not read this much.
  size_t max_queued_bytes = size_t{8} << 20;

  LogOptions log;
  ElectionOptions election;
  PlacementOptions placement;
  SchedulerOptions scheduler;
};

}  // namespace spotps::coordinator
