// The commit log stays within etcd's limits for a request and for its database.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "coordinator/log/history.h"
#include "coordinator/log/log_follower.h"
#include "coordinator/log/log_writer.h"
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
  LogSizeTest() {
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

  Simulator simulator{1};
  SimulatedNetwork network{simulator};
  SimulatedStore store{simulator};
  SimulatedProcess process{simulator, "coordinator:1"};
  coordinator::CoordinatorContext context{make_options(), process,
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
