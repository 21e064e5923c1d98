#pragma once

#include <deque>
#include <optional>
#include <set>

#include "server/replication/checkpoint_manager.h"
#include "server/replication/recovery_reporter.h"
#include "server/replication/replica_set.h"
#include "server/replication/stage_admission.h"
#include "server/replication/wal_limits.h"
#include "server/storage/write_ahead_log.h"

namespace spotps::server {

// Keeps the job's files in step with the replicas: recovers them at the start, schedules
// checkpoints, releases WAL segments, and removes the files of shards that have verified replicas
// on other servers.
class StorageManager {
 public:
  // on_log_conflict is called, and must stop the node, if a file stems from another log.
  // on_measured is called after each measurement of the disk, which may admit further stages.
  StorageManager(NodeContext& context, ReplicaSet& replicas, const std::string& job_directory,
                 std::function<void(Status)> on_log_conflict, base::Task on_measured);

  WriteAheadLog& get_wal() { return wal_; }
  StageAdmission& get_admission() { return admission_; }

  // Loads the checkpoints, and then applies the WAL as it reads it. If the previous replay was
  // interrupted or the disk is small, checkpoints on the way save its progress.
  void start_recovery();
  // Call it whenever the replicas' sweep backlog may have ended.
  void continue_replay();
  bool is_recovered() const { return is_replaying_ && wal_.is_recovered(); }

  // Starts the work that is due. Call it periodically.
  // disk_server_count servers, this one included, use the file system.
  void run_maintenance(uint32_t disk_server_count);

  // True while the WAL exceeds its limits. Checkpoints and catch-up end that without any grant;
  // undecided slices might need one, and so do not count. Also true while a stage waits.
  bool is_overloaded() const {
    return is_overloaded_ || !admission_.get_awaited_resource().empty();
  }

  // Call it repeatedly before a sealed job's export to a file system, which may be this server's.
  // If the model may not fit there, checkpoints replace the WAL. Returns false until they have, or
  // have ceased to progress.
  bool free_space_for_export();

  // True while it may have files of a shard that this server does not hold.
  bool has_foreign_files() const;

  // The size beyond which staged slices cause overload. It leaves memory for rows that are still to
  // be loaded or copied, which release those slices.
  uint64_t compute_staging_budget(uint64_t staged_bytes) const;

  // Sets report.resources, once the disk and the memory have been measured. Requires
  // staged_bytes, table_bytes, stalled_shards and overloaded.
  void fill_report(pb::ServerReport& report) const;

 private:
  void open_files();
  void advance_recovery();
  void handle_wal_damage();
  // Returns whether the replay must wait for checkpoints.
  bool save_replay_progress();
  void recover_entry(const WalEntry& entry, SegmentNumber segment);
  bool is_recovering(protocol::ShardId shard) const;
  // True if the shard has synced replicas on two machines, whose servers have been running since
  // this one joined the job. The map alone does not show that: this process may have the disk of a
  // stopped server that the map still lists as synced.
  bool has_verified_replicas(protocol::ShardId shard) const;
  // True if the disk is short of space, and another server has a synced replica of the shard. A
  // shard leaves a server only once all its new replicas are synced, so no recovery reads the
  // files that no replica here uses. Those of a damaged checkpoint stay until its replica has
  // copied the rows.
  bool must_free_unused_files(protocol::ShardId shard) const;
  bool is_disk_exhausted() const { return is_recovered() && disk_budget_.is_exhausted(); }
  bool is_memory_exhausted() const;
  bool has_lasting_memory_shortage() const;
  bool is_stage_waiting_for_disk() const;
  bool needs_space() const {
    return is_stage_waiting_for_disk() || disk_budget_.is_exhausted() || export_progress_time_;
  }
  void report_full_disk(pb::ServerReport& report) const;
  void measure_capacity();
  void update_wal_limits(uint64_t undecided_wal_bytes);
  void release_wal_segments();
  void select_wal_due_shards(uint64_t applied_bytes);
  void update_log_due_index();
  void start_operations();
  void handle_finished_operation();
  void start_due_checkpoints();
  void start_queued_checkpoints();
  bool is_checkpoint_due(const Replica& replica) const;
  bool verify_position(protocol::LogPosition position);

  NodeContext& context_;
  ReplicaSet& replicas_;
  const std::string job_directory_;
  const std::function<void(Status)> on_log_conflict_;
  base::Task on_measured_;
  const protocol::LogIndex initial_log_index_ = replicas_.get_log().get_last_index();
  const uint64_t initial_unit_count_ = replicas_.get_log().get_state().get_committed_unit_count();
  DiskBudget disk_budget_{context_.get_options().disk_margin_bytes};
  StageAdmission admission_{context_, replicas_.get_memory(), disk_budget_};
  WriteAheadLog wal_;
  CheckpointManager checkpoints_;

  bool is_replaying_ = false;  // Set once all checkpoints are loaded.
  bool is_recovery_finished_ = false;
  RecoveryReporter recovery_reporter_{context_.now()};
  // The replay's finished rounds of checkpoints, and the replicas that have yet to start theirs.
  uint64_t replay_round_count_ = 0;
  std::set<protocol::ShardId> replay_due_shards_;
  bool is_saving_replay_ = false;
  bool is_replay_waiting_ = false;  // For those checkpoints.
  // The shards that have slices in the recovered WAL and had no replica here, or damaged
  // files, and those segments.
  std::set<protocol::ShardId> foreign_wal_shards_;
  SegmentSet foreign_segments_;
  bool has_found_foreign_files_ = false;  // Those, or checkpoints of such shards.
  base::TimePoint sufficient_memory_time_ = context_.now();
  // After a lasting shortage the capacity excludes an attempt, so that moved replicas stay away.
  bool has_lacked_memory_ = false;

  uint64_t capacity_bytes_ = StorageSizes().capacity_bytes;
  std::optional<uint64_t> free_disk_bytes_;
  base::TimePoint sufficient_space_time_;  // When disk_budget_ was last not exhausted.
  uint64_t file_bytes_ = 0;
  uint32_t disk_server_count_ = 1;
  uint64_t row_bytes_ = 0;
  WalLimits limits_ = compute_wal_limits(context_.get_options(), {});
  std::optional<base::TimePoint> measurement_start_time_;  // Set while one is running.
  // Set once an export needs the WAL's space: the last time at which a checkpoint was progressing.
  std::optional<base::TimePoint> export_progress_time_;
  bool has_logged_low_capacity_ = false;
  bool is_overloaded_ = false;
  bool is_wal_space_exhausted_ = false;  // The disk's size causes that overload.
  // The commit log's size requires checkpoints at or after this index, which was the last one when
  // the log had received log_due_bytes_.
  protocol::LogIndex log_due_index_ = 0;
  uint64_t log_due_bytes_ = 0;
  std::set<protocol::ShardId> wal_due_shards_;  // The WAL's size requires their checkpoints.
  // Their checkpoints were due at the last search, the oldest first, and have not started.
  std::deque<protocol::ShardId> queued_shards_;
};

}  // namespace spotps::server
