#include "migration/file_conversion.h"

#include <absl/base/config.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <array>
#include <fstream>

#include "base/scalar_bytes.h"
#include "protocol/table_spec.h"
#include "server/storage/checkpoint_directory.h"
#include "simulation/simulated_disk.h"

namespace spotps::simulation {
namespace {

using Words = std::vector<uint64_t>;

constexpr uint64_t kJobId = 5;
constexpr uint64_t kKey = 77;
constexpr const char* kJobDirectory = "/data/job-5";
constexpr std::array<protocol::ShardId, 3> kShards = {0, 1, 2};
// Each log batch in this range commits an attempt that adds 1 << index to kKey in every shard.
constexpr protocol::LogIndex kFirstCommitIndex = 2;
constexpr protocol::LogIndex kLastCommitIndex = 5;

uint64_t get_sum(protocol::LogIndex index) { return (2U << index) - (1U << kFirstCommitIndex); }

// Writes the files of release 0.2.0 byte by byte. tests/cluster/jobs/test_upgrade.py has real ones.
class FileConversionTest : public testing::Test {
 protected:
  // Each slice also has empty_block_count blocks that add 0.
  explicit FileConversionTest(protocol::LogIndex last_commit_index = kLastCommitIndex,
                              uint64_t empty_block_count = 0)
      : last_commit_index_(last_commit_index), empty_block_count_(empty_block_count) {
    spdlog::set_level(spdlog::level::err);
    pb::LogRecord record;
    pb::JobSpec& spec = *record.mutable_job_created();
    spec.set_job_id(kJobId);
    spec.set_partition_count(last_commit_index_ + 1);
    spec.set_clock_count(1);
    *spec.add_tables() = *protocol::parse_table_spec("sums:int64:1:add");
    append_batch(record);
    for (auto index = kFirstCommitIndex; index <= last_commit_index_; ++index) {
      record.mutable_unit_committed()->set_attempt_id(index);
      record.mutable_unit_committed()->set_partition(index);
      append_batch(record);
    }
    SPOTPS_CHECK(disk_.create_directories(kJobDirectory).ok());
    // The last segment has an attempt that is not committed.
    for (auto index = kFirstCommitIndex; index <= last_commit_index_ + 1; ++index)
      write_segment(index);
    write_checkpoint(1, log_.get_entry(2).position);
    write_checkpoint(1, log_.get_entry(3).position);
    write_checkpoint(2, log_.get_entry(kLastCommitIndex).position);
  }

  void append_batch(const pb::LogRecord& record) {
    pb::LogBatch batch;
    batch.set_index(log_.get_last_index() + 1);
    batch.set_previous_hash(log_.get_state().get_log_hash());
    *batch.add_records() = record;
    SPOTPS_CHECK(log_.append_batch(batch.SerializeAsString()).ok());
  }

  void write_records(const std::string& name, uint64_t file_id, std::vector<Words> payloads) {
    constexpr uint64_t kMagicAndVersion = 0x3'52505353;
    std::string bytes;
    for (Words& payload : payloads) {
      Words words = {kMagicAndVersion, payload.size() * sizeof(uint64_t)};
      constexpr size_t kPageWordCount = base::kPageBytes / sizeof(uint64_t);
      payload.resize((1 + (payload.size() + 3) / kPageWordCount) * kPageWordCount - 4);
      words.push_back(base::hash_bytes(std::as_bytes(std::span(payload))));
      words.push_back(
          base::hash_bytes(std::as_bytes(std::span(words)), base::mix64(file_id) + bytes.size()));
      words.insert(words.end(), payload.begin(), payload.end());
      for (const uint64_t word : words) base::append_scalar(bytes, word);
    }
    SPOTPS_CHECK(
        disk_.write_file_atomically(fmt::format("{}/{}", kJobDirectory, name), bytes).ok());
  }

  void write_segment(uint64_t attempt_id) {
    const uint64_t slice_bytes = 48 + 32 * empty_block_count_;
    const bool has_row_id = attempt_id > kFirstCommitIndex;
    Words entry = {attempt_id, kShards.size() * slice_bytes, 1, log_.get_entry(1).position.hash};
    for (const uint64_t shard : kShards) {
      const uint64_t operation = has_row_id ? 4 : 1;
      entry.insert(entry.end(), {1 | shard << 16 | slice_bytes << 32, 0, uint64_t{1} << 32,
                                 8 | operation << 32 | uint64_t{1} << 48, has_row_id ? 0 : kKey,
                                 uint64_t{1} << attempt_id});
      const std::array<uint64_t, 4> empty_block = {entry.end()[-4], entry.end()[-3],
                                                   entry.end()[-2], 0};
      for (uint64_t index = 0; index < empty_block_count_; ++index)
        entry.insert(entry.end(), empty_block.begin(), empty_block.end());
    }
    write_records(fmt::format("{:012}.wal", attempt_id), base::mix64(kJobId) + attempt_id, {entry});
  }

