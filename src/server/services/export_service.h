#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "server/replication/replica_set.h"
#include "server/services/request.h"
#include "table/shard_writer.h"

namespace spotps::server {

// Writes the shards of a sealed job or of a snapshot to the job's output, and looks up rows for the
// quality gate.
class ExportService {
 public:
  // A sealed job's uploads to a file system wait until free_disk_space returns true.
  ExportService(NodeContext& context, net::Transport& transport, ReplicaSet& replicas,
                std::function<bool()> free_disk_space);
  ~ExportService();

  Status handle_upload_request(const Request& request);
  Status handle_lookup_request(const Request& request);

  // Their files are discarded in the background. Call it before the job's context ends.
  void abort_all_uploads(const Status& status);

  // Call it periodically.
  void run_maintenance();

 private:
  struct Upload;

  Result<const Replica*> find_replica(const pb::SealedShard& shard, bool requires_seal) const;
  Result<std::unique_ptr<ShardScan>> open_scan(const pb::SealedShard& shard);
  void cancel_upload(uint64_t upload_id);
  Status queue_upload(const pb::UploadRequest& request, Upload& upload);
  // Measures the free memory, and then runs as many queued uploads as it allows.
  void schedule_uploads();
  void run_queued_uploads(uint64_t free_bytes);
  void read_next_chunk(Upload& upload);
  void write_chunk(Upload& upload, const ShardScan::Chunk& chunk);
  void end_upload(Upload& upload, const Status& status);
  void abort_upload(Upload& upload, const Status& status);
  void end_stalled_uploads();
  void end_abandoned_uploads();
  void send_progress(Upload& upload);
  void send_values(const Request& request, const base::Buffer& values);

  NodeContext& context_;
  net::Transport& transport_;
  const ReplicaSet& replicas_;
  SnapshotScans& snapshot_scans_;
  const std::function<bool()> free_disk_space_;
  std::map<uint64_t, std::unique_ptr<Upload>> uploads_;
  std::shared_ptr<const table::ShardWriter::TableSpecs> tables_;  // Uploads may outlive the log.
  bool has_local_export_ = false;
  bool has_disk_space_ = false;  // free_disk_space_ has returned true.
  bool is_measuring_memory_ = false;
  // The last time at which an upload wrote a chunk, or none was unfinished.
  base::TimePoint progress_time_ = context_.now();
};

}  // namespace spotps::server
