#include "server/replication/limited_runner.h"

#include <gmock/gmock.h>

#include <deque>

namespace spotps::server {
namespace {

TEST(LimitedRunnerTest, RunsAllTasksInOrderWithFewSubmittedAtOnce) {
  std::deque<base::Task> submitted;
  const TaskRunner runner =
      make_limited_runner([&](base::Task task) { submitted.push_back(std::move(task)); }, 2);
  std::vector<int> order;
  for (int index = 0; index < 5; ++index) runner([&, index] { order.push_back(index); });
  for (; !submitted.empty(); submitted.pop_front()) {
    EXPECT_LE(submitted.size(), 2);
    submitted.front()();
  }
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(LimitedRunnerTest, DropsItsWaitingTasksWithTheSubmittedOnes) {
  std::vector<base::Task> submitted;
  const TaskRunner runner =
      make_limited_runner([&](base::Task task) { submitted.push_back(std::move(task)); }, 1);
  const auto resource = std::make_shared<int>();
  for (int index = 0; index < 3; ++index) runner([runner, resource] {});
  submitted.clear();
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace spotps::server
