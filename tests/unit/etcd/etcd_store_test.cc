// The store and the inspection of stopped members, against a real etcd.
#include "etcd/etcd_store.h"

#include <gtest/gtest.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "etcd/etcd_executable.h"
#include "etcd/host/first_election.h"
#include "etcd/host/member_process.h"
#include "etcd/host/posix_host.h"
#include "etcd/member_addresses.h"
#include "etcd/membership_records.h"
#include "etcd/supervisor/key_transfer.h"
#include "etcd/supervisor/log_inspection.h"
#include "etcd/supervisor/member_directories.h"
#include "net/event_loop.h"

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxTryCount = 100;

Result<StoredLog> inspect_logs(const MemberOptions& options) {
  PosixHost host(options, /*credentials_directory=*/"");
  return inspect_stored_logs(options, host);
}

class EtcdTest : public testing::Test {
 protected:
  void SetUp() override {
    std::random_device random;
    const std::string address =
        fmt::format("127.{}.{}.1:7001", 1 + random() % 250, 1 + random() % 250);
    directory_ = fmt::format("{}etcd-{}", testing::TempDir(), random());
    std::filesystem::create_directories(directory_);
    const Result<std::string> executable = find_etcd_executable();
    ASSERT_TRUE(executable.ok()) << executable.status().message();
    member_ = {.executable = *executable,
               .address = address,
               .listen_address = address,
               .coordinator_directory = directory_,
               .data_directory = directory_ + "/first"};
    endpoint_ = derive_address(address, MemberPort::kEtcdClient);
    // The first endpoint refuses connections.
    store_ = make_etcd_store({.endpoints = {address, endpoint_}}, loop_);
    start_cluster();
  }

  void TearDown() override {
    loop_.shut_down();
    process_.reset();
    std::filesystem::remove_all(directory_);
  }

  void start_cluster() {
    Result<NewCluster> cluster = start_new_cluster(member_, {});
    ASSERT_TRUE(cluster.ok()) << cluster.status().message();
    process_ = std::move(cluster->process);
    member_directory_ = cluster->directory;
    ASSERT_TRUE(mark_as_voter(base::get_posix_file_system(), member_directory_, {}).ok());
    call_until_ok([this](EtcdClient& client) -> Status {
      ASSIGN_OR_RETURN(const auto list, client.list_members());
      EXPECT_EQ(list.members_size(), 1);
      return register_voter(client, make_peer_url(member_, member_.address), list.members(0).id());
    });
  }

  void call_until_ok(const std::function<Status(EtcdClient&)>& call) {
    Status status;
    for (int try_count = 0; try_count < kMaxTryCount; ++try_count) {
      Result<EtcdClient> client = EtcdClient::connect(endpoint_, {}, 30s);
      status = client.ok() ? call(*client) : client.status();
      if (status.ok()) return;
      std::this_thread::sleep_for(try_count * 5ms);
    }
    FAIL() << status.message();
  }

  template <typename T>
  Result<T> run_call(const auto& start_call) {
    Result<T> result = Status(ErrorCode::kAborted, "the callback has not run");
    start_call([&](Result<T> outcome) {
      result = std::move(outcome);
      loop_.stop();
    });
    loop_.run();
    return result;
  }

  std::vector<KeyValue> read_range(const KeyRange& range, size_t limit) {
    for (int try_count = 0; try_count < kMaxTryCount; ++try_count) {
      auto entries = run_call<std::vector<KeyValue>>(
          [&](auto done) { store_->read_range(range, limit, std::move(done)); });
      if (entries.ok()) return *entries;
    }
    ADD_FAILURE() << "etcd does not answer: " << process_->check_running().message();
    return {};
  }

  Result<TransactionResult> try_transaction(const Transaction& transaction) {
    return run_call<TransactionResult>(
        [&](auto done) { store_->execute_transaction(transaction, std::move(done)); });
  }

