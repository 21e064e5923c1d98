#include "unit/client/session_fixture.h"

namespace spotps::client {
namespace {

using pb::Message;
using testing::ElementsAre;
using testing::IsEmpty;

class PullOrderTest : public SessionFixture {
 protected:
  PullOrderTest() {
    join_job();
    start_attempt(1);
    start_pull(1);
    pull_ = take_message(Message::kPullRequest);
  }

  SentMessage pull_;
};

TEST_F(PullOrderTest, APushWaitsForThePullsOfItsAttempt) {
  start_push(1);
  EXPECT_THAT(acknowledge_stages(), IsEmpty());
  send_reply(pull_, "pull_reply {}", "rows");
  EXPECT_THAT(acknowledge_stages(), ElementsAre("s0", "s1"));
  answer_commit(take_message(Message::kCommitRequest), "outcome: COMMITTED");
  EXPECT_EQ(pulled_text_, "rows");
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kSaved));
}

TEST_F(PullOrderTest, AWaitingPushIsRejectedWhenItsAttemptIsRevoked) {
  start_push(1);
  send_update("revoked_attempt_ids: 1");
  answer_commit(take_message(Message::kCommitRequest), "outcome: REJECTED");
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kRejected));
}

TEST_F(PullOrderTest, AWaitingPushIsRejectedWhenTheSessionEnds) {
  start_push(1);
  session_.stop({});
  EXPECT_THAT(acknowledge_stages(), IsEmpty());
  EXPECT_THAT(outcomes_, ElementsAre(PushOutcome::kRejected));
}

TEST_F(PullOrderTest, APullIncludesTheObservedCommitsOnRequest) {
  send_reply(pull_, "pull_reply { max_log_index: 42 }", "rows");
  start_pull(1);
  EXPECT_EQ(take_message(Message::kPullRequest).message.pull_request().min_log_index(), 0);
  session_.require_observed_commits();
  start_pull(1);
  EXPECT_EQ(take_message(Message::kPullRequest).message.pull_request().min_log_index(), 42);
}

}  // namespace
}  // namespace spotps::client
