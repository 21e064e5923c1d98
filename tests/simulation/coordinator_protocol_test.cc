// The coordinator's answers to scripted servers, workers and submitters.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "coordinator/coordinator_node.h"
#include "coordinator/job/job_validation.h"
#include "protocol/table_spec.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_store.h"

namespace spotps::simulation {
namespace {

using testing::HasSubstr;

constexpr const char* kCoordinatorAddress = "coordinator:1";

// One connection to the coordinator. It acts as a server without data, a worker or a submitter.
class ScriptedPeer final : public net::TransportHandler {
 public:
  ScriptedPeer(Simulator& simulator, SimulatedNetwork& network, const std::string& address)
      : simulator_(simulator),
        process_(simulator, address),
        transport_(network.add_process(process_, net::PeerRole::kUnrestricted)) {
    transport_.set_handler(this);
  }

  void send(const pb::Message& message) {
    if (connection_ == 0) {
      connection_ = transport_.connect(kCoordinatorAddress, net::PeerRole::kCoordinator);
    }
    protocol::send_message(transport_, connection_, message);
  }

  pb::Message call(pb::Message request) {
    request.set_request_id(++request_id_);
    send(request);
    EXPECT_TRUE(simulator_.run_until([&] { return reply_.request_id() == request_id_; }, 5s));
    return reply_;
  }

  // Says hello, follows the log, and reports a checkpoint at every batch.
  void start_server(const std::string& name) {
    pb::Message message;
    pb::ServerHello& hello = *message.mutable_server_hello();
    hello.set_name(name);
    hello.set_address(process_.get_name());
    hello.set_machine(process_.get_name());
    hello.set_process_nonce(nonce_);
    send(message);
    send_server_reports();
  }

  uint64_t find_incarnation() const {
    for (const auto& server : state.get_shard_map().servers()) {
      if (server.process_nonce() == nonce_) return server.incarnation();
    }
    return 0;
  }

  // Says hello, and reports the attempts in `grants`.
  void start_worker() {
    pb::Message hello;
    hello.mutable_worker_hello()->set_process_nonce(nonce_);
    send(hello);
    send_worker_reports();
  }

  void stop() { process_.kill(); }

  void handle_frame(net::ConnectionId /*connection*/, net::PeerRole role,
                    net::Frame frame) override {
    const pb::Message message = *protocol::decode_message(frame, role);
    if (message.request_id() != 0) reply_ = message;
    const pb::LogUpdate& update = message.log_update();
    if (update.has_base_state()) state = *protocol::JobState::restore(update.base_state());
    for (const std::string& batch : update.batches()) EXPECT_TRUE(state.apply_batch(batch).ok());
    for (const auto& grant : message.worker_update().grants()) grants.push_back(grant);
  }

  void handle_close(net::ConnectionId connection, const Status& /*reason*/) override {
    if (connection == connection_) connection_ = 0;
  }

  protocol::JobState state;
  std::deque<pb::WorkerUpdate::Grant> grants;
  bool is_overloaded = false;

 private:
  void send_server_reports() {
    pb::Message message;
    pb::ServerReport& report = *message.mutable_server_report();
    report.set_incarnation(find_incarnation());
    report.set_received_index(state.get_log_index());
    report.set_checkpoint_index(state.get_log_index());
    report.set_overloaded(is_overloaded);
    if (connection_ != 0) send(message);
    process_.post_after(100ms, [this] { send_server_reports(); });
  }

  void send_worker_reports() {
    pb::Message message;
    pb::WorkerReport& report = *message.mutable_worker_report();
    for (const auto& grant : grants) report.add_attempts()->set_attempt_id(grant.attempt_id());
    if (connection_ != 0) send(message);
    process_.post_after(100ms, [this] { send_worker_reports(); });
  }

