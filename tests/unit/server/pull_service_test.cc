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

}  // namespace
}  // namespace spotps::server
