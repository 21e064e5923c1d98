// The commit log stays within etcd's limits for a request and for its database.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "coordinator/log/history.h"
#include "coordinator/log/log_follower.h"
#include "coordinator/log/log_writer.h"
#include "simulation/scenario.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_store.h"

namespace spotps::simulation {
namespace {

constexpr size_t kMaxRequestBytes = size_t{1536} << 10;
constexpr uint32_t kPartitionCount = 100'000;

coordinator::CoordinatorOptions make_options() {
  coordinator::CoordinatorOptions options;
  options.log.min_truncated_batch_count = 1;
  options.log.max_stored_bytes = 10'000;
  return options;
}

class LogSizeTest : public testing::Test {
 protected:
  explicit LogSizeTest(coordinator::CoordinatorOptions options = make_options())
      : options(std::move(options)) {
    spdlog::set_level(spdlog::level::off);
    store.on_transaction_applied = [](const etcd::Transaction& transaction) {
      size_t byte_count = 0;
      for (const etcd::KeyValue& put : transaction.puts) byte_count += put.value.size();
      EXPECT_LT(byte_count, kMaxRequestBytes);
    };
    pb::JobSpec spec;
    spec.set_job_id(7);
    spec.set_partition_count(kPartitionCount);
    spec.set_clock_count(100);
    SPOTPS_CHECK(writer.create_job(spec).ok());
    wait_until_durable();
  }

  void wait_until_durable() {
    bool is_durable = false;
    writer.call_when_durable([&] { is_durable = true; });
    ASSERT_TRUE(simulator.run_until([&] { return is_durable; }, 5s));
  }

  void commit_run(protocol::UnitId first_unit, uint32_t unit_count) {
    pb::LogRecord record;
    pb::UnitCommitted& commit = *record.mutable_unit_committed();
    commit.set_attempt_id(protocol::make_attempt_id(1, ++attempt_count));
    commit.set_clock(first_unit.clock);
    commit.set_partition(first_unit.partition);
    commit.set_further_unit_count(unit_count - 1);
    writer.append(std::move(record));
  }

  // Commits nine clocks, except for partition 0.
  void commit_open_clocks() {
    for (protocol::Clock clock = 0; clock < 9; ++clock) commit_run({clock, 1}, kPartitionCount - 1);
    wait_until_durable();
  }

  void cancel_job() {
    pb::LogRecord record;
    record.mutable_job_cancelled();
    writer.end_job(std::move(record));
    wait_until_durable();
    EXPECT_EQ(cache.get_state().get_phase(), pb::PHASE_CANCELLED);
  }

  const coordinator::CoordinatorOptions options;
  Simulator simulator{1};
  SimulatedNetwork network{simulator};
  SimulatedStore store{simulator};
  SimulatedProcess process{simulator, "coordinator:1"};
  coordinator::CoordinatorContext context{options, process,
                                          network.add_process(process, net::PeerRole::kCoordinator),
                                          store.add_client(process)};
  coordinator::LogCache cache;
  coordinator::LogWriter writer{context, cache, {[] {}, [] { FAIL(); }}};
  uint64_t attempt_count = 0;
};

TEST_F(LogSizeTest, JobWithManyOpenUnitsIsCancelled) {
  commit_open_clocks();
  cancel_job();
}

TEST_F(LogSizeTest, LogWithManyOpenUnitsIsTruncatedAndReadBack) {
  commit_open_clocks();
  writer.allow_truncation(cache.get_tail_index());
  wait_until_durable();
  wait_until_durable();
  ASSERT_EQ(cache.get_base_index(), cache.get_tail_index());

  coordinator::LogCache standby_cache;
  bool is_caught_up = false;
  const coordinator::LogFollower follower(context, standby_cache,
                                          {[&](base::TimePoint) { is_caught_up = true; },
                                           [](const Status& error) { FAIL() << error.message(); }});
  ASSERT_TRUE(simulator.run_until([&] { return is_caught_up; }, 5s));
  EXPECT_TRUE(standby_cache.get_state().encode_state().SerializeAsString() ==
              cache.get_state().encode_state().SerializeAsString());
}

TEST_F(LogSizeTest, JobPausesBeforeItFillsTheQuotaAndIsCancelled) {
  for (uint32_t partition = 0; partition < 200 && writer.is_job_running(); ++partition) {
    commit_run({0, partition}, 1);
    writer.tick();
    wait_until_durable();
  }
  ASSERT_EQ(cache.get_state().get_phase(), pb::PHASE_PAUSED);
  EXPECT_THAT(cache.get_state().get_failure_reason(), testing::HasSubstr("etcd's quota"));
  cancel_job();
}

// Its log has 100 batches of 100 kB, each with one validation commit.
class LongLogTest : public LogSizeTest {
 protected:
  static constexpr size_t kRecordBytes = 100'000;
  static constexpr size_t kStepBatchCount = 5;

  static coordinator::CoordinatorOptions make_small_limits() {
    coordinator::CoordinatorOptions options;
    options.log.max_replay_bytes = kStepBatchCount * kRecordBytes;
    options.log.max_retained_bytes = 20 * kRecordBytes;
    options.log.max_stored_bytes = 50 * kRecordBytes;
    return options;
  }

