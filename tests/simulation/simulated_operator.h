#pragma once

#include "simulation/promise_checker.h"
#include "simulation/simulated_network.h"

namespace spotps::simulation {

// The submitter's requests, as blocking calls that advance the simulation. Each one retries until
// it succeeds or the simulation's time reaches deadline, and reports the latter as a violation.
class SimulatedOperator final : private net::TransportHandler {
 public:
  SimulatedOperator(Simulator& simulator, SimulatedNetwork& network,
                    std::vector<std::string> coordinator_addresses);

  bool submit_job(const pb::JobSpec& spec);
  // Waits until the job is sealed.
  std::optional<pb::JobReply> wait_for_seal();
  // Reads each shard from its replica at replica_index, or from any holder.
  std::optional<Model> export_model(std::optional<int> replica_index);
  std::optional<CommitHistory> read_history();
  bool finish_job();
  bool drain_server(const std::string& name);

  base::TimePoint deadline;

 private:
  struct Reply {
    pb::Message message;
    base::Buffer payload;
  };

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override;
  void handle_close(net::ConnectionId connection, const Status& reason) override;

  std::optional<Reply> call_once(const std::string& address, pb::Message request);
  std::optional<pb::Message> call_coordinator(const pb::Message& request);
  std::optional<pb::JobReply> get_job();
  std::optional<Model> read_shard(const pb::JobReply& job, protocol::ShardId shard,
                                  protocol::ServerId server_id);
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
