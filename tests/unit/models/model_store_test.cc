#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <cmath>
#include <filesystem>
#include <fstream>
#include <random>

#include "base/file_system.h"
#include "models/store/record_blocks.h"
#include "models/store/table_index.h"
#include "models/store/tsv_export.h"
#include "protocol/table_spec.h"
#include "spotps/model.h"
#include "unit/models/model_fixture.h"

namespace spotps::models {
namespace {

using testing::HasSubstr;
using FloatRows = std::map<uint64_t, std::vector<float>>;

std::string export_text(const std::string& directory) {
  const auto model = StoredModel::open(directory);
  if (!model.ok()) return model.status().message();
  std::string text;
  EXPECT_TRUE(export_tsv(*model, [&](std::string_view lines) {
                text += lines;
                return Status();
              }).ok());
  return text;
}

TEST_F(ModelTest, ExportsExtremeIntegersExactly) {
  write_model<int64_t>("sums:int64:2:add", 1, {{0, {INT64_MIN, INT64_MAX}}, {UINT64_MAX, {-1, 0}}});
  EXPECT_EQ(export_text(directory_),
            "sums\t0\t-9223372036854775808\t9223372036854775807\n"
            "sums\t18446744073709551615\t-1\t0\n");
}

TEST_F(ModelTest, ExportsFloatsThatParseBackToTheSameBits) {
  std::mt19937 random(1);
  std::vector<float> values = {0.1F, -1e-45F, -3.4028235e38F, -1.17549435e-38F};
  while (values.size() < 5000) {
    if (const auto value = std::bit_cast<float>(uint32_t(random())); std::isfinite(value))
      values.push_back(value);
  }
  write_model<float>("w:float32:5000:add", 1, {{7, values}});
  const std::string text = export_text(directory_);
  ASSERT_THAT(text, testing::StartsWith("w\t7\t0.1\t"));
  char* position = const_cast<char*>(text.c_str()) + 3;
  for (const float value : values) ASSERT_EQ(std::strtof(position, &position), value);
  EXPECT_STREQ(position, "\n");
}

TEST_F(ModelTest, PublicTableOutlivesItsModelAndChecksItsArguments) {
  write_model<int64_t>("sums:int64:2:add", 3, {{4, {INT64_MIN, 1}}, {9, {2, 3}}});
  const Result<ModelTable> table = spotps::Model::open(directory_)->find_table("sums");
  EXPECT_THAT(spotps::Model::open(directory_)->find_table("sum").status().message(),
              HasSubstr("has no table \"sum\"; its tables are sums"));
  std::filesystem::remove_all(directory_);
  const std::vector<uint64_t> keys = {9, 5, 4};
  std::vector<int64_t> values(6, -1);
  ASSERT_TRUE(table->read_rows(keys, values).ok());
  EXPECT_THAT(values, testing::ElementsAre(2, 3, 0, 0, INT64_MIN, 1));
  std::vector<float> floats(6);
  EXPECT_EQ(table->read_rows(keys, floats).code(), ErrorCode::kInvalidArgument);
  EXPECT_THAT(table->read_rows(keys, std::span(values).first(5)).message(),
              HasSubstr("has 5 elements of type int64; expected 6"));
}

TEST_F(ModelTest, IndexFindsEveryRowAndNoOther) {
  FloatRows rows = {{0, {1, 2}}, {uint64_t{1} << 63, {3, 4}}, {UINT64_MAX, {5, 6}}};
  for (uint64_t index = 1; index <= 20'000; ++index) {
    rows[2 * index] = {static_cast<float>(index), -1};
    rows[index << 40] = {static_cast<float>(index), -2};
  }
  std::vector<uint64_t> keys;
  std::vector<float> expected_values;
  for (const auto& [key, values] : rows) {
    keys.insert(keys.end(), {key, key ^ 1});
    expected_values.insert(expected_values.end(), {values[0], values[1], 0, 0});
  }
  for (const uint32_t shard_count : {1, 7, 24}) {
    write_model("w:float32:2:adagrad", shard_count, rows);
    const auto model = StoredModel::open(directory_);
    std::vector<float> values(expected_values.size(), NAN);
    TableIndex(*model, 0).read_values(keys, values);
    EXPECT_EQ(values, expected_values) << shard_count << " shards";
  }
}

TEST_F(ModelTest, OpenModelIgnoresChangesOfItsFiles) {
  write_model("w:float32:1:add", 1, FloatRows{{5, {1}}});
  const auto model = StoredModel::open(directory_);
  const std::string path = directory_ + "/" + model->get_metadata().tables(0).parts(0).file();
  const auto read_value = [&] {
    const uint64_t key = 5;
    float value = NAN;
    TableIndex(*model, 0).read_values({&key, 1}, {&value, 1});
    return value;
  };
  std::fstream(path) << std::string(std::filesystem::file_size(path), 'x');
  EXPECT_EQ(read_value(), 1);
  std::filesystem::resize_file(path, 0);
  EXPECT_EQ(read_value(), 1);
}

TEST_F(ModelTest, EmptyModelHasNoRows) {
  write_model("w:float32:1:add", 3, FloatRows());
  const auto model = StoredModel::open(directory_);
  const uint64_t key = 5;
  float value = NAN;
  TableIndex(*model, 0).read_values({&key, 1}, {&value, 1});
  EXPECT_EQ(value, 0);
  EXPECT_EQ(export_text(directory_), "");
}

TEST_F(ModelTest, BlocksCoverEveryRowOnce) {
  FloatRows rows;
  for (uint64_t key = 0; key < 1000; ++key) rows[key] = {1};
  write_model("w:float32:1:add", 7, rows);
  const auto model = StoredModel::open(directory_);
  constexpr size_t kRecordBytes = 12;
  for (const size_t block_bytes : {1, 100, 5000, 1'000'000}) {
    std::vector<uint64_t> keys;
    for (const RecordBlock& block : cut_record_blocks(*model, block_bytes)) {
      const size_t first_index = keys.size();
      for (const auto records : block.ranges) {
        for (size_t offset = 0; offset < records.size(); offset += kRecordBytes) {
          keys.push_back(table::load_unaligned<uint64_t>(&records[offset]));
        }
      }
      EXPECT_EQ(keys.size() - first_index, block.row_count);
      EXPECT_LE(block.row_count * kRecordBytes, std::max(block_bytes, kRecordBytes));
    }
    EXPECT_EQ(keys.size(), rows.size());
    EXPECT_EQ(std::set(keys.begin(), keys.end()).size(), rows.size());
  }
}

TEST_F(ModelTest, RefusesDamagedParts) {
  const std::string path = directory_ + "/table0-shard0000.npy";
  const struct {
    std::function<void()> damage;
    const char* expected_text;
  } test_cases[] = {
      {[&] { flip_bit(path, table::kPartHeaderBytes + 9); }, "is corrupt"},
      {[&] { flip_bit(path, 30); }, "the header of"},
      {[&] { std::filesystem::resize_file(path, table::kPartHeaderBytes); },
       "has 256 bytes; expected 268"},
      {[&] { std::filesystem::remove(path); }, "cannot open"},
  };
  for (const auto& test_case : test_cases) {
    write_model<float>("w:float32:1:add", 1, {{1, {2}}});
    test_case.damage();
    EXPECT_THAT(export_text(directory_),
                testing::AllOf(HasSubstr(path), HasSubstr(test_case.expected_text)));
  }
}

TEST_F(ModelTest, RefusesInvalidMetadata) {
  write_model<float>("w:float32:1:add", 1, {{1, {2}}});
  const std::string path = directory_ + "/model.json";
  const std::string text = *base::get_posix_file_system().read_file(path);
  const struct {
    const char* original;
    const char* replacement;
    const char* expected_text;
  } test_cases[] = {
      {"\"format_version\": 4", "\"format_version\": 5", "format_version is 5"},
      {"\"format_version\": 4", "\"format_version\": 1", "invalid part"},
      {"spotps-model", "other", "expected \"format\""},
      {"{", "", "expected a JSON object"},
      {"\"shard_count\": 1", "\"shard_count\": 0", "shard_count is 0"},
      {"\"shard\": 0", "\"shard\": 1", "invalid part"},
      {"table0-", "../table0-", "invalid part"},
      {"\"dimension\": 1", "\"dimension\": 0", "dimension"},
      {"\"example_count\"", "\"unknown_field\"", "unknown_field"},
  };
  for (const auto& test_case : test_cases) {
    std::ofstream(path) << absl::StrReplaceAll(text, {{test_case.original, test_case.replacement}});
    EXPECT_THAT(export_text(directory_),
                testing::AllOf(HasSubstr(path), HasSubstr(test_case.expected_text)));
  }
}

TEST_F(ModelTest, WriterRefusesValuesAndStateThatAreNotFinite) {
  const auto directory = *object_store::open_directory(directory_);
  table::ShardWriter::TableSpecs specs;
  *specs.Add() = *protocol::parse_table_spec("w:float32:1:adagrad");
  for (const std::vector<float>& row : {std::vector{NAN, 0.0F}, {-INFINITY, 0}, {1, INFINITY}}) {
    {
      table::ShardWriter writer(*directory, specs, 0);
      auto finite_record = make_record<float>(specs[0], 1, {1, 1});
      ASSERT_TRUE(writer.append_records(0, finite_record).ok());
      auto record = make_record(specs[0], 42, row);
      const Status status = writer.append_records(0, record);
      EXPECT_EQ(status.code(), table::kValueNotFinite);
      EXPECT_THAT(status.message(), HasSubstr("key 42 of table w"));
    }
    EXPECT_TRUE(std::filesystem::is_empty(directory_));
  }
}

}  // namespace
}  // namespace spotps::models