  Simulator& simulator_;
  SimulatedProcess process_;
  net::Transport& transport_;
  const uint64_t nonce_ = simulator_.generate_random();
  net::ConnectionId connection_ = 0;
  uint64_t request_id_ = 0;
  pb::Message reply_;
};

class CoordinatorProtocolTest : public testing::Test {
 protected:
  CoordinatorProtocolTest() {
    spdlog::set_level(spdlog::level::off);
    spec.set_job_id(7);
    spec.set_partition_count(2);
    spec.set_clock_count(300);
    spec.set_shard_count(2);
    spec.set_server_count(2);
    *spec.add_tables() = *protocol::parse_table_spec("sums:int64:1:add");
    restart_coordinator();
  }

  void restart_coordinator() {
    if (!processes.empty()) {
      processes.back().kill();
      network.disconnect_process(kCoordinatorAddress, /*is_silent=*/false);
    }
    coordinator::CoordinatorOptions options{.address = kCoordinatorAddress,
                                            .coordinator_addresses = {kCoordinatorAddress}};
    options.log.min_truncated_batch_count = 8;
    options.log.history_page_unit_count = 50;
    SimulatedProcess& process = processes.emplace_back(simulator, kCoordinatorAddress);
    exit_status.reset();
    nodes
        .emplace_back(options, process, network.add_process(process, net::PeerRole::kCoordinator),
                      store.add_client(process),
                      [this](Status status) { exit_status = std::move(status); })
        .start();
    wait_until([&] { return nodes.back().is_active(); });
  }

  void wait_until(const std::function<bool()>& is_done) {
    ASSERT_TRUE(simulator.run_until(is_done, 30s));
  }

  ScriptedPeer& add_peer() {
    return peers.emplace_back(simulator, network, fmt::format("peer{}:1", peers.size()));
  }

  pb::JobStatus get_status() const { return nodes.back().get_status(false); }

  pb::Message submit_job() {
    pb::Message request;
    *request.mutable_submit_request()->mutable_spec() = spec;
    return submitter.call(request);
  }

  void start_job() {
    server.start_server("first");
    add_peer().start_server("second");
    ASSERT_EQ(submit_job().job_reply().phase(), pb::PHASE_RUNNING);
    worker.start_worker();
    wait_until(
        [&] { return !worker.grants.empty() && server.state.get_shard_map().version() > 2; });
  }

  pb::Message make_commit_request() {
    wait_until([&] { return !worker.grants.empty(); });
    pb::Message request;
    if (worker.grants.empty()) return request;
    request.set_job_id(spec.job_id());
    request.mutable_commit_request()->set_attempt_id(worker.grants.front().attempt_id());
    request.mutable_commit_request()->set_map_version(server.state.get_shard_map().version());
    worker.grants.pop_front();
    return request;
  }

  pb::CommitReply::Outcome commit(const pb::Message& request) {
    return worker.call(request).commit_reply().outcome();
  }

  std::vector<etcd::KeyValue> read_store(const std::string& prefix) {
    std::optional<std::vector<etcd::KeyValue>> entries;
    store.add_client(processes.back())
        .read_range(
            {prefix, prefix + "~"}, 100000,
            [&](Result<std::vector<etcd::KeyValue>> result) { entries = *std::move(result); });
    wait_until([&] { return entries.has_value(); });
    return entries.value_or(std::vector<etcd::KeyValue>());
  }

