#pragma once

#include <string>

#include "server/replication/catch_up.h"
#include "server/replication/slice_fetcher.h"
#include "server/replication/storage_manager.h"
#include "server/services/export_service.h"
#include "server/services/pull_service.h"
#include "server/services/shard_copy_service.h"
#include "server/services/stage_service.h"

namespace spotps::server {

// Everything that a server runs once its start is in the job's log.
class HostedJob {
 public:
  // Starts recovering from job_directory. Stages are accepted at once, and pulls replica by
  // replica. Reports have resources once on_first_measurement has been called.
  HostedJob(NodeContext& context, net::Transport& transport, RetainedLog& log,
            protocol::ServerId server_id, const std::string& job_directory,
            std::function<void(Status)> on_log_conflict, base::Task on_first_measurement);

  uint64_t get_job_id() const { return job_id_; }
  ReplicaSet& get_replicas() { return replicas_; }

  // True once all of this server's replicas are synced, and no other server needs its files.
  bool is_name_confirmed() const {
    return !storage_.has_foreign_files() && replicas_.are_all_synced();
  }

  // Frees the waiting stages of earlier shard maps, whose workers are about to send new ones.
  void handle_map_change() { stages_.run_maintenance(); }

  // Handles any message that is not from the coordinator. Requires that the shard map is at least
  // as new as a stage request's.
  void handle_request(Request request);
  void handle_close(net::ConnectionId connection);

  // Runs the periodic work and returns the heartbeat.
  pb::ServerReport run_maintenance(uint32_t disk_server_count);

  // Stops all work. No other call may follow, and on_idle may destroy this object.
  void end(base::Task on_idle);

 private:
  Status dispatch_request(const Request& request);

  NodeContext context_;
  net::Transport& transport_;
  RetainedLog& log_;
  const uint64_t job_id_;
  ReplicaSet replicas_;
  StorageManager storage_;
  CatchUp catch_up_;
  SliceFetcher slice_fetcher_{context_, transport_, replicas_};
  RetainedPulls retained_pulls_;
  PullService pulls_;
  StageService stages_;
  ShardCopyService shard_copies_;
  ExportService exports_;
};

}  // namespace spotps::server
