#include "base/background_threads.h"

#include <gmock/gmock.h>

namespace spotps::base {
namespace {

TEST(BackgroundThreadsTest, RunInParallelFinishesEachTaskOnceBeforeReturning) {
  BackgroundThreads threads;
  for (size_t round = 0; round < 500; ++round) {
    std::vector<int> call_counts(round % 40);
    threads.run_in_parallel(call_counts.size(), round % 7, [&](size_t index) {
      std::this_thread::yield();
      ++call_counts[index];
    });
    ASSERT_THAT(call_counts, testing::Each(1));
  }
}

}  // namespace
}  // namespace spotps::base