  Simulator simulator{1};
  SimulatedNetwork network{simulator};
  SimulatedStore store{simulator};
  std::deque<SimulatedProcess> processes;
  std::deque<coordinator::CoordinatorNode> nodes;
  std::deque<ScriptedPeer> peers;
  ScriptedPeer& submitter = add_peer();
  ScriptedPeer& server = add_peer();
  ScriptedPeer& worker = add_peer();
  pb::JobSpec spec;
  std::optional<Status> exit_status;
};

TEST_F(CoordinatorProtocolTest, RefusesAnInvalidSpecAndNamesTheValue) {
  const pb::JobSpec valid_spec = spec;
  spec.set_server_count(1);
  EXPECT_THAT(submit_job().refusal().reason(), HasSubstr("server_count is 1"));
  spec = valid_spec;
  spec.set_workload(std::string(coordinator::kMaxJobSpecBytes, 'x'));
  EXPECT_THAT(submit_job().refusal().reason(), HasSubstr("expected at most 786432"));
  spec.mutable_workload()->resize(coordinator::kMaxJobSpecBytes - 1000);
  EXPECT_EQ(submit_job().job_reply().phase(), pb::PHASE_RUNNING);
  simulator.run_for(100ms);
  EXPECT_EQ(get_status().wait_reason(), "waiting for servers: 0 of 2 have started");
}

TEST_F(CoordinatorProtocolTest, ACommitNeedsTheCurrentMapAndKeepsItsAnswerAcrossTerms) {
  start_job();
  pb::Message request = make_commit_request();
  add_peer().start_server("third");
  wait_until([&] { return server.state.get_shard_map().servers_size() == 3; });
  EXPECT_EQ(commit(request), pb::CommitReply::STALE_MAP);
  request.mutable_commit_request()->set_map_version(server.state.get_shard_map().version());
  EXPECT_EQ(commit(request), pb::CommitReply::COMMITTED);
  const pb::Message open_request = make_commit_request();
  restart_coordinator();
  EXPECT_EQ(commit(request), pb::CommitReply::COMMITTED);
  EXPECT_EQ(commit(open_request), pb::CommitReply::REJECTED);
  EXPECT_EQ(commit(open_request), pb::CommitReply::REJECTED);
  request.mutable_commit_request()->set_attempt_id(protocol::make_attempt_id(3, 1));
  EXPECT_TRUE(worker.call(request).has_not_leader());
  simulator.run_for(2s);
  EXPECT_EQ(get_status().committed_unit_count(), 1);
  EXPECT_EQ(get_status().counters().rejected_push_count(), 1);
}

TEST_F(CoordinatorProtocolTest, RefusesAnotherJobsMessages) {
  start_job();
  pb::Message request = make_commit_request();
  request.set_job_id(6);
  EXPECT_THAT(worker.call(request).refusal().reason(), HasSubstr("is for job 6"));
  EXPECT_EQ(get_status().committed_unit_count(), 0);
}

TEST_F(CoordinatorProtocolTest, TooManyBadRowsPauseTheJob) {
  spec.set_max_bad_row_count(3);
  start_job();
  for (const pb::JobPhase expected_phase : {pb::PHASE_RUNNING, pb::PHASE_PAUSED}) {
    pb::Message request = make_commit_request();
    request.mutable_commit_request()->mutable_metrics()->set_bad_row_count(3);
    commit(request);
    EXPECT_EQ(get_status().phase(), expected_phase);
  }
  EXPECT_THAT(get_status().failure_reason(), HasSubstr("6 malformed rows"));
}

TEST_F(CoordinatorProtocolTest, APausedJobIsNotReplaced) {
  start_job();
  pb::Message request = make_commit_request();
  request.mutable_commit_request()->mutable_metrics()->set_bad_row_count(1);
  commit(request);
  spec.set_job_id(8);
  const pb::JobReply first_reply = submit_job().job_reply();
  EXPECT_EQ(first_reply.spec().job_id(), 7);
  EXPECT_EQ(first_reply.phase(), pb::PHASE_PAUSED);
  spec.set_job_id(9);
  EXPECT_EQ(submit_job().job_reply().spec().job_id(), 7);
}

TEST_F(CoordinatorProtocolTest, AnOverloadedServerPausesGrants) {
  start_job();
  server.is_overloaded = true;
  simulator.run_for(300ms);
  while (!worker.grants.empty()) commit(make_commit_request());
  simulator.run_for(1s);
  EXPECT_TRUE(worker.grants.empty());
  EXPECT_THAT(get_status().wait_reason(), HasSubstr("overloaded server first"));
  server.is_overloaded = false;
  wait_until([&] { return !worker.grants.empty(); });
}

TEST_F(CoordinatorProtocolTest, ASecondProcessWithALiveServersNameWaits) {
  start_job();
  ScriptedPeer& duplicate = add_peer();
  duplicate.start_server("first");
  simulator.run_for(10s);
  EXPECT_EQ(duplicate.find_incarnation(), 0);
  server.stop();
  wait_until([&] { return duplicate.find_incarnation() != 0; });
}

TEST_F(CoordinatorProtocolTest, TheServerTimeoutDoesNotGrowWithTheFleet) {
  spec.set_partition_count(1600);
  start_job();
  simulator.run_for(200ms);
  server.stop();
  simulator.run_for(700ms);
  EXPECT_EQ(get_status().under_replicated_shard_count(), 0);
  simulator.run_for(500ms);
  EXPECT_EQ(get_status().under_replicated_shard_count(), 2);
}

TEST_F(CoordinatorProtocolTest, AServerWithALongerLogStopsTheJob) {
  start_job();
  pb::Message message;
  message.set_job_id(spec.job_id());
  pb::ServerHello& hello = *message.mutable_server_hello();
  hello.set_name("third");
  hello.set_address("third:1");
  hello.set_machine("third");
  hello.set_log_index(1000);
  EXPECT_THAT(add_peer().call(message).refusal().reason(), HasSubstr("log batch 1000"));
  wait_until([&] { return get_status().phase() == pb::PHASE_PAUSED; });
}

TEST_F(CoordinatorProtocolTest, TruncationBoundsTheStoreAndKeepsTheHistory) {
  start_job();
  std::vector<protocol::AttemptId> expected_ids;
  while (get_status().phase() == pb::PHASE_RUNNING) {
    const pb::Message request = make_commit_request();
    ASSERT_EQ(commit(request), pb::CommitReply::COMMITTED);
    expected_ids.push_back(request.commit_request().attempt_id());
  }
  simulator.run_for(2s);
  EXPECT_LT(read_store("spotps/log/").size(), 8);
  size_t history_bytes = 0;
  for (const etcd::KeyValue& page : read_store("spotps/history/"))
    history_bytes += page.value.size();
  EXPECT_LT(history_bytes, 4 * expected_ids.size());

  restart_coordinator();
  std::vector<protocol::AttemptId> attempt_ids;
  pb::Message request;
  do {
    request.mutable_history_request();
    const pb::HistoryReply page = submitter.call(request).history_reply();
    attempt_ids.insert(attempt_ids.end(), page.attempt_ids().begin(), page.attempt_ids().end());
    request.mutable_history_request()->set_page_token(page.next_page_token());
  } while (request.history_request().page_token() != 0);
  EXPECT_EQ(attempt_ids, expected_ids);
}

TEST_F(CoordinatorProtocolTest, ALateSubmitterLearnsTheOutcomeAndTheNextJobStartsAfresh) {
  start_job();
  commit(make_commit_request());
  pb::Message finish;
  finish.mutable_control_request()->set_action(pb::ControlRequest::MARK_EXPORTED);
  EXPECT_THAT(submitter.call(finish).refusal().reason(), HasSubstr("names no job ID"));
  finish.set_job_id(spec.job_id());
  EXPECT_THAT(submitter.call(finish).refusal().reason(), HasSubstr("not sealed"));
  finish.mutable_control_request()->set_action(pb::ControlRequest::CANCEL);
  EXPECT_EQ(submitter.call(finish).job_reply().phase(), pb::PHASE_CANCELLED);
  simulator.run_for(60s);
  EXPECT_FALSE(exit_status);
  EXPECT_EQ(read_store("spotps/").size(), 2);  // The base state and the tail.
  for (ScriptedPeer& peer : peers) {
    if (&peer != &submitter) peer.stop();
  }

  restart_coordinator();
  ScriptedPeer& next_server = add_peer();
  next_server.start_server("first");
  simulator.run_for(60s);
  EXPECT_FALSE(exit_status);
  EXPECT_EQ(submit_job().job_reply().phase(), pb::PHASE_CANCELLED);
  spec.set_job_id(8);
  EXPECT_EQ(submit_job().job_reply().phase(), pb::PHASE_RUNNING);
  wait_until([&] { return next_server.find_incarnation() != 0; });
  EXPECT_EQ(next_server.state.get_shard_map().servers_size(), 1);
  EXPECT_EQ(next_server.state.get_committed_unit_count(), 0);
  EXPECT_EQ(read_store("spotps/log/").size(), 1);
}

}  // namespace
}  // namespace spotps::simulation
