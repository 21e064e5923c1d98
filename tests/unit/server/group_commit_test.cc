#include <gmock/gmock.h>

#include "protocol/slice.h"
#include "server/storage/wal_directory.h"
#include "unit/server/server_fixture.h"

namespace spotps::server {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class GroupCommitTest : public ServerFixture {
 protected:
  // Stages the values 1, 2, 4 and so on while the disk is paused, and then resumes the disk.
  std::vector<protocol::AttemptId> stage_backlog(int stage_count) {
    std::vector<protocol::AttemptId> attempt_ids;
    std::vector<uint64_t> request_ids;
    replies_.clear();
    is_disk_paused_ = true;
    for (int index = 0; index < stage_count; ++index) {
      attempt_ids.push_back(make_attempt());
      request_ids.push_back(send_stage(attempt_ids.back(), int64_t{1} << index));
    }
    EXPECT_TRUE(replies_.empty());
    is_disk_paused_ = false;
    run_for({});
    for (const uint64_t request_id : request_ids) {
      EXPECT_EQ(find_stage_outcome(request_id), pb::StageReply::DURABLE);
    }
    return attempt_ids;
  }

  size_t count_segments() const {
    return std::ranges::count_if(*base::get_posix_file_system().list_directory(get_job_directory()),
                                 [](const std::string& name) { return name.ends_with(".wal"); });
  }
};

TEST_F(GroupCommitTest, SmallBacklogSharesOneSegment) {
  start_server();
  stage_backlog(6);
  EXPECT_EQ(count_segments(), 1);
}

TEST_F(GroupCommitTest, RestartReplaysEveryOpenSegment) {
  options_.wal_backlog_bytes = 1;
  start_server();
  const std::vector<protocol::AttemptId> attempt_ids = stage_backlog(6);
  EXPECT_EQ(count_segments(), options_.wal_stream_count);
  for (const protocol::AttemptId attempt_id : attempt_ids) commit_attempt(attempt_id);
  start_server();
  EXPECT_EQ(pull_latest_value(), 63);
}

TEST_F(GroupCommitTest, MarkerExposesCorruptionInAnIdleStream) {
  options_.wal_backlog_bytes = 1;
  start_server();
  stage_backlog(2);
  run_for(rpc::kHeartbeatInterval);
  flip_bit(get_job_directory() + "/000000000002.wal", 70);
  const WalDirectory directory(base::get_posix_file_system(), get_job_directory(),
                               state_.get_spec().job_id());
  EXPECT_THAT(directory.read_segment(2).status().message(),
              HasSubstr("000000000002.wal is corrupt at byte 0"));
}

TEST_F(GroupCommitTest, InvalidStageIsRefusedAndLeftOutOfItsGroup) {
  start_server();
  const protocol::AttemptId attempt_id = make_attempt();
  pb::Message message;
  message.mutable_stage_request()->set_attempt_id(attempt_id);
  message.mutable_stage_request()->set_map_version(state_.get_shard_map().version());
  const base::Buffer corrupt_slice = protocol::encode_slice(
      0, 0, protocol::Operation::kUpdate, std::array{kKey}, std::array<std::byte, 8>{});
  corrupt_slice.span().back() = std::byte{1};

  is_disk_paused_ = true;
  send_stage(make_attempt(), 100);  // Occupies the writer, so that the next stages share a group.
  const uint64_t corrupt_request = deliver_message(kWorkerConnection, message, corrupt_slice);
  const uint64_t repeated_request = deliver_message(kWorkerConnection, message, corrupt_slice);
  EXPECT_THAT(replies_.at(send_stage(attempt_id, 1)).message.refusal().reason(),
              HasSubstr("expected identical bytes"));
  const protocol::AttemptId valid_attempt_id = make_attempt();
  send_stage(valid_attempt_id, 2);
  is_disk_paused_ = false;
  run_for({});
  for (const uint64_t request_id : {corrupt_request, repeated_request}) {
    EXPECT_THAT(replies_.at(request_id).message.refusal().reason(), HasSubstr("has checksum"));
  }

  EXPECT_EQ(find_stage_outcome(send_stage(attempt_id, 1)), pb::StageReply::DURABLE);
  commit_attempt(attempt_id);
  commit_attempt(valid_attempt_id);
  start_server();
  EXPECT_EQ(pull_latest_value(), 3);
}

}  // namespace
}  // namespace spotps::server
