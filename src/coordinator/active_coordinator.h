#pragma once

#include <optional>

#include "coordinator/cluster/replica_manager.h"
#include "coordinator/cluster/server_sessions.h"
#include "coordinator/cluster/standby_sessions.h"
#include "coordinator/job/commit_service.h"
#include "coordinator/job/event_log.h"
#include "coordinator/job/job_status.h"
#include "coordinator/job/operator_service.h"
#include "coordinator/job/rate_meter.h"
#include "coordinator/job/validation_dispatcher.h"
#include "coordinator/job/worker_sessions.h"

namespace spotps::coordinator {

// Everything that a coordinator does during its own term. Destroy it together with the
// LogWriter, which holds its tasks.
class ActiveCoordinator {
 public:
  // Requires that the term's first batch is durable.
  ActiveCoordinator(CoordinatorContext& context, LogWriter& log,
                    std::set<uint64_t> searching_server_nonces);

  void handle_message(net::ConnectionId connection, const pb::Message& message);
  void handle_close(net::ConnectionId connection);

  // Call after construction and after each batch.
  void handle_durable_state();
  void tick();

  pb::JobStatus get_status(bool detailed) const;

  // Returns for how long this coordinator has been cut off from most servers or workers that
  // another might reach.
  base::Duration get_isolation_duration() const { return context_.get_time_since(connected_time_); }

  // Returns whether most of this term's workers have stopped reporting, and contact a standby
  // instead.
  bool has_lost_workers_to_standby() const;

  bool is_late_for_standbys() const;

  bool is_submitter_partitioned() const { return standbys_.is_submitter_partitioned(); }
  bool has_standby() const { return standbys_.get_standby_count() > 0; }

  // Returns whether a server or worker still follows this coordinator.
  bool has_reporting_peer() const {
    return workers_.count_reporting_workers() > 0 ||
           !std::ranges::all_of(servers_.get_servers(), &ServerHealth::is_suspected);
  }

  // Sends workers and servers to the next coordinator. No other call may follow.
  void close_sessions();

 private:
  void dispatch_job_message(net::ConnectionId connection, const pb::Message& message);
  void admit_worker(net::ConnectionId connection, const pb::Message& message);
  void dispatch_validation_message(net::ConnectionId connection, const pb::Message& message);
  void manage_replicas();
  pb::JobStatus make_cluster_status() const;
  void update_meters();
  void update_events();
  bool is_isolated() const;

  CoordinatorContext& context_;
  LogWriter& log_;
  ServerSessions servers_;
  WorkerSessions workers_;
  CommitService commits_;
  OperatorService operators_;
  StandbySessions standbys_;
  std::unique_ptr<ReplicaManager> replicas_;  // Replaced for each job.
  RateMeter rate_meter_;
  EventLog events_;
  std::map<bool, ValidationDispatcher> validations_;  // By reads_initial_rows.
  protocol::LogIndex created_index_ = 0;
  base::TimePoint connected_time_;
  size_t connected_worker_count_ = 0;  // At connected_time_.
  size_t max_worker_count_ = 0;
};

}  // namespace spotps::coordinator
