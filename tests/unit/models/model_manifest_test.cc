#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/file_system.h"
#include "protocol/message_json.h"
#include "unit/models/model_fixture.h"

namespace spotps::models {
namespace {

using testing::HasSubstr;

class ModelManifestTest : public ModelTest {
 protected:
  ModelManifestTest() {
    std::map<uint64_t, std::vector<float>> rows;
    for (uint64_t key = 0; key < 100; ++key) rows[key] = {1};
    write_model("w:float32:1:add", 2, rows);
    text_ = *base::get_posix_file_system().read_file(directory_ + "/model.json");
  }

  Result<StoredModel> open_with_manifest(const std::string& text) const {
    std::ofstream(directory_ + "/model.json") << text;
    return StoredModel::open(directory_);
  }

  std::string text_;
};

TEST_F(ModelManifestTest, NoFlippedBitChangesTheMetadata) {
  const std::string expected = read_model_metadata(directory_)->DebugString();
  for (size_t bit = 0; bit < 8 * text_.size(); ++bit) {
    std::string text = text_;
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << bit % 8));
    std::ofstream(directory_ + "/model.json") << text;
    const Result<pb::ModelMetadata> metadata = read_model_metadata(directory_);
    ASSERT_TRUE(!metadata.ok() || metadata->DebugString() == expected) << text;
  }
}

TEST_F(ModelManifestTest, IndentationAndLineEndsMayChange) {
  EXPECT_TRUE(open_with_manifest(absl::StrReplaceAll(text_, {{"\n", "\r\n\t"}})).ok());
}

TEST_F(ModelManifestTest, ManifestWithoutAChecksumMustHaveTheShardCountOfItsParts) {
  protocol::Json json = protocol::Json::parse(text_);
  json.erase("checksum");
  EXPECT_TRUE(open_with_manifest(json.dump()).ok());
  json["shard_count"] = 3;
  EXPECT_THAT(open_with_manifest(json.dump()).status().message(), HasSubstr("is not in shard"));
}

TEST_F(ModelManifestTest, DeeplyNestedValueIsRefused) {
  constexpr size_t kDepth = 200'000;
  const std::string value = std::string(kDepth, '[') + std::string(kDepth, ']');
  for (const char* name : {"format", "format_version", "model", "tables", "unknown"}) {
    const std::string text = fmt::format(R"({{"{}": {}, {})", name, value, text_.substr(1));
    EXPECT_FALSE(open_with_manifest(text).ok()) << name;
    const std::string start = text_.substr(0, text_.rfind('}'));
    EXPECT_FALSE(open_with_manifest(fmt::format(R"({}, "{}": {}}})", start, name, value)).ok());
  }
}

TEST_F(ModelManifestTest, ModelMayHaveMorePartsThanAProcessHasMappings) {
  constexpr int kPartCount = 70'000;
  pb::ModelMetadata metadata = *read_model_metadata(directory_);
  const pb::ModelTable table = metadata.tables(0);
  while (metadata.tables_size() * table.parts_size() < kPartCount) *metadata.add_tables() = table;
  const Result<StoredModel> model = open_with_manifest(format_model_metadata(metadata));
  ASSERT_TRUE(model.ok()) << model.status().message();
  const MappedPart expected =
      *map_part(**object_store::open_directory(directory_), table.spec(), table.parts(1));
  EXPECT_TRUE(
      std::ranges::equal(model->get_part(metadata.tables_size() - 1, 1).records, expected.records));
}

}  // namespace
}  // namespace spotps::models
