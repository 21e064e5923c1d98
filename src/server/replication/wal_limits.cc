#include "server/replication/wal_limits.h"

#include <algorithm>
#include <cmath>

#include "base/saturating.h"

namespace spotps::server {
namespace {

constexpr uint64_t kMinSegmentBytes = uint64_t{1} << 20;
// Both scale ServerOptions::checkpoint_wal_bytes. See journal/incremental-checkpoints.md.
constexpr uint64_t kMinReplayDivisor = 4;
constexpr uint64_t kMaxReplayMultiple = 16;
// For the WAL of a whole cycle. See journal/replay-time.md.
constexpr double kMaxReplaySeconds = 10;
// A restart of etcd copies its directory, which has up to 2 GiB, and then fills a new one.
constexpr uint64_t kMaxHeadroomBytes = uint64_t{4} << 30;

// Returns how much of available_bytes stays free for a coordinator on the same disk: half of what
// the WAL does not need to keep the checkpoints' writes below its own.
uint64_t compute_headroom_bytes(uint64_t available_bytes, uint64_t row_bytes) {
  return std::min(kMaxHeadroomBytes,
                  base::subtract_saturating(available_bytes, row_bytes + row_bytes / 8) / 2);
}

// Returns the size of the WAL from which checkpoints of cost_bytes are worthwhile. They add at most
// an eighth to the WAL's writes while its replay is short, then a quarter, unless the replay
// would take too long, and never more than it.
uint64_t compute_preferred_bytes(const ServerOptions& options, uint64_t cost_bytes,
                                 double replay_bytes_per_second = INFINITY) {
  const uint64_t unit_bytes = options.checkpoint_wal_bytes;
  // A cycle has 1.5 times the result.
  const auto max_replay_bytes =
      static_cast<uint64_t>(std::min(static_cast<double>(kMaxReplayMultiple * unit_bytes),
                                     replay_bytes_per_second * kMaxReplaySeconds / 1.5));
  return std::max({unit_bytes / kMinReplayDivisor, std::min(8 * cost_bytes, unit_bytes),
                   std::min(4 * cost_bytes, max_replay_bytes), cost_bytes});
}

}  // namespace

WalLimits compute_wal_limits(const ServerOptions& options, const StorageSizes& sizes) {
  // Unfinished checkpoints get up to a twentieth of the disk, or the size of one.
  const auto checkpoint_count = static_cast<uint32_t>(
      std::clamp<uint64_t>(sizes.capacity_bytes / 20 / std::max<uint64_t>(sizes.max_shard_bytes, 1),
                           1, options.max_checkpoint_count));
  const uint64_t unfinished_checkpoint_bytes =
      std::min(sizes.row_bytes, checkpoint_count * sizes.max_shard_bytes);
  const uint64_t available_bytes = base::subtract_saturating(
      sizes.capacity_bytes,
      sizes.row_bytes + unfinished_checkpoint_bytes + sizes.other_server_bytes);
  // For the WAL and the garbage.
  const uint64_t room_bytes =
      available_bytes - compute_headroom_bytes(available_bytes, sizes.row_bytes);
  const uint64_t wal_bytes = base::subtract_saturating(room_bytes, sizes.garbage_bytes);
  const uint64_t decided_bytes = base::subtract_saturating(wal_bytes, sizes.undecided_wal_bytes);
  const uint64_t segment_bytes =
      std::min(options.wal_segment_bytes, std::max(decided_bytes / 64, kMinSegmentBytes));
  // The rest is for the open segments, and for other users of the file system.
  const uint64_t usable_bytes =
      decided_bytes -
      std::min(decided_bytes / 4, decided_bytes / 64 + options.wal_stream_count * segment_bytes);
  // It ignores the replay's rate, so that a bound on time stops no grant.
  const uint64_t preferred_bytes =
      2 * std::max(options.checkpoint_wal_bytes, compute_preferred_bytes(options, sizes.row_bytes));
  const uint64_t max_applied_bytes = std::min(preferred_bytes, usable_bytes);
  // The WAL grows by this much while the oldest replica's checkpoint is written.
  const uint64_t slack_bytes =
      std::min(max_applied_bytes / 4, sizes.max_shard_bytes + 4 * segment_bytes);
  const uint64_t checkpoint_bytes =
      compute_preferred_bytes(options, sizes.checkpoint_cost_bytes, sizes.replay_bytes_per_second);
  const uint64_t cycle_bytes = std::min(checkpoint_bytes / 2 * 3, max_applied_bytes - slack_bytes);
  // All rows may be rewritten whenever the WAL fills, so a smaller one would collapse the rate.
  const uint64_t min_wal_bytes =
      std::clamp((options.wal_stream_count + 1) * options.wal_segment_bytes,
                 sizes.capacity_bytes / 4, sizes.capacity_bytes / 2);
  return {
      // A cycle that the disk has shortened needs more time for its checkpoints.
      .checkpoint_bytes =
          std::max(cycle_bytes / 2, base::subtract_saturating(cycle_bytes, checkpoint_bytes / 2)),
      .cycle_bytes = cycle_bytes,
      .max_applied_bytes = max_applied_bytes,
      .max_recycled_bytes = max_applied_bytes - slack_bytes,
      .max_committed_bytes = std::min(preferred_bytes + options.staged_bytes_budget, usable_bytes),
      .usable_bytes = usable_bytes,
      .segment_bytes = segment_bytes,
      .max_undecided_bytes = base::subtract_saturating(available_bytes, sizes.garbage_bytes) / 2,
      .max_row_bytes = base::subtract_saturating(sizes.capacity_bytes,
                                                 unfinished_checkpoint_bytes + min_wal_bytes),
      .unfinished_checkpoint_bytes = unfinished_checkpoint_bytes,
      .max_checkpoint_count = checkpoint_count,
      .max_garbage_fraction = std::min(1.0, static_cast<double>(room_bytes) /
                                                static_cast<double>(sizes.row_bytes + 1)) /
                              2,
      .is_limited_by_capacity =
          usable_bytes < 2 * std::max(options.checkpoint_wal_bytes, 2 * sizes.row_bytes)};
}

size_t count_due_checkpoints(std::span<const uint64_t> retained_bytes, size_t replica_count,
                             uint64_t checkpoint_bytes, uint64_t cycle_bytes) {
  size_t due_count = 0;
  for (size_t index = 0; index < retained_bytes.size(); ++index) {
    const size_t predecessor_count = index - due_count;
    const uint64_t spacing_bytes = (cycle_bytes - checkpoint_bytes) / replica_count;
    const uint64_t max_bytes =
        checkpoint_bytes + (replica_count - 1 - predecessor_count) * spacing_bytes;
    if (retained_bytes[index] > max_bytes) ++due_count;
  }
  return due_count;
}

}  // namespace spotps::server
