#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/job_state.h"
#include "protocol/messaging.h"
#include "server/server_node.h"
#include "unit/server/test_helpers.h"

namespace spotps::server {

// One ServerNode on real files and in virtual time. The test plays the coordinator and a worker.
// The job has one shard, one partition and a table of int64 sums.
class ServerFixture : public DirectoryTest, private base::Executor, private net::Transport {
 protected:
  static constexpr uint64_t kKey = 42;
  static constexpr net::ConnectionId kWorkerConnection = 1'000'000;

  ServerFixture();

  // Replaces the process, logs its start (the first time with the job and the map) and recovers.
  void start_server(uint32_t staleness_bound = 0);

  // Runs the tasks that are due within duration.
  void run_for(base::Duration duration);

  void append_record(const pb::LogRecord& record);
  // Removes the batches after index, as restoring etcd from a backup does.
  void roll_back_log(protocol::LogIndex index);
  void commit_attempt(protocol::AttemptId attempt_id);
  void send_log_update(const pb::LogUpdate& update);

  // Each returns the request ID.
  uint64_t deliver_message(net::ConnectionId connection, pb::Message message,
                           base::Buffer payload = {});
  uint64_t send_stage(protocol::AttemptId attempt_id, int64_t value,
                      int64_t map_version_offset = 0);
  uint64_t send_pull(protocol::Clock clock, protocol::LogIndex min_log_index = 0);

  void deliver_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) {
    handler_->handle_frame(connection, role, std::move(frame));
  }

  // Stages and commits a new attempt.
  void push_value(int64_t value);

  protocol::AttemptId make_attempt() { return protocol::make_attempt_id(1, ++attempt_count_); }
  std::optional<pb::StageReply::Outcome> find_stage_outcome(uint64_t request_id) const;
  std::optional<int64_t> find_pulled_value(uint64_t request_id) const;
  std::optional<int64_t> pull_latest_value();
  std::string get_job_directory() const { return directory_ + "/job-2748"; }
  void close_connection(net::ConnectionId connection) { handler_->handle_close(connection, {}); }

  struct Reply {
    pb::Message message;
    base::Buffer payload;
  };

  ServerOptions options_;
  pb::JobSpec spec_ = make_integer_spec(1);  // The first start_server call creates this job.
  protocol::JobState state_;
  bool sends_heartbeats_ = true;  // As the coordinator.
  base::TimePoint heartbeat_time_;
  bool is_disk_paused_ = false;
  base::Duration disk_latency_{};  // Of each background task.
  std::map<uint64_t, Reply> replies_;
  pb::ServerReport last_report_;
  std::vector<std::string> dialed_addresses_;
  net::ConnectionId coordinator_connection_ = 0;
  std::optional<Status> exit_status_;

 private:
  base::TimePoint now() const override { return now_; }
  uint64_t generate_random() override { return base::mix64(++random_count_); }
  void post(base::Task task) override { post_after({}, std::move(task)); }
  void post_after(base::Duration delay, base::Task task) override;
  void run_in_background(base::Task work, base::Task completion) override;

  void set_handler(net::TransportHandler* handler) override { handler_ = handler; }
  net::ConnectionId connect(const std::string& address, net::PeerRole expected_role) override;
  void send(net::ConnectionId connection, std::string header,
            std::vector<base::Buffer> payload_parts) override;
  void close(net::ConnectionId /*connection*/) override {}

  void append_to_log(const pb::LogRecord& record);
  void create_job(uint32_t staleness_bound);
  void log_server_start(protocol::ServerId server_id, const std::string& name,
                        uint64_t process_nonce);

  std::unique_ptr<ServerNode> node_;
  base::TimePoint now_;
  std::multimap<base::TimePoint, base::Task> tasks_;
  std::vector<base::Task> disk_tasks_;
  net::TransportHandler* handler_ = nullptr;
  std::vector<std::string> batches_;
  pb::ServerHello last_hello_;
  uint64_t random_count_ = 0;
  uint64_t connection_count_ = 0;
  uint64_t request_count_ = 0;
  uint64_t attempt_count_ = 0;
};

}  // namespace spotps::server
