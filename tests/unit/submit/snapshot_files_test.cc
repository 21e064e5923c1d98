#include <gmock/gmock.h>

#include <random>

#include "models/store/stored_model.h"
#include "protocol/job_state.h"
#include "protocol/restored_job.h"
#include "unit/server/test_helpers.h"
#include "unit/submit/snapshot_properties.h"

namespace spotps::submit {
namespace {

using SnapshotFilesTest = DirectoryTest;

TEST_F(SnapshotFilesTest, ModelOmitsTheUnadmittedRowsThatARestoreLoads) {
  const pb::JobSpec spec = *ExampleSnapshot(directory_).read_job();
  EXPECT_EQ(spec.restore().row_counts().at("rows"), 3);
  EXPECT_EQ(spec.load_unit_count(), 2);
  const pb::ModelMetadata model = models::StoredModel::open(directory_)->get_metadata();
  ASSERT_EQ(model.tables_size(), 1);
  EXPECT_EQ(model.tables(0).row_count(), 1);
}

TEST_F(SnapshotFilesTest, RestoredJobContinuesItsClocksAndWindowAfterTheLoad) {
  pb::LogRecord record;
  *record.mutable_job_created() = *ExampleSnapshot(directory_).read_job();
  record.mutable_job_created()->set_window_unit_count(3);
  protocol::JobState state;
  state.apply_record(record);
  for (uint32_t partition = 0; partition < 2; ++partition) {
    state = *protocol::JobState::restore(state.encode_state());
    EXPECT_EQ(state.get_min_clock(), protocol::kLoadClock);
    EXPECT_EQ(state.get_window_number(), 2);
    record.mutable_unit_committed()->set_attempt_id(protocol::make_attempt_id(1, 1 + partition));
    record.mutable_unit_committed()->set_clock(protocol::kLoadClock);
    record.mutable_unit_committed()->set_partition(partition);
    state.apply_record(record);
  }
  EXPECT_EQ(state.get_min_clock(), 1);
  EXPECT_EQ(state.get_window_number(), 2);
  EXPECT_EQ(state.get_committed_unit_count(), 4);
  EXPECT_EQ(state.get_progress(), 40);
  EXPECT_FALSE(state.is_committed({.clock = 1, .partition = 0}));
  EXPECT_TRUE(state.is_committed({.clock = 3, .partition = 0}));
}

TEST_F(SnapshotFilesTest, UnitsThatNoJobCanHaveCommittedAreRefused) {
  pb::JobSpec spec = *ExampleSnapshot(directory_).read_job();
  for (const std::vector<uint64_t>& lengths : std::vector<std::vector<uint64_t>>{
           {0}, {0, 0}, {0, 11}, {6, 1}, {0, 1, 0, 1}, {0, 1, UINT64_MAX, 2}, {0, UINT64_MAX}}) {
    spec.mutable_restore()->mutable_committed_unit_runs()->Assign(lengths.begin(), lengths.end());
    EXPECT_FALSE(protocol::validate_restore(spec).ok()) << testing::PrintToString(lengths);
  }
}

TEST_F(SnapshotFilesTest, ChangedFilesAreRefusedOrGiveTheSameJob) {
  ExampleSnapshot snapshot(directory_);
  std::mt19937 generator(1);
  for (int index = 0; index < 150; ++index) {
    std::string bytes(3 + generator() % 3, '\0');
    std::ranges::generate(bytes, generator);
    snapshot.check_mutation(bytes);
  }
  EXPECT_TRUE(snapshot.read_job().ok());
}

}  // namespace
}  // namespace spotps::submit
