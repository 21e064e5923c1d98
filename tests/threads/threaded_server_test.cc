// One server with its real threads and sockets. The test plays the coordinator and the workers.

#include <array>
#include <map>
#include <thread>

#include "base/background_threads.h"
#include "net/certificates.h"
#include "net/threaded_transport.h"
#include "protocol/job_state.h"
#include "protocol/messaging.h"
#include "protocol/slice.h"
#include "server/server_node.h"
#include "unit/server/test_helpers.h"

namespace spotps::server {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kShardCount = 5;
// For each table. A step is slow under ThreadSanitizer.
constexpr std::array<uint64_t, 2> kKeyCounts = {3000, 100};
constexpr size_t kRowBytes = 8;
constexpr uint32_t kThreadCount = 4;
constexpr size_t kWorkerCount = 12;

class ThreadedServer {
 public:
  ThreadedServer(ServerOptions options, const std::string& credentials_directory)
      : transport_(*net::ThreadedTransport::create(executor_, credentials_directory, "127.0.0.1:0",
                                                   protocol::is_worker_frame, kThreadCount)) {
    options.address = get_address();
    options.compute_pool = {std::bind_front(&net::LockingExecutor::submit_computation, &executor_),
                            kThreadCount, /*bytes_per_thread=*/8192};
    options.dispatch_task = std::bind_front(&net::LockingExecutor::dispatch, &executor_);
    options.pull_group_fraction = 0.75;
    node_.emplace(options, executor_, *transport_, base::get_posix_file_system(),
                  [](const Status& error) { ADD_FAILURE() << error.message(); });
    executor_.dispatch([this] { node_->start(); });
    thread_ = std::thread([this] { loop_.run(); });
  }

  ~ThreadedServer() {
    loop_.post([this] { loop_.stop(); });
    thread_.join();
    executor_.shut_down();
    loop_.shut_down();
  }

  std::string get_address() const { return fmt::format("127.0.0.1:{}", transport_->get_port()); }

