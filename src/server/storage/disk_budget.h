#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "protocol/identifiers.h"

namespace spotps::server {

// Admits a server's writes against the measured free space, because a failed write stops the
// server. The WAL leaves space for the checkpoints that release it. Servers that share a file
// system each use an even part of its free space. Performs no I/O.
class DiskBudget {
 public:
  // margin_bytes stay free, for the WAL's markers and the file system's metadata.
  explicit DiskBudget(uint64_t margin_bytes) : margin_bytes_(margin_bytes) {}

  // The measurement may miss any write that has not finished by now.
  void start_measurement() { next_measured_bytes_ = written_bytes_; }
  void finish_measurement(uint64_t free_bytes, uint32_t server_count);

  // Sets the size of the next base of each replica. Admitted stages may add growth_bytes.
  void set_shard_sizes(std::map<protocol::ShardId, uint64_t> shard_bytes, uint64_t growth_bytes);

  // If one returns false, the write must wait for the next measurement. The entry may add
  // growth_bytes to the checkpoints.
  bool try_start_wal_write(uint64_t byte_count, uint64_t growth_bytes);
  bool try_start_base(protocol::ShardId shard, uint64_t byte_count);
  // A delta frees nothing, so it must leave the space for the bases. A refusal is no shortage.
  bool try_start_delta(protocol::ShardId shard, uint64_t max_bytes);

  void finish_wal_write(uint64_t byte_count);
  // The shard's unfinished checkpoint has been written up to offset.
  void record_checkpoint_progress(protocol::ShardId shard, uint64_t offset);
  // Ends the shard's checkpoint write, if it has one, whether that is complete or not.
  void finish_checkpoint(protocol::ShardId shard);

  // A base has replaced the shard's files. With keeps_spare, its previous one is kept for
  // overwriting.
  void record_base_file(protocol::ShardId shard, uint64_t byte_count, bool keeps_spare);
  void record_delta_file(protocol::ShardId shard, uint64_t byte_count);
  void remove_checkpoint_files(protocol::ShardId shard);

  // The size of the shard's base and deltas, and of those deltas.
  uint64_t get_file_bytes(protocol::ShardId shard) const;
  uint64_t get_delta_bytes(protocol::ShardId shard) const;

  // True if writes were refused, and none was in progress, between the last two measurements.
  bool is_exhausted() const { return is_exhausted_; }

 private:
  struct CheckpointWrite {
    uint64_t final_bytes = 0;
    uint64_t file_bytes = 0;  // So far.
    bool is_delta = false;
  };

  struct FileSizes {
    uint64_t base_bytes = 0;
    uint64_t delta_bytes = 0;
  };

  // Returns what has been admitted and may be missing from the last measurement.
  uint64_t count_pending_bytes() const;
  uint64_t get_spare_bytes() const;
  // Returns by how much the shard's next base exceeds file_bytes.
  uint64_t count_missing_bytes(protocol::ShardId shard, uint64_t file_bytes) const;
  void update_missing_bytes(protocol::ShardId shard, uint64_t previous_file_bytes);
  void update_checkpoint_bytes();
  bool try_admit_write(uint64_t required_bytes);

  const uint64_t margin_bytes_;
  std::optional<uint64_t> free_bytes_;  // This server's part.
  bool is_shared_ = false;
  std::map<protocol::ShardId, uint64_t> shard_bytes_;
  uint64_t max_shard_bytes_ = 0;
  uint64_t missing_bytes_ = 0;  // The total by which the next bases exceed their shards' files.
  std::map<protocol::ShardId, CheckpointWrite> checkpoint_writes_;
  std::map<protocol::ShardId, FileSizes> file_sizes_;
  std::vector<uint64_t> spare_file_sizes_;  // The last is overwritten next.

  uint64_t unfinished_wal_bytes_ = 0;
  uint64_t unwritten_checkpoint_bytes_ = 0;  // Of checkpoint_writes_.
  uint64_t reserved_bytes_ = 0;  // For a further base of each replica, one after the other.
  uint64_t scratch_bytes_ = 0;   // The part of that for the file that exists twice.
  uint64_t growth_bytes_ = 0;

  // Totals since the start.
  uint64_t written_bytes_ = 0;
  uint64_t measured_bytes_ = 0;       // What free_bytes_ includes.
  uint64_t next_measured_bytes_ = 0;  // What the measurement in progress includes.

  bool has_refused_write_ = false;  // Both since the last measurement.
  bool has_written_ = false;
  bool is_exhausted_ = false;
};

}  // namespace spotps::server
