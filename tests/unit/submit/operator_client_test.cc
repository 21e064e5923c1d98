#include <gmock/gmock.h>

#include "client/replica_check.h"
#include "unit/submit/mock_node.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Action = MockNode::Action;

Action answer_as_leader(const pb::Message& /*request*/, client::ServerReply& reply) {
  reply.message.mutable_status_reply()->set_term(7);
  return Action::kReply;
}

Action stay_silent(const pb::Message& /*request*/, client::ServerReply& /*reply*/) {
  return Action::kStaySilent;
}

MockNode::Handler make_standby(const std::string& leader_address) {
  return [leader_address](const pb::Message&, client::ServerReply& reply) {
    reply.message.mutable_not_leader()->set_leader_address(leader_address);
    return Action::kReply;
  };
}

TEST(OperatorClientTest, FindsTheLeaderDespiteSilenceAndStaleHints) {
  const MockNode paused(stay_silent);
  const MockNode standby(make_standby(paused.get_address()));
  const MockNode leader(answer_as_leader);
  const auto client = client::OperatorClient::create(
      {{standby.get_address(), leader.get_address(), paused.get_address()}});
  for (int index = 0; index < 100; ++index)
    ASSERT_EQ((*client)->fetch_status(false, 60s)->term(), 7);
}

TEST(OperatorClientTest, FollowsAHintToAnUnlistedLeader) {
  const MockNode leader(answer_as_leader);
  const MockNode standby(make_standby(leader.get_address()));
  const auto client = client::OperatorClient::create({{standby.get_address()}});
  EXPECT_TRUE((*client)->fetch_status(false, 60s).ok());
}

TEST(OperatorClientTest, TimeoutNamesTheCoordinator) {
  const MockNode paused(stay_silent);
  const Status status = (*client::OperatorClient::create({{paused.get_address()}}))
                            ->fetch_status(false, 100ms)
                            .status();
  EXPECT_EQ(status.code(), ErrorCode::kUnavailable);
  EXPECT_THAT(status.message(), HasSubstr(paused.get_address() + " did not answer"));
}

TEST(OperatorClientTest, StopInterruptsAWait) {
  std::stop_source stop_source;
  const MockNode paused([&](const pb::Message&, client::ServerReply&) {
    stop_source.request_stop();
    return Action::kStaySilent;
  });
  const auto client =
      client::OperatorClient::create({{paused.get_address()}}, stop_source.get_token());
  EXPECT_EQ((*client)->fetch_status(false, 1h).status().code(), ErrorCode::kAborted);
}

TEST(OperatorClientTest, ReturnsARefusalWithoutRetrying) {
  const MockNode leader([](const pb::Message& request, client::ServerReply& reply) {
    reply.message = protocol::make_refusal(request, {ErrorCode::kNotFound, "no such server"});
    return Action::kReply;
  });
  const auto client = client::OperatorClient::create({{leader.get_address()}});
  EXPECT_EQ((*client)->fetch_status(false, 1h).status().message(), "no such server");
}

TEST(ReplicaCheckTest, ComparesDigestsOnlyAtEqualLogIndexes) {
  // Shard 0 matches, shard 1 differs, and the replicas of shard 2 are never at the same index.
  const auto make_server = [](uint64_t server_id) {
    return [server_id](const pb::Message& request, client::ServerReply& reply) {
      for (const protocol::ShardId shard : request.replica_query().shards()) {
        auto& replica = *reply.message.mutable_replica_query_reply()->add_replicas();
        replica.set_shard(shard);
        replica.set_applied_index(shard == 2 ? server_id : 9);
        replica.set_digest(shard == 0 ? 5 : server_id);
      }
      return Action::kReply;
    };
  };
  const MockNode servers[] = {MockNode(make_server(0)), MockNode(make_server(1))};
  pb::JobReply job;
  pb::ShardMap& map = *job.mutable_shard_map();
  for (const MockNode& server : servers) map.add_servers()->set_address(server.get_address());
  for (int index = 0; index < 3; ++index) {
    pb::ShardMap::Shard& shard = *map.add_shards();
    for (const protocol::ServerId server_id : {0, 1})
      shard.add_replicas()->set_server_id(server_id);
  }
  const auto comparison = client::compare_replicas({{servers[0].get_address()}}, job, 2s);
  EXPECT_EQ(comparison->matching_shard_count, 1);
  EXPECT_THAT(comparison->differing_shards, testing::ElementsAre(1));
  EXPECT_THAT(comparison->uncompared_shards, testing::ElementsAre(2));
}

}  // namespace
}  // namespace spotps::submit
