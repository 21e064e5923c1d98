#include <gmock/gmock.h>

#include <numeric>

#include "server/storage/checkpoint_directory.h"
#include "server/storage/wal_directory.h"
#include "unit/server/test_helpers.h"

namespace spotps::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each record has one entry and takes two pages.
class WalTest : public DirectoryTest {
 protected:
  static constexpr uint64_t kRecordBytes = 2 * base::kPageBytes;

  WalTest() { EXPECT_TRUE(wal_.open_directory().ok()); }

  static std::string make_payload(protocol::AttemptId attempt_id) {
    std::string payload(5000, static_cast<char>(attempt_id));
    return payload;
  }

  void append_records(std::initializer_list<protocol::AttemptId> attempt_ids) {
    for (const protocol::AttemptId attempt_id : attempt_ids) {
      const WalEntry entry{attempt_id, base::Buffer::copy_from(make_payload(attempt_id))};
      ASSERT_TRUE(wal_.append_entries(stream_, {&entry, 1}).ok());
    }
  }

  std::vector<protocol::AttemptId> read_attempt_ids(SegmentNumber segment) const {
    const Result<std::vector<WalEntry>> entries = wal_.read_segment(segment);
    EXPECT_EQ(entries.status().message(), "");
    std::vector<protocol::AttemptId> attempt_ids;
    for (const WalEntry& entry : entries.ok() ? *entries : std::vector<WalEntry>()) {
      EXPECT_EQ(entry.payload.view(), make_payload(entry.attempt_id));
      attempt_ids.push_back(entry.attempt_id);
    }
    return attempt_ids;
  }

  WalDirectory wal_{base::get_posix_file_system(), directory_, 1};
  WalStream stream_;
  const std::string first_path_ = directory_ + "/000000000001.wal";
};

TEST_F(WalTest, RestartNeverAppendsToAnOldSegment) {
  append_records({1, 2});
  WalDirectory restarted(base::get_posix_file_system(), directory_, 1);
  EXPECT_THAT(*restarted.open_directory(), ElementsAre(1));
  WalStream stream;
  ASSERT_TRUE(restarted.append_entries(stream, {}).ok());
  EXPECT_EQ(stream.segment, 2);
  EXPECT_THAT(read_attempt_ids(1), ElementsAre(1, 2));
}

TEST_F(WalTest, ReusedSegmentShrinksToItsRecords) {
  append_records({1, 2, 3, 4});
  ASSERT_TRUE(wal_.close_segment(stream_).ok());
  ASSERT_TRUE(wal_.recycle_segment(1).ok());
  append_records({5});
  ASSERT_TRUE(wal_.close_segment(stream_).ok());
  EXPECT_EQ(base::get_posix_file_system().measure_disk_space(directory_)->used_bytes,
            kRecordBytes + base::kPageBytes);
  EXPECT_THAT(read_attempt_ids(2), ElementsAre(5));
}

