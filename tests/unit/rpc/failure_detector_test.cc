#include "rpc/failure_detector.h"

#include <gtest/gtest.h>

namespace spotps::rpc {
namespace {

using namespace std::chrono_literals;

class FailureDetectorTest : public testing::Test {
 protected:
  void send_heartbeats(int count, base::Duration gap) {
    for (int index = 0; index < count; ++index) detector.record_heartbeat(now += gap);
  }

  base::TimePoint now;
  FailureDetector detector{kHeartbeatInterval, now};
};

TEST_F(FailureDetectorTest, APunctualNodeFailsAfterOneSecond) {
  send_heartbeats(20, kHeartbeatInterval);
  EXPECT_FALSE(detector.is_suspected(now + 499ms));
  EXPECT_TRUE(detector.is_suspected(now + 500ms));
  EXPECT_FALSE(detector.has_failed(now + 999ms));
  EXPECT_TRUE(detector.has_failed(now + 1s));
}

TEST_F(FailureDetectorTest, APunctualWorkerFailsAfterThreeSeconds) {
  detector = {kWorkerHeartbeatInterval, now};
  send_heartbeats(20, kWorkerHeartbeatInterval);
  EXPECT_TRUE(detector.is_suspected(now + 900ms));
  EXPECT_FALSE(detector.has_failed(now + 2999ms));
  EXPECT_TRUE(detector.has_failed(now + 3s));
}

TEST_F(FailureDetectorTest, ALateHeartbeatExtendsTheTimeoutTemporarily) {
  send_heartbeats(1, 700ms);
  EXPECT_FALSE(detector.has_failed(now + 2s));
  send_heartbeats(600, kHeartbeatInterval);
  EXPECT_TRUE(detector.has_failed(now + 1010ms));
}

TEST_F(FailureDetectorTest, NoEvidenceExtendsTheTimeoutBeyondHalfTheReassignmentDeadline) {
  send_heartbeats(3, 1min);
  detector.record_activity(now + 4900ms);
  EXPECT_FALSE(detector.has_failed(now + 4999ms));
  EXPECT_TRUE(detector.has_failed(now + kReassignmentDeadline / 2));
}

TEST_F(FailureDetectorTest, ASharedSilenceExtendsTheTimeoutUntilTheNextHeartbeat) {
  detector.record_shared_silence(now + 600ms);
  EXPECT_TRUE(detector.is_suspected(now + 600ms));
  EXPECT_FALSE(detector.has_failed(now + 2199ms));
  EXPECT_TRUE(detector.has_failed(now + 2200ms));
  send_heartbeats(1, kHeartbeatInterval);
  EXPECT_TRUE(detector.has_failed(now + 1s));
}

TEST_F(FailureDetectorTest, ActivityPostponesFailureButNotSuspicion) {
  detector.record_activity(now + 900ms);
  EXPECT_TRUE(detector.is_suspected(now + 900ms));
  EXPECT_FALSE(detector.has_failed(now + 1899ms));
  EXPECT_TRUE(detector.has_failed(now + 1900ms));
}

}  // namespace
}  // namespace spotps::rpc