  // A try that times out may still apply, so a transaction must not change its condition's key.
  TransactionResult execute_transaction(const Transaction& transaction) {
    for (int try_count = 0; try_count < kMaxTryCount; ++try_count) {
      if (const auto result = try_transaction(transaction); result.ok()) return *result;
    }
    ADD_FAILURE() << "etcd does not answer";
    return {};
  }

  void signal_member(int signal_number) const {
    pid_t pid = 0;
    ASSERT_TRUE(std::ifstream(directory_ + kEtcdPidFile) >> pid);
    ASSERT_EQ(::kill(pid, signal_number), 0);
  }

  // Stops etcd, and passes edit the WAL file, positioned at the first occurrence of text.
  void edit_wal(const std::string& text, const auto& edit) {
    process_.reset();
    std::fstream file(member_directory_ + "/member/wal/0000000000000000-0000000000000000.wal");
    std::string start(1 << 20, '\0');
    file.read(start.data(), std::ssize(start));
    file.seekp(static_cast<std::streamoff>(start.find(text)));
    edit(file);
  }

  std::string directory_;
  std::string member_directory_;
  std::string endpoint_;
  MemberOptions member_;
  std::unique_ptr<MemberProcess> process_;
  net::EventLoop loop_;
  std::unique_ptr<KeyValueStore> store_;
};

TEST_F(EtcdTest, TransactionsAreConditionalAndBinarySafe) {
  const std::string large_value = std::string("\0\xff", 2) + std::string(1 << 20, 'x');
  EXPECT_TRUE(
      execute_transaction({{"absent", ""}, {{"tail", "1"}, {"log/1", large_value}}}).applied);
  for (const char* expected_value : {"", "2"}) {
    const TransactionResult result = execute_transaction({{"tail", expected_value}, {{"x", "1"}}});
    EXPECT_FALSE(result.applied);
    EXPECT_EQ(result.current_value, "1");
  }
  EXPECT_EQ(execute_transaction({{"absent", "1"}, {{"x", "1"}}}).current_value, "");
  EXPECT_TRUE(read_range({"x", "y"}, 1).empty());
  EXPECT_TRUE(execute_transaction({{"tail", "1"}, {{"log/2", "b"}, {"log/3", "c"}}}).applied);
  const std::vector<KeyValue> entries = read_range({"log/", "log0"}, 2);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_TRUE(entries[0].value == large_value);
  EXPECT_EQ(entries[1].key, "log/2");

  EXPECT_TRUE(execute_transaction({{"tail", "1"}, {}, {{"log/", "log/3"}}}).applied);
  store_->compact();
  EXPECT_EQ(read_range({"log/", "log0"}, 9).size(), 1);
}

TEST_F(EtcdTest, HistoryIsCompactedBeforeItsRetentionEndsOnlyIfItIsTooLarge) {
  constexpr size_t kMaxHistoryBytes = 100'000;
  store_ = make_etcd_store(
      {.endpoints = {endpoint_}, .history_retention = 1h, .max_history_bytes = kMaxHistoryBytes},
      loop_);
  // Returns the revision that precedes the write.
  const auto write_and_compact = [this](size_t byte_count) {
    int64_t revision = 0;
    call_until_ok([&](EtcdClient& client) -> Status {
      ASSIGN_OR_RETURN(const auto response, client.read_range(make_records_request()));
      revision = response.header().revision();
      return {};
    });
    execute_transaction({{"absent", ""}, {{"x", std::string(byte_count, 'a')}}});
    store_->compact();
    execute_transaction({{"absent", ""}, {{"y", "1"}}});
    return revision;
  };
  const auto expect_compaction = [this](int64_t revision, bool is_expected) {
    etcd_pb::RangeRequest request = make_records_request();
    request.set_revision(revision);
    call_until_ok([&](EtcdClient& client) -> Status {
      const Status status = client.read_range(request).status();
      if (is_expected ? status.message().find("compacted") != std::string::npos : status.ok())
        return {};
      return make_error(ErrorCode::kUnavailable, "the read of revision {} returns \"{}\"", revision,
                        status.message());
    });
  };
  expect_compaction(write_and_compact(1), false);
  expect_compaction(write_and_compact(kMaxHistoryBytes), true);
  expect_compaction(write_and_compact(1), false);
}