 private:
  net::EventLoop loop_;
  net::LockingExecutor executor_{loop_, kThreadCount};
  std::unique_ptr<net::ThreadedTransport> transport_;
  std::optional<ServerNode> node_;
  std::thread thread_;
};

std::vector<uint64_t> list_keys(protocol::ShardId shard, uint32_t table) {
  std::vector<uint64_t> keys;
  for (uint64_t key = 0; key < kKeyCounts[table]; ++key) {
    if (protocol::get_shard(key, kShardCount) == shard) keys.push_back(key);
  }
  return keys;
}

template <typename Value>
base::Buffer encode_block(protocol::ShardId shard, uint32_t table, protocol::Operation operation) {
  const std::vector<uint64_t> keys = list_keys(shard, table);
  const size_t value_count = keys.size() * kRowBytes / sizeof(Value);
  const std::vector<Value> values(operation == protocol::Operation::kRead ? 0 : value_count, 1);
  return protocol::encode_slice(shard, table, operation, keys, std::as_bytes(std::span(values)));
}

// Returns one slice for each shard, with all its keys in each table. An update adds 1 to each
// value.
std::vector<base::Buffer> encode_slices(protocol::Operation operation, bool has_windows) {
  std::vector<base::Buffer> slices;
  for (protocol::ShardId shard = 0; shard < kShardCount; ++shard) {
    std::vector<base::Buffer> blocks;
    blocks.push_back(encode_block<int64_t>(shard, 0, operation));
    if (has_windows) blocks.push_back(encode_block<float>(shard, 1, operation));
    slices.push_back(protocol::merge_slices(shard, blocks));
  }
  return slices;
}

// Checks that the next row_count rows of payload are those after one prefix of the commits.
template <typename Value>
void check_rows(std::span<const std::byte>& payload, size_t row_count, int64_t min_commit_count,
                int64_t max_commit_count) {
  const auto [min_value, max_value] = std::ranges::minmax(std::span(
      reinterpret_cast<const Value*>(payload.data()), row_count * kRowBytes / sizeof(Value)));
  EXPECT_EQ(min_value, max_value);
  EXPECT_GE(min_value, min_commit_count);
  EXPECT_LE(max_value, max_commit_count);
  payload = payload.subspan(row_count * kRowBytes);
}

struct Variant {
  const char* name;
  bool uses_tls = false;
  // A second table steps at each commit, and reads overtake the updates that they do not require.
  bool has_windows = false;
};

class ThreadedServerTest : public DirectoryTest,
                           public testing::WithParamInterface<Variant>,
                           private net::TransportHandler {
 protected:
  ThreadedServerTest() {
    if (GetParam().uses_tls)
      SPOTPS_CHECK(net::create_cluster_credentials(directory_ + "/credentials", 1).ok());
    coordinator_ = *net::TcpTransport::create(loop_, get_credentials("coordinator"));
    coordinator_->set_handler(&coordinator_handler_);
    coordinator_address_ = fmt::format("127.0.0.1:{}", *coordinator_->listen("127.0.0.1:0"));
    client_ = *net::TcpTransport::create(loop_, get_credentials("operator"));
    client_->set_handler(this);
  }

  ~ThreadedServerTest() override { loop_.shut_down(); }

  void start_server() {
    close_workers();
    server_.reset();
    server_connection_ = 0;
    server_.emplace(ServerOptions{.name = "tested",
                                  .coordinator_addresses = {coordinator_address_},
                                  .data_directory = directory_,
                                  .checkpoint_batch_count = 5,
                                  .wal_segment_bytes = 256 << 10,
                                  .wal_backlog_bytes = 1,
                                  .scan_chunk_bytes = 1024,
                                  .table_segment_bytes = 1024},
                    get_credentials("server"));
    wait_until([this] { return server_connection_ != 0; });
    for (size_t count = 0; count < kWorkerCount; ++count) start_worker();
  }

  void wait_until(const std::function<bool()>& is_done) {
    const base::TimePoint deadline = loop_.now() + 120s;
    while (!is_done() && !HasFailure()) {
      ASSERT_LT(loop_.now(), deadline);
      loop_.run_once(10ms);
    }
  }

  void end_job() {
    pb::LogRecord record;
    record.mutable_model_exported();
    append_record(record);
    close_workers();
  }

  int64_t commit_count_ = 0;
  int64_t digest_count_ = 0;

 private:
  struct CoordinatorHandler : net::TransportHandler {
    explicit CoordinatorHandler(ThreadedServerTest& test) : test(test) {}

    void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override {
      const pb::Message message = *protocol::decode_message(frame, role);
      if (message.has_server_hello()) test.handle_hello(connection, message.server_hello());
      if (message.has_server_report()) test.send_batches(0);
    }
    void handle_close(net::ConnectionId /*connection*/, const Status& /*reason*/) override {}

    ThreadedServerTest& test;
  };

  std::string get_credentials(const std::string& role) const {
    return GetParam().uses_tls ? directory_ + "/credentials/" + role : "";
  }

  void handle_hello(net::ConnectionId connection, const pb::ServerHello& hello) {
    if (hello.address() != server_->get_address()) return;
    if (batches_.empty()) {
      create_job(hello);
    } else if (server_connection_ == 0) {
      log_server_start(0, hello);
    }
    server_connection_ = connection;
    send_batches(batches_.size());
  }

  void create_job(const pb::ServerHello& hello) {
    pb::LogRecord record;
    record.mutable_term_started()->set_term(1);
    append_record(record);
    pb::JobSpec& spec = *record.mutable_job_created() = make_integer_spec(1, kShardCount);
    if (GetParam().has_windows)
      *spec.add_tables() = *protocol::parse_table_spec("windows:float32:2:windowed-add");
    spec.set_partition_count(1);
    spec.set_clock_count(1'000'000);
    append_record(record);
    log_server_start(0, hello);
    pb::ServerHello partner;
    partner.set_name("partner");
    log_server_start(1, partner);
    for (protocol::ShardId shard = 0; shard < kShardCount; ++shard) {
      auto& placement = *record.mutable_shard_map_changed()->add_placements();
      placement.set_shard(shard);
      for (const protocol::ServerId server_id : {0, 1}) placement.add_server_ids(server_id);
    }
    append_record(record);
  }

  void log_server_start(protocol::ServerId server_id, const pb::ServerHello& hello) {
    pb::LogRecord record;
    pb::ServerStarted& started = *record.mutable_server_started();
    started.set_server_id(server_id);
    started.set_name(hello.name());
    started.set_address(hello.address());
    started.set_process_nonce(hello.process_nonce());
    append_record(record);
  }

  void append_record(const pb::LogRecord& record) {
    pb::LogBatch batch;
    batch.set_index(state_.get_log_index() + 1);
    batch.set_previous_hash(state_.get_log_hash());
    *batch.add_records() = record;
    ASSERT_TRUE(state_.apply_batch(batches_.emplace_back(batch.SerializeAsString())).ok());
    send_batches(1);
  }

  // Sends the last batch_count batches.
  void send_batches(size_t batch_count) {
    pb::Message message;
    pb::LogUpdate& update = *message.mutable_log_update();
    for (const std::string& batch : std::span(batches_).last(batch_count))
      update.add_batches(batch);
    update.set_tail_index(state_.get_log_index());
    protocol::send_message(*coordinator_, server_connection_, message);
  }

  void start_worker() {
    send_pull(client_->connect(server_->get_address(), net::PeerRole::kServer));
  }

  void close_workers() {
    for (const auto& [connection, count] : std::exchange(min_pulled_values_, {})) {
      client_->close(connection);
    }
  }

  void send_request(net::ConnectionId connection, pb::Message message,
                    std::vector<base::Buffer> slices = {}) {
    message.set_job_id(state_.get_spec().job_id());
    protocol::send_message(*client_, connection, message, std::move(slices));
  }

  void send_pull(net::ConnectionId connection) {
    const int64_t optional_count = GetParam().has_windows ? commit_count_ % 4 : 0;
    min_pulled_values_[connection] = commit_count_ - optional_count;
    pb::Message message;
    message.mutable_pull_request()->set_min_log_index(state_.get_log_index() - optional_count);
    message.mutable_pull_request()->set_attempt_id(UINT64_MAX);  // The server retains its slices.
    send_request(connection, message, read_slices_);
  }

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override {
    const pb::Message reply = *protocol::decode_message(frame, role);
    ASSERT_FALSE(reply.has_refusal()) << reply.refusal().reason();
    if (reply.has_pull_reply()) handle_pull_reply(connection, reply.pull_reply(), frame.payload);
    if (reply.has_stage_reply()) handle_stage_reply(connection, reply);
    for (const auto& replica : reply.replica_query_reply().replicas()) {
      const auto [entry, is_first] =
          digests_.try_emplace({replica.shard(), replica.applied_index()}, replica.digest());
      EXPECT_EQ(replica.digest(), entry->second);
      digest_count_ += is_first ? 0 : 1;
    }
  }

  void handle_close(net::ConnectionId /*connection*/, const Status& reason) override {
    ADD_FAILURE() << reason.message();
  }

  void handle_pull_reply(net::ConnectionId connection, const pb::PullReply& reply,
                         const base::Buffer& payload) {
    if (reply.outcome() == pb::PullReply::NOT_READY) return send_pull(connection);
    ASSERT_EQ(payload.size(),
              (kKeyCounts[0] + (GetParam().has_windows ? kKeyCounts[1] : 0)) * kRowBytes);
    std::span<const std::byte> rows = payload.span();
    const int64_t min_commit_count = min_pulled_values_.at(connection);
    for (protocol::ShardId shard = 0; shard < kShardCount; ++shard) {
      check_rows<int64_t>(rows, list_keys(shard, 0).size(), min_commit_count, commit_count_);
      if (GetParam().has_windows)
        check_rows<float>(rows, list_keys(shard, 1).size(), min_commit_count, commit_count_);
    }
    pb::Message message;
    message.set_request_id(protocol::make_attempt_id(1, ++attempt_count_));
    message.mutable_stage_request()->set_attempt_id(message.request_id());
    message.mutable_stage_request()->set_map_version(state_.get_shard_map().version());
    send_request(connection, message, update_slices_);
  }

  void handle_stage_reply(net::ConnectionId connection, const pb::Message& reply) {
    ASSERT_EQ(reply.stage_reply().outcome(), pb::StageReply::DURABLE);
    pb::LogRecord record;
    record.mutable_unit_committed()->set_attempt_id(reply.request_id());
    record.mutable_unit_committed()->set_clock(state_.get_min_clock());
    append_record(record);
    ++commit_count_;
    send_pull(connection);
    pb::Message message;
    if (commit_count_ % 16 == 0) {
      message.mutable_replica_query()->set_with_digests(true);
      for (int count = 0; count < 2; ++count) send_request(connection, message);
    } else if (commit_count_ % 16 == 8) {
      // The connection closes with a pull and a shard copy in progress.
      message.mutable_shard_copy_request()->set_shard(commit_count_ % kShardCount);
      send_request(connection, message);
      client_->close(connection);
      min_pulled_values_.erase(connection);
      start_worker();
    }
  }

  const std::vector<base::Buffer> read_slices_ =
      encode_slices(protocol::Operation::kRead, GetParam().has_windows);
  const std::vector<base::Buffer> update_slices_ =
      encode_slices(protocol::Operation::kUpdate, GetParam().has_windows);
  net::EventLoop loop_;
  CoordinatorHandler coordinator_handler_{*this};
  std::unique_ptr<net::TcpTransport> coordinator_;
  std::unique_ptr<net::TcpTransport> client_;
  std::string coordinator_address_;
  std::optional<ThreadedServer> server_;
  net::ConnectionId server_connection_ = 0;
  protocol::JobState state_;
  std::vector<std::string> batches_;
  uint64_t attempt_count_ = 0;
  std::map<net::ConnectionId, int64_t> min_pulled_values_;  // For each worker's pull in flight.
  std::map<std::pair<protocol::ShardId, protocol::LogIndex>, uint64_t> digests_;
};

TEST_P(ThreadedServerTest, PullsIncludeEveryEarlierCommitAcrossARestartUnderLoad) {
  start_server();
  wait_until([this] { return commit_count_ >= 400 && digest_count_ > 0; });
  start_server();
  wait_until(
      [this, expected_count = commit_count_ + 400] { return commit_count_ >= expected_count; });
}

TEST_P(ThreadedServerTest, JobEndsUnderLoad) {
  start_server();
  wait_until([this] { return commit_count_ >= 96; });
  const std::string job_directory = directory_ + "/job-2748";
  ASSERT_TRUE(std::filesystem::exists(job_directory));
  end_job();
  wait_until([&] { return !std::filesystem::exists(job_directory); });
}

INSTANTIATE_TEST_SUITE_P(Variants, ThreadedServerTest,
                         testing::Values(Variant{.name = "Tcp"},
                                         Variant{.name = "Tls", .uses_tls = true},
                                         Variant{.name = "Windows", .has_windows = true}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace spotps::server
