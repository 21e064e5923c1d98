// Measures the ceiling of real coordinators and etcd in commits/s. Stub workers, each on its own
// connection, send the reports and the commit of a real worker but compute and stage nothing; stub
// servers follow the log. Started by benchmarks/scheduling/commit_ceiling.
//
// Usage: commit_load COORDINATOR_ADDRESS...

#include <atomic>
#include <deque>
#include <thread>

#include "client/operator_client.h"
#include "protocol/job_state.h"
#include "protocol/messaging.h"

namespace spotps {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWorkerCount = 1000;
constexpr uint32_t kServerCount = 24;
constexpr uint32_t kThreadCount = 8;
constexpr uint32_t kPartitionCount = 2 * kWorkerCount;
constexpr protocol::Clock kClockCount = 400;
constexpr uint64_t kJobId = 1;
constexpr base::Duration kTimeout = 120s;

// One thread's share of the stub workers and servers.
class StubGroup final : private net::TransportHandler {
 public:
  StubGroup(const std::string& coordinator, uint32_t group_index)
      : transport_(*net::TcpTransport::create(loop_, "")) {
    transport_->set_handler(this);
    for (uint32_t index = group_index; index < kServerCount + kWorkerCount; index += kThreadCount) {
      const net::ConnectionId connection =
          transport_->connect(coordinator, net::PeerRole::kCoordinator);
      pb::Message message;
      if (index < kServerCount) {
        pb::ServerHello& hello = *message.mutable_server_hello();
        hello.set_name(servers_[connection].name = fmt::format("server-{}", index));
        hello.set_machine(hello.name());
        hello.set_address(coordinator);  // Never used for data; a probe of it succeeds.
        hello.set_process_nonce(1 + index);
      } else {
        workers_[connection];
        message.mutable_worker_hello()->set_name(fmt::format("worker-{}", index));
        message.mutable_worker_hello()->set_process_nonce(1 + index);
      }
      send(connection, message);
    }
    send_heartbeats();
    thread_ = std::thread([this] { loop_.run(); });
  }

  ~StubGroup() override {
    loop_.stop();
    thread_.join();
    loop_.shut_down();
  }

  uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  struct Server {
    std::string name;
    protocol::JobState state;
  };
  struct Worker {
    uint64_t map_version = 0;
    pb::WorkerReport report;
  };

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override {
    const pb::Message message = *protocol::decode_message(frame, role);
    if (message.has_log_update()) return follow_log(servers_.at(connection), message.log_update());
    Worker& worker = workers_.at(connection);
    if (message.has_worker_welcome()) {
      worker.map_version = message.worker_welcome().shard_map().version();
    } else if (message.has_commit_reply()) {
      const pb::CommitReply& reply = message.commit_reply();
      if (reply.outcome() == pb::CommitReply::COMMITTED) ++acknowledged_count_;
      auto& attempts = *worker.report.mutable_attempts();
      attempts.erase(std::find_if(attempts.begin(), attempts.end(), [&](const auto& attempt) {
        return attempt.attempt_id() == reply.attempt_id();
      }));
    }
    for (const auto& grant : message.worker_update().grants()) {
      run_attempt(connection, worker, grant.attempt_id());
    }
  }

  void handle_close(net::ConnectionId /*connection*/, const Status& reason) override {
    fmt::print(stderr, "the coordinator closed a connection: {}\n", reason.message());
  }

  static void follow_log(Server& server, const pb::LogUpdate& update) {
    if (update.has_base_state()) server.state = *protocol::JobState::restore(update.base_state());
    for (const std::string& batch : update.batches()) {
      SPOTPS_CHECK(server.state.apply_batch(batch).ok());
    }
  }

  void run_attempt(net::ConnectionId connection, Worker& worker, protocol::AttemptId attempt_id) {
    pb::WorkerReport::Attempt& attempt = *worker.report.add_attempts();
    attempt.set_attempt_id(attempt_id);
    for (const pb::AttemptPhase phase : {pb::ATTEMPT_COMPUTING, pb::ATTEMPT_PUSHING}) {
      attempt.set_phase(phase);
      send_worker_report(connection, worker);
    }
    pb::Message message;
    message.mutable_commit_request()->set_attempt_id(attempt_id);
    message.mutable_commit_request()->set_map_version(worker.map_version);
    message.mutable_commit_request()->mutable_metrics()->set_example_count(4096);
    send(connection, message);
  }

