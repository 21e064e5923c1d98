#pragma once

#include <cstdint>
#include <limits>
#include <span>

#include "server/server_options.h"

namespace spotps::server {

// The inputs of compute_wal_limits.
struct StorageSizes {
  uint64_t row_bytes = 0;  // Of all replicas, packed as in checkpoints.
  uint64_t max_shard_bytes = 0;
  // What checkpoints of all replicas would write, with their share of a merge; at most row_bytes.
  uint64_t checkpoint_cost_bytes = 0;
  // What the checkpoint files take beyond row_bytes, for rows that later deltas have replaced.
  uint64_t garbage_bytes = 0;
  // WAL segments that only undecided slices retain.
  uint64_t undecided_wal_bytes = 0;
  // The job's files plus the free space of their file system.
  uint64_t capacity_bytes = std::numeric_limits<uint64_t>::max();
  // The part of that free space that the WAL leaves to other servers on the file system.
  uint64_t other_server_bytes = 0;
  double replay_bytes_per_second = std::numeric_limits<double>::infinity();
};

struct WalLimits {
  // A replica's checkpoint starts when the segments with its applied slices are between these
  // sizes.
  uint64_t checkpoint_bytes = 0;
  uint64_t cycle_bytes = 0;
  // The server is overloaded when those segments exceed this size.
  uint64_t max_applied_bytes = 0;
  // Spare files fill the WAL up to this size, which leaves the space that a delta reserves.
  uint64_t max_recycled_bytes = 0;
  // It is also overloaded when they and the segments of lagging replicas exceed this size.
  uint64_t max_committed_bytes = 0;
  // What the disk's size alone would allow for both.
  uint64_t usable_bytes = 0;
  // Open segments count towards no limit, so they are smaller on a small disk.
  uint64_t segment_bytes = 0;
  // What the stages of the attempts in flight may take.
  uint64_t max_undecided_bytes = 0;
  // The most that the checkpoints may occupy, so that their successors fit, and a WAL that is
  // large enough to bound how often they are rewritten.
  uint64_t max_row_bytes = 0;
  uint64_t unfinished_checkpoint_bytes = 0;  // What max_row_bytes leaves for those successors.
  uint32_t max_checkpoint_count = 1;         // At once.
  // The limit on garbage_bytes, relative to row_bytes.
  double max_garbage_fraction = 0;
  bool is_limited_by_capacity = false;
};

WalLimits compute_wal_limits(const ServerOptions& options, const StorageSizes& sizes);

// Returns how many of the first replicas should start a checkpoint. retained_bytes descends, and
// has the WAL that each idle replica retains. Simultaneous checkpoints would slow the server, so
// each starts as late as an even spacing between checkpoint_bytes and cycle_bytes allows.
size_t count_due_checkpoints(std::span<const uint64_t> retained_bytes, size_t replica_count,
                             uint64_t checkpoint_bytes, uint64_t cycle_bytes);

}  // namespace spotps::server
