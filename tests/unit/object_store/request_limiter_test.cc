#include "object_store/request_limiter.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;
using SteadyClock = std::chrono::steady_clock;

Status make_throttling_error() { return {ErrorCode::kUnavailable, "HTTP status 503"}; }

void acquire_all_slots(RequestLimiter& limiter) {
  for (int index = 0; index < limiter.get_limit(); ++index) {
    ASSERT_TRUE(limiter.acquire_slot({}, SteadyClock::now()).ok());
  }
}

TEST(RequestLimiterTest, ConcurrentThrottledRequestsHalveTheLimitOnce) {
  RequestLimiter limiter(16);
  const auto send_time = SteadyClock::now();
  limiter.record_failure(make_throttling_error(), /*is_throttled=*/false, send_time);
  EXPECT_EQ(limiter.get_limit(), 16);
  for (int index = 0; index < 5; ++index)
    limiter.record_failure(make_throttling_error(), true, send_time);
  EXPECT_EQ(limiter.get_limit(), 8);
  for (int index = 0; index < 5; ++index)
    limiter.record_failure(make_throttling_error(), true, send_time + 1h);
  EXPECT_EQ(limiter.get_limit(), RequestLimiter::kMinLimit);
}

TEST(RequestLimiterTest, SporadicThrottlingErrorsKeepTheLimit) {
  RequestLimiter limiter(16);
  for (int index = 0; index < 1000; ++index) {
    if (index % 100 == 0) limiter.record_failure(make_throttling_error(), true, SteadyClock::now());
    limiter.record_success();
  }
  EXPECT_EQ(limiter.get_limit(), 16);
}

TEST(RequestLimiterTest, PairsOfSporadicErrorsKeepTheLimitButAnErrorRateOfATenthLowersIt) {
  for (const auto& [period, expected_limit] :
       {std::pair(100, 16), {20, RequestLimiter::kMinLimit}}) {
    RequestLimiter limiter(16);
    for (int index = 0; index < 1000; ++index) {
      if (index % period < 2)
        limiter.record_failure(make_throttling_error(), true, SteadyClock::now());
      limiter.record_success();
    }
    EXPECT_EQ(limiter.get_limit(), expected_limit);
  }
}

TEST(RequestLimiterTest, TheLimitGrowsOnlyWhileRequestsWait) {
  RequestLimiter limiter(2);
  acquire_all_slots(limiter);
  limiter.record_success();
  EXPECT_EQ(limiter.get_limit(), 2);
  std::atomic<bool> has_slot = false;
  std::thread waiter([&] { has_slot = limiter.acquire_slot({}, SteadyClock::now()).ok(); });
  for (; limiter.get_limit() == 2; std::this_thread::sleep_for(1ms)) limiter.record_success();
  waiter.join();
  EXPECT_TRUE(has_slot);
}

TEST(RequestLimiterTest, AWaitEndsWithAStopOrWithTheErrorOfAnOutage) {
  RequestLimiter limiter(2);
  acquire_all_slots(limiter);
  std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_EQ(limiter.acquire_slot({1h, stop_source.get_token()}, SteadyClock::now()).code(),
            ErrorCode::kAborted);
  limiter.record_failure(make_throttling_error(), true, SteadyClock::now());
  EXPECT_EQ(limiter.acquire_slot({1ms}, SteadyClock::now()).message(), "HTTP status 503");
}

}  // namespace
}  // namespace spotps::object_store
