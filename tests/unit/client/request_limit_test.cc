#include <cstring>

#include "protocol/slice.h"
#include "unit/client/session_fixture.h"

namespace spotps::client {
namespace {

using namespace std::chrono_literals;
using pb::Message;
using testing::ElementsAre;
using testing::SizeIs;

class RequestLimitTest : public SessionFixture {
 protected:
  RequestLimitTest() { join_job(); }
};

TEST_F(RequestLimitTest, LargePullsTakeTurns) {
  start_attempt(1);
  int ended_count = 0;
  for (int index = 0; index < 3; ++index) {
    session_.pull(1, {{0, base::Buffer::copy_from("keys"), kMaxRequestBytes}},
                  [&](const Result<PulledValues>&) { ++ended_count; });
  }
  send_reply(take_message(Message::kPullRequest), "pull_reply {}", "ends the pull as too short");
  take_message(Message::kPullRequest);
  EXPECT_EQ(ended_count, 1);
  session_.stop({});
  network_.run_for(1ms);
  EXPECT_EQ(ended_count, 3);
}

TEST_F(RequestLimitTest, LargePushesTakeTurns) {
  const base::Buffer values(net::kMaxFramePayloadBytes / 2);
  std::memset(values.data(), 0, values.size());
  const uint64_t keys[] = {1};
  const base::Buffer slice =
      protocol::encode_slice(0, 0, protocol::Operation::kUpdate, keys, values.span());
  for (const protocol::AttemptId attempt_id : {1, 2, 3}) {
    start_attempt(attempt_id);
    session_.push(attempt_id, {slice}, {},
                  [this](const Result<PushOutcome>& outcome) { outcomes_.push_back(*outcome); });
  }
  EXPECT_THAT(network_.take_messages(Message::kStageRequest), SizeIs(2));
  send_update("revoked_attempt_ids: 1");
  answer_commit(take_message(Message::kCommitRequest), "outcome: REJECTED");
  EXPECT_THAT(network_.take_messages(Message::kStageRequest), SizeIs(2));
  session_.stop({});
  network_.run_for(1ms);
  EXPECT_THAT(outcomes_, SizeIs(3));
}

TEST_F(RequestLimitTest, ATimedDrainEndsWhenServersDoNotAnswer) {
  start_attempt(1);
  start_pull(1);
  start_attempt(2);
  start_push(2);
  session_.start_drain_timeout();
  session_.drain();
  run_with_heartbeats(19s);
  EXPECT_FALSE(end_status_);
  network_.run_for(2s);
  EXPECT_EQ(get_end_code(), ErrorCode::kOk);
  EXPECT_EQ(pulled_text_, "the worker has left the job");
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kRejected));
}

TEST_F(RequestLimitTest, ATimedDrainWaitsForALongComputation) {
  start_attempt(1);
  session_.start_drain_timeout();
  session_.drain();
  run_with_heartbeats(60s);
  start_push(1);
  run_with_heartbeats(1s);
  EXPECT_FALSE(end_status_);
}

}  // namespace
}  // namespace spotps::client
