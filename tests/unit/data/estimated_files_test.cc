// Files whose positions the planner has only estimated.

#include <filesystem>
#include <fstream>

#include "data/input_files.h"
#include "data/inspection_sample.h"
#include "data/range_scan.h"
#include "data/seek_index.h"
#include "data/standby_decoder.h"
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
    const auto read_last_rows = [&](SeekIndex& index, uint64_t max_bad_count) -> Result<Contents> {
      manifest.set_max_bad_row_count(max_bad_count);
      Contents contents;
      const auto reader = make_example_reader(manifest, {.seek_index = &index});
      RETURN_IF_ERROR(reader->read_range(80'000, kRowCount, [&](const ExampleBatch& batch) {
        contents.add_batch(batch);
        return Status();
      }));
      return contents;
    };
    SeekIndex first_index;
    const Result<Contents> expected = read_last_rows(first_index, 20);
    ASSERT_TRUE(expected.ok()) << expected.status().message();
    EXPECT_EQ(expected->rows.size(), 19'980);

    // A reader that decodes the bytes before the seek point now fails or finds other rows.
    const std::string path = manifest.files(0).location();
    const auto write_time = std::filesystem::last_write_time(path);
    std::fstream(path).seekp(std::ssize(bytes) / 3) << std::string(bytes.size() / 10, '\xff');
    std::filesystem::last_write_time(path, write_time);

    SeekIndex second_index(first_index.take_hint());
    const Result<Contents> contents = read_last_rows(second_index, 20);
    EXPECT_TRUE(contents.ok() && *contents == *expected) << contents.status().message();
    EXPECT_THAT(read_last_rows(second_index, 1).status().message(), HasSubstr("other:163919:"));

    // As for the stripes of a shuffled split, an open reader skips the gap between two ranges.
    const std::vector<PositionRange> stripes = {{0, 100}, {80'000, 80'100}};
    Contents scanned;
    const auto add_batch = [&](size_t, const ExampleBatch& batch) { scanned.add_batch(batch); };
    ASSERT_TRUE(visit_sorted_ranges(manifest, stripes,
                                    {.reader = {.seek_index = &second_index}, .thread_count = 1},
                                    add_batch)
                    .ok());
    ASSERT_EQ(scanned.rows.size(), 200);
    EXPECT_EQ(scanned.rows[100], expected->rows[0]);
  }
}

TEST_F(EstimatedFilesTest, AReaderContinuesAStandbysDecoderUnlessThatIsBeyondItsSeekPoint) {
  constexpr uint64_t kRowCount = 100'000;
  std::string text = "label,site,user\n";
  for (uint64_t row = 0; row < kRowCount; ++row)
    text +=
        fmt::format("1,{},u{}\n", std::string(kSeekPointInterval / 70'000, 'a' + row % 26), row);
  const pb::Manifest manifest =
      make_estimated_manifest(compress_with_zstd(text), kRowCount, kRowCount);
  const pb::InputFile& file = manifest.files(0);
  SeekIndex index;
  const auto read_last_rows = [&](StandbyDecoder* decoder) {
    Contents contents;
    const auto reader =
        make_example_reader(manifest, {.seek_index = &index, .standby_decoder = decoder});
    const Status status = reader->read_range(80'000, kRowCount, [&](const ExampleBatch& batch) {
      contents.add_batch(batch);
      return Status();
    });
    EXPECT_TRUE(status.ok()) << status.message();
    return contents;
  };
  const Contents expected = read_last_rows(nullptr);
  pb::ByteStreamState state = index.find_point(hash_file(file), kRowCount)->stream();
  const uint64_t point_offset = state.skipped_byte_count();
  for (const uint64_t offset : {point_offset / 3, point_offset, point_offset + 1}) {
    SCOPED_TRACE(offset);
    StandbyDecoder decoder(file, object_store::ReadBuffer::get_shared_buffer());
    state.set_skipped_byte_count(offset);
    ASSERT_TRUE(decoder.advance_to(state).ok());
    EXPECT_TRUE(read_last_rows(&decoder) == expected);
    EXPECT_EQ(decoder.take_stream(file, state) == nullptr, offset <= point_offset);
  }
}

TEST(SeekIndexTest, IgnoresACorruptHintAndAnotherLibrarysState) {
  pb::SeekPoint point;
  point.set_row_index(5);
  SeekIndex index;
  index.add_used_point(std::make_shared<pb::SeekPoint>(point));
  point.set_row_index(7);
  point.mutable_stream()->set_compression(pb::ByteStreamState::GZIP);
  index.add_used_point(std::make_shared<pb::SeekPoint>(point));
  SeekHint hint = index.take_hint();
  EXPECT_EQ(SeekIndex(hint).find_point(0, 9)->row_index(), 5);
  EXPECT_EQ(SeekIndex(hint).find_point(0, 4), nullptr);
  EXPECT_EQ(SeekIndex(hint).find_point(1, 9), nullptr);
  hint.back() ^= 1;
  EXPECT_EQ(SeekIndex(hint).find_point(0, 9), nullptr);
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
