#include "protocol/job_state.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "protocol/shard_map.h"

namespace spotps::protocol {
namespace {

void append_record(JobState& state, const std::string& record_text) {
  pb::LogBatch batch;
  batch.set_index(state.get_log_index() + 1);
  batch.set_previous_hash(state.get_log_hash());
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(record_text, batch.add_records()));
  ASSERT_TRUE(state.apply_batch(batch.SerializeAsString()).ok());
}

void commit_unit(JobState& state, uint64_t sequence, uint32_t partition, Clock clock) {
  append_record(state, fmt::format("unit_committed {{ attempt_id: {} partition: {} clock: {} }}",
                                   make_attempt_id(1, sequence), partition, clock));
}

JobState make_running_job() {
  JobState state;
  append_record(state, "term_started { term: 1 }");
  append_record(state, "job_created { partition_count: 2 clock_count: 100000 shard_count: 1 }");
  return state;
}

TEST(IntervalSetTest, MatchesASetOfIntegers) {
  std::mt19937 random(1);
  IntervalSet intervals;
  std::set<uint64_t> expected;
  for (int iteration = 0; iteration < 200; ++iteration) {
    const uint64_t begin = random() % 500;
    const uint64_t end = begin + random() % 8;
    intervals.insert(begin, end);
    for (uint64_t value = begin; value < end; ++value) expected.insert(value);
    intervals = IntervalSet::decode(intervals.encode());
    size_t run_count = 0;
    for (uint64_t value = 0; value < 510; ++value) {
      ASSERT_EQ(intervals.contains(value), expected.contains(value));
      run_count += expected.contains(value) && !expected.contains(value + 1);
    }
    ASSERT_EQ(intervals.get_interval_count(), run_count);
  }
}

TEST(JobStateTest, AdvancesMinClockOverCompleteClocksOnly) {
  JobState state = make_running_job();
  commit_unit(state, 1, 0, 1);
  commit_unit(state, 2, 1, 1);
  commit_unit(state, 3, 0, 0);
  state = *JobState::restore(state.encode_state());
  EXPECT_EQ(state.get_min_clock(), 0);
  EXPECT_FALSE(state.is_committed({.clock = 0, .partition = 1}));
  commit_unit(state, 4, 1, 0);
  EXPECT_EQ(state.get_min_clock(), 2);
}

TEST(JobStateTest, ANewTermAbortsOpenAttempts) {
  JobState state = make_running_job();
  commit_unit(state, 1, 0, 0);
  EXPECT_EQ(state.get_attempt_outcome(make_attempt_id(1, 2)), AttemptOutcome::kUndecided);
  append_record(state, "term_started { term: 2 }");
  EXPECT_EQ(state.get_attempt_outcome(make_attempt_id(1, 1)), AttemptOutcome::kCommitted);
  EXPECT_EQ(state.get_attempt_outcome(make_attempt_id(1, 2)), AttemptOutcome::kAborted);
  EXPECT_EQ(state.get_attempt_outcome(make_attempt_id(2, 1)), AttemptOutcome::kUndecided);
}

TEST(JobStateTest, NeverReportsAForgottenCommitAsAborted) {
  JobState state = make_running_job();
  for (uint64_t index = 0; index < 33000; ++index) {
    commit_unit(state, 2 * index + 1, index % 2, index / 2);
  }
  EXPECT_EQ(state.get_attempt_outcome(make_attempt_id(1, 1)), AttemptOutcome::kForgotten);
  EXPECT_EQ(state.get_attempt_outcome(make_attempt_id(1, 1001)), AttemptOutcome::kCommitted);
}

TEST(JobStateTest, RefusesABatchOfAnotherLog) {
  JobState state = make_running_job();
  pb::LogBatch batch;
  batch.set_index(state.get_log_index() + 1);
  batch.set_previous_hash(state.get_log_hash() + 1);
  EXPECT_EQ(state.apply_batch(batch.SerializeAsString()).status().code(), ErrorCode::kDataLoss);
}

TEST(JobStateTest, KeepsARetiredReplicaUntilBothCurrentIncarnationsAreSynced) {
  JobState state = make_running_job();
  for (const char* server_id : {"0", "1", "2"}) {  // Indexes 3 to 5.
    append_record(state,
                  fmt::format("server_started {{ server_id: {0} machine: '{0}' }}", server_id));
  }
  append_record(state, "shard_map_changed { placements { server_ids: [0, 1] } }");
  append_record(state, "shard_map_changed { placements { server_ids: [2, 1] } }");
  append_record(state, "server_started { server_id: 1 machine: '1' }");  // Index 8.
  const auto report_synced = [&state](int server_id, int incarnation, int durable_index) {
    append_record(state, fmt::format("replicas_synced {{ server_id: {} incarnation: {} shards: 0 "
                                     "durable_indexes: {} }}",
                                     server_id, incarnation, durable_index));
    return list_holders(state.get_shard_map().shards(0));
  };
  EXPECT_EQ(report_synced(2, 5, 7), (std::vector<ServerId>{2, 1, 0}));
  EXPECT_EQ(report_synced(1, 4, 8), (std::vector<ServerId>{2, 1, 0})) << "old incarnation";
  EXPECT_EQ(report_synced(1, 8, 7), (std::vector<ServerId>{2, 1, 0})) << "below its join index";
  EXPECT_EQ(report_synced(1, 8, 8), (std::vector<ServerId>{2, 1}));
}

}  // namespace
}  // namespace spotps::protocol
