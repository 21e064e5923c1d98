#include <gtest/gtest.h>

#include <numeric>

#include "protocol/slice.h"
#include "unit/server/server_fixture.h"

namespace spotps::server {
namespace {

using ShardCopyServiceTest = ServerFixture;

TEST_F(ShardCopyServiceTest, KeepsASealedCopyWhileAChunkCrossesASlowLink) {
  start_server();
  std::vector<uint64_t> keys(200'000);  // More than one chunk.
  std::iota(keys.begin(), keys.end(), 0);
  const protocol::AttemptId attempt_id = make_attempt();
  pb::Message stage;
  stage.mutable_stage_request()->set_attempt_id(attempt_id);
  stage.mutable_stage_request()->set_map_version(state_.get_shard_map().version());
  deliver_message(kWorkerConnection, stage,
                  protocol::encode_slice(0, 0, protocol::Operation::kUpdate, keys,
                                         std::as_bytes(std::span(keys))));
  run_for({});
  commit_attempt(attempt_id);
  pb::LogRecord record;
  record.mutable_job_sealed();
  append_record(record);

  pb::Message request;
  const auto fetch_chunk = [&] {
    const uint64_t request_id = deliver_message(kWorkerConnection, request);
    run_for({});
    return replies_.at(request_id).message.shard_copy_reply();
  };
  pb::ShardCopyRequest& position = *request.mutable_shard_copy_request();
  const pb::ShardCopyReply first_chunk = fetch_chunk();
  ASSERT_TRUE(first_chunk.available() && !first_chunk.is_last_chunk());
  run_for(std::chrono::seconds(50));
  position.set_copy_id(first_chunk.copy_id());
  position.set_chunk_index(1);
  EXPECT_TRUE(fetch_chunk().available());
}

}  // namespace
}  // namespace spotps::server