TEST_F(EtcdTest, ClusterWithTooFewVotersIsNotWritten) {
  auto first_store = std::exchange(
      store_, make_etcd_store({.endpoints = {endpoint_}, .supervised_member_count = 2}, loop_));
  EXPECT_FALSE(try_transaction({{"absent", ""}, {{"x", "1"}}}).ok());
  std::swap(store_, first_store);
  EXPECT_TRUE(read_range({"x", "y"}, 1).empty());
}

TEST_F(EtcdTest, OpenConnectionAcknowledgesNothingAfterAVoterHasLeft) {
  store_ = make_etcd_store({.endpoints = {endpoint_}, .supervised_member_count = 1}, loop_);
  read_range({"x", "y"}, 1);
  call_until_ok([this](EtcdClient& client) {
    return register_learner(client, make_peer_url(member_, member_.address), 1);
  });
  EXPECT_FALSE(try_transaction({{"absent", ""}, {{"x", "1"}}}).ok());
}

TEST_F(EtcdTest, SuddenlySlowWriteReturnsItsResult) {
  read_range({"x", "y"}, 1);
  signal_member(SIGSTOP);
  loop_.post_after(1s, [this] { signal_member(SIGCONT); });
  const Result<TransactionResult> result = try_transaction({{"x", ""}, {{"x", "1"}}});
  ASSERT_TRUE(result.ok()) << result.status().message();
  EXPECT_TRUE(result->applied);
}

TEST_F(EtcdTest, StopRequestFailsAWaitingRequest) {
  std::stop_source stop_source;
  store_ =
      make_etcd_store({.endpoints = {endpoint_}, .stop_token = stop_source.get_token()}, loop_);
  read_range({"x", "y"}, 1);
  signal_member(SIGSTOP);
  std::this_thread::sleep_for(100ms);  // Each thread stops only when it is scheduled.
  loop_.post_after(50ms, [&] { stop_source.request_stop(); });
  loop_.post_after(3s, [this] { signal_member(SIGCONT); });
  EXPECT_FALSE(try_transaction({{"x", ""}, {{"x", "1"}}}).ok());
}

enum class FlushCause { kOwnResult, kNextTransaction, kFailedTransaction, kRead };

class EtcdFlushTest : public EtcdTest, public testing::WithParamInterface<FlushCause> {};

INSTANTIATE_TEST_SUITE_P(All, EtcdFlushTest,
                         testing::Values(FlushCause::kOwnResult, FlushCause::kNextTransaction,
                                         FlushCause::kFailedTransaction, FlushCause::kRead));

TEST_P(EtcdFlushTest, WriteIsBelowTheStoredCommitIndexOfAFollower) {
  MemberOptions follower = member_;
  follower.address.back() = follower.listen_address.back() = '2';
  follower.data_directory = follower.coordinator_directory = directory_ + "/second";
  const std::string follower_url = make_peer_url(follower, follower.address);
  const std::string follower_directory = *create_private_member_directory(follower);
  uint64_t follower_id = 0;
  call_until_ok([&](EtcdClient& client) -> Status {
    ASSIGN_OR_RETURN(const auto addition, client.add_learner(follower_url));
    follower_id = addition.member().id();
    return {};
  });
  const std::string members_flag =
      make_initial_cluster_flag(follower, {make_peer_url(member_, member_.address), follower_url});
  auto follower_process = MemberProcess::start(
      follower,
      make_process_options(follower, follower_directory, {members_flag, kExistingClusterFlag}));
  ASSERT_TRUE(follower_process.ok()) << follower_process.status().message();
  call_until_ok([&](EtcdClient& client) { return client.promote_member(follower_id); });
  call_until_ok(
      [&](EtcdClient& client) { return register_voter(client, follower_url, follower_id); });

  store_ = make_etcd_store({.endpoints = {endpoint_}, .supervised_member_count = 2}, loop_);
  read_range({"x", "y"}, 1);  // A connection's first request is always flushed.
  execute_transaction({.condition = {"x", ""},
                       .puts = {{"x", "1"}},
                       .is_provisional = GetParam() != FlushCause::kOwnResult});
  if (GetParam() == FlushCause::kRead) {
    read_range({"x", "y"}, 1);
  } else if (GetParam() != FlushCause::kOwnResult) {
    execute_transaction({.condition = {"x", GetParam() == FlushCause::kNextTransaction ? "1" : "2"},
                         .puts = {{"y", "1"}},
                         .is_provisional = true});
  }
  follower_process->reset();
  process_.reset();
  Result<StoredLog> log = inspect_logs(follower);
  ASSERT_TRUE(log.ok()) << log.status().message();
  EXPECT_EQ(std::ranges::count(log->entries, "x", &KeyValue::key), 1);
}

