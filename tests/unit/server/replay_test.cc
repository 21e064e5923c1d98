#include <gmock/gmock.h>

#include <numeric>

#include "protocol/key_hash.h"
#include "protocol/slice.h"
#include "server/storage/record_file.h"
#include "unit/server/server_fixture.h"

namespace spotps::server {
namespace {

using namespace std::chrono_literals;

class ReplayTest : public ServerFixture {
 protected:
  // Returns the time that a restart takes if each of its 200 segments is two reads of 10 ms.
  base::Duration measure_recovery_time() {
    options_.wal_segment_bytes = 1;
    start_server();
    for (int count = 0; count < 200; ++count) push_value(1);
    disk_latency_ = 10ms;
    start_server();
    run_for(200ms);
    EXPECT_EQ(last_report_.recovery_progress().segment_count(), 200);
    base::Duration duration = 200ms;
    for (; last_report_.is_recovering() && duration < 60s; duration += 100ms) run_for(100ms);
    EXPECT_FALSE(last_report_.has_recovery_progress());
    disk_latency_ = {};
    EXPECT_EQ(pull_latest_value(), 200);
    return duration;
  }

  // Each updates 4,000 rows. Returns how many checkpoints have been written.
  uint64_t push_large_updates(int push_count) {
    std::vector<uint64_t> keys(4000);
    std::iota(keys.begin(), keys.end(), 0);
    std::ranges::sort(keys, {}, protocol::hash_key);
    const base::Buffer slice = protocol::encode_slice(0, 0, protocol::Operation::kUpdate, keys,
                                                      std::as_bytes(std::span(keys)));
    for (int count = 0; count < push_count; ++count) {
      const protocol::AttemptId attempt_id = make_attempt();
      pb::Message message;
      message.mutable_stage_request()->set_attempt_id(attempt_id);
      message.mutable_stage_request()->set_map_version(state_.get_shard_map().version());
      deliver_message(kWorkerConnection, message, slice);
      run_for({});
      commit_attempt(attempt_id);
      run_for(200ms);
      EXPECT_FALSE(last_report_.overloaded());
    }
    uint64_t generation = 0;
    const auto names = base::get_posix_file_system().list_directory(get_job_directory());
    for (const std::string& name : *names) {
      generation =
          std::max(generation, parse_file_number(name, "shard-0000-", ".checkpoint").value_or(0));
    }
    return generation;
  }
};

TEST_F(ReplayTest, ReadsSeveralSegmentsAtOnce) { EXPECT_LT(measure_recovery_time(), 2s); }

TEST_F(ReplayTest, ReadsNothingAheadWithLittleMemory) {
  options_.measure_free_memory = [](bool) { return uint64_t{128} << 20; };
  EXPECT_GE(measure_recovery_time(), 4s);
}

TEST_F(ReplayTest, ASlowServerWritesCheckpointsSooner) {
  options_.wal_segment_bytes = 16 << 10;
  options_.checkpoint_wal_bytes = 96 << 10;
  double step_seconds = 0;
  double thread_seconds = 0;
  options_.measure_thread_seconds = [&] { return thread_seconds += step_seconds; };
  start_server();
  const uint64_t fast_count = push_large_updates(120);
  step_seconds = 10;
  const uint64_t earlier_count = push_large_updates(70);
  EXPECT_GE(push_large_updates(120) - earlier_count, 3 * fast_count / 2);
  EXPECT_GT(fast_count, 0);
}

}  // namespace
}  // namespace spotps::server
