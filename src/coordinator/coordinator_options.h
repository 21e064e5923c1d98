#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "coordinator/scheduler/scheduler.h"
#include "net/connection_limits.h"
#include "rpc/timing.h"

namespace spotps::coordinator {

// A store request without a result is repeated after this long, without cancelling it.
constexpr base::Duration kStoreRepeatInterval = 2 * rpc::kPollInterval;

struct LogOptions {
  // Most of a transaction's cost to etcd and the servers is fixed. So a batch that has only commits
  // waits until it holds group_fraction of the units in flight, or until max_group_interval after
  // the previous transaction's start. See journal/commit-groups.md.
  double group_fraction = 0.25;
  base::Duration max_group_interval = std::chrono::milliseconds(10);
  // A batch is closed by the first record that takes it past this size.
  size_t max_batch_bytes = size_t{128} << 10;
  // The log is truncated when at least this many batches, or max_replay_bytes, can be removed.
  size_t min_truncated_batch_count = 256;
  // A truncation ends at the first batch that takes its history page past this many units.
  size_t history_page_unit_count = 32768;
  // One turn of the event loop replays or parses batches of about this size at most.
  size_t max_replay_bytes = size_t{4} << 20;
  // Grants stop while the batches exceed this size, which must be well above
  // ServerOptions::checkpoint_log_bytes, unless no truncation succeeds for truncation_timeout.
  uint64_t max_retained_bytes = uint64_t{256} << 20;
  base::Duration truncation_timeout = std::chrono::minutes(10);
  // A job pauses when its history and batches exceed this: 3/4 of etcd's default quota.
  uint64_t max_stored_bytes = uint64_t{3} << 29;
  // The store is compacted after this many transactions, and after truncating max_retained_bytes.
  size_t compaction_write_count = 2000;
};

struct PlacementOptions {
  // The most replicas that one server receives in one round of rebalancing.
  uint32_t max_move_count = 16;
  // Grants stop while a synced replica is this many batches behind the log.
  uint64_t max_apply_lag = 2000;
  // The copy of a lost server's replicas waits for its restart: a second for every this many bytes
  // of them, up to max_restart_wait. See journal/restart-in-place.md.
  double restart_wait_bytes_per_second = 8 << 20;
  base::Duration max_restart_wait = rpc::kRecoveryTimeout;
};

struct CoordinatorOptions {
  // This coordinator's address, which is one of coordinator_addresses.
  std::string address;
  // In the same order on every coordinator.
  std::vector<std::string> coordinator_addresses;
  // Precedes every key in the store, so that several clusters can share one etcd.
  std::string key_prefix = "spotps/";

  // The period at which counters are logged. A failover loses at most this much of them.
  base::Duration counter_interval = std::chrono::seconds(1);
  uint32_t descriptor_limit = net::read_connection_limits().descriptor_count;
  std::function<base::Duration()> get_cpu_time = [] {
    return base::Duration();
  };  // Of the process.
  // Returns "" unless this coordinator's disk is full.
  std::function<std::string()> get_disk_error = [] { return ""; };
  // Returns false while the etcd member that this coordinator supervises does not work.
  std::function<bool()> is_member_voting = [] { return true; };
  // Returns why that member cannot start, or "".
  std::function<std::string()> get_member_start_error = [] { return ""; };
  // No more is queued for a peer that has not read this much.
  size_t max_queued_bytes = size_t{8} << 20;

  LogOptions log;
  PlacementOptions placement;
  SchedulerOptions scheduler;
};

}  // namespace spotps::coordinator
