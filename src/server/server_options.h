#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/executor.h"

namespace spotps::server {

struct ServerOptions {
  std::string name;     // Identifies the server across restarts.
  std::string address;  // Where workers and other servers connect.
  std::string machine;  // A shard's two replicas are on different machines.
  std::vector<std::string> coordinator_addresses;
  std::string data_directory;

  base::Duration report_interval = std::chrono::milliseconds(100);
  base::Duration reconnect_delay = std::chrono::milliseconds(20);
  // Silence after which the server tries the next coordinator.
  base::Duration coordinator_timeout = std::chrono::seconds(1);
  // Silence after which a snapshot transfer moves to another holder.
  base::Duration transfer_timeout = std::chrono::seconds(2);
  // Delay between queries to the holders of a shard whose replica is catching up.
  base::Duration transfer_retry_delay = std::chrono::milliseconds(50);
  // A snapshot that no request has read for this long is released.
  base::Duration snapshot_idle_timeout = std::chrono::seconds(10);
  // A pull that has waited this long is answered NOT_READY, and a deferred request is dropped.
  base::Duration request_timeout = std::chrono::seconds(30);

  // A replica is checkpointed when its checkpoint is this many batches or this much time behind, or
  // when the WAL exceeds max(checkpoint_wal_bytes, 2 x the size of the server's rows), or less on a
  // small disk.
  uint64_t checkpoint_batch_count = 50'000;
  base::Duration checkpoint_interval = std::chrono::seconds(60);
  uint64_t checkpoint_wal_bytes = uint64_t{512} << 20;

  uint64_t wal_segment_bytes = uint64_t{32} << 20;
  // The WAL writes to up to wal_stream_count segments at once. While a write is in flight, another
  // starts only if wal_backlog_bytes are waiting.
  uint32_t wal_stream_count = 3;
  uint64_t wal_backlog_bytes = uint64_t{2} << 20;
  // The server reports overload while unapplied slices exceed this size.
  uint64_t staged_bytes_budget = uint64_t{2} << 30;
  // The size of a snapshot chunk and of a checkpoint block; at least one row is included.
  uint64_t snapshot_chunk_bytes = uint64_t{1} << 20;
  // Snapshots that one server installs at once.
  uint32_t max_transfer_count = 4;
  // Checkpoints that one server writes or loads at once.
  uint32_t max_checkpoint_count = 4;
  // Row tables grow by splitting segments of this size: a power of two in [1 KiB, 2 MiB].
  uint64_t table_segment_bytes = uint64_t{256} << 10;
  // Applying yields to pulls after slices of this total size, or sooner if they insert rows.
  uint64_t apply_quantum_bytes = uint64_t{1} << 20;
  // Shards are processed on up to thread_count threads, with one for each bytes_per_thread of
  // slices.
  uint32_t thread_count = 1;
  uint64_t bytes_per_thread = uint64_t{48} << 10;

  // Called on a background thread after a job's rows have been freed.
  std::function<void()> release_free_memory = [] {};
};

}  // namespace spotps::server