  void send_worker_report(net::ConnectionId connection, Worker& worker) {
    worker.report.set_sequence(worker.report.sequence() + 1);
    worker.report.set_map_version(worker.map_version);
    pb::Message message;
    *message.mutable_worker_report() = worker.report;
    send(connection, message);
  }

  void send_server_report(net::ConnectionId connection, const Server& server) {
    pb::Message message;
    pb::ServerReport& report = *message.mutable_server_report();
    for (const auto& entry : server.state.get_shard_map().servers()) {
      if (entry.name() == server.name) report.set_incarnation(entry.incarnation());
    }
    report.set_received_index(server.state.get_log_index());
    report.set_applied_index(server.state.get_log_index());
    report.set_checkpoint_index(server.state.get_log_index());
    send(connection, message);
  }

  void send_heartbeats() {
    loop_.post_after(100ms, [this] { send_heartbeats(); });
    for (const auto& [connection, server] : servers_) send_server_report(connection, server);
    if (++heartbeat_count_ % 5 != 0) return;
    for (auto& [connection, worker] : workers_) send_worker_report(connection, worker);
  }

  void send(net::ConnectionId connection, pb::Message& message) {
    message.set_job_id(kJobId);
    protocol::send_message(*transport_, connection, message);
  }

  net::EventLoop loop_;
  std::unique_ptr<net::TcpTransport> transport_;
  std::map<net::ConnectionId, Server> servers_;
  std::map<net::ConnectionId, Worker> workers_;
  uint64_t heartbeat_count_ = 0;
  std::atomic<uint64_t> acknowledged_count_ = 0;
  std::thread thread_;
};

pb::Message make_submit_request() {
  pb::Message message;
  pb::JobSpec& spec = *message.mutable_submit_request()->mutable_spec();
  spec.set_job_id(kJobId);
  spec.set_model("custom");
  spec.set_partition_count(kPartitionCount);
  spec.set_clock_count(kClockCount);
  spec.set_staleness_bound(3);
  spec.set_shard_count(12 * kServerCount);
  spec.set_server_count(kServerCount);
  spec.add_tables()->set_name("weights");
  spec.mutable_tables(0)->set_dimension(1);
  return message;
}

Status measure_commit_rate(std::vector<std::string> coordinators) {
  ASSIGN_OR_RETURN(const auto client, client::OperatorClient::create({std::move(coordinators)}));
  RETURN_IF_ERROR(
      client->call_coordinator(make_submit_request(), pb::Message::kJobReply, kTimeout).status());
  ASSIGN_OR_RETURN(pb::JobStatus status, client->fetch_status(false, kTimeout));
  const auto start_time = std::chrono::steady_clock::now();
  std::deque<StubGroup> groups;
  for (uint32_t index = 0; index < kThreadCount; ++index) {
    groups.emplace_back(status.active_coordinator(), index);
  }
  constexpr uint64_t kUnitCount = kPartitionCount * kClockCount;
  uint64_t acknowledged_count = 0;
  while (acknowledged_count < kUnitCount &&
         std::chrono::steady_clock::now() < start_time + kTimeout) {
    std::this_thread::sleep_for(10ms);
    acknowledged_count = 0;
    for (const StubGroup& group : groups) acknowledged_count += group.get_acknowledged_count();
  }
  const double seconds = base::to_seconds(std::chrono::steady_clock::now() - start_time);
  ASSIGN_OR_RETURN(status, client->fetch_status(false, kTimeout));
  if (acknowledged_count != kUnitCount || status.committed_unit_count() != kUnitCount) {
    return make_error(ErrorCode::kDataLoss, "{} units acknowledged and {} logged; expected {}",
                      acknowledged_count, status.committed_unit_count(), kUnitCount);
  }
  fmt::print("{} workers, {} servers, {} units in {} batches: {:.0f} commits/s\n", kWorkerCount,
             kServerCount, kUnitCount, status.log_index(), kUnitCount / seconds);
  return {};
}

}  // namespace
}  // namespace spotps

int main(int argument_count, char** arguments) {
  const spotps::Status status =
      spotps::measure_commit_rate({arguments + 1, arguments + argument_count});
  if (!status.ok()) fmt::print(stderr, "error: {}\n", status.message());
  return status.ok() ? 0 : 1;
}
