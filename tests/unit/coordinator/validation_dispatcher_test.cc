#include "coordinator/job/validation_dispatcher.h"

#include <gtest/gtest.h>

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using enum ValidationDispatcher::RowState;

class ValidationDispatcherTest : public testing::Test {
 protected:
  pb::ValidationReply poll_task(const std::vector<uint32_t>& missing_chunks,
                                ValidationDispatcher::RowState row_state = kReadable,
                                uint64_t task_id = 7) {
    pb::ValidationRequest request;
    request.mutable_task()->set_id(task_id);
    request.mutable_task()->set_chunk_count(2);
    request.mutable_missing_chunks()->Add(missing_chunks.begin(), missing_chunks.end());
    return dispatcher_.handle_validation_request(request, row_state, now_);
  }

  pb::ChunkReply request_chunk(std::optional<uint32_t> finished_index = std::nullopt,
                               const std::string& failure_reason = "", uint64_t task_id = 7) {
    pb::ChunkRequest request;
    if (finished_index) {
      request.mutable_chunk()->set_task_id(task_id);
      request.mutable_chunk()->set_index(*finished_index);
      request.mutable_chunk()->set_failure_reason(failure_reason);
    }
    const net::ConnectionId connection =
        finished_index && task_id == 7 ? assignees_.at(*finished_index) : ++connection_count_;
    pb::ChunkReply reply = dispatcher_.handle_chunk_request(connection, request, kReadable, now_);
    if (reply.has_task()) assignees_[reply.chunk_index()] = connection;
    return reply;
  }

  ValidationDispatcher dispatcher_;
  base::TimePoint now_{100s};
  net::ConnectionId connection_count_ = 0;
  std::map<uint32_t, net::ConnectionId> assignees_;  // The latest of each chunk.
};

TEST_F(ValidationDispatcherTest, BacksUpTheChunkOfASilentWorker) {
  poll_task({0, 1});
  EXPECT_EQ(request_chunk().chunk_index(), 0);
  EXPECT_EQ(request_chunk().chunk_index(), 1);
  const pb::ChunkReply reply = request_chunk(0);
  EXPECT_FALSE(reply.has_task() || reply.has_ended());
  EXPECT_EQ(poll_task({0, 1}).chunks_size(), 1);
  now_ += 2s;
  EXPECT_FALSE(poll_task({1}).is_abandoned());
  EXPECT_EQ(request_chunk().chunk_index(), 1);
  EXPECT_TRUE(request_chunk(1).has_ended());
  EXPECT_EQ(poll_task({1}).chunks(0).index(), 1);
}

TEST_F(ValidationDispatcherTest, LimitsBackupsIfAllChunksAreSlow) {
  poll_task({0, 1});
  EXPECT_TRUE(request_chunk().has_task());
  EXPECT_TRUE(request_chunk().has_task());
  now_ += 3s;
  EXPECT_EQ(request_chunk().chunk_index(), 0);
  EXPECT_FALSE(request_chunk().has_task());
  // Chunk 1 has taken 3 s, so chunk 0 with its two workers has the maximum delay.
  EXPECT_FALSE(request_chunk(1).has_task());
  now_ += 4s;
  poll_task({0});
  EXPECT_FALSE(request_chunk().has_task());
  now_ += 1s;
  EXPECT_TRUE(request_chunk().has_task());
}

TEST_F(ValidationDispatcherTest, EachFurtherBackupOfAChunkWaitsLonger) {
  poll_task({0, 1});
  request_chunk();
  request_chunk();
  EXPECT_FALSE(request_chunk(1).has_task());
  now_ += 2s;
  EXPECT_TRUE(request_chunk().has_task());
  now_ += 3s;
  poll_task({0});
  EXPECT_FALSE(request_chunk().has_task());
  now_ += 1s;
  EXPECT_TRUE(request_chunk().has_task());
}

TEST_F(ValidationDispatcherTest, StalledChunkDoesNotDelayLaterBackups) {
  poll_task({0, 1, 2, 3});
  EXPECT_EQ(request_chunk().chunk_index(), 0);
  EXPECT_EQ(request_chunk().chunk_index(), 1);
  now_ += 17s;
  poll_task({0, 1, 2, 3});
  EXPECT_EQ(request_chunk(0).chunk_index(), 2);
  now_ += 1s;
  EXPECT_EQ(request_chunk(2).chunk_index(), 3);
  EXPECT_EQ(request_chunk().chunk_index(), 1);
  now_ += 2s;
  EXPECT_EQ(request_chunk().chunk_index(), 3);
}

