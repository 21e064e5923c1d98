#pragma once

#include "client/update_batch.h"
#include "protocol/log.pb.h"
#include "simulation/promise_checker.h"

namespace spotps::simulation {

// A complete snapshot, as the operator has read it.
struct SimulatedSnapshot {
  pb::JobSpec spec;
  pb::SnapshotPoint point;
  Model rows;
  CommitHistory history;
};

// Returns the job that continues snapshot, with shard_count shards.
pb::JobSpec make_restored_spec(const SimulatedSnapshot& snapshot, uint64_t job_id,
                               uint32_t shard_count);

// Adds the rows of one of a restored job's load units to batch.
void add_restored_rows(const SimulatedSnapshot& snapshot, uint32_t partition,
                       client::UpdateBatch& batch);

}  // namespace spotps::simulation
