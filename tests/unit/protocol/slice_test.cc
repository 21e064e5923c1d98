#include "protocol/slice.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace spotps::protocol {
namespace {

using testing::HasSubstr;

std::vector<uint64_t> sort_hashes(std::vector<uint64_t> keys) {
  std::ranges::transform(keys, keys.begin(), hash_key);
  std::ranges::sort(keys);
  return keys;
}

base::Buffer make_two_block_slice(ShardId shard = 7, uint32_t row_bytes = 6,
                                  uint64_t last_key = 3) {
  const std::vector<uint64_t> hashes = sort_hashes({1, 70'000, last_key});
  const BlockHeader headers[] = {{2, 3, row_bytes, Operation::kUpdate, Precision::kFloat32, 3},
                                 {0, 3, 0, Operation::kRead}};
  SliceWriter writer(shard, headers);
  writer.write_hashes(0, hashes);
  writer.write_hashes(1, hashes);
  std::memset(writer.get_values(0), 0x5a, hashes.size() * row_bytes);
  return std::move(writer).finish_with_checksum();
}

base::Buffer concatenate_slices(const std::vector<base::Buffer>& slices) {
  std::string payload;
  for (const base::Buffer& slice : slices) payload.append(slice.view());
  return base::Buffer::copy_from(payload);
}

bool is_intact(const base::Buffer& payload) {
  const Result<std::vector<Slice>> slices = decode_slices(payload);
  return slices.ok() && slices->size() == 1 && verify_checksum(slices->front()).ok();
}

TEST(SliceTest, RoundTripsKeysOfEveryWidthAndCount) {
  std::mt19937_64 generator(1);
  for (uint16_t width = 1; width <= 8; ++width) {
    for (size_t key_count = 1; key_count <= 5000; key_count += 1 + key_count / 18 * 7) {
      const uint64_t max_key = ~uint64_t{0} >> (64 - 8 * width);
      std::vector<uint64_t> keys(key_count);
      for (uint64_t& key : keys) key = generator() & max_key;
      keys[generator() % key_count] = max_key;
      std::ranges::sort(keys, {}, hash_key);
      std::vector<uint16_t> values(key_count);
      for (uint16_t& value : values) value = generator();

      const base::Buffer bytes =
          encode_slice(4095, 9, Operation::kAssign, keys, as_bytes(std::span(values)));
      ASSERT_TRUE(is_intact(bytes));
      const Slice slice = decode_slices(bytes)->front();
      const Block& block = slice.blocks.at(0);
      EXPECT_EQ(std::tuple(slice.shard, block.table, block.operation, block.extra_bit_count),
                std::tuple(4095, 9, Operation::kAssign, std::max(8 * width - 32, 0)));
      ASSERT_EQ(block.key_count, key_count);
      EXPECT_EQ(decode_keys(block), keys);
      EXPECT_TRUE(std::ranges::equal(block.get_values(), as_bytes(std::span(values))));
      EXPECT_EQ(reinterpret_cast<uintptr_t>(block.values) % 8, 0);
    }
  }
}

TEST(SliceTest, RoundTripsRenewalsAndRefusesTheNextOperation) {
  std::mt19937_64 generator(4);
  for (size_t key_count = 1; key_count <= 100; ++key_count) {
    std::vector<uint64_t> keys(key_count);
    for (uint64_t& key : keys) key = generator();
    std::ranges::sort(keys, {}, hash_key);
    std::vector<float> counts(key_count);
    for (float& count : counts) count = static_cast<float>(generator() % 1000);
    const auto values = as_bytes(std::span(counts));

    const base::Buffer bytes = encode_slice(0, 0, Operation::kRenew, keys, values);
    ASSERT_TRUE(is_intact(bytes));
    const Slice slice = decode_slices(bytes)->front();
    const Block& block = slice.blocks.at(0);
    EXPECT_EQ(block.operation, Operation::kRenew);
    EXPECT_EQ(decode_keys(block), keys);
    EXPECT_TRUE(std::ranges::equal(block.get_values(), values));
    const auto next_operation =
        static_cast<Operation>(static_cast<int>(Operation::kUpdateDithered) + 1);
    EXPECT_FALSE(is_intact(encode_slice(0, 0, next_operation, keys, values)));
  }
}

TEST(SliceTest, DecodesExtremeAndClusteredHashesInBatchesUpToALimit) {
  std::mt19937_64 generator(3);
  std::vector<uint64_t> hashes = {0, 0, 1, UINT32_MAX, UINT64_MAX - 1, UINT64_MAX};
  while (hashes.size() < 3000) hashes.push_back(generator() >> (generator() % 3 * 20));
  std::ranges::sort(hashes);
  std::vector<uint64_t> keys;
  std::ranges::transform(hashes, std::back_inserter(keys), restore_key);
  const Slice slice = decode_slices(encode_slice(0, 0, Operation::kRead, keys))->front();
  for (HashDecoder decoder = slice.blocks[0].make_decoder(); !decoder.is_finished();) {
    const auto rest = std::span(hashes).subspan(decoder.get_index());
    const uint64_t max_hash =
        rest[generator() % std::min<size_t>(rest.size(), 90)] - generator() % 2;
    std::vector<uint64_t> buffer(generator() % 90);
    const size_t expected_count =
        std::min<size_t>(std::ranges::upper_bound(rest, max_hash) - rest.begin(), buffer.size());
    ASSERT_TRUE(
        std::ranges::equal(decoder.decode_hashes(buffer, max_hash), rest.first(expected_count)));
  }
}

uint64_t invert_mix64(uint64_t value) {
  value = (value ^ value >> 31 ^ value >> 62) * 0x319642b2d24d8ec3;
  value = (value ^ value >> 27 ^ value >> 54) * 0x96de1b173f119089;
  return (value ^ value >> 30 ^ value >> 60) - 0x9e3779b97f4a7c15;
}

TEST(SliceTest, ValidationAgreesWithGetShardAtEveryBoundary) {
  ASSERT_EQ(base::mix64(invert_mix64(12345)), 12345);
  for (const uint32_t shard_count : {1, 2, 7, 24}) {
    for (uint64_t boundary = 0; boundary < shard_count; ++boundary) {
      for (const int offset : {-1, 0, 1}) {
        const std::array keys = {invert_mix64(((boundary << 32) / shard_count + offset) << 32)};
        for (ShardId shard = 0; shard <= shard_count; ++shard) {
          const Slice slice =
              decode_slices(encode_slice(shard, 0, Operation::kRead, keys))->front();
          ASSERT_EQ(validate_keys(slice, shard_count).ok(),
                    get_shard(keys[0], shard_count) == shard);
        }
      }
    }
  }
}

TEST(SliceTest, TakesUnder28BitsForEachOfManyKeysOf38Bits) {
  std::mt19937_64 generator(4);
  std::vector<uint64_t> keys(5000);
  for (uint64_t& key : keys) key = generator() >> 26;
  EXPECT_LT(8 * encode_slice(0, 0, Operation::kRead, keys).size(), 28 * keys.size());
}

TEST(SliceTest, RefusesABitmapWithoutOneBitForEachKey) {
  const base::Buffer bytes = make_two_block_slice();
  bytes.data()[decode_slices(bytes)->front().blocks[0].keys - bytes.data()] ^= std::byte{1};
  EXPECT_THAT(decode_slices(bytes).status().message(), HasSubstr("bitmap without 3 set bits"));
}

TEST(SliceTest, RequiresAscendingKeysThatOnlyAReadRepeats) {
  const auto validate_hashes = [](Operation operation, std::vector<uint64_t> hashes) {
    const BlockHeader header = {0, static_cast<uint32_t>(hashes.size()), 0, operation};
    SliceWriter writer(0, {&header, 1});
    writer.write_hashes(0, hashes);
    return validate_keys(decode_slices(std::move(writer).finish_with_checksum())->front(), 1);
  };
  for (const size_t count : {2, 512, 513, 514}) {
    std::vector<uint64_t> hashes(count);
    std::iota(hashes.begin(), hashes.end(), 0);
    EXPECT_TRUE(validate_hashes(Operation::kUpdate, hashes).ok());
    ++hashes[count - 2];
    EXPECT_TRUE(validate_hashes(Operation::kRead, hashes).ok());
    EXPECT_THAT(validate_hashes(Operation::kUpdate, hashes).message(), HasSubstr("distinct"));
    ++hashes[count - 2];
    EXPECT_THAT(validate_hashes(Operation::kRead, hashes).message(), HasSubstr("out of order"));
  }
}

TEST(SliceTest, RestoresOmittedKeysFromThePull) {
  const base::Buffer slices[] = {make_two_block_slice(1), make_two_block_slice(2),
                                 make_two_block_slice(3)};
  const base::Buffer pulled_slice = make_two_block_slice(2, 0);
  AbridgedPayload abridged;
  abridged.append_slice(slices[0]);
  abridged.append_slice(slices[1], {&pulled_slice, 1});
  abridged.append_slice(slices[2], std::array{make_two_block_slice(3, 0, 4)});
  ASSERT_THAT(abridged.keyless_blocks, testing::ElementsAre(2, 3));
  const base::Buffer payload = concatenate_slices(abridged.parts);
  ASSERT_LT(payload.size(), 3 * slices[0].size());
  const std::vector<Slice> pull = *decode_slices(pulled_slice);
  EXPECT_EQ(restore_keys(payload, abridged.keyless_blocks, pull)->view(),
            concatenate_slices({slices[0], slices[1], slices[2]}).view());

  const base::Buffer with_other_keys = *restore_keys(payload, abridged.keyless_blocks,
                                                     *decode_slices(make_two_block_slice(2, 0, 4)));
  EXPECT_FALSE(is_intact(with_other_keys.slice(slices[0].size(), slices[1].size())));
  for (size_t size = 0; size < payload.size() - slices[2].size(); ++size) {
    EXPECT_EQ(restore_keys(payload.slice(0, size), abridged.keyless_blocks, pull).status().code(),
              ErrorCode::kDataLoss);
  }
  for (const std::vector<uint32_t>& blocks : {std::vector{0U}, {2, 3, 3}, {2, 3, 6}}) {
    EXPECT_EQ(restore_keys(payload, blocks, pull).status().code(), ErrorCode::kDataLoss);
  }
}

TEST(SliceTest, OmitsTheKeysOfEachPulledTableInAnyOrder) {
  const std::vector<uint64_t> keys[] = {{1, 2, 3}, {4, 5, 6}, {7, 8}};
  const auto encode_table = [&](uint32_t table, Operation operation) {
    return encode_slice(0, table, operation, keys[table]);
  };
  const std::vector pulled_slices = {encode_table(0, Operation::kRead),
                                     encode_table(1, Operation::kRead)};
  const base::Buffer slice = merge_slices(
      0, std::array{encode_table(1, Operation::kUpdate), encode_table(2, Operation::kUpdate),
                    encode_table(0, Operation::kRenew), encode_table(0, Operation::kUpdate)});
  AbridgedPayload abridged;
  abridged.append_slice(slice, pulled_slices);
  EXPECT_THAT(abridged.keyless_blocks, testing::ElementsAre(0, 2));
  EXPECT_EQ(restore_keys(concatenate_slices(abridged.parts), abridged.keyless_blocks,
                         *decode_slices(concatenate_slices(pulled_slices)))
                ->view(),
            slice.view());
}

TEST(SliceTest, SplitsAPayloadThatIncludesAnEmptySlice) {
  const base::Buffer empty_slice = SliceWriter(3, {}).finish_with_checksum();
  const std::string payload = std::string(empty_slice.view()).append(make_two_block_slice().view());
  const std::vector<Slice> slices = *decode_slices(base::Buffer::copy_from(payload));
  ASSERT_EQ(slices.size(), 2);
  EXPECT_EQ(slices[0].shard, 3);
  EXPECT_TRUE(slices[0].blocks.empty());
  EXPECT_THAT(decode_keys(slices[1].blocks.at(1)), testing::UnorderedElementsAre(1, 70'000, 3));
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
        ASSERT_LE(block.keys + block.get_key_shape().get_size(), block.values);
        ASSERT_EQ(decode_keys(block).size(), block.key_count);
        ASSERT_LE(block.values + block.get_values().size(), end);
      }
    }
  }
  EXPECT_GT(accepted_count, 10'000);
}

}  // namespace
}  // namespace spotps::protocol
