#include "coordinator/job/validation_dispatcher.h"

#include <gtest/gtest.h>

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;
using enum ValidationDispatcher::RowState;

class ValidationDispatcherTest : public testing::Test {
 protected:
  pb::ValidationReply poll_task(const std::vector<uint32_t>& missing_chunks,
                                ValidationDispatcher::RowState row_state = kReadable) {
    pb::ValidationRequest request;
    request.mutable_task()->set_id(7);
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
    return dispatcher_.handle_chunk_request(request, kReadable, now_);
  }

  ValidationDispatcher dispatcher_;
  base::TimePoint now_{100s};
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
  // Chunk 1 has taken 3 s, so chunk 0 with its two workers has 12 s.
  EXPECT_FALSE(request_chunk(1).has_task());
  now_ += 11s;
  poll_task({0});
  EXPECT_FALSE(request_chunk().has_task());
  now_ += 1s;
  EXPECT_TRUE(request_chunk().has_task());
}

TEST_F(ValidationDispatcherTest, TwoWorkersReadEachChunkDuringTheLoad) {
  poll_task({0, 1}, kPending);
  pb::ChunkRequest request;
  EXPECT_FALSE(dispatcher_.handle_chunk_request(request, kPending, now_).has_task());
  request.set_reads_initial_rows(true);
  pb::ChunkRequest waiting_request = request;
  waiting_request.set_is_waiting(true);
  for (const uint32_t expected_index : {0, 1, 0, 1}) {
    const pb::ChunkReply reply = dispatcher_.handle_chunk_request(request, kPending, now_);
    EXPECT_TRUE(reply.has_task() && reply.are_rows_pending());
    EXPECT_EQ(reply.chunk_index(), expected_index);
    const pb::ChunkReply waiting_reply =
        dispatcher_.handle_chunk_request(waiting_request, kPending, now_);
    EXPECT_TRUE(waiting_reply.are_rows_pending() && !waiting_reply.has_task());
  }
  EXPECT_FALSE(dispatcher_.handle_chunk_request(request, kPending, now_).has_task());

  // The delay of a backup starts at the end of the load.
  now_ += 60s;
  poll_task({0, 1}, kPending);
  EXPECT_FALSE(
      dispatcher_.handle_chunk_request(waiting_request, kReadable, now_).are_rows_pending());
  now_ += 3s;
  EXPECT_FALSE(poll_task({0, 1}).is_abandoned());
  EXPECT_FALSE(dispatcher_.handle_chunk_request(request, kReadable, now_).has_task());
  now_ += 1s;
  EXPECT_TRUE(dispatcher_.handle_chunk_request(request, kReadable, now_).has_task());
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
