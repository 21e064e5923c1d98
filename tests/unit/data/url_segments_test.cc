#include "data/url_segments.h"

#include <gtest/gtest.h>

#include <random>

namespace spotps::data {
namespace {

using Ranges = std::vector<std::pair<uint64_t, uint64_t>>;

class StringSource final : public object_store::ByteSource {
 public:
  explicit StringSource(const std::string& contents) : contents_(contents) {}

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    EXPECT_EQ(contents_.copy(bytes.data(), bytes.size(), offset), bytes.size());
    read_ranges.emplace_back(offset, offset + bytes.size());
    return {};
  }
  void prefetch_ranges(std::vector<object_store::ByteRange> ranges) override {
    for (const auto [begin, end] : ranges) prefetched_ranges.emplace_back(begin, end);
  }
  size_t get_preferred_read_size() const override { return 1; }

  Ranges read_ranges;
  Ranges prefetched_ranges;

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

TEST(UrlSegmentsTest, VerificationAddsNoSerialRequests) {
  constexpr uint64_t kSegmentBytes = 32 << 10;
  const std::string contents(10 * kSegmentBytes + 5, 'a');
  pb::InputFile file;
  file.set_byte_count(contents.size());
  plan_file_segments(kSegmentBytes, file);
  add_url_block_hashes(0, hash_url_blocks(0, contents), file);
  auto owned_source = std::make_unique<StringSource>(contents);
  const StringSource& string_source = *owned_source;
  const auto source = make_verifying_source(file, std::move(owned_source));

  source->prefetch_ranges({{kSegmentBytes + 1, kSegmentBytes + 2},
                           {kSegmentBytes + 7, 2 * kSegmentBytes + 1},
                           {5 * kSegmentBytes + 1, 5 * kSegmentBytes + 1},
                           {10 * kSegmentBytes + 1, UINT32_MAX},
                           {1, 2}});
  EXPECT_EQ(string_source.prefetched_ranges, (Ranges{{kSegmentBytes, 2 * kSegmentBytes},
                                                     {2 * kSegmentBytes, 3 * kSegmentBytes},
                                                     {10 * kSegmentBytes, contents.size()},
                                                     {0, kSegmentBytes}}));

  std::string bytes(4 * kSegmentBytes, '\0');
  ASSERT_TRUE(source->read_at(4 * kSegmentBytes + 1, bytes).ok());
  EXPECT_EQ(string_source.read_ranges.front(), std::pair(4 * kSegmentBytes, 9 * kSegmentBytes));
}

}  // namespace
}  // namespace spotps::data
