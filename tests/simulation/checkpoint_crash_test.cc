#include <gtest/gtest.h>

#include <array>

#include "protocol/table_spec.h"
#include "server/storage/checkpoint_directory.h"
#include "simulation/simulated_disk.h"

namespace spotps::simulation {
namespace {

using table::ScanPurpose;

constexpr protocol::ShardId kShard = 3;
constexpr protocol::LogIndex kLastIndex = 8;

pb::JobSpec make_spec() {
  pb::JobSpec spec;
  *spec.add_tables() = *protocol::parse_table_spec("sums:int64:1:add");
  return spec;
}

// One process's use of a shard's files. The rows are a function of the log index.
class ShardProcess {
 public:
  ShardProcess(SimulatedDisk& disk, const table::TableSchema& schema)
      : directory_(disk, "/data/job-1", 1),
        rows_(std::make_shared<table::ShardRows>(schema, std::make_shared<table::MemoryPool>(4096),
                                                 0)) {}

  protocol::LogIndex get_durable_index() const { return durable_index_; }

  Status load_files() {
    ASSIGN_OR_RETURN(const auto shards, directory_.open_directory());
    if (shards.empty()) return {};
    ASSIGN_OR_RETURN(const auto loaded, directory_.load_checkpoint(kShard, *rows_));
    rows_->restart_change_tracking();
    applied_index_ = durable_index_ = loaded.position.index;
    return {};
  }

  // Every third checkpoint is a base, and every second base keeps a spare.
  Status write_checkpoints(protocol::LogIndex last_index) {
    while (applied_index_ < last_index) {
      apply_batch();
      const bool is_base = applied_index_ % 3 == 1;
      const protocol::LogPosition position = {applied_index_, applied_index_};
      table::ShardCursor cursor(rows_, 2000, table::RowFormat::kServer,
                                is_base ? ScanPurpose::kBase : ScanPurpose::kDelta);
      server::RecordWriter writer;
      RETURN_IF_ERROR(is_base ? directory_.start_checkpoint(kShard, position, writer)
                              : directory_.start_delta(kShard, position, writer));
      for (table::ShardCursor::Chunk chunk; !chunk.is_last;) {
        chunk = cursor.read_chunk();
        RETURN_IF_ERROR(directory_.write_chunk(kShard, chunk, writer, applied_index_ % 2 == 0));
      }
      durable_index_ = applied_index_;
    }
    return {};
  }

  Status remove_files() {
    durable_index_ = 0;
    return directory_.remove_checkpoint(kShard);
  }

  void apply_batch() {
    std::vector<uint64_t> packed_rows;
    for (uint64_t index = 0; index < (applied_index_ == 0 ? 200 : 10); ++index)
      packed_rows.insert(packed_rows.end(), {(2 * applied_index_ + 1) * index, applied_index_});
    SPOTPS_CHECK(rows_->insert_packed_rows(0, std::as_bytes(std::span(packed_rows))).ok());
    ++applied_index_;
  }

  uint64_t compute_digest() const {
    return table::ShardCursor::compute_digest(table::ShardCursor(rows_, 1 << 20).read_chunk());
  }

 private:
  server::CheckpointDirectory directory_;
  const std::shared_ptr<table::ShardRows> rows_;
  protocol::LogIndex applied_index_ = 0;
  protocol::LogIndex durable_index_ = 0;
};

class CheckpointCrashTest : public testing::Test {
 protected:
  CheckpointCrashTest() {
    ShardProcess process(disk_, schema_);
    for (uint64_t& digest : digests_) {
      digest = process.compute_digest();
      process.apply_batch();
    }
  }

  // Checks the files, and continues from them until a crash. Returns whether that came.
  bool run_until_crash(uint64_t operation_count, bool loses_power) {
    bool has_crashed = false;
    disk_.schedule_crash(operation_count, [&] { has_crashed = true; });
    ShardProcess process(disk_, schema_);
    Status status = process.load_files();
    if (status.ok()) {
      EXPECT_GE(process.get_durable_index(), durable_index_);
      EXPECT_EQ(process.compute_digest(), digests_.at(process.get_durable_index()));
      status = process.write_checkpoints(kLastIndex);
      if (status.ok()) status = process.remove_files();
      durable_index_ = process.get_durable_index();
    }
    EXPECT_EQ(status.ok(), !has_crashed) << status.message();
    disk_.cancel_crash();
    if (loses_power) disk_.lose_power();
    return has_crashed;
  }

  Simulator simulator_{1};
  SimulatedDisk disk_{simulator_, UINT32_MAX};
  const table::TableSchema schema_{make_spec()};
  std::array<uint64_t, kLastIndex + 1> digests_ = {};
  protocol::LogIndex durable_index_ = 0;
};

TEST_F(CheckpointCrashTest, ACrashAtEveryOperationAndASecondOneKeepTheLastCheckpoint) {
  const SimulatedDisk::Entries empty_entries = disk_.copy_entries();
  uint64_t operation_count = 1;
  for (bool has_crashed = true; has_crashed && !HasFailure(); ++operation_count) {
    for (int trial = 0; trial < 4; ++trial) {
      SCOPED_TRACE(fmt::format("operation {}, trial {}", operation_count, trial));
      disk_.replace_entries(empty_entries);
      durable_index_ = 0;
      has_crashed = run_until_crash(operation_count, /*loses_power=*/trial > 0);
      run_until_crash(simulator_.draw_integer(1, 30), /*loses_power=*/true);
      EXPECT_FALSE(run_until_crash(UINT32_MAX, /*loses_power=*/true));
    }
  }
  EXPECT_GT(operation_count, 60);
}

}  // namespace
}  // namespace spotps::simulation
