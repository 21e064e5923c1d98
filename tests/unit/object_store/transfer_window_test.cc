#include "object_store/transfer_window.h"

#include <gtest/gtest.h>

namespace spotps::object_store {
namespace {

using namespace std::chrono_literals;
using Duration = TransferWindow::Duration;

constexpr uint64_t kMaxSize = 256 << 20;

struct Link {
  double bytes_per_second;
  double connection_bytes_per_second;
  Duration latency;
};

struct Round {
  uint64_t request_count = 0;
  uint64_t byte_count = 0;
  Duration body_time;
};

// Sends all requests that the window allows, which end together.
Round transfer_round(TransferWindow& window, const Link& link) {
  const uint64_t size = window.get_request_size();
  Round round;
  for (; window.allows_request(round.request_count, round.byte_count); ++round.request_count)
    round.byte_count += size;
  round.body_time = Duration(
      std::max(round.byte_count / link.bytes_per_second, size / link.connection_bytes_per_second));
  window.add_sample({size, link.latency + round.body_time, round.body_time, round.byte_count});
  return round;
}

TEST(TransferWindowTest, FastLinkReachesTheMaximumInThreeRoundTripsAtAnyLatency) {
  for (const Duration latency : {Duration(50ms), Duration(1500ms)}) {
    TransferWindow window(kMaxSize);
    for (int count = 0; count < 3; ++count) transfer_round(window, {1e10, 1e9, latency});
    EXPECT_TRUE(window.has_max_size());
    EXPECT_EQ(window.get_request_size(), TransferWindow::kMaxRequestSize);
  }
}

TEST(TransferWindowTest, RequestsFollowALinkThatBecomesSlowAndRecovers) {
  TransferWindow window(kMaxSize);
  for (const double rate : {2e6, 1e9, 6e6, 1e9}) {
    const Link link{rate, rate, 50ms};
    for (int count = 0; count < 4; ++count) transfer_round(window, link);
    const Round round = transfer_round(window, link);
    EXPECT_LT(round.body_time, 1200ms) << rate;
    EXPECT_GT(round.byte_count, 0.9 * std::min<double>(rate, kMaxSize)) << rate;
  }
}

TEST(TransferWindowTest, SlowConnectionsAreAsManyAsInAFullWindow) {
  TransferWindow window(kMaxSize);
  const Link link{1e9, 1e6, 50ms};
  for (int count = 0; count < 5; ++count) transfer_round(window, link);
  EXPECT_GE(transfer_round(window, link).request_count, kMaxSize / TransferWindow::kMaxRequestSize);
}

TEST(TransferWindowTest, SmallRequestOnASlowLinkChangesNothing) {
  TransferWindow window(kMaxSize);
  const uint64_t request_size = window.get_request_size();
  window.add_sample({16 << 10, 100ms, 0ms, 200 << 10});
  EXPECT_EQ(window.get_request_size(), request_size);
}

}  // namespace
}  // namespace spotps::object_store
