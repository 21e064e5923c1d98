#include <random>

#include "data/binary/binary_format.h"
#include "data/binary/block_codec.h"
#include "data/feature_keys.h"
#include "data/text/criteo_fast_path.h"
#include "data/text/row_parser.h"
#include "unit/data/input_fixture.h"
#include "unit/data/parser_properties.h"

namespace spotps::data {
namespace {

using Random = std::mt19937_64;

std::string make_regular_row(Random& random) {
  const uint64_t empty_percentage = random() % 101;
  std::string row = std::to_string(random() % 2);
  for (int field = 1; field <= kCriteoFieldCount; ++field) {
    row += '\t';
    if (random() % 100 < empty_percentage) continue;
    if (field > kCriteoIntegerCount) {
      row += fmt::format("{:08x}", static_cast<uint32_t>(random()));
      continue;
    }
    const std::string_view suffix = random() % 4 == 0 ? ".0" : "";
    const std::string number =
        fmt::format("{}{}", random() % 4 == 0 ? "-" : "", random() >> random() % 64);
    row += number.substr(0, 8 - suffix.size());
    row += suffix;
  }
  return row;
}

std::string make_regular_rows(Random& random, size_t row_count) {
  std::string text;
  for (size_t row = 0; row < row_count; ++row) {
    text += make_regular_row(random);
    text += random() % 4 == 0 ? "\r\n" : "\n";
  }
  return text;
}

// Replaces, inserts or deletes up to 3 short substrings.
std::string mutate_text(std::string text, Random& random) {
  constexpr std::string_view kSpecialCharacters = "\t\n\r \",;:#.-+0e9afgAF/`@";
  for (int count = random() % 4; count > 0; --count) {
    const char character =
        random() % 4 == 0 ? random() : kSpecialCharacters[random() % kSpecialCharacters.size()];
    const size_t inserted_size = random() % 50 == 0 ? 256 : random() % 3;
    const size_t index = random() % (text.size() + 1);
    text.replace(index, random() % 3, inserted_size, character);
  }
  return text;
}

TEST(RandomInputTest, RegularRowsTakeTheFastPath) {
  const RegularRowParser parse_rows = select_regular_row_parser();
  if (parse_rows == nullptr) GTEST_SKIP() << "the CPU lacks AVX2";
  Random random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const std::string text = make_regular_rows(random, 1 + random() % 100);
    const std::string padded = text + std::string(kTextPadding, '\t');
    BatchBuilder builder;
    EXPECT_EQ(parse_rows({padded.data(), text.size()}, '\t', builder), text.size()) << text;
    check_text_properties(text);
    // A newline in the padding does not end a row.
    builder.clear();
    EXPECT_EQ(parse_rows({padded.data(), text.size() - 1}, '\t', builder),
              text.rfind('\n', text.size() - 2) + 1);
  }
}

TEST(RandomInputTest, MutatedCriteoRowsKeepTheParserProperties) {
  Random random(2);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    check_text_properties(mutate_text(make_regular_rows(random, 1 + random() % 3), random));
  }
}

TEST(RandomInputTest, MutatedBlocksKeepTheDecoderProperties) {
  const std::vector<float> numbers = {1, 0, 0.5};
  const std::vector<uint32_t> row_offsets = {0, 2, 2, 3};
  const std::vector<uint64_t> keys = {7, UINT64_MAX, 7};
  BlockEncoder encoder(/*keeps_bad_rows=*/true);
  encoder.add_batch({numbers, row_offsets, keys, numbers, 1});
  const std::string payload(get_record_payload(encoder.take_blocks()[0].record).value_or(""));
  Random random(3);
  for (int iteration = 0; iteration < 20000; ++iteration) {
    std::string bytes = payload;
    bytes[random() % bytes.size()] ^= 1 << random() % 8;
    check_block_properties(iteration % 2 == 0 ? bytes : mutate_text(bytes, random));
  }
}

TEST_F(InputTest, MutatedFilesReadAlikeInAnyRanges) {
  Random random(4);
  options_.max_bad_row_count = 100;
  const std::string texts[] = {
      "label,site,n\n1,\"a,\"\"b\",2\r\n0,c,\n1,d,3", "1 1:0.5 2:1\n-1\n0 7:1 # c\n",
      make_criteo_row("1", "-3", "05db9164") + make_criteo_row("0", "", "x")};
  int readable_count = 0;
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const std::string text = mutate_text(texts[iteration % 3], random);
    check_text_properties(text);
    const Result<pb::Manifest> manifest = make_test_manifest({write_file("input", text)});
    if (!manifest.ok()) continue;
    ++readable_count;
    EXPECT_TRUE(*read_contents(*manifest) == *read_contents(*manifest, 1 + random() % 9)) << text;
  }
  EXPECT_GT(readable_count, 500);
}

}  // namespace
}  // namespace spotps::data
