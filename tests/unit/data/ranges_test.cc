#include <filesystem>
#include <fstream>

#include "base/file_system.h"
#include "data/binary/binary_format.h"
#include "data/conversion.h"
#include "unit/data/input_fixture.h"

namespace spotps::data {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

// Row i has the key i, and up to 4 more features.
std::string make_libsvm_rows(int begin, int end) {
  std::string text;
  for (int index = begin; index < end; ++index) {
    text += fmt::format("{} {}:1", index % 2, index);
    for (int feature = 0; feature < index % 5; ++feature)
      text += fmt::format(" {}:{}", feature, index % 3);
    text += '\n';
  }
  return text;
}

class RangeTest : public InputTest {
 protected:
  std::string convert_to_binary(const std::string& location) const {
    EXPECT_EQ(convert_input(get_manifest({location}), get_path("binary")).status().message(), "");
    return get_path("binary");
  }
};

TEST_F(RangeTest, AConvertedLabelThatTheModelRefusesIsABadRow) {
  options_.label_type = pb::LABEL_REAL;
  const std::string text_path =
      write_file("input", "2 1:1\n1 2:1\n-1 3:1\n5 4:1\n0.5 5:1\n0 6:1\n3 7:1\n");
  const std::string binary_path = convert_to_binary(text_path);
  options_.label_type = pb::LABEL_BINARY;
  options_.max_bad_row_count = 4;
  const Contents expected_contents = read_location(text_path);
  EXPECT_EQ(expected_contents.bad_row_count, 4);
  for (const uint64_t range_size : {1, 2, 3, 100}) {
    EXPECT_EQ(*read_contents(get_manifest({binary_path}), range_size), expected_contents);
  }
  options_.max_bad_row_count = 3;
  EXPECT_THAT(get_location_error(binary_path), HasSubstr("row 7 has label 3; expected 0, 1 or -1"));
}

TEST_F(RangeTest, EveryRangeSizeYieldsEveryRowOnceAcrossFiles) {
  options_.max_bad_row_count = 3;
  write_file("parts/0", "");
  write_file("parts/1", "\xef\xbb\xbf" + make_libsvm_rows(0, 3) + "bad\n\n\r\n1 3:1\r\n0 4:1");
  write_file("parts/2", "\n");
  write_file("parts/3/a.gz", compress_with_gzip("0 5:1\nbad\nbad\n1 6:1\n"));
  write_file("parts/4", make_libsvm_rows(7, 10));
  write_file("parts/_SUCCESS", "not data");
  write_file("parts/.4.crc", "not data");
  const pb::Manifest manifest = get_manifest({get_path("parts"), get_path("parts/3/*")});
  for (uint64_t range_size = 1; range_size <= manifest.position_count(); ++range_size) {
    const Result<Contents> contents = read_contents(manifest, range_size);
    ASSERT_EQ(contents.status().message(), "");
    std::vector<uint64_t> first_keys;
    for (const Row& row : contents->rows) first_keys.push_back(row.keys[0]);
    EXPECT_THAT(first_keys, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)) << range_size;
    EXPECT_EQ(contents->bad_row_count, 3) << range_size;
  }
}

TEST_F(RangeTest, EveryEncodingYieldsTheSameRows) {
  const std::string first_half = make_libsvm_rows(0, 150000);
  const std::string second_half = make_libsvm_rows(150000, 300000);  // Several index pages.
  const std::string text_path = write_file("text", first_half + second_half);
  const Contents expected = read_location(text_path);
  ASSERT_THAT(expected.rows, SizeIs(300000));
  write_file("glob-1", first_half);
  write_file("glob-2", compress_with_zstd(second_half));
  for (const std::string& location :
       {text_path, convert_to_binary(text_path), get_path("glob-*"),
        write_file("gzip", compress_with_gzip(first_half + "0 150") + compress_with_gzip("") +
                               compress_with_gzip(second_half.substr(5)) + std::string(9, '\0')),
        write_file("zstd", compress_with_zstd(first_half) + compress_with_zstd(second_half))}) {
    const pb::Manifest manifest = get_manifest({location});
    EXPECT_NEAR(manifest.estimated_row_count(), 300000, 3000) << location;
    EXPECT_NEAR(manifest.mean_feature_count(), 3, 0.05) << location;
    const Result<Contents> contents = read_contents(manifest, manifest.position_count() / 997);
    EXPECT_TRUE(contents.ok() && *contents == expected) << location;
  }
}

