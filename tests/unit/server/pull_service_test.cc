#include <gmock/gmock.h>

#include "protocol/slice.h"
#include "unit/server/server_fixture.h"

namespace spotps::server {
namespace {

using PullServiceTest = ServerFixture;

TEST_F(PullServiceTest, RefusesOnlyThePullsWithAKeyOfAnotherShard) {
  spec_.set_shard_count(2);
  start_server();
  pb::Message message;
  message.mutable_pull_request();
  std::map<uint64_t, uint64_t> request_ids;
  for (uint64_t key = 0; key < 16; ++key) {
    request_ids[key] =
        deliver_message(kWorkerConnection, message,
                        protocol::encode_slice(0, 0, protocol::Operation::kRead, std::array{key}));
  }
  run_for({});
  for (const auto& [key, request_id] : request_ids) {
    const Reply& reply = replies_.at(request_id);
    const bool is_valid = protocol::get_shard(key, 2) == 0;
    EXPECT_EQ(reply.message.refusal().reason(),
              is_valid ? "" : fmt::format("key {} belongs to shard 1, not to shard 0", key));
    EXPECT_EQ(reply.payload.size(), is_valid ? sizeof(int64_t) : 0);
  }
}

TEST_F(PullServiceTest, SmallPullsDoNotStarveOneThatExceedsTheReplyBudget) {
  // A quarter of the reserve is not for buffers, which leaves a budget of 4 KiB for replies.
  options_.measure_free_memory = [](bool) { return (uint64_t{24} << 20) + (16 << 10); };
  start_server();
  std::vector<uint64_t> keys(1024);
  for (size_t index = 0; index < keys.size(); ++index)
    keys[index] = protocol::restore_key(index << 40);
  pb::Message message;
  message.mutable_pull_request();
  send_pull(0);
  const uint64_t request_id = deliver_message(
      kWorkerConnection, message, protocol::encode_slice(0, 0, protocol::Operation::kRead, keys));
  run_for({});
  ASSERT_FALSE(replies_.contains(request_id));
  std::vector<uint64_t> small_request_ids;
  for (int count = 0; count < 300; ++count) {
    is_disk_paused_ = count % 20 != 7;  // Measurements end between two maintenance rounds.
    small_request_ids.push_back(send_pull(0));
    run_for(std::chrono::milliseconds(1));
  }
  ASSERT_TRUE(replies_.contains(request_id));
  EXPECT_EQ(replies_.at(request_id).payload.size(), keys.size() * sizeof(int64_t));
  is_disk_paused_ = false;
  run_for(std::chrono::milliseconds(200));
  for (const uint64_t small_id : small_request_ids) EXPECT_EQ(find_pulled_value(small_id), 0);
}

TEST_F(PullServiceTest, ReplyThatExceedsTheFreeMemoryWaits) {
  uint64_t free_bytes = 0;
  options_.measure_free_memory = [&](bool) { return free_bytes; };
  start_server();
  std::vector<uint64_t> keys(size_t{4} << 20);
  for (size_t index = 0; index < keys.size(); ++index)
    keys[index] = protocol::restore_key(index << 40);
  pb::Message message;
  message.mutable_pull_request();
  const uint64_t request_id = deliver_message(
      kWorkerConnection, message, protocol::encode_slice(0, 0, protocol::Operation::kRead, keys));
  const uint64_t small_request_id = send_pull(0);
  run_for(std::chrono::milliseconds(300));
  EXPECT_FALSE(replies_.contains(request_id));
  EXPECT_EQ(find_pulled_value(small_request_id), 0);
  free_bytes = uint64_t{40} << 20;
  run_for(std::chrono::milliseconds(300));
  EXPECT_EQ(replies_.at(request_id).payload.size(), keys.size() * sizeof(int64_t));
}

class PullGroupTest : public ServerFixture {
 protected:
  // Leaves attempt_count attempts in flight, just after the start of a group.
  void start_attempts(int attempt_count) {
    options_.pull_group_fraction = 0.125;
    start_server();
    for (int index = 0; index < attempt_count; ++index) send_stage(make_attempt(), 1);
    run_for({});
    send_pull(0);
    run_for({});
  }

  uint64_t send_retained_pull(uint64_t key = kKey) {
    pb::Message message;
    message.mutable_pull_request()->set_attempt_id(make_attempt());
    const uint64_t request_id =
        deliver_message(kWorkerConnection, message,
                        protocol::encode_slice(0, 0, protocol::Operation::kRead, std::array{key}));
    run_for({});
    return request_id;
  }
};

TEST_F(PullGroupTest, PullDoesNotWaitWithFewAttemptsInFlight) {
  start_attempts(8);
  EXPECT_EQ(find_pulled_value(send_retained_pull()), 0);
}

TEST_F(PullGroupTest, CompleteGroupStartsAndReadsTheLatestRows) {
  start_attempts(24);
  const uint64_t first_request_id = send_retained_pull();
  const uint64_t second_request_id = send_retained_pull(kKey + 1);
  push_value(5);
  EXPECT_EQ(find_pulled_value(first_request_id), std::nullopt);
  EXPECT_EQ(find_pulled_value(send_retained_pull()), 5);
  EXPECT_EQ(find_pulled_value(first_request_id), 5);
  EXPECT_EQ(find_pulled_value(second_request_id), 0);
}

TEST_F(PullGroupTest, IncompleteGroupStartsAfterTheInterval) {
  start_attempts(24);
  const uint64_t request_id = send_retained_pull();
  EXPECT_EQ(find_pulled_value(request_id), std::nullopt);
  run_for(options_.max_pull_group_interval);
  EXPECT_EQ(find_pulled_value(request_id), 0);
  run_for(options_.max_pull_group_interval);
  EXPECT_EQ(find_pulled_value(send_retained_pull()), 0);
}

TEST_F(PullGroupTest, PullWithoutRetentionStartsTheGroup) {
  start_attempts(24);
  const uint64_t retained_request_id = send_retained_pull();
  const uint64_t request_id = send_pull(0);
  run_for({});
  EXPECT_EQ(find_pulled_value(request_id), 0);
  EXPECT_EQ(find_pulled_value(retained_request_id), 0);
}

}  // namespace
}  // namespace spotps::server
