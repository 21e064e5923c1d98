#include <fstream>
#include <random>
#include <sstream>

#include "data/parquet/module_loader.h"
#include "unit/data/file_properties.h"
#include "unit/data/input_fixture.h"

namespace spotps::data {
namespace {

// The parameter names a file that write_parquet_files.py wrote.
class ParquetPagesTest : public InputTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    InputTest::SetUp();
    if (!SPOTPS_HAS_PARQUET) GTEST_SKIP() << "this build lacks the Parquet module";
    ASSERT_EQ(load_parquet_module().status().message(), "");
  }

  const std::string path_ =
      fmt::format("{}/parquet_files/{}.parquet", SPOTPS_DATA_TEST_DIRECTORY, GetParam());
};

TEST_P(ParquetPagesTest, EveryRangeHasItsRowsInEitherDirection) {
  std::string text = "label,user,site,tags,cost,hour\n";
  for (int row = 0; row < 48; ++row) {
    const std::string tags = std::string("0|1|2|").substr(0, row % 9 == 0 ? 0 : row % 4 * 2);
    text += fmt::format("{},{},s{},{},{},2024-01-01 0{}:00:00\n", row % 3 == 0,
                        row % 5 == 0 ? "" : std::to_string(row * 7919), row % 7, tags,
                        row % 3 / 4.0, row % 2);
  }
  options_.schema.add_list_columns("tags");
  const std::optional<uint64_t> expected_hash =
      hash_rows(get_manifest({write_file("table.csv", text)}), text.size());
  ASSERT_TRUE(expected_hash);
  const pb::Manifest manifest = get_manifest({path_});
  for (const uint64_t range_size : {1, 3, 10, 17, 48}) {
    for (const bool is_reversed : {false, true}) {
      EXPECT_EQ(hash_rows(manifest, range_size * manifest.position_count() / 48, is_reversed),
                expected_hash);
    }
  }
}

TEST_P(ParquetPagesTest, ASeekHintDoesNotChangeTheRows) {
  const pb::Manifest manifest = get_manifest({path_});
  const auto read_rows = [&](uint64_t begin_row, uint64_t end_row, SeekHint& hint) {
    const uint64_t end = manifest.position_count() * end_row / 48;
    const auto reader = make_example_reader(manifest);
    reader->set_seek_hint(hint);
    Contents contents;
    const auto add_batch = [&](const ExampleBatch& batch) {
      contents.add_batch(batch);
      return Status();
    };
    EXPECT_EQ(
        reader->read_range(manifest.position_count() * begin_row / 48, end, add_batch).message(),
        "");
    hint = reader->get_seek_hint(end);
    return contents;
  };
  for (const uint64_t hint_row : {9, 10, 25, 41}) {
    for (uint64_t row = 0; row < 48; ++row) {
      SeekHint hint;
      read_rows(0, hint_row, hint);
      ASSERT_FALSE(hint.empty());
      SeekHint empty_hint;
      EXPECT_EQ(read_rows(row, 48, hint), read_rows(row, 48, empty_hint)) << hint_row << " " << row;
    }
  }
}

TEST_P(ParquetPagesTest, ADamagedFileIsRefusedOrKeepsEveryRow) {
  const std::string contents = (std::ostringstream() << std::ifstream(path_).rdbuf()).str();
  options_.max_bad_row_count = UINT32_MAX;
  options_.schema.set_format(pb::FORMAT_PARQUET);
  std::mt19937 generator(1);
  for (int trial = 0; trial < 150; ++trial) {
    std::string bytes = contents;
    const size_t offset = generator() % bytes.size();
    bytes[offset] = static_cast<char>(generator());
    const Result<pb::Manifest> manifest = make_test_manifest({write_file("input", bytes)});
    if (!manifest.ok()) continue;
    const uint64_t range_size = manifest->position_count() / 7 + 1;
    hash_rows(*manifest, range_size, /*is_reversed=*/true);
    const Result<Contents> result = read_contents(*manifest, range_size);
    EXPECT_TRUE(!result.ok() || result->rows.size() + result->bad_row_count == 48) << offset;
  }
}

INSTANTIATE_TEST_SUITE_P(Encodings, ParquetPagesTest,
                         testing::Values("dictionary", "indexed", "plain", "version2"));

}  // namespace
}  // namespace spotps::data