TEST_F(RangeTest, GzipMemberMayStraddleTwoReadsAtAnyByte) {
  constexpr size_t kFirstReadSize = 16 << 10;
  std::string member = compress_with_gzip("0 8:1\n");
  member[3] = 0x1c;  // The header has an extra field, a name and a comment.
  member.insert(10, std::string("\4\0XY\0\0name\0comment\0", 19));
  for (size_t split_offset = 0; split_offset <= member.size(); ++split_offset) {
    std::string bytes = compress_with_gzip("1 7:1\n");
    bytes.resize(kFirstReadSize - split_offset);
    EXPECT_EQ(read_text(bytes.append(member).append(member)), read_text("1 7:1\n0 8:1\n0 8:1\n"))
        << split_offset;
  }
}

TEST_F(RangeTest, ZstdMayStartWithAnySkippableFrame) {
  for (char first_byte = 0x50; first_byte <= 0x5f; ++first_byte) {
    const std::string frame = first_byte + std::string("\x2a\x4d\x18\x01\0\0\0x", 8);
    EXPECT_EQ(read_text(frame + compress_with_zstd("1 7:1\n")), read_text("1 7:1\n"));
  }
}

TEST_F(RangeTest, ParallelScanDeliversRowsInOrder) {
  const std::string path = write_file("text", make_libsvm_rows(0, 200000));
  std::vector<Row> rows;
  const Result<RowCounts> counts = scan_rows<Contents>(
      get_manifest({path}),
      [](const ExampleBatch& batch, Contents& chunk) { chunk.add_batch(batch); },
      [&](Contents& chunk) {
        rows.insert(rows.end(), chunk.rows.begin(), chunk.rows.end());
        return Status();
      },
      3);
  EXPECT_EQ(counts->row_count, 200000);
  EXPECT_TRUE(rows == read_location(path).rows);
}

TEST_F(RangeTest, TheBadRowLimitAppliesToTheWholeInput) {
  const std::string rows = make_libsvm_rows(0, 100000);
  const std::string text = rows + "first\n" + rows + "second\n" + rows + "third\n" + rows;
  for (const std::string& path :
       {write_file("text", text), write_file("zstd", compress_with_zstd(text))}) {
    options_.max_bad_row_count = 0;
    EXPECT_THAT(get_location_error(path), HasSubstr(path + ":100001: label is \"first\""));
    options_.max_bad_row_count = 2;
    EXPECT_THAT(get_location_error(path), HasSubstr(path + ":300003: label is \"third\""));
    options_.max_bad_row_count = 3;
    EXPECT_EQ(read_location(path).bad_row_count, 3);
  }
}

TEST_F(RangeTest, TruncatedCompressedInputIsAnError) {
  const std::string text = make_libsvm_rows(0, 20);
  for (const std::string& bytes : {compress_with_gzip(text), compress_with_zstd(text)}) {
    for (size_t size = 4; size < bytes.size(); ++size) {
      EXPECT_THAT(get_text_error(bytes.substr(0, size)), HasSubstr("is truncated")) << size;
    }
    EXPECT_THAT(get_text_error(bytes + "trailing text"), HasSubstr("corrupt compressed data"));
  }
  const std::string large = compress_with_gzip(make_libsvm_rows(0, 200000));
  EXPECT_THAT(get_text_error(large.substr(0, large.size() - 1)), HasSubstr("is truncated"));
  EXPECT_TRUE(std::filesystem::is_empty(get_path("scratch")));
}

TEST_F(RangeTest, AFinishedConversionIsReusedUntilItsSourceChanges) {
  const std::string path = write_file("input.gz", compress_with_gzip("1 1:1\n"));
  const std::string manifest = get_manifest({path}).SerializeAsString();
  EXPECT_EQ(get_manifest({path}).SerializeAsString(), manifest);
  write_file("input.gz", compress_with_gzip("1 2:1\n"));
  EXPECT_THAT(read_location(path).rows, ElementsAre(Row{1, {2}}));
}