TEST_F(WalTest, RestoresEntriesOfAnySizeAndAlignment) {
  std::vector<WalEntry> entries;
  for (const size_t size : {0, 1, 63, 64, 65, 127, 4001, 131'072, 131'073, 400'007}) {
    const base::Buffer payload(size);
    for (size_t index = 0; index < size; ++index) {
      payload.data()[index] = static_cast<std::byte>(base::mix64(size + index));
    }
    entries.push_back({size, payload});
  }
  ASSERT_TRUE(wal_.append_entries(stream_, entries).ok());
  const std::vector<WalEntry> restored = *wal_.read_segment(1);
  ASSERT_EQ(restored.size(), entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    EXPECT_TRUE(restored[index].payload.view() == entries[index].payload.view()) << index;
  }
}

TEST_F(WalTest, RestoresRecordsThatExceedTheBuffer) {
  constexpr size_t kFullBufferBytes = kMaxRecordBufferBytes - 64;  // With both headers.
  constexpr size_t kPieceBytes = kMaxRecordBufferBytes - base::kPageBytes;
  std::vector<WalEntry> entries;
  for (const size_t size : {kFullBufferBytes, kFullBufferBytes + 1, kFullBufferBytes + kPieceBytes,
                            size_t{100}, 3 * kMaxRecordBufferBytes + 5}) {
    const base::Buffer payload(size);
    for (size_t index = 0; index < size; ++index)
      payload.data()[index] = static_cast<std::byte>(base::mix64(size + index));
    entries.push_back({size, payload});
    ASSERT_TRUE(wal_.append_entries(stream_, {&entries.back(), 1}).ok());
  }
  const std::vector<WalEntry> restored = *wal_.read_segment(1);
  ASSERT_EQ(restored.size(), entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    EXPECT_TRUE(restored[index].payload.view() == entries[index].payload.view()) << index;
  }
  flip_bit(first_path_, stream_.writer.get_offset() - kMaxRecordBufferBytes);
  EXPECT_EQ(wal_.read_segment(1)->size(), entries.size() - 1);
}

TEST_F(WalTest, TornTailLosesOnlyTheLastRecord) {
  append_records({1, 2});
  for (const uint64_t offset : {kRecordBytes, kRecordBytes + 40, 2 * kRecordBytes - 1}) {
    flip_bit(first_path_, offset);
    EXPECT_THAT(read_attempt_ids(1), ElementsAre(1)) << "flipped byte " << offset;
    flip_bit(first_path_, offset);
  }
  for (const uint64_t size :
       {2 * kRecordBytes - 1, kRecordBytes + base::kPageBytes, kRecordBytes + 9}) {
    std::filesystem::resize_file(first_path_, size);
    EXPECT_THAT(read_attempt_ids(1), ElementsAre(1)) << "size " << size;
  }
}

TEST_F(WalTest, FlippedBitInSyncedDataIsCorruption) {
  append_records({1, 2});
  ASSERT_TRUE(wal_.close_segment(stream_).ok());
  for (uint64_t offset = 0; offset < 2 * kRecordBytes; offset += offset < 64 ? 1 : 509) {
    flip_bit(first_path_, offset);
    const Status status = wal_.read_segment(1).status();
    EXPECT_EQ(status.code(), ErrorCode::kDataLoss) << "flipped byte " << offset;
    EXPECT_THAT(status.message(), HasSubstr(fmt::format("{} is corrupt at byte {}:", first_path_,
                                                        offset / kRecordBytes * kRecordBytes)));
    flip_bit(first_path_, offset);
  }
}

TEST_F(WalTest, RecycledFileDoesNotYieldItsOldRecords) {
  append_records({1, 2, 3});
  ASSERT_TRUE(wal_.close_segment(stream_).ok());
  ASSERT_TRUE(wal_.recycle_segment(1).ok());
  append_records({4});
  EXPECT_THAT(*base::get_posix_file_system().list_directory(directory_),
              ElementsAre("000000000002.wal"));
  EXPECT_THAT(read_attempt_ids(2), ElementsAre(4));
}

class CheckpointTest : public DirectoryTest {
 protected:
  std::shared_ptr<table::ShardRows> make_rows(uint64_t row_count) {
    auto rows = std::make_shared<table::ShardRows>(schema_, pool_, ++salt_);
    std::vector<uint64_t> packed_rows(3 * row_count);
    std::iota(packed_rows.begin(), packed_rows.end(), 0);
    EXPECT_TRUE(rows->insert_packed_rows(0, std::as_bytes(std::span(packed_rows))).ok());
    return rows;
  }

  static uint64_t compute_digest(const std::shared_ptr<table::ShardRows>& rows) {
    table::ShardCursor cursor(rows, size_t{1} << 20);
    return table::ShardCursor::compute_digest(cursor.read_chunk());
  }

  void write_checkpoint(uint64_t row_count, protocol::LogPosition position,
                        bool is_finished = true) {
    table::ShardCursor cursor(make_rows(row_count), 6000);
    RecordWriter writer;
    ASSERT_TRUE(checkpoints_.start_checkpoint(3, position, writer).ok());
    for (table::ShardCursor::Chunk chunk; !chunk.is_last;) {
      chunk = cursor.read_chunk();
      if (chunk.is_last && !is_finished) return;
      ASSERT_TRUE(checkpoints_.write_chunk(3, chunk, writer).ok());
    }
  }

  Status load_checkpoint() { return checkpoints_.load_checkpoint(3, *make_rows(0)).status(); }

  Result<protocol::LogPosition> load_after_restart(uint64_t job_id, protocol::ShardId shard) {
    CheckpointDirectory checkpoints(base::get_posix_file_system(), directory_, job_id);
    EXPECT_THAT(*checkpoints.open_directory(), ElementsAre(shard));
    ASSIGN_OR_RETURN(const auto loaded, checkpoints.load_checkpoint(shard, *make_rows(0)));
    return loaded.position;
  }

  std::vector<std::string> list_files() const {
    return *base::get_posix_file_system().list_directory(directory_);
  }

  const table::TableSchema schema_{make_integer_spec(2)};
  const std::shared_ptr<table::MemoryPool> pool_ = std::make_shared<table::MemoryPool>(4096);
  uint64_t salt_ = 0;
  CheckpointDirectory checkpoints_{base::get_posix_file_system(), directory_, 1};
  const std::string path_ = directory_ + "/shard-0003-1.checkpoint";
};

TEST_F(CheckpointTest, RestoresRowsAndPosition) {
  for (const uint64_t row_count : {0, 1, 1000}) {
    write_checkpoint(row_count, {17, 99});
    const auto rows = make_rows(0);
    const Result<LoadedCheckpoint> loaded = checkpoints_.load_checkpoint(3, *rows);
    ASSERT_EQ(loaded.status().message(), "");
    EXPECT_EQ(loaded->position.index, 17);
    EXPECT_EQ(loaded->position.hash, 99);
    EXPECT_EQ(compute_digest(rows), compute_digest(make_rows(row_count)));
    EXPECT_NE(compute_digest(rows), compute_digest(make_rows(row_count + 1)));
  }
}

TEST_F(CheckpointTest, ReusedFileShrinksToItsRows) {
  write_checkpoint(10'000, {1, 1});
  write_checkpoint(1, {2, 2});
  write_checkpoint(1, {3, 3});
  EXPECT_EQ(base::get_posix_file_system().measure_disk_space(directory_)->used_bytes,
            4 * base::kPageBytes);
  EXPECT_EQ(load_after_restart(1, 3)->index, 3);
}

TEST_F(CheckpointTest, UnfinishedCheckpointLeavesThePreviousOne) {
  write_checkpoint(10, {17, 0});
  write_checkpoint(1000, {18, 0}, /*is_finished=*/false);
  EXPECT_EQ(load_after_restart(/*job_id=*/1, /*shard=*/3)->index, 17);
  EXPECT_THAT(list_files(), ElementsAre("shard-0003-1.checkpoint"));
}

TEST_F(CheckpointTest, OverwritesAReplacedFileAndRefusesItsOldRecords) {
  write_checkpoint(1000, {17, 0});
  const std::string old_bytes = *base::get_posix_file_system().read_file(path_);
  write_checkpoint(1000, {18, 0});
  write_checkpoint(800, {19, 0});
  EXPECT_THAT(list_files(), ElementsAre("2.tmp", "shard-0003-3.checkpoint"));
  const std::string path = directory_ + "/shard-0003-3.checkpoint";
  EXPECT_EQ(std::filesystem::file_size(path), old_bytes.size());
  const auto rows = make_rows(0);
  EXPECT_EQ(checkpoints_.load_checkpoint(3, *rows)->position.index, 19);
  EXPECT_EQ(compute_digest(rows), compute_digest(make_rows(800)));
  ASSERT_TRUE(base::get_posix_file_system().write_file_atomically(path, old_bytes).ok());
  EXPECT_EQ(load_checkpoint().code(), ErrorCode::kDataLoss);
}

TEST_F(CheckpointTest, RestartBetweenTheRenamesKeepsTheNewerFile) {
  for (protocol::LogIndex index = 1; index <= 10; ++index) write_checkpoint(10, {index, 0});
  std::filesystem::rename(directory_ + "/9.tmp", directory_ + "/shard-0003-9.checkpoint");
  EXPECT_EQ(load_after_restart(/*job_id=*/1, /*shard=*/3)->index, 10);
  EXPECT_THAT(list_files(), ElementsAre("shard-0003-10.checkpoint"));
}

TEST_F(CheckpointTest, FlippedBitOrTruncationIsCorruption) {
  write_checkpoint(1000, {17, 0});
  const uint64_t size = std::filesystem::file_size(path_);
  for (uint64_t offset = 0; offset < size; offset += 1021) {
    flip_bit(path_, offset);
    EXPECT_THAT(load_checkpoint().message(), HasSubstr(path_ + " is corrupt")) << offset;
    flip_bit(path_, offset);
  }
  for (uint64_t page_count = size / base::kPageBytes; page_count-- > 0;) {
    std::filesystem::resize_file(path_, page_count * base::kPageBytes);
    EXPECT_EQ(load_checkpoint().code(), ErrorCode::kDataLoss) << page_count << " pages";
  }
}

class DeltaTest : public CheckpointTest {
 protected:
  // Writes a base at log index 1, and deltas at 2 and 3.
  DeltaTest() {
    write_rows(table::ScanPurpose::kBase, 1);
    for (const protocol::LogIndex index : {2, 3}) write_rows(table::ScanPurpose::kDelta, index);
  }

  // Changes 50 rows and adds 50.
  void modify_rows(uint64_t value) {
    std::vector<uint64_t> packed_rows;
    for (uint64_t index = 0; index < 100; ++index) {
      const uint64_t key = 3 * (base::mix64(100 * value + index) % kRowCount) + index % 2;
      packed_rows.insert(packed_rows.end(), {key, value, value});
    }
    ASSERT_TRUE(rows_->insert_packed_rows(0, std::as_bytes(std::span(packed_rows))).ok());
  }

  // The rows change before the scan and during it.
  void write_rows(table::ScanPurpose purpose, protocol::LogIndex index) {
    modify_rows(++last_value_);
    digests_[index] = compute_digest(rows_);
    table::ShardCursor cursor(rows_, size_t{128} << 10, table::RowFormat::kServer, purpose);
    RecordWriter writer;
    ASSERT_TRUE((purpose == table::ScanPurpose::kBase
                     ? checkpoints_.start_checkpoint(3, {index, index}, writer)
                     : checkpoints_.start_delta(3, {index, index}, writer))
                    .ok());
    for (table::ShardCursor::Chunk chunk; !chunk.is_last;) {
      modify_rows(++last_value_);
      chunk = cursor.read_chunk();
      ASSERT_TRUE(checkpoints_.write_chunk(3, chunk, writer).ok());
    }
  }

  void expect_rows_after_restart(protocol::LogIndex index) {
    CheckpointDirectory checkpoints(base::get_posix_file_system(), directory_, 1);
    ASSERT_THAT(*checkpoints.open_directory(), ElementsAre(3));
    const auto rows = make_rows(0);
    EXPECT_EQ(checkpoints.load_checkpoint(3, *rows)->position.index, index);
    EXPECT_EQ(compute_digest(rows), digests_.at(index));
  }

  static constexpr uint64_t kRowCount = 20'000;
  const std::shared_ptr<table::ShardRows> rows_ = make_rows(kRowCount);
  uint64_t last_value_ = 0;
  std::map<protocol::LogIndex, uint64_t> digests_;
  const std::string delta_path_ = directory_ + "/shard-0003-2.delta";
};

TEST_F(DeltaTest, RestoresTheRowsFromFilesOfTheSizeOfTheChanges) {
  expect_rows_after_restart(3);
  EXPECT_LT(std::filesystem::file_size(delta_path_), std::filesystem::file_size(path_) / 10);
  EXPECT_GT(rows_->estimate_changed_bytes(), rows_->get_packed_bytes() / 100);
  EXPECT_LT(rows_->estimate_changed_bytes(), rows_->get_packed_bytes() / 20);
}

TEST_F(DeltaTest, HasEveryRowOnceMostHaveChanged) {
  for (int count = 0; count < 300; ++count) modify_rows(++last_value_);
  EXPECT_EQ(rows_->estimate_changed_bytes(), rows_->get_packed_bytes());
  write_rows(table::ScanPurpose::kDelta, 4);
  expect_rows_after_restart(4);
}

TEST_F(DeltaTest, ABaseReplacesTheDeltasEvenIfACrashRestoresOne) {
  const std::string delta_bytes = *base::get_posix_file_system().read_file(delta_path_);
  write_rows(table::ScanPurpose::kBase, 4);
  EXPECT_THAT(list_files(), ElementsAre("1.tmp", "shard-0003-4.checkpoint"));
  ASSERT_TRUE(base::get_posix_file_system().write_file_atomically(delta_path_, delta_bytes).ok());
  expect_rows_after_restart(4);
  EXPECT_THAT(list_files(), ElementsAre("shard-0003-4.checkpoint"));
}

TEST_F(DeltaTest, AnInterruptedRemovalLeavesEarlierRowsOrNone) {
  std::filesystem::rename(delta_path_, directory_ + "/moved");
  expect_rows_after_restart(1);
  std::filesystem::rename(directory_ + "/moved", delta_path_);
  std::filesystem::remove(path_);
  CheckpointDirectory checkpoints(base::get_posix_file_system(), directory_, 1);
  EXPECT_THAT(*checkpoints.open_directory(), ElementsAre());
  EXPECT_THAT(list_files(), ElementsAre());
}

TEST_F(DeltaTest, FlippedBitIsCorruption) {
  for (uint64_t offset = 0; offset < std::filesystem::file_size(delta_path_); offset += 4001) {
    flip_bit(delta_path_, offset);
    EXPECT_THAT(load_checkpoint().message(), HasSubstr(delta_path_ + " is corrupt")) << offset;
    flip_bit(delta_path_, offset);
  }
}

TEST_F(CheckpointTest, RefusesTheFileOfAnotherJobOrShard) {
  write_checkpoint(10, {17, 0});
  EXPECT_EQ(load_after_restart(/*job_id=*/2, /*shard=*/3).status().code(), ErrorCode::kDataLoss);
  std::filesystem::rename(path_, directory_ + "/shard-0004-1.checkpoint");
  EXPECT_EQ(load_after_restart(/*job_id=*/1, /*shard=*/4).status().code(), ErrorCode::kDataLoss);
}

TEST_F(CheckpointTest, DetectsTheFilesOfEarlierReleases) {
  write_checkpoint(10, {17, 0});
  base::FileSystem& file_system = base::get_posix_file_system();
  EXPECT_EQ(check_format_versions(file_system, directory_).message(), "");
  for (const int version : {2, 3}) {
    write_format_version(path_, version);
    EXPECT_EQ(check_format_versions(file_system, directory_).message(),
              fmt::format("{} has format version {}; expected 4", path_, version));
  }
}

}  // namespace
}  // namespace spotps::server
