#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "protocol/identifiers.h"

namespace spotps::server {

// Admits a server's writes to a file system that it shares with other servers, which would all exit
// if it filled up. Each uses an even part of the measured free space, and its WAL leaves space for
// the checkpoints that release it. A server with its own file system has no limit. Performs no I/O.
class DiskBudget {
 public:
  // The measurement may miss any write that has not finished by now.
  void start_measurement();
  void finish_measurement(uint64_t free_bytes, uint32_t server_count);

  // Sets the size of the next checkpoint of each replica.
  void set_shard_sizes(const std::map<protocol::ShardId, uint64_t>& shard_bytes);

  // If one returns false, the write must wait for the next measurement.
  bool try_start_wal_write(uint64_t byte_count);
  bool try_start_checkpoint(protocol::ShardId shard, uint64_t byte_count);

  void finish_wal_write(uint64_t byte_count) { unfinished_wal_bytes_ -= byte_count; }
  // Ends the shard's checkpoint write, if it has one, whether that is complete or not.
  void finish_checkpoint(protocol::ShardId shard) { checkpoint_growths_.erase(shard); }

  // The shard has a new checkpoint file. Its previous one is kept for overwriting.
  void record_checkpoint_file(protocol::ShardId shard, uint64_t byte_count);
  void remove_checkpoint_file(protocol::ShardId shard) { file_sizes_.erase(shard); }

  // True if writes were refused, and none was in progress, between the last two measurements.
  bool is_exhausted() const { return is_exhausted_; }

 private:
  // Returns by how much a checkpoint of byte_count exceeds the file that it would overwrite.
  uint64_t compute_checkpoint_growth(uint64_t byte_count) const;
  bool try_admit_write(uint64_t required_bytes);

  uint64_t free_bytes_ = UINT64_MAX;  // This server's part.
  uint64_t reserved_bytes_ = 0;       // For a checkpoint of each replica, one after the other.
  uint64_t unfinished_wal_bytes_ = 0;
  std::map<protocol::ShardId, uint64_t> checkpoint_growths_;  // Of the unfinished checkpoints.
  std::map<protocol::ShardId, uint64_t> file_sizes_;
  std::vector<uint64_t> spare_file_sizes_;  // The last is overwritten next.

  // Totals since the start.
  uint64_t admitted_bytes_ = 0;
  uint64_t measured_bytes_ = 0;       // What free_bytes_ includes.
  uint64_t next_measured_bytes_ = 0;  // What the measurement in progress includes.

  bool has_refused_write_ = false;  // Both since the last measurement.
  bool has_written_ = false;
  bool is_exhausted_ = false;
};

}  // namespace spotps::server
