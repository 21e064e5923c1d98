#include "server/replication/wal_limits.h"

#include <algorithm>

#include "base/saturating.h"

namespace spotps::server {

WalLimits compute_wal_limits(const ServerOptions& options, const StorageSizes& sizes) {
  constexpr uint64_t kMinSegmentBytes = uint64_t{1} << 20;
  // Unfinished checkpoints get up to an eighth of the disk, or the size of one.
  const auto checkpoint_count = static_cast<uint32_t>(
      std::clamp<uint64_t>(sizes.capacity_bytes / 8 / std::max<uint64_t>(sizes.max_shard_bytes, 1),
                           1, options.max_checkpoint_count));
  const uint64_t unfinished_checkpoint_bytes =
      std::min(sizes.row_bytes, checkpoint_count * sizes.max_shard_bytes);
  const uint64_t wal_bytes = base::subtract_saturating(
      sizes.capacity_bytes,
      sizes.row_bytes + unfinished_checkpoint_bytes + sizes.other_server_bytes);
  // The rest is for the open segments, and for other users of the file system.
  const uint64_t usable_bytes =
      base::subtract_saturating(wal_bytes, sizes.undecided_wal_bytes) / 4 * 3;
  const uint64_t preferred_bytes = 2 * std::max(options.checkpoint_wal_bytes, 2 * sizes.row_bytes);
  const uint64_t max_applied_bytes = std::min(preferred_bytes, usable_bytes);
  // All rows are rewritten whenever the WAL fills, so a smaller one would collapse the rate.
  const uint64_t min_wal_bytes =
      std::clamp((options.wal_stream_count + 1) * options.wal_segment_bytes,
                 sizes.capacity_bytes / 4, sizes.capacity_bytes / 2);
  return {
      .checkpoint_bytes = max_applied_bytes / 2,
      .max_applied_bytes = max_applied_bytes,
      .max_committed_bytes = std::min(preferred_bytes + options.staged_bytes_budget, usable_bytes),
      .segment_bytes =
          std::min(options.wal_segment_bytes, std::max(usable_bytes / 16, kMinSegmentBytes)),
      .max_undecided_bytes = wal_bytes / 2,
      .max_row_bytes = base::subtract_saturating(sizes.capacity_bytes,
                                                 unfinished_checkpoint_bytes + min_wal_bytes),
      .max_checkpoint_count = checkpoint_count,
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
