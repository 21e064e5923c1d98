#include "data/url_segments.h"

#include <gtest/gtest.h>

#include <random>

namespace spotps::data {
namespace {

class StringSource final : public object_store::ByteSource {
 public:
  explicit StringSource(const std::string& contents) : contents_(contents) {}

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    EXPECT_EQ(contents_.copy(bytes.data(), bytes.size(), offset), bytes.size());
    return {};
  }
  size_t get_preferred_read_size() const override { return 1; }

 private:
  const std::string& contents_;
};

TEST(UrlSegmentsTest, ReadsReturnTheHashedBytesOrFail) {
  std::mt19937_64 generator(1);
  std::string contents((11 << 20) + 123, '\0');
  for (char& byte : contents) byte = static_cast<char>(generator());
  for (const uint64_t min_segment_bytes : {1, 40'000, 5 << 20}) {
    SCOPED_TRACE(min_segment_bytes);
    pb::InputFile file;
    file.set_byte_count(contents.size());
    plan_file_segments(min_segment_bytes, file);
    for (uint64_t offset = 0; offset < contents.size(); offset += 4 << 20) {
      add_url_block_hashes(offset, hash_url_blocks(offset, contents.substr(offset, 4 << 20)), file);
    }
    const auto open_source = [&] {
      return make_verifying_source(file, std::make_unique<StringSource>(contents));
    };
    const auto source = open_source();
    for (int index = 0; index < 20; ++index) {
      const uint64_t offset = generator() % contents.size();
      const uint64_t max_size = contents.size() - offset;
      std::string bytes(index % 2 == 0 ? max_size : generator() % max_size % 99'999 + 1, '\0');
      ASSERT_TRUE(source->read_at(offset, bytes).ok());
      ASSERT_TRUE(bytes == contents.substr(offset, bytes.size()));

      char& changed_byte = contents[offset + generator() % bytes.size()];
      changed_byte ^= 1;
      EXPECT_EQ(source->read_at(offset, bytes).code(), ErrorCode::kFailedPrecondition);
      EXPECT_EQ(open_source()->read_at(offset, bytes).code(), ErrorCode::kFailedPrecondition);
      changed_byte ^= 1;
    }
  }
}

}  // namespace
}  // namespace spotps::data
