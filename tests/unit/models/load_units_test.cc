#include "models/store/load_units.h"

#include <gmock/gmock.h>

#include <set>

#include "protocol/message_json.h"
#include "unit/models/model_fixture.h"

namespace spotps::models {
namespace {

using testing::HasSubstr;

// A record has 40,008 bytes, so a block has 104 rows.
constexpr size_t kRecordBytes = 40'008;
constexpr uint64_t kRowCount = 500;

class LoadUnitsTest : public ModelTest {
 protected:
  LoadUnitsTest() {
    std::map<uint64_t, std::vector<float>> rows;
    for (uint64_t key = 0; key < kRowCount; ++key) rows[key] = {1};
    write_model("w:float32:10000:add", 2, rows);
    plan_job();
  }

  void plan_job() {
    const pb::ModelMetadata metadata = *read_model_metadata(directory_);
    spec_.set_load_unit_count(count_load_units(metadata));
    (*spec_.mutable_settings())[kInitModelSetting] = identify_model(metadata);
  }

  void convert_to_format_1() {
    pb::ModelMetadata metadata = *read_model_metadata(directory_);
    metadata.set_format_version(1);
    metadata.clear_checksum();
    for (auto& part : *metadata.mutable_tables(0)->mutable_parts()) part.clear_block_checksums();
    std::ofstream(directory_ + "/model.json") << protocol::convert_to_json(metadata);
    plan_job();
  }

  // Returns the keys of all units.
  Result<std::multiset<uint64_t>> read_keys() const {
    ASSIGN_OR_RETURN(const LoadUnits units, LoadUnits::open(directory_, spec_, {}));
    std::multiset<uint64_t> keys;
    for (size_t index = 0; index < units.get_unit_count(); ++index) {
      ASSIGN_OR_RETURN(const RecordBlock block, units.read_unit(index));
      for (const auto records : block.ranges) {
        for (size_t offset = 0; offset < records.size(); offset += kRecordBytes) {
          keys.insert(table::load_unaligned<uint64_t>(&records[offset]));
        }
      }
    }
    return keys;
  }

  void expect_every_key_once() const {
    std::multiset<uint64_t> expected_keys;
    for (uint64_t key = 0; key < kRowCount; ++key) expected_keys.insert(key);
    const auto keys = read_keys();
    ASSERT_EQ(keys.status().message(), "");
    EXPECT_EQ(*keys, expected_keys);
  }

  pb::JobSpec spec_;
};

TEST_F(LoadUnitsTest, HaveEveryRowOnceInBothFormats) {
  EXPECT_EQ(spec_.load_unit_count(), 6);
  expect_every_key_once();
  convert_to_format_1();
  EXPECT_EQ(spec_.load_unit_count(), 5);
  expect_every_key_once();
}

TEST_F(LoadUnitsTest, RefuseACorruptHeaderOrBlock) {
  const std::string path = directory_ + "/table0-shard0001.npy";
  for (const size_t offset : {30UL, 300UL, 5'000'000UL, std::filesystem::file_size(path) - 1}) {
    flip_bit(path, offset);
    EXPECT_THAT(read_keys().status().message(), HasSubstr(path)) << offset;
    flip_bit(path, offset);
  }
  expect_every_key_once();
  std::filesystem::resize_file(path, std::filesystem::file_size(path) + 1);
  EXPECT_THAT(read_keys().status().message(), HasSubstr(path + " has "));
}

TEST_F(LoadUnitsTest, RefuseAnotherModelAtTheSameLocation) {
  std::map<uint64_t, std::vector<float>> rows;
  for (uint64_t key = 0; key < kRowCount; ++key) rows[key] = {2};
  write_model("w:float32:10000:add", 2, rows);
  EXPECT_THAT(read_keys().status().message(), HasSubstr("is not the model"));
}

}  // namespace
}  // namespace spotps::models
