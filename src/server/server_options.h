#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "base/file_system.h"
#include "net/connection_limits.h"
#include "protocol/identifiers.h"
#include "rpc/timing.h"
#include "server/upload_directory.h"

namespace spotps::server {

class RetainedLog;

// A pull that has waited this long is answered NOT_READY, and a deferred request is dropped.
constexpr base::Duration kRequestTimeout = 3 * rpc::kReassignmentDeadline;

// Runs a task later. Thread-safe.
using TaskRunner = std::function<void(base::Task)>;

// The threads that read and update rows.
struct ComputePool {
  // Returns how many threads should share slice_count slices of total_bytes.
  size_t count_threads(uint64_t total_bytes, uint64_t slice_count) const {
    return std::max<size_t>(
        std::min<uint64_t>({total_bytes / bytes_per_thread, slice_count, thread_count}), 1);
  }

  // Its tasks never block, and run concurrently, in any order. If unset, the event loop runs them.
  TaskRunner submit_task;
  uint32_t thread_count = 1;
  uint64_t bytes_per_thread = uint64_t{48} << 10;
};

struct ServerOptions {
  std::string name;     // Identifies the server across restarts.
  std::string address;  // Where workers and other servers connect.
  std::string machine;  // A shard's replicas are on different machines.
  std::string zone;     // They are also in different zones where possible. Empty for none.
  std::vector<std::string> coordinator_addresses;
  std::string data_directory;
  uint64_t file_system_id = 0;  // Equal for servers that share free space; 0 if unknown.
  // If set, the server records name in data_directory once a job has confirmed it (server_name.h).
  bool must_record_name = false;
  // If set, the server takes another name if its own is in use and no job needs its files.
  bool has_default_name = false;
  std::vector<uint64_t> stored_job_ids;  // The jobs that have files at its start.

  uint32_t descriptor_limit = net::read_connection_limits().descriptor_count;
  // Returns how many more bytes the process may use. It is called on a background thread. With
  // trims_heap, it first returns the heap's free pages to the system.
  std::function<uint64_t(bool trims_heap)> measure_free_memory = [](bool) { return INT64_MAX / 2; };

  // A replica is checkpointed when its checkpoint is this many batches or this much time behind, or
  // when it retains enough of the WAL: see compute_wal_limits.
  uint64_t checkpoint_batch_count = 100'000;
  base::Duration checkpoint_interval = std::chrono::minutes(10);
  uint64_t checkpoint_wal_bytes = uint64_t{512} << 20;
  // Every replica is also checkpointed after each such size of log batches.
  uint64_t checkpoint_log_bytes = uint64_t{64} << 20;

  uint64_t wal_segment_bytes = uint64_t{32} << 20;
  // The WAL writes to up to wal_stream_count segments at once. While a write is in flight, another
  // starts only if wal_backlog_bytes are waiting.
  uint32_t wal_stream_count = 3;
  uint64_t wal_backlog_bytes = uint64_t{2} << 20;
  // No write is admitted into this much of the free disk space.
  uint64_t disk_margin_bytes = uint64_t{1} << 20;
  // The server reports overload while unapplied slices exceed this size.
  uint64_t staged_bytes_budget = uint64_t{2} << 30;
  // Pulled keys up to this total size are kept for the stages of their attempts.
  uint64_t retained_pull_bytes = uint64_t{256} << 20;
  // The size of a shard copy chunk and of a checkpoint block; at least one row is included.
  uint64_t scan_chunk_bytes = uint64_t{1} << 20;
  // Shard copies that one server installs at once.
  uint32_t max_transfer_count = 4;
  // Checkpoints that one server writes or loads at once.
  uint32_t max_checkpoint_count = 4;
  // Row tables consist of pages of this size: a power of two in [1 KiB, 2 MiB].
  uint64_t table_segment_bytes = uint64_t{256} << 10;
  // A replica that no pull reads defers slices up to this total size, and applies them together.
  uint64_t apply_quantum_bytes = uint64_t{1} << 20;
  // An attempt's first large pull waits until this fraction of the attempts in flight can share a
  // sweep, or until max_pull_group_interval after the previous group's start.
  double pull_group_fraction = 0.125;
  base::Duration max_pull_group_interval = std::chrono::milliseconds(20);
  ComputePool compute_pool = ComputePool();
  // Like Executor::post, which is the default, but may run the task before it returns.
  TaskRunner dispatch_task;

  // Called with false before a job's recovery and before its memory is freed, and with true in
  // between.
  std::function<void(bool)> set_heap_retention = [](bool) {};
  // Replaces any files that an earlier release left in a job's directory, for the shards that this
  // server holds. It is called on a background thread before anything else opens the directory, and
  // returns kAborted if the files conflict with the log. Without it, the server refuses such files.
  std::function<Status(base::FileSystem&, const std::string& job_directory, const RetainedLog&,
                       std::span<const protocol::ShardId>)>
      convert_job_files;
  // Without it, the server uploads no shards.
  std::function<decltype(server::open_upload_directory)> open_upload_directory;

  // Called on a background thread after a job's rows have been freed.
  std::function<void()> release_free_memory = [] {};
  // Once it returns true, the server asks to be drained.
  std::function<bool()> has_revocation_notice = [] { return false; };
  // Counts the bytes to and from all peers but coordinators, those of incomplete frames too.
  std::function<uint64_t()> count_transferred_bytes = [] { return 0; };
  std::function<double()> measure_cpu_seconds = [] { return 0.0; };
  // Returns the CPU time of the calling thread. Thread-safe.
  std::function<double()> measure_thread_seconds = [] { return 0.0; };
  // The integral of the CPU utilization over time; see base::CpuLoadMeter.
  std::function<double()> measure_busy_seconds = [] { return 0.0; };
};

}  // namespace spotps::server
