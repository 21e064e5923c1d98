// Files whose positions the planner has only estimated.

#include <filesystem>
#include <fstream>

#include "data/input_files.h"
#include "data/inspection_sample.h"
#include "data/seekable_copy.h"
#include "data/text/compressed_reader.h"
#include "unit/data/input_fixture.h"

namespace spotps::data {
namespace {

using testing::HasSubstr;

std::string make_csv_text(int row_count) {
  std::string text = "label,site,user\n";
  for (int row = 0; row < row_count; ++row)
    text += fmt::format("{},s{},u{}\n", row % 2, row % 7, row);
  return text;
}

class EstimatedFilesTest : public InputTest {
 protected:
  // Returns the manifest of a CSV input whose one file, which was not inspected, holds bytes.
  pb::Manifest make_estimated_manifest(const std::string& bytes, uint64_t position_count,
                                       uint64_t estimated_row_count = 0) {
    pb::Manifest manifest = get_manifest({write_file("sample", make_csv_text(10))});
    pb::InputFile& file = *manifest.mutable_files(0);
    file = list_input_files(write_file("other", bytes))->front();
    file.set_is_uninspected(true);
    file.set_end_position(position_count);
    file.set_estimated_row_count(estimated_row_count);
    manifest.set_position_count(position_count);
    return manifest;
  }
};

TEST_F(EstimatedFilesTest, EveryRowIsReadOnceWhateverTheEstimate) {
  const std::string text = make_csv_text(700) + "1,\"two\nlines\",u\n";
  for (const std::string& bytes :
       {make_csv_text(700), text, compress_with_gzip(text), compress_with_zstd(text)}) {
    const Contents expected = read_location(write_file("expected", bytes));
    for (const uint64_t position_count : {1, 19, 400, 100'000}) {
      for (const uint64_t estimated_row_count : {0, 1, 300, 700, 5000}) {
        const Result<Contents> contents =
            read_contents(make_estimated_manifest(bytes, position_count, estimated_row_count),
                          position_count / 97 + 1);
        EXPECT_TRUE(contents.ok() && *contents == expected)
            << position_count << " " << estimated_row_count;
      }
    }
  }
}

TEST_F(EstimatedFilesTest, RowsBeyondTheEstimateAreSpreadOverManyPositions) {
  const pb::Manifest manifest =
      make_estimated_manifest(compress_with_zstd(make_csv_text(110'000)), 10'000, 100'000);
  const auto reader = make_example_reader(manifest);
  // Descending ranges restart the stream.
  for (uint64_t end = 10'000; end > 9'400; end -= 20) {
    size_t row_count = 0;
    ASSERT_TRUE(reader
                    ->read_range(end - 20, end,
                                 [&](const ExampleBatch& batch) {
                                   row_count += batch.get_row_count();
                                   return Status();
                                 })
                    .ok());
    EXPECT_LE(row_count, 3200) << end;
  }
}

TEST_F(EstimatedFilesTest, AReaderResumesAtASeekPointWithTheSameRowsAndErrors) {
  constexpr uint64_t kRowCount = 100'000;
  std::string text = "label,site,user\n";
  for (uint64_t row = 0; row < kRowCount; ++row) {
    text += row % 1000 == 999
                ? "bad,s,u\n"
                : fmt::format("1,\"s\n{}\",u{}\n",
                              std::string(kSeekPointInterval / 70'000, 'a' + row % 26), row);
  }
  const std::string head = text.substr(0, text.size() / 2);
  const std::string tail = text.substr(head.size());
  for (const std::string& bytes :
       {text, compress_with_gzip(text), compress_with_gzip(head) + compress_with_gzip(tail),
        compress_with_zstd(head) + compress_with_zstd(tail)}) {
    SCOPED_TRACE(bytes.size());
    pb::Manifest manifest = make_estimated_manifest(bytes, kRowCount, kRowCount);
    // Replaces hint with the reader's.
    const auto read_rows = [&](PositionRange rows, SeekHint& hint,
                               uint64_t max_bad_row_count = 10) -> Result<Contents> {
      manifest.set_max_bad_row_count(max_bad_row_count);
      Contents contents;
      const auto reader = make_example_reader(manifest);
      reader->set_seek_hint(std::exchange(hint, {}));
      RETURN_IF_ERROR(reader->read_range(rows.begin, rows.end, [&](const ExampleBatch& batch) {
        contents.add_batch(batch);
        return Status();
      }));
      hint = reader->get_seek_hint(rows.end);
      return contents;
    };
    constexpr PositionRange kLateRows = {80'000, 90'000};
    SeekHint late_hint;
    const Result<Contents> expected = read_rows(kLateRows, late_hint);
    ASSERT_TRUE(expected.ok()) << expected.status().message();
    EXPECT_EQ(expected->rows.size(), 9990);
    ASSERT_FALSE(late_hint.empty());

    // A hint for later rows and a corrupt one are ignored.
    SeekHint hint;
    const Result<Contents> first_rows = read_rows({0, 100}, hint);
    EXPECT_TRUE(*read_rows({0, 100}, hint = late_hint) == *first_rows);
    hint = late_hint;
    hint[hint.size() / 2] ^= 1;
    EXPECT_TRUE(*read_rows(kLateRows, hint) == *expected);

    // A reader that decodes the bytes before the seek point now fails or finds other rows.
    const std::string path = manifest.files(0).location();
    const auto write_time = std::filesystem::last_write_time(path);
    std::fstream(path).seekp(std::ssize(bytes) / 3) << std::string(bytes.size() / 10, '\xff');
    std::filesystem::last_write_time(path, write_time);
    const Result<Contents> contents = read_rows(kLateRows, hint = late_hint);
    EXPECT_TRUE(contents.ok() && *contents == *expected) << contents.status().message();
    EXPECT_THAT(read_rows(kLateRows, hint = late_hint, 1).status().message(),
                HasSubstr("other:163919:"));
  }
}

// Every hundredth row is malformed, and every row has two lines.
std::string make_multiline_text(int row_count) {
  std::string text = "label,site,user\n";
  for (int row = 0; row < row_count; ++row) {
    text +=
        row % 100 == 99 ? "bad,s,u\n" : fmt::format("{},\"s\n{}\",u{}\n", row % 2, row % 7, row);
  }
  return text;
}

class SeekableCopyTest : public EstimatedFilesTest {
 protected:
  static constexpr int kRowCount = 5000;
  static constexpr uint64_t kPositionCount = 1000;

  pb::Manifest make_streamed_manifest(const std::string& bytes, uint64_t estimated_row_count) {
    pb::Manifest manifest = make_estimated_manifest(bytes, kPositionCount, estimated_row_count);
    manifest.set_max_bad_row_count(kRowCount / 100);
    return manifest;
  }

  static std::string get_directory(const pb::Manifest& manifest) {
    return std::filesystem::path(manifest.files(0).location()).parent_path();
  }

  static Result<pb::InputFile> find_copy(const pb::Manifest& manifest) {
    return find_seekable_copy(manifest.files(0),
                              get_directory(manifest) + "/" + make_seekable_copy_name(manifest, 0));
  }

  static void add_copy(pb::Manifest& manifest) {
    ASSERT_TRUE(write_seekable_copies(manifest, {0}, get_directory(manifest), {}).ok());
    *manifest.mutable_files(0)->mutable_seekable_copy() = *find_copy(manifest);
  }

  // Returns the contents of each range of 37 positions.
  static std::vector<Contents> read_ranges(const pb::Manifest& manifest) {
    std::vector<Contents> ranges;
    const auto reader = make_example_reader(manifest);
    for (uint64_t begin = 0; begin < kPositionCount; begin += 37) {
      Contents& contents = ranges.emplace_back();
      const Status status = reader->read_range(begin, begin + 37, [&](const ExampleBatch& batch) {
        contents.add_batch(batch);
        return Status();
      });
      EXPECT_TRUE(status.ok()) << status.message();
    }
    return ranges;
  }

  // Keeps the file's size and modification time.
  static void corrupt_middle(const pb::InputFile& file) {
    const auto write_time = std::filesystem::last_write_time(file.location());
    std::fstream(file.location()).seekp(static_cast<int64_t>(file.byte_count() / 2))
        << std::string(16, '\xff');
    std::filesystem::last_write_time(file.location(), write_time);
  }
};

TEST_F(SeekableCopyTest, EveryPositionHasTheRowsOfTheStream) {
  const std::string text = make_multiline_text(kRowCount);
  for (const std::string& bytes : {text, compress_with_gzip(text), compress_with_zstd(text)}) {
    for (const uint64_t estimated_row_count : {0, 1, 4000, 5000, 9000}) {
      SCOPED_TRACE(fmt::format("{} bytes, {} estimated rows", bytes.size(), estimated_row_count));
      pb::Manifest manifest = make_streamed_manifest(bytes, estimated_row_count);
      const std::vector<Contents> expected = read_ranges(manifest);
      add_copy(manifest);
      EXPECT_EQ(manifest.files(0).seekable_copy().end_position(), kRowCount);
      EXPECT_TRUE(read_ranges(manifest) == expected);
    }
  }
}

TEST_F(SeekableCopyTest, AReaderOfTheCopyDecodesNothingOfTheFile) {
  pb::Manifest manifest =
      make_streamed_manifest(compress_with_gzip(make_multiline_text(kRowCount)), kRowCount);
  const std::vector<Contents> expected = read_ranges(manifest);
  add_copy(manifest);
  manifest.mutable_files(0)->clear_is_uninspected();
  manifest.mutable_files(0)->set_format(pb::FORMAT_CSV);
  manifest.mutable_files(0)->set_is_compressed(true);
  corrupt_middle(manifest.files(0));
  EXPECT_TRUE(read_ranges(manifest) == expected);
}

TEST_F(SeekableCopyTest, TheStreamContinuesAfterACorruptOrMissingCopy) {
  pb::Manifest manifest =
      make_streamed_manifest(compress_with_zstd(make_multiline_text(kRowCount)), kRowCount);
  const std::vector<Contents> expected = read_ranges(manifest);
  add_copy(manifest);
  corrupt_middle(manifest.files(0).seekable_copy());
  EXPECT_TRUE(read_ranges(manifest) == expected);
  std::filesystem::remove(manifest.files(0).seekable_copy().location());
  EXPECT_TRUE(read_ranges(manifest) == expected);
}

TEST_F(SeekableCopyTest, ABadRowBeyondTheLimitIsNamedByItsLine) {
  pb::Manifest manifest =
      make_streamed_manifest(compress_with_zstd(make_multiline_text(kRowCount)), kRowCount);
  add_copy(manifest);
  manifest.set_max_bad_row_count(1);
  EXPECT_THAT(read_contents(manifest, kPositionCount).status().message(), HasSubstr("other:399:"));
}

TEST_F(SeekableCopyTest, ATruncatedFileLeavesNoCopy) {
  const std::string bytes = compress_with_gzip(make_multiline_text(200'000));
  pb::Manifest manifest = make_streamed_manifest(bytes.substr(0, bytes.size() - 100), kRowCount);
  manifest.set_max_bad_row_count(200'000);
  EXPECT_EQ(write_seekable_copies(manifest, {0}, get_directory(manifest), {}).code(),
            ErrorCode::kDataLoss);
  EXPECT_FALSE(find_copy(manifest).ok());
}

TEST(FilesToCopyTest, AreLongOrALargeShareOfTheInput) {
  const struct {
    const char* name;
    int file_count;
    uint64_t size_mib;
    uint64_t row_count;
    bool is_shuffled;
    bool is_copied;
  } test_cases[] = {
      {"one small file", 1, 4, 0, false, false},
      {"a few files", 24, 100, 1'000'000, false, true},
      {"many files", 64, 256, 3'000'000, false, false},
      {"many large files", 2400, 257, 3'000'000, false, true},
      {"many files that compress well", 2400, 100, 4'000'000, false, true},
      {"many shuffled files", 2400, 5, 50'000, true, true},
      {"many small shuffled files", 2400, 4, 0, true, false},
  };
  for (const auto& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    pb::Manifest manifest;
    manifest.set_mean_feature_count(39);
    for (int index = 0; index < test_case.file_count; ++index) {
      pb::InputFile& file = *manifest.add_files();
      file.set_is_compressed(true);
      file.set_byte_count(test_case.size_mib << 20);
      file.set_estimated_row_count(test_case.row_count);
    }
    EXPECT_EQ(list_files_to_copy(manifest, test_case.is_shuffled).size(),
              test_case.is_copied ? test_case.file_count : 0);
  }
}

TEST_F(EstimatedFilesTest, AFileIsCheckedAgainstTheSchemaWhenItIsOpened) {
  const auto read_file = [&](const std::string& text) {
    return read_contents(make_estimated_manifest(text, 5));
  };
  EXPECT_EQ(read_file("user;extra;site;label\r\nu;x;s;1\r\n")->rows.at(0).keys,
            (std::vector{get_csv_key("user", "u"), get_csv_key("site", "s")}));
  EXPECT_TRUE(read_file("\n\n")->rows.empty());
  EXPECT_THAT(read_file("label,site\n1,s\n").status().message(),
              HasSubstr("other:1: the feature column \"user\" is missing"));
  EXPECT_THAT(read_file("site,user\ns,u\n").status().message(),
              HasSubstr("the label column \"label\" is missing"));
}

TEST(InspectionSampleTest, IsBoundedAndCoversEveryDirectory) {
  std::vector<pb::InputFile> files(20'000);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index].set_location(
        fmt::format("s3://bucket/hour={}/{}", std::min<size_t>(index / 3, 23), index));
    files[index].set_byte_count(1000);
  }
  mark_uninspected_files(files);
  EXPECT_LE(std::ranges::count(files, false, &pb::InputFile::is_uninspected), 64 + 24);
  for (size_t hour = 0; hour < 24; ++hour) EXPECT_FALSE(files[3 * hour].is_uninspected());
  EXPECT_FALSE(files.back().is_uninspected());
}

}  // namespace
}  // namespace spotps::data
