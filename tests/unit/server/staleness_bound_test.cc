#include "unit/server/server_fixture.h"

namespace spotps::server {
namespace {

using namespace std::chrono_literals;

class StalenessBoundTest : public ServerFixture, public testing::WithParamInterface<uint32_t> {};

TEST_P(StalenessBoundTest, ReadWaitsForAnUnfinishedClockAndThenIncludesIt) {
  const uint32_t staleness_bound = GetParam();
  start_server(staleness_bound);
  for (protocol::Clock unfinished_clock = 0; unfinished_clock < 3; ++unfinished_clock) {
    SCOPED_TRACE(unfinished_clock);
    // Each finished clock has added 1.
    EXPECT_EQ(find_pulled_value(send_pull(unfinished_clock + staleness_bound)), unfinished_clock);
    const uint64_t waiting_pull = send_pull(unfinished_clock + staleness_bound + 1);
    const protocol::AttemptId attempt_id = make_attempt();
    send_stage(attempt_id, 1);
    run_for(500ms);
    EXPECT_FALSE(replies_.contains(waiting_pull));
    commit_attempt(attempt_id);
    EXPECT_EQ(find_pulled_value(waiting_pull), unfinished_clock + 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Bounds, StalenessBoundTest, testing::Values(0, 1, 3));

}  // namespace
}  // namespace spotps::server