  LongLogTest() : LogSizeTest(make_small_limits()) {
    for (uint32_t partition = 0; partition < 100; ++partition) {
      pb::LogRecord record;
      pb::UnitCommitted& commit = *record.mutable_unit_committed();
      commit.set_attempt_id(protocol::make_attempt_id(1, ++attempt_count));
      commit.set_partition(partition);
      commit.mutable_metrics()->mutable_quality()->add_slices()->set_value(
          std::string(kRecordBytes, 'a'));
      writer.append(std::move(record));
      wait_until_durable();
    }
  }

  // Returns the largest number of batches that one event has removed from log.
  uint64_t run_until_truncated(const coordinator::LogCache& log) {
    protocol::LogIndex base_index = log.get_base_index();
    uint64_t max_batch_count = 0;
    const auto is_truncated = [&] {
      max_batch_count = std::max(max_batch_count, log.get_base_index() - base_index);
      base_index = log.get_base_index();
      return log.get_batch_bytes() <= options.log.max_retained_bytes;
    };
    EXPECT_TRUE(simulator.run_until(is_truncated, 5s));
    return max_batch_count;
  }
};

TEST_F(LongLogTest, WriterAndFollowerReplayItInBoundedSteps) {
  coordinator::LogCache standby_cache;
  const coordinator::LogFollower::Callbacks callbacks = {
      [](base::TimePoint) {}, [](const Status& error) { FAIL() << error.message(); }};
  std::optional<coordinator::LogFollower> follower(std::in_place, context, standby_cache,
                                                   callbacks);
  protocol::LogIndex tail_index = 0;
  const auto is_caught_up = [&] {
    // The base state accounts for two batches.
    EXPECT_LE(standby_cache.get_tail_index() - tail_index, kStepBatchCount + 2);
    tail_index = standby_cache.get_tail_index();
    return !standby_cache.get_tail_value().empty();
  };
  ASSERT_TRUE(simulator.run_until(is_caught_up, 5s));

  writer.allow_truncation(cache.get_tail_index());
  wait_until_durable();
  EXPECT_EQ(run_until_truncated(cache), kStepBatchCount);
  simulator.run_until([] { return false; }, 1s);
  follower.emplace(context, standby_cache, callbacks);  // Its first read is immediate.
  EXPECT_EQ(run_until_truncated(standby_cache), kStepBatchCount);
}

TEST_F(LongLogTest, HistoryPageEndsAtTheReplayLimit) {
  EXPECT_EQ(coordinator::find_page_end(cache, options.log, 10),
            coordinator::find_batch_by_unit_count(cache, 10 + kStepBatchCount));
}

TEST_F(LongLogTest, JobWaitsForTheTruncationInsteadOfPausing) {
  writer.tick();
  EXPECT_TRUE(writer.is_awaiting_truncation());
  writer.allow_truncation(cache.get_tail_index());
  wait_until_durable();
  run_until_truncated(cache);
  writer.tick();
  EXPECT_FALSE(writer.is_awaiting_truncation());
  EXPECT_TRUE(writer.is_job_running());
}

TEST_F(LongLogTest, WaitEndsIfNoTruncationIsPossible) {
  const base::TimePoint start_time = process.now();
  while (writer.is_job_running()) {
    ASSERT_LT(process.now() - start_time, 2 * options.log.truncation_timeout);
    simulator.run_until([] { return false; }, options.scheduler.tick_interval);
    context.tick();
    writer.tick();
  }
  EXPECT_GT(process.now() - start_time, options.log.truncation_timeout / 2);
}

TEST(LogLimitTest, JobFinishesWithALogOfManyTimesTheQuota) {
  for (const bool loses_server : {false, true}) {
    SCOPED_TRACE(loses_server);
    ClusterShape shape{.server_count = 3, .clock_count = 300};
    shape.server_options.checkpoint_log_bytes = 1000;
    coordinator::LogOptions& log = shape.coordinator_options.log;
    log.min_truncated_batch_count = 1;
    log.max_replay_bytes = 500;
    log.max_retained_bytes = 4000;
    log.max_stored_bytes = 40'000;
    Scenario scenario(shape);
    if (loses_server) scenario.cluster.crash_host(scenario.get_replica(0), true);
    const protocol::JobState& state = scenario.cluster.get_job_state();
    EXPECT_TRUE(
        scenario.simulator.run_until([&] { return state.get_phase() != pb::PHASE_RUNNING; }, 120s));
    EXPECT_NE(state.get_sealed_index(), 0) << state.get_failure_reason();
    EXPECT_GT(state.get_log_index() * 128, 2 * log.max_stored_bytes);
  }
}

TEST(HistoryPageTest, KeepsRunsAndSingleUnitsInAnyOrder) {
  pb::HistoryReply units;
  const std::vector<std::array<uint32_t, 3>> rows = {
      {0, 7, 9}, {0, 8, 9}, {0, 9, 9}, {0, 10, 4}, {3, 0, 5}, {3, 1, 5}, {1, 99'999, 6}, {1, 2, 7}};
  for (const auto& [clock, partition, attempt_id] : rows) {
    units.add_clocks(clock);
    units.add_partitions(partition);
    units.add_attempt_ids(attempt_id);
  }
  const coordinator::StoreKeys keys("spotps/");
  const Result<pb::HistoryReply> decoded = coordinator::decode_history_page(
      keys, {{keys.get_history_key(rows.size()), coordinator::encode_history_page(units)}}, 0);
  ASSERT_TRUE(decoded.ok()) << decoded.status().message();
  EXPECT_EQ(decoded->ShortDebugString(), units.ShortDebugString());
}

}  // namespace
}  // namespace spotps::simulation
