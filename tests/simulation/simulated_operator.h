#pragma once

#include "simulation/promise_checker.h"
#include "simulation/simulated_bucket.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_snapshots.h"

namespace spotps::simulation {

// The submitter's requests, as blocking calls that advance the simulation. Each one retries until
// it succeeds or the simulation's time reaches deadline, and reports the latter as a violation.
class SimulatedOperator final : private net::TransportHandler {
 public:
  SimulatedOperator(Simulator& simulator, SimulatedNetwork& network,
                    std::vector<std::string> coordinator_addresses);

  bool submit_job(const pb::JobSpec& spec);
  // Repeats an ended job's request, as a delayed copy would, and checks that it starts nothing.
  void repeat_submission(const pb::JobSpec& spec);
  // Waits until the job is sealed, and resumes it after each pause. Returns nothing if it has
  // cancelled the job.
  std::optional<pb::JobReply> wait_for_seal();
  // Reads each shard from its replica at replica_index, or from any holder; at random as a snapshot
  // or through the bucket.
  std::optional<Model> export_model(std::optional<int> replica_index);
  std::optional<CommitHistory> read_history();
  bool finish_job();
  bool drain_server(const std::string& name);

  // Returns whether the job may pause for reason without the operator's request.
  bool accepts_pause(const std::string& reason) const;

  SimulatedBucket bucket;
  base::TimePoint deadline;
  // The probabilities that wait_for_seal pauses or cancels the job at each poll.
  double pause_probability = 0;
  double cancel_probability = 0;
  // The same for a snapshot, and for the cancel that precedes the restore of latest_snapshot.
  double snapshot_probability = 0;
  double restore_probability = 0;
  std::function<void(const SimulatedSnapshot&)> on_snapshot;
  std::shared_ptr<const SimulatedSnapshot> latest_snapshot;
  // Set from that cancel until the restored job has been replaced.
  std::shared_ptr<const SimulatedSnapshot> restored_snapshot;
  uint64_t snapshot_count = 0;
  std::set<uint64_t> replaced_job_ids;
  // Unless this is set, a pause that the operator did not request is a violation.
  bool accepts_any_pause = false;
  bool accepts_shortage = false;  // The same, for pauses that name disk space or memory.
  uint64_t pause_count = 0;
  std::set<uint64_t> cancelled_job_ids;  // From the time of the request.
  std::set<uint64_t> ended_job_ids;      // From the time of the reply.

 private:
  struct Reply {
    pb::Message message;
    base::Buffer payload;
  };

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override;
  void handle_close(net::ConnectionId connection, const Status& reason) override;

  std::optional<Reply> call_once(const std::string& address, pb::Message request,
                                 const base::Buffer& payload = {});
  std::optional<pb::Message> call_coordinator(const pb::Message& request);
  std::optional<pb::JobReply> get_job();
  bool control_job(pb::ControlRequest::Action action, protocol::LogIndex log_index = 0);
  void take_snapshot(const pb::JobReply& previous_job);
  // With is_of_snapshot, job has the position of a snapshot in place of the seal's.
  std::optional<Model> read_shard(const pb::JobReply& job, protocol::ShardId shard,
                                  protocol::ServerId server_id, bool is_of_snapshot = false);
  std::optional<Model> upload_shard(const pb::JobReply& job, protocol::ShardId shard,
                                    protocol::ServerId server_id, bool is_of_snapshot = false);
  void check_lookup(const std::string& address, const pb::SealedShard& shard,
                    const pb::TableSpec& spec, const Model& rows);
  void add_records(const pb::JobSpec& spec, uint32_t table, std::string_view records, Model& rows);
  bool wait_before_retry(std::string_view goal);

  Simulator& simulator_;
  SimulatedProcess process_;
  net::Transport& transport_;
  std::vector<std::string> coordinator_addresses_;
  size_t coordinator_index_ = 0;
  std::map<std::string, net::ConnectionId> connections_;
  uint64_t job_id_ = 0;
  uint64_t request_id_ = 0;
  std::optional<Reply> reply_;
};

}  // namespace spotps::simulation