TEST_F(RangeTest, AWorkerWithoutTheScratchDirectoryNamesTheRemedy) {
  const pb::Manifest manifest =
      get_manifest({write_file("input.gz", compress_with_gzip("1 1:1\n"))});
  std::filesystem::remove_all(get_path("scratch"));
  EXPECT_THAT(read_contents(manifest).status().message(), HasSubstr("`spotps convert`"));
}

TEST_F(RangeTest, AFileThatChangesIsAnError) {
  const std::function<void(const std::string&)> changes[] = {
      [](const std::string& path) { std::ofstream(path, std::ios::app) << "1 1:1\n"; },
      [](const std::string& path) { std::fstream(path) << "1"; },
      [](const std::string& path) { std::filesystem::resize_file(path, 3); },
      [&](const std::string& path) {
        std::filesystem::rename(write_file("new", make_libsvm_rows(0, 10)), path);
      }};
  for (const auto& change_file : changes) {
    const std::string path = write_file("text", make_libsvm_rows(0, 10));
    const pb::Manifest manifest = get_manifest({path});
    const auto reader = make_example_reader(manifest);
    const auto ignore_batch = [](const ExampleBatch&) { return Status(); };
    ASSERT_TRUE(reader->read_range(0, 20, ignore_batch).ok());
    change_file(path);
    const Status status = reader->read_range(20, 40, ignore_batch);
    EXPECT_EQ(status.code(), ErrorCode::kFailedPrecondition);
    EXPECT_THAT(status.message(), HasSubstr(path + " changed during the job"));
  }
}

TEST_F(RangeTest, EveryFlippedOrMissingByteOfABinaryFileIsAnError) {
  const std::string bytes = *base::get_posix_file_system().read_file(
      convert_to_binary(write_file("text", make_libsvm_rows(0, 20))));
  options_.schema.set_format(pb::FORMAT_BINARY);
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string corrupt_bytes = bytes;
    corrupt_bytes[index] ^= 4;
    EXPECT_NE(get_text_error(corrupt_bytes), "") << index;
    EXPECT_NE(get_text_error(bytes.substr(0, index)), "") << index;
  }
  std::string newer_bytes = bytes;
  newer_bytes[kBinaryMagic.size()] = 3;
  EXPECT_THAT(get_text_error(newer_bytes), HasSubstr("binary format version 3; expected 1 to 2"));
}

TEST_F(RangeTest, ABinaryFileKeepsItsSchemaAndItsRawLabels) {
  options_.label_type = pb::LABEL_REAL;
  options_.schema.add_numeric_columns("a");
  const std::string path = convert_to_binary(write_file("text", "label,a,b\n-1,1,1\n4,1,1\n"));
  options_.schema.Clear();
  EXPECT_THAT(get_manifest({path}).schema().numeric_columns(), ElementsAre("a"));
  EXPECT_EQ(read_location(path).rows[0].label, -1);
  options_.label_type = pb::LABEL_BINARY;
  EXPECT_THAT(get_location_error(path), HasSubstr("row 2 has label 4"));
  options_.schema.add_ignored_columns("b");
  EXPECT_THAT(get_location_error(path), HasSubstr("other options: --ignore-columns was unset"));
  options_.schema.Clear();
  options_.schema.set_format(pb::FORMAT_CRITEO);
  EXPECT_THAT(get_location_error(path), HasSubstr("other options: --format was \"csv\""));
}

TEST(OrderedTasksTest, ReturnsTheFirstErrorInTaskOrder) {
  uint64_t completed_count = 0;
  const Status status =
      base::run_ordered_tasks(10000, 8, [&](uint64_t index, int) -> Result<base::Completion> {
        if (index >= 5000) return make_error(ErrorCode::kIoError, "task {}", index);
        return base::Completion([&completed_count, index] {
          EXPECT_EQ(completed_count++, index);
          return Status();
        });
      });
  EXPECT_EQ(status.message(), "task 5000");
  EXPECT_EQ(completed_count, 5000);
}

}  // namespace
}  // namespace spotps::data