  void write_checkpoint(protocol::ShardId shard, protocol::LogPosition position) {
    write_records(
        fmt::format("shard-{:04}-{}.checkpoint", shard, position.index),
        base::mix64(base::mix64(~kJobId) + shard) + position.index,
        {{position.index, position.hash}, {uint64_t{1} << 32, kKey, get_sum(position.index)}});
  }

  Status convert_files() {
    return migration::convert_job_files(disk_, kJobDirectory, log_, kShards, /*thread_count=*/1);
  }

  // Returns whether the conversion has reached the crash.
  bool convert_until_crash(uint64_t operation_count, bool loses_power) {
    disk_.schedule_crash(operation_count, [] {});
    const bool has_crashed = !convert_files().ok();
    disk_.cancel_crash();
    if (loses_power) disk_.lose_power();
    return has_crashed;
  }

  void check_converted_files() {
    ASSERT_EQ(server::check_format_versions(disk_, kJobDirectory).message(), "");
    server::CheckpointDirectory checkpoints(disk_, kJobDirectory, kJobId);
    ASSERT_THAT(*checkpoints.open_directory(), testing::ElementsAreArray(kShards));
    const table::TableSchema schema(log_.get_state().get_spec());
    for (const protocol::ShardId shard : kShards) {
      table::ShardRows rows(schema, pool_, /*salt=*/0);
      ASSERT_EQ(checkpoints.load_checkpoint(shard, rows)->position.index, last_commit_index_);
      const Words expected_row = {kKey, get_sum(last_commit_index_)};
      ASSERT_TRUE(std::ranges::equal(rows.copy_packed_rows(0, {&kKey, 1}),
                                     std::as_bytes(std::span(expected_row))));
    }
  }

  const protocol::LogIndex last_commit_index_;
  const uint64_t empty_block_count_;
  Simulator simulator_{1};
  SimulatedDisk disk_{simulator_, UINT32_MAX};
  server::RetainedLog log_;
  std::shared_ptr<table::MemoryPool> pool_ = std::make_shared<table::MemoryPool>(4096);
};

TEST_F(FileConversionTest, SurvivesACrashAtEveryOperationAndASecondOne) {
  const SimulatedDisk::Entries legacy_entries = disk_.copy_entries();
  uint64_t operation_count = 1;
  for (bool has_crashed = true; has_crashed; ++operation_count) {
    for (int trial = 0; trial < 20; ++trial) {
      SCOPED_TRACE(fmt::format("operation {}, trial {}", operation_count, trial));
      disk_.replace_entries(legacy_entries);
      has_crashed = convert_until_crash(operation_count, /*loses_power=*/trial % 2 == 0);
      convert_until_crash(simulator_.draw_integer(1, 60), /*loses_power=*/true);
      ASSERT_EQ(convert_files().message(), "");
      disk_.lose_power();
      ASSERT_NO_FATAL_FAILURE(check_converted_files());
    }
  }
  EXPECT_GT(operation_count, 50);
}

TEST_F(FileConversionTest, RefusesTheFilesOfAnotherLog) {
  write_checkpoint(0, {.index = 4, .hash = 1});
  EXPECT_EQ(convert_files().code(), ErrorCode::kAborted);
}

// The WAL has 90 MiB, in entries of 3 MiB.
class LargeFileConversionDeathTest : public FileConversionTest {
 protected:
  LargeFileConversionDeathTest()
      : FileConversionTest(/*last_commit_index=*/30, /*empty_block_count=*/1 << 15) {}

  [[noreturn]] void convert_within_memory(uint64_t free_bytes) {
    std::ifstream process_status("/proc/self/status");
    std::string word;
    while (process_status >> word && word != "VmData:") {
    }
    uint64_t used_kib = 0;
    process_status >> used_kib;
    const rlimit limit = {(used_kib << 10) + free_bytes, (used_kib << 10) + free_bytes};
    SPOTPS_CHECK(setrlimit(RLIMIT_DATA, &limit) == 0);
    _exit(convert_files().ok() ? 0 : 1);
  }
};

TEST_F(LargeFileConversionDeathTest, ConvertsAWalThatExceedsTheFreeMemory) {
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
  GTEST_SKIP() << "the sanitizer's allocator retains freed memory";
#endif
  EXPECT_EXIT(convert_within_memory(48 << 20), testing::ExitedWithCode(0), "");
  ASSERT_EQ(convert_files().message(), "");
  check_converted_files();
}

}  // namespace
}  // namespace spotps::simulation
