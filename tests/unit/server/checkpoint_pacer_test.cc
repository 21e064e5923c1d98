#include "server/replication/checkpoint_pacer.h"

#include <gtest/gtest.h>

namespace spotps::server {
namespace {

using namespace std::chrono_literals;

TEST(CheckpointPacerTest, NextChunkWaitsForTheWalsBytesOrItsTime) {
  const base::TimePoint start_time(1s);
  CheckpointPacer pacer;
  EXPECT_TRUE(pacer.can_start_chunk(start_time, /*wal_bytes=*/0));
  pacer.start_chunk(/*chunk_bytes=*/100, /*wal_bytes=*/1000);
  EXPECT_FALSE(pacer.can_start_chunk(start_time + 1h, 9000));
  pacer.finish_chunk(start_time, start_time + 10ms);
  EXPECT_FALSE(pacer.can_start_chunk(start_time + 39ms, 1299));
  EXPECT_TRUE(pacer.can_start_chunk(start_time + 39ms, 1300));
  EXPECT_TRUE(pacer.can_start_chunk(start_time + 40ms, 1000));
}

}  // namespace
}  // namespace spotps::server
