// The store and the WAL reader against a real etcd.
#include "etcd/etcd_store.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "etcd/etcd_executable.h"
#include "etcd/member_addresses.h"
#include "etcd/member_process.h"
#include "etcd/raft_wal.h"
#include "net/event_loop.h"

namespace spotps::etcd {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxTryCount = 100;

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
               .election_timeout = 100ms};
    endpoint_ = derive_address(address, MemberPort::kEtcdClient);
    // The first endpoint refuses connections.
    store_ = make_etcd_store({.endpoints = {address, endpoint_}}, loop_);
    wait_until_serving(MemberProcess::start_new_cluster(member_, directory_));
  }

  void TearDown() override {
    loop_.shut_down();
    process_.reset();
    std::filesystem::remove_all(directory_);
  }

  void wait_until_serving(MemberProcess::StartResult process) {
    ASSERT_TRUE(process.ok()) << process.status().message();
    process_ = *std::move(process);
    read_range({"a", "b"}, 1);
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

  // Stops etcd, and passes edit the WAL file, positioned at the first occurrence of text.
  void edit_wal(const std::string& text, const auto& edit) {
    process_.reset();
    std::fstream file(directory_ + "/member/wal/0000000000000000-0000000000000000.wal");
    std::string start(1 << 20, '\0');
    file.read(start.data(), std::ssize(start));
    file.seekp(static_cast<std::streamoff>(start.find(text)));
    edit(file);
  }

  std::string directory_;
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

TEST_F(EtcdTest, ClusterWithTooFewVotersIsNotWritten) {
  auto first_store = std::exchange(
      store_,
      make_etcd_store({.endpoints = {endpoint_}, .min_voter_count = 2, .initial_voter_count = 2},
                      loop_));
  EXPECT_FALSE(try_transaction({{"absent", ""}, {{"x", "1"}}}).ok());
  std::swap(store_, first_store);
  EXPECT_TRUE(read_range({"x", "y"}, 1).empty());
}

TEST_F(EtcdTest, CommittedWalRestartsWithoutItsTornRecord) {
  const std::string torn_value(4096, 't');
  execute_transaction({{"absent", ""}, {{"x", "1"}}});
  execute_transaction({{"absent", ""}, {{"y", torn_value}}});
  edit_wal(torn_value, [](std::fstream& file) { file << std::string(2048, '\0'); });
  std::filesystem::remove(directory_ + "/member/snap/db");  // It may hold the torn write.
  const Result<RaftWalSummary> summary = read_raft_wal(directory_);
  ASSERT_TRUE(summary.ok()) << summary.status().message();
  EXPECT_TRUE(summary->has_promotion);

  ASSERT_TRUE(commit_raft_wal(directory_, summary->position.term() + 100).ok());
  wait_until_serving(MemberProcess::start_as_only_member(member_, directory_));
  const std::vector<KeyValue> entries = read_range({"x", "z"}, 9);
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].key, "x");
  process_.reset();
  EXPECT_GT(read_raft_wal(directory_)->position.term(), summary->position.term() + 100);
}

TEST_F(EtcdTest, WalOfSeveralFilesRestarts) {
  for (int index = 0; index < 70; ++index) {  // etcd starts a file after 64 MB.
    execute_transaction({{"absent", ""}, {{"x", std::string(1 << 20, 'x')}}});
  }
  execute_transaction({{"absent", ""}, {{"y", "last"}}});
  process_.reset();
  const Status status = commit_raft_wal(directory_, 1);
  ASSERT_TRUE(status.ok()) << status.message();
  wait_until_serving(MemberProcess::start_as_only_member(member_, directory_));
  EXPECT_EQ(read_range({"y", "z"}, 1).size(), 1);
}

TEST_F(EtcdTest, PromotionIsFoundInASnapshot) {
  const std::string script_path = directory_ + "/etcd-with-snapshots";
  std::ofstream(script_path) << "#!/bin/sh\nexec '" << member_.executable
                             << "' \"$@\" --snapshot-count=5\n";
  std::filesystem::permissions(script_path, std::filesystem::perms::owner_all);
  member_.executable = script_path;
  process_.reset();
  wait_until_serving(MemberProcess::start_as_only_member(member_, directory_));
  for (int index = 0; index < 100; ++index) {  // The second WAL file gets snapshots too.
    execute_transaction({{"absent", ""}, {{"x", std::string(index < 70 ? 1 << 20 : 1, 'x')}}});
  }
  process_.reset();
  std::filesystem::remove(directory_ + "/member/wal/0000000000000000-0000000000000000.wal");
  const Result<RaftWalSummary> summary = read_raft_wal(directory_);
  ASSERT_TRUE(summary.ok()) << summary.status().message();
  EXPECT_TRUE(summary->has_promotion);
}

TEST_F(EtcdTest, FlippedBitIsDataLoss) {
  execute_transaction({{"absent", ""}, {{"x", "value"}}});
  edit_wal("value", [](std::fstream& file) { file << 'V'; });
  EXPECT_EQ(read_raft_wal(directory_).status().code(), ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace spotps::etcd
