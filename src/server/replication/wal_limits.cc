#include "server/replication/wal_limits.h"

#include <algorithm>

namespace spotps::server {

WalLimits compute_wal_limits(const ServerOptions& options, const StorageSizes& sizes) {
  constexpr uint64_t kMinSegmentBytes = uint64_t{1} << 20;
  const uint64_t unfinished_checkpoint_bytes =
      std::min(sizes.row_bytes, options.max_checkpoint_count * sizes.max_shard_bytes);
  const uint64_t reserved_bytes = sizes.row_bytes + unfinished_checkpoint_bytes +
                                  sizes.undecided_wal_bytes + sizes.other_server_bytes;
  // The other half is for the units already granted, and for other users of the file system.
  const uint64_t usable_bytes =
      (sizes.capacity_bytes - std::min(sizes.capacity_bytes, reserved_bytes)) / 2;
  const uint64_t preferred_bytes = 2 * std::max(options.checkpoint_wal_bytes, 2 * sizes.row_bytes);
  const uint64_t max_applied_bytes = std::min(preferred_bytes, usable_bytes);
  const uint64_t working_bytes =
      unfinished_checkpoint_bytes +
      std::min((options.wal_stream_count + 1) * options.wal_segment_bytes,
               sizes.capacity_bytes / 2);
  return {
      .checkpoint_bytes = max_applied_bytes / 2,
      .max_applied_bytes = max_applied_bytes,
      .max_committed_bytes = std::min(preferred_bytes + options.staged_bytes_budget, usable_bytes),
      .segment_bytes =
          std::min(options.wal_segment_bytes, std::max(usable_bytes / 8, kMinSegmentBytes)),
      .max_row_bytes = sizes.capacity_bytes - std::min(sizes.capacity_bytes, working_bytes),
      .is_limited_by_capacity = usable_bytes < preferred_bytes};
}

size_t count_due_checkpoints(std::span<const uint64_t> retained_bytes, size_t replica_count,
                             uint64_t checkpoint_bytes) {
  size_t due_count = 0;
  for (size_t index = 0; index < retained_bytes.size(); ++index) {
    const size_t predecessor_count = index - due_count;
    const uint64_t spacing_bytes = checkpoint_bytes / 2 / replica_count;
    const uint64_t max_bytes =
        checkpoint_bytes + (replica_count - 1 - predecessor_count) * spacing_bytes;
    if (retained_bytes[index] > max_bytes) ++due_count;
  }
  return due_count;
}

}  // namespace spotps::server
