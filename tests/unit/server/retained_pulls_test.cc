#include <gmock/gmock.h>

#include "protocol/slice.h"
#include "server/storage/wal_directory.h"
#include "unit/server/server_fixture.h"

namespace spotps::server {
namespace {

class RetainedPullsTest : public ServerFixture {
 protected:
  // Returns whether the server retains the key.
  bool pull_key(protocol::AttemptId attempt_id, uint64_t key) {
    pb::Message message;
    message.mutable_pull_request()->set_attempt_id(attempt_id);
    const uint64_t request_id =
        deliver_message(kWorkerConnection, message,
                        protocol::encode_slice(0, 0, protocol::Operation::kRead, std::array{key}));
    run_for({});
    return replies_.at(request_id).message.pull_reply().is_retained();
  }

  uint64_t send_keyless_stage(protocol::AttemptId attempt_id, int64_t value) {
    const base::Buffer slice = protocol::encode_slice(
        0, 0, protocol::Operation::kUpdate, std::array{kKey}, std::as_bytes(std::span(&value, 1)));
    protocol::AbridgedPayload abridged;
    abridged.append_slice(slice, {&slice, 1});
    std::string payload;
    for (const base::Buffer& part : abridged.parts) payload += part.view();
    pb::Message message;
    message.mutable_stage_request()->set_attempt_id(attempt_id);
    message.mutable_stage_request()->set_map_version(state_.get_shard_map().version());
    message.mutable_stage_request()->add_keyless_blocks(0);
    const uint64_t request_id =
        deliver_message(kWorkerConnection, message, base::Buffer::copy_from(payload));
    run_for({});
    return request_id;
  }

  const protocol::AttemptId attempt_id_ = make_attempt();
};

TEST_F(RetainedPullsTest, StageWithoutKeysSurvivesARestart) {
  start_server();
  ASSERT_TRUE(pull_key(attempt_id_, kKey));
  ASSERT_EQ(find_stage_outcome(send_keyless_stage(attempt_id_, 7)), pb::StageReply::DURABLE);
  commit_attempt(attempt_id_);
  EXPECT_EQ(pull_latest_value(), 7);
  start_server();
  EXPECT_EQ(pull_latest_value(), 7);
}

TEST_F(RetainedPullsTest, AsksForKeysThatAreAbsentOrDifferent) {
  start_server();
  EXPECT_EQ(find_stage_outcome(send_keyless_stage(attempt_id_, 7)), pb::StageReply::MISSING_KEYS);
  ASSERT_TRUE(pull_key(attempt_id_, kKey + 1));
  EXPECT_EQ(find_stage_outcome(send_keyless_stage(attempt_id_, 7)), pb::StageReply::MISSING_KEYS);
  ASSERT_EQ(find_stage_outcome(send_stage(attempt_id_, 7)), pb::StageReply::DURABLE);
  commit_attempt(attempt_id_);
  EXPECT_EQ(pull_latest_value(), 7);
}

TEST_F(RetainedPullsTest, RepeatWithKeysDuringTheWriteIsAppliedOnce) {
  start_server();
  ASSERT_TRUE(pull_key(attempt_id_, kKey));
  is_disk_paused_ = true;
  const uint64_t request_ids[] = {send_keyless_stage(attempt_id_, 7), send_stage(attempt_id_, 7),
                                  send_keyless_stage(attempt_id_, 7)};
  for (const uint64_t request_id : request_ids) EXPECT_FALSE(replies_.contains(request_id));
  is_disk_paused_ = false;
  run_for({});
  for (const uint64_t request_id : request_ids) {
    EXPECT_EQ(find_stage_outcome(request_id), pb::StageReply::DURABLE);
  }
  commit_attempt(attempt_id_);
  start_server();
  EXPECT_EQ(pull_latest_value(), 7);
}

TEST_F(RetainedPullsTest, RepeatsDuringAndAfterTheWriteAreNotWrittenAgain) {
  start_server();
  ASSERT_TRUE(pull_key(attempt_id_, kKey));
  is_disk_paused_ = true;
  send_keyless_stage(attempt_id_, 7);
  const uint64_t request_id = send_stage(attempt_id_, 7);
  is_disk_paused_ = false;
  run_for({});
  EXPECT_EQ(find_stage_outcome(request_id), pb::StageReply::DURABLE);
  EXPECT_EQ(find_stage_outcome(send_stage(attempt_id_, 7)), pb::StageReply::DURABLE);
  const WalDirectory wal(base::get_posix_file_system(), get_job_directory(),
                         state_.get_spec().job_id());
  EXPECT_EQ(wal.read_segment(1)->size(), 1);
}

TEST_F(RetainedPullsTest, RetainsUpToTheLimitAndDropsDecidedAttempts) {
  options_.retained_pull_bytes = 200;
  start_server();
  EXPECT_TRUE(pull_key(attempt_id_, kKey));
  EXPECT_FALSE(pull_key(make_attempt(), kKey));
  pb::LogRecord record;
  record.mutable_attempts_aborted()->add_attempt_ids(attempt_id_);
  append_record(record);
  run_for(2 * rpc::kHeartbeatInterval);
  EXPECT_TRUE(pull_key(make_attempt(), kKey));
}

}  // namespace
}  // namespace spotps::server