TEST_F(ValidationDispatcherTest, SlowChunksGetOneBackupAtATime) {
  poll_task({0, 1, 2});
  request_chunk();
  now_ += 8s;
  EXPECT_EQ(request_chunk(0).chunk_index(), 1);
  EXPECT_EQ(request_chunk().chunk_index(), 2);
  now_ += 5s;
  poll_task({1, 2});
  EXPECT_EQ(request_chunk().chunk_index(), 1);
  EXPECT_FALSE(request_chunk().has_task());
  now_ += 2s;
  EXPECT_EQ(request_chunk().chunk_index(), 2);
}

TEST_F(ValidationDispatcherTest, ReassignsTheChunkOfAClosedConnectionAtOnce) {
  poll_task({0, 1});
  request_chunk();
  request_chunk();
  EXPECT_FALSE(request_chunk().has_task());
  dispatcher_.release_assignment(assignees_.at(1));
  EXPECT_EQ(request_chunk().chunk_index(), 1);
}

TEST_F(ValidationDispatcherTest, TasksOfTwoSubmittersAreAbandonedWithoutWorkers) {
  for (int count = 0; count <= 10; ++count, now_ += 100ms) {
    for (const uint64_t task_id : {7, 8})
      EXPECT_FALSE(poll_task({0, 1}, kReadable, task_id).is_abandoned());
  }
  for (const uint64_t task_id : {7, 8})
    EXPECT_TRUE(poll_task({0, 1}, kReadable, task_id).is_abandoned());
}

TEST_F(ValidationDispatcherTest, SecondSubmitterKeepsTheResultsOfTheFirst) {
  poll_task({0});
  request_chunk();
  poll_task({0}, kReadable, /*task_id=*/8);
  EXPECT_EQ(request_chunk(0).task().id(), 8);
  EXPECT_EQ(poll_task({0}, kReadable, /*task_id=*/8).chunks_size(), 0);
  EXPECT_EQ(poll_task({0}).chunks_size(), 1);
}

TEST_F(ValidationDispatcherTest, TwoWorkersReadEachChunkDuringTheLoad) {
  poll_task({0, 1}, kPending);
  pb::ChunkRequest request;
  EXPECT_FALSE(
      dispatcher_.handle_chunk_request(++connection_count_, request, kPending, now_).has_task());
  request.set_reads_initial_rows(true);
  pb::ChunkRequest waiting_request = request;
  waiting_request.set_is_waiting(true);
  for (const uint32_t expected_index : {0, 1, 0, 1}) {
    const pb::ChunkReply reply =
        dispatcher_.handle_chunk_request(++connection_count_, request, kPending, now_);
    EXPECT_TRUE(reply.has_task() && reply.are_rows_pending());
    EXPECT_EQ(reply.chunk_index(), expected_index);
    const pb::ChunkReply waiting_reply =
        dispatcher_.handle_chunk_request(connection_count_, waiting_request, kPending, now_);
    EXPECT_TRUE(waiting_reply.are_rows_pending() && !waiting_reply.has_task());
  }
  EXPECT_FALSE(
      dispatcher_.handle_chunk_request(++connection_count_, request, kPending, now_).has_task());

  // The delay of a backup starts at the end of the load.
  now_ += 60s;
  poll_task({0, 1}, kPending);
  EXPECT_FALSE(dispatcher_.handle_chunk_request(connection_count_, waiting_request, kReadable, now_)
                   .are_rows_pending());
  now_ += 3s;
  EXPECT_FALSE(poll_task({0, 1}).is_abandoned());
  EXPECT_FALSE(
      dispatcher_.handle_chunk_request(++connection_count_, request, kReadable, now_).has_task());
  now_ += 1s;
  EXPECT_TRUE(
      dispatcher_.handle_chunk_request(++connection_count_, request, kReadable, now_).has_task());
}

TEST_F(ValidationDispatcherTest, IsAbandonedOnlyWithoutWorkersOnceTheRowsExist) {
  for (int count = 0; count < 2; ++count, now_ += 5s) {
    EXPECT_FALSE(poll_task({0, 1}, kPending).is_abandoned());
  }
  EXPECT_TRUE(request_chunk().has_task());
  EXPECT_TRUE(request_chunk(0, "unreadable").has_ended());
  now_ += 2s;
  const pb::ValidationReply reply = poll_task({0, 1});
  EXPECT_TRUE(reply.is_abandoned());
  EXPECT_EQ(reply.failure_reason(), "unreadable");
}

TEST_F(ValidationDispatcherTest, IgnoresOtherTasksAndDropsThatOfASilentSubmitter) {
  poll_task({0, 1});
  EXPECT_TRUE(request_chunk(0, "", /*task_id=*/8).has_task());
  EXPECT_EQ(poll_task({0, 1}).chunks_size(), 0);
  now_ += 11s;
  EXPECT_TRUE(request_chunk().has_ended());
  EXPECT_TRUE(poll_task({0, 1}).has_task());
  now_ += 10s;
  EXPECT_TRUE(poll_task({0, 1}).is_abandoned());
}

}  // namespace
}  // namespace spotps::coordinator
