#include "table/record_codec.h"

#include <gtest/gtest.h>

#include <cstring>

#include "base/hash.h"
#include "protocol/key_hash.h"

namespace spotps::table {
namespace {

using base::Buffer;
using base::mix64;

// Returns records with keys of 5 bytes and random words.
Buffer make_records(size_t record_count, size_t record_bytes) {
  Buffer records(record_count * record_bytes);
  for (size_t offset = 0; offset < records.size(); ++offset) {
    const bool is_key_padding = offset % record_bytes >= 5 && offset % record_bytes < 8;
    records.data()[offset] = static_cast<std::byte>(is_key_padding ? 0 : mix64(offset));
  }
  return records;
}

TEST(RecordCodecTest, RestoresEveryByte) {
  for (const size_t record_bytes : {12, 16, 144}) {
    for (const size_t record_count : {0, 1, 1000}) {
      const Buffer records = make_records(record_count, record_bytes);
      const Buffer compressed = compress_records(records.span(), record_bytes);
      EXPECT_EQ(decompress_records(compressed.view(), record_bytes, records.size())
                    .value_or(Buffer::copy_from("malformed"))
                    .view(),
                records.view());
    }
  }
}

TEST(RecordCodecTest, OmitsTheUnusedBytesOfKeys) {
  EXPECT_LT(compress_records(make_records(10000, 16).span(), 16).size(), 10000 * 13 + 200);
}

TEST(RecordCodecTest, StoresOnlyTheDifferencesOfAscendingHashes) {
  const Buffer records = make_records(10000, 16);
  for (uint64_t index = 0, upper_half = 0; index < 10000; ++index) {
    upper_half += 1 + mix64(index) % 1000;
    const uint64_t key = protocol::restore_key(upper_half << 32);
    std::memcpy(records.data() + index * 16, &key, sizeof(key));
  }
  EXPECT_LT(compress_records(records.span(), 16).size(), 10000 * 9.5);
}

TEST(RecordCodecTest, StoresARepeatedRowOnce) {
  const Buffer records = make_records(10000, 16);
  for (size_t index = 200; index < 10000; index += 2) {
    std::memcpy(records.data() + index * 16 + 8, records.data() + mix64(index) % 200 * 16 + 8, 8);
  }
  const Buffer compressed = compress_records(records.span(), 16);
  EXPECT_LT(compressed.size(), 10000 * 10.5);
  EXPECT_EQ(decompress_records(compressed.view(), 16, records.size()).value_or(Buffer()).view(),
            records.view());
}

TEST(RecordCodecTest, RefusesTruncatedPaddedAndOversizedInput) {
  const std::string compressed(compress_records(make_records(10, 16).span(), 16).view());
  for (size_t size = 0; size < compressed.size(); ++size) {
    EXPECT_FALSE(decompress_records(compressed.substr(0, size), 16, 160)) << size;
  }
  EXPECT_FALSE(decompress_records(compressed + "x", 16, 160));
  EXPECT_FALSE(decompress_records(compressed, 16, 159));
}

}  // namespace
}  // namespace spotps::table
