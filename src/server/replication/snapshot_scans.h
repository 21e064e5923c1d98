#pragma once

#include <map>
#include <memory>

#include "server/replication/memory_budget.h"
#include "server/replication/replica.h"

namespace spotps::server {

// The scans that the job's latest snapshot assigns to this server. Each starts when its replica is
// at exactly the snapshot's log index. The replica then goes on, and its scan keeps a copy of each
// row that changes before it is read.
//
// The snapshot is abandoned once the submitter is silent, or half of the memory that was free at
// its start is used, so that it never makes the training wait.
class SnapshotScans {
 public:
  SnapshotScans(NodeContext& context, const RetainedLog& log, const MemoryBudget& memory,
                protocol::ServerId server_id)
      : context_(context), log_(log), memory_(memory), server_id_(server_id) {}

  // Call it after each batch of the log, before that is applied.
  void follow_log();

  // Returns the index at which the next round of replica must end at the latest.
  protocol::LogIndex get_stop_index(const Replica& replica) const;

  // Call it after a round is queued on the executor of replica.
  void start_scan_if_due(const Replica& replica);

  // Returns whether the snapshot at position is the latest, and is not abandoned. The owner of a
  // scan destroys it once this is false.
  bool is_active(protocol::LogPosition position) const;

  // Postpones the timeout of an active snapshot.
  void renew_snapshot(protocol::LogPosition position);

  // Returns nullptr if the scan has not started yet, or is abandoned or taken.
  std::unique_ptr<ShardScan> take_scan(protocol::ShardId shard, protocol::LogPosition position);

  // Call it periodically.
  void run_maintenance();

 private:
  void end_snapshot();

  NodeContext& context_;
  const RetainedLog& log_;
  const MemoryBudget& memory_;
  const protocol::ServerId server_id_;
  protocol::LogPosition position_;  // Its index is 0 without an active snapshot.
  std::map<protocol::ShardId, std::unique_ptr<ShardScan>> scans_;  // Null until they start.
  base::TimePoint renewal_time_;
  uint64_t min_free_bytes_ = 0;
};

}  // namespace spotps::server