TEST_F(EtcdTest, LogWithATornRecordIsUsable) {
  const std::string torn_value(4096, 't');
  execute_transaction({{"x", ""}, {{"x", "1"}}});
  execute_transaction({{"y", ""}, {{"y", torn_value}}});
  edit_wal(torn_value, [](std::fstream& file) { file << std::string(1 << 16, '\0'); });
  const Result<StoredLog> log = inspect_logs(member_);
  ASSERT_TRUE(log.ok()) << log.status().message();
  EXPECT_EQ(log->directory, member_directory_);
  EXPECT_GE(log->summary.revision(), 3);
}

TEST_F(EtcdTest, KeysBeyondTheLimitsOfATransactionAreCopiedToANewCluster) {
  store_ = make_etcd_store({.endpoints = {endpoint_}, .supervised_member_count = 1}, loop_);
  // The large values also fill etcd's first log file of 64 MB.
  const auto make_value = [](int index) {
    return std::string(index < 50 ? 1400 << 10 : 1, static_cast<char>(index));
  };
  for (int index = 0; index < 300; ++index) {
    execute_transaction({{"absent", ""}, {{fmt::format("x{:03}", index), make_value(index)}}});
  }
  process_.reset();
  Result<StoredLog> log = inspect_logs(member_);
  ASSERT_TRUE(log.ok()) << log.status().message();
  EXPECT_EQ(log->entries.size(), 300);

  start_cluster();
  call_until_ok([&](EtcdClient& client) { return import_entries(client, log->entries, {}); });
  const std::vector<KeyValue> copies = read_range({"x", "y"}, 1000);
  ASSERT_EQ(copies.size(), 300);
  for (int index = 0; index < 300; ++index) EXPECT_TRUE(copies[index].value == make_value(index));
}

TEST_F(EtcdTest, LogWithAFlippedBitIsCorruptAndIsKept) {
  execute_transaction({{"absent", ""}, {{"x", "value"}}});
  edit_wal("value", [](std::fstream& file) { file << 'V'; });
  const Result<StoredLog> log = inspect_logs(member_);
  ASSERT_TRUE(log.ok()) << log.status().message();
  EXPECT_TRUE(log->is_corrupt);
  EXPECT_EQ(log->directory, "");
  EXPECT_TRUE(std::filesystem::exists(member_directory_));
}

TEST_F(EtcdTest, LogOfALaterReleaseFailsTheStartAndIsKept) {
  execute_transaction({{"absent", ""}, {{"x", "value"}}});
  process_.reset();
  member_.verify_log = [](const std::vector<KeyValue>&) -> Result<uint64_t> {
    return Status(ErrorCode::kFailedPrecondition, "a later format");
  };
  const Status status = inspect_logs(member_).status();
  EXPECT_EQ(status.code(), ErrorCode::kAborted);
  EXPECT_TRUE(status.message().ends_with("a later format")) << status.message();
  EXPECT_TRUE(std::filesystem::exists(member_directory_));
}

TEST_F(EtcdTest, LogIsNotCorruptIfEtcdCannotStartAtAll) {
  process_.reset();
  member_.executable = "/bin/false";
  EXPECT_EQ(inspect_logs(member_).status().code(), ErrorCode::kAborted);
}

}  // namespace
}  // namespace spotps::etcd
