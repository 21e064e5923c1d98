#include "protocol/slice.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/row_id_order.h"
#include "unit/protocol/block_keys.h"

namespace spotps::protocol {
namespace {

using testing::HasSubstr;

base::Buffer make_two_block_slice() {
  const std::vector<uint64_t> keys = {1, 70'000, 3};
  const BlockHeader headers[] = {{2, 3, 6, Operation::kUpdate, 3}, {0, 3, 0, Operation::kRead, 8}};
  SliceWriter writer(7, headers);
  writer.write_keys(0, keys);
  writer.write_keys(1, keys);
  std::memset(writer.get_values(0), 0x5a, 18);
  return std::move(writer).finish_with_checksum();
}

bool is_intact(const base::Buffer& payload) {
  const Result<std::vector<Slice>> slices = decode_slices(payload);
  return slices.ok() && slices->size() == 1 && verify_checksum(slices->front()).ok();
}

TEST(SliceTest, RoundTripsKeysOfEveryWidthAndCount) {
  std::mt19937_64 generator(1);
  for (uint16_t width = 1; width <= 8; ++width) {
    for (size_t key_count = 1; key_count <= 17; ++key_count) {
      const uint64_t max_key = ~uint64_t{0} >> (64 - 8 * width);
      std::vector<uint64_t> keys(key_count);
      for (uint64_t& key : keys) key = generator() & max_key;
      keys[generator() % key_count] = max_key;
      std::vector<uint16_t> values(key_count);
      for (uint16_t& value : values) value = generator();

      const base::Buffer bytes =
          encode_slice(4095, 9, Operation::kAssign, keys, as_bytes(std::span(values)));
      ASSERT_TRUE(is_intact(bytes));
      const Slice slice = decode_slices(bytes)->front();
      const Block& block = slice.blocks.at(0);
      EXPECT_EQ(std::tuple(slice.shard, block.table, block.operation, block.key_width),
                std::tuple(4095, 9, Operation::kAssign, width));
      ASSERT_EQ(block.key_count, key_count);
      EXPECT_EQ(list_keys(block), keys);
      EXPECT_TRUE(std::ranges::equal(block.get_values(), as_bytes(std::span(values))));
      EXPECT_EQ(reinterpret_cast<uintptr_t>(block.values) % 8, 0);
    }
  }
}

// Each row's value is its ID.
base::Buffer encode_row_ids(const std::vector<RowId>& row_ids) {
  const BlockHeader header = make_row_id_header(0, row_ids, sizeof(RowId));
  RowIdSorter sorter;
  const auto indexes = sorter.sort_indexes(header, row_ids).first(header.key_count);
  SliceWriter writer(0, {&header, 1});
  writer.gather_row_ids(0, row_ids, indexes);
  std::ranges::transform(indexes, reinterpret_cast<RowId*>(writer.get_values(0)),
                         [&](uint32_t index) { return row_ids[index]; });
  return std::move(writer).finish_with_checksum();
}

TEST(SliceTest, RoundTripsRowIdsOfEveryRangeAndDensity) {
  std::mt19937_64 generator(3);
  for (int bit_count = 1; bit_count <= 32; ++bit_count) {
    for (const size_t count : {1, 2, 17, 64, 333, 5000}) {
      std::vector<RowId> row_ids(count + 1, kNoRowId);
      for (size_t index = 1; index <= count; ++index) {
        row_ids[index] = (generator() >> (64 - bit_count)) % kNoRowId >> (generator() % 2 * 8);
      }
      const base::Buffer bytes = encode_row_ids(row_ids);
      ASSERT_TRUE(is_intact(bytes));
      const Block block = decode_first_block(bytes);
      std::vector<uint64_t> decoded_ids = list_keys(block);
      ASSERT_TRUE(std::ranges::equal(
          decoded_ids, std::span(reinterpret_cast<const RowId*>(block.values), count)));
      std::ranges::sort(decoded_ids);
      std::ranges::sort(row_ids);
      ASSERT_TRUE(std::ranges::equal(decoded_ids, std::span(row_ids).first(count)));
      if (bit_count == 21 && count == 5000) {
        EXPECT_LT(bytes.size(), (sizeof(RowId) + 1.4) * count);
      }
    }
  }
}

TEST(SliceTest, RefusesABitmapWithoutOneBitForEachRowId) {
  std::vector<RowId> row_ids(100);
  for (size_t index = 0; index < row_ids.size(); ++index) row_ids[index] = 300 * index;
  const base::Buffer bytes = encode_row_ids(row_ids);
  bytes.span().back() ^= std::byte{1};
  EXPECT_THAT(decode_slices(bytes).status().message(), HasSubstr("a bitmap with 100 set bits"));
}

TEST(SliceTest, SplitsAPayloadThatIncludesAnEmptySlice) {
  const base::Buffer empty_slice = SliceWriter(3, {}).finish_with_checksum();
  const std::string payload = std::string(empty_slice.view()).append(make_two_block_slice().view());
  const std::vector<Slice> slices = *decode_slices(base::Buffer::copy_from(payload));
  ASSERT_EQ(slices.size(), 2);
  EXPECT_EQ(slices[0].shard, 3);
  EXPECT_TRUE(slices[0].blocks.empty());
  EXPECT_EQ(list_keys(slices[1].blocks.at(1)).at(1), 70'000);
  EXPECT_TRUE(is_intact(slices[0].bytes) && is_intact(slices[1].bytes));
}

TEST(SliceTest, DetectsEveryFlippedBitAndTruncation) {
  const base::Buffer bytes = make_two_block_slice();
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    const base::Buffer corrupt_bytes = base::Buffer::copy_from(bytes.span());
    corrupt_bytes.data()[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(is_intact(corrupt_bytes)) << "bit " << bit;
  }
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_THAT(decode_slices(bytes.slice(0, size)).status().message(), HasSubstr("at offset 0"));
  }
}

TEST(SliceTest, FuzzedBlocksStayWithinTheirSlice) {
  const base::Buffer original = make_two_block_slice();
  std::mt19937_64 generator(2);
  size_t accepted_count = 0;
  for (int iteration = 0; iteration < 200'000; ++iteration) {
    const base::Buffer bytes = base::Buffer::copy_from(original.span());
    for (uint64_t count = generator() % 4; count < 4; ++count) {
      const uint32_t word = static_cast<uint32_t>(generator()) >> (generator() % 32);
      const size_t size = size_t{1} << (generator() % 3);
      std::memcpy(bytes.data() + generator() % (bytes.size() / size) * size, &word, size);
    }
    const Result<std::vector<Slice>> slices = decode_slices(bytes);
    if (!slices.ok()) continue;
    ++accepted_count;
    for (const Slice& slice : *slices) {
      const std::byte* end = slice.bytes.data() + slice.bytes.size();
      ASSERT_LE(end, bytes.data() + bytes.size());
      for (const Block& block : slice.blocks) {
        if (block.key_count == 0) continue;
        ASSERT_LE(block.keys + size_t{block.key_count - 1} * block.key_width + 8, block.values);
        ASSERT_LE(block.values + block.get_values().size(), end);
      }
    }
  }
  EXPECT_GT(accepted_count, 10'000);
}

}  // namespace
}  // namespace spotps::protocol
