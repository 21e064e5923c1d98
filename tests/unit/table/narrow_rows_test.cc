#include "table/narrow_rows.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <limits>
#include <numeric>

#include "protocol/table_spec.h"
#include "table/sweep.h"

namespace spotps::table {
namespace {

constexpr uint64_t kKeyCount = 3000;

const protocol::RowLayout kBfloat16Layout = {.dimension = 1, .state_offset = 4, .row_bytes = 4};
const protocol::RowLayout kFloat16Layout = {
    .dimension = 1, .state_offset = 4, .row_bytes = 4, .is_float16 = true};

float round_value(float value, uint64_t seed, const protocol::RowLayout& layout = kBfloat16Layout) {
  std::array<std::byte, 4> narrow = {};
  narrow_row(layout, reinterpret_cast<const std::byte*>(&value), seed, narrow.data());
  widen_row(layout, narrow.data(), reinterpret_cast<std::byte*>(&value));
  return value;
}

TEST(NarrowRowsTest, RoundsToANeighborWithoutBias) {
  constexpr int kSampleCount = 100'000;
  for (const float sign : {1.0F, -1.0F}) {
    double sum = 0;
    for (int seed = 0; seed < kSampleCount; ++seed) {
      const float value = sign * round_value(sign * 256.25F, seed);
      ASSERT_TRUE(value == 256 || value == 258) << value;
      sum += value;
    }
    EXPECT_NEAR(sum / kSampleCount, 256.25, 0.01);
  }
}

TEST(NarrowRowsTest, KeepsExactValuesAndMakesNoInfinity) {
  for (int seed = 0; seed < 1000; ++seed) {
    for (const float value : {0.0F, -1.5F, INFINITY}) ASSERT_EQ(round_value(value, seed), value);
    ASSERT_TRUE(std::isfinite(round_value(std::numeric_limits<float>::max(), seed)));
    ASSERT_TRUE(std::isnan(round_value(NAN, seed)));
  }
}

TEST(NarrowRowsTest, EveryFloat16CodeHasItsValueAndIsRestored) {
  for (uint32_t code = 0; code <= UINT16_MAX; ++code) {
    float value = 0;
    widen_row(kFloat16Layout, reinterpret_cast<const std::byte*>(&code),
              reinterpret_cast<std::byte*>(&value));
    const int exponent = static_cast<int>(code >> 10 & 31);
    const int mantissa = static_cast<int>(code & 1023);
    if (exponent == 31 && mantissa != 0) {
      ASSERT_TRUE(std::isnan(value) && std::isnan(round_value(value, code, kFloat16Layout)));
      continue;
    }
    const float magnitude = exponent == 31  ? INFINITY
                            : exponent == 0 ? std::ldexp(mantissa, -24)
                                            : std::ldexp(1024 + mantissa, exponent - 25);
    ASSERT_EQ(value, code >> 15 == 0 ? magnitude : -magnitude) << code;
    ASSERT_EQ(round_value(value, code, kFloat16Layout), value) << code;
  }
}

TEST(NarrowRowsTest, Float16RoundsWithoutBiasAndSaturates) {
  constexpr int kSampleCount = 20'000;
  for (const auto& [lower, step] :
       {std::pair(2048.0F, 2.0F), {0, 0x1p-24F}, {0x3ffp-24F, 0x1p-24F}}) {
    int upper_count = 0;
    for (int seed = 0; seed < kSampleCount; ++seed) {
      const float value = -round_value(-lower - step / 8, seed, kFloat16Layout);
      ASSERT_TRUE(value == lower || value == lower + step) << value;
      upper_count += int{value != lower};
      ASSERT_EQ(round_value(65'510.0F + static_cast<float>(seed), seed, kFloat16Layout), 65'504);
    }
    EXPECT_NEAR(upper_count, kSampleCount / 8.0, 250);  // Five standard deviations.
  }
}

// narrow_row is the portable code, and so is widen_row for one column.
TEST(NarrowRowsTest, BatchesOfFloat16RowsHaveThePortableBits) {
  constexpr size_t kDimension = 32;
  const protocol::RowLayout layout = protocol::make_row_layout(
      *protocol::parse_table_spec(fmt::format("t:float32:{}:add:storage=float16", kDimension)));
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    std::array<uint32_t, kDimension> bits = {0, 1U << 31, 0x7f800000, 0xff800000, 0xff7fffff};
    for (size_t column = 5; column < kDimension; ++column)
      bits[column] = base::mix64(seed * kDimension + column);
    std::array<uint16_t, kDimension> expected_codes = {};
    std::array<uint16_t, kDimension> codes = {};
    auto* const row = reinterpret_cast<std::byte*>(bits.data());
    auto* const narrow = reinterpret_cast<std::byte*>(codes.data());
    const uint64_t hash = 5;
    narrow_row(layout, row, seed ^ hash, reinterpret_cast<std::byte*>(expected_codes.data()));
    narrow_rows(layout, {&row, 1}, seed, &hash, &narrow);
    ASSERT_EQ(codes, expected_codes);
    widen_row(layout, narrow, row);
    for (size_t column = 0; column < kDimension; ++column) {
      const uint32_t code = codes[column];
      uint32_t expected_bits = 0;
      widen_row(kFloat16Layout, reinterpret_cast<const std::byte*>(&code),
                reinterpret_cast<std::byte*>(&expected_bits));
      ASSERT_EQ(bits[column], expected_bits);
    }
  }
}

// The parameter is the dimension.
class NarrowTableTest : public testing::TestWithParam<uint32_t> {
 protected:
  static pb::JobSpec make_spec() {
    pb::JobSpec spec;
    spec.set_shard_count(1);
    *spec.add_tables() = *protocol::parse_table_spec(
        fmt::format("t:float32:{}:rowwise-adagrad:storage=bfloat16:initial_stddev=1:expiry_runs=2",
                    GetParam()));
    return spec;
  }

  std::shared_ptr<ShardRows> make_rows() { return std::make_shared<ShardRows>(schema_, pool_, 0); }

  std::shared_ptr<ShardRows> train_rows(bool shares_sweep) {
    std::vector<uint64_t> keys(kKeyCount);
    std::iota(keys.begin(), keys.end(), 0);
    std::ranges::sort(keys, {}, protocol::hash_key);
    const std::vector<float> gradients(kKeyCount * GetParam(), 0.01F);
    const protocol::Slice slice =
        protocol::decode_slices(protocol::encode_slice(0, 0, protocol::Operation::kUpdate, keys,
                                                       std::as_bytes(std::span(gradients))))
            ->front();
    auto rows = make_rows();
    Sweep sweep(*rows);
    for (uint64_t seed = 0; seed < 5; ++seed) {
      sweep.add_update(slice, 0, 0, seed);
      if (!shares_sweep) sweep.finish();
    }
    sweep.finish();
    return rows;
  }

  static std::string read_rows(const std::shared_ptr<ShardRows>& rows, RowFormat format) {
    ShardCursor cursor(rows, 10'000, format);
    std::string bytes;
    for (ShardCursor::Chunk chunk; !chunk.is_last;) {
      chunk = cursor.read_chunk();
      EXPECT_LE(chunk.packed_rows.size(), 10'000);
      bytes += chunk.packed_rows.view();
    }
    return bytes;
  }

  const TableSchema schema_{make_spec()};
  const std::shared_ptr<MemoryPool> pool_ = std::make_shared<MemoryPool>(4096);
};

TEST_P(NarrowTableTest, RowsDoNotDependOnBatching) {
  EXPECT_TRUE(read_rows(train_rows(true), RowFormat::kServer) ==
              read_rows(train_rows(false), RowFormat::kServer));
}

TEST_P(NarrowTableTest, BothFormatsRestoreTheSameRows) {
  const auto rows = train_rows(true);
  const std::string expected_bytes = read_rows(rows, RowFormat::kServer);
  EXPECT_EQ(expected_bytes.size(), kKeyCount * (8 + (GetParam() + 1) / 2 * 4 + 4 + 4));
  for (const RowFormat format : {RowFormat::kLayout, RowFormat::kServer}) {
    const std::string bytes = read_rows(rows, format);
    const auto copy = make_rows();
    ASSERT_TRUE(copy->insert_packed_rows(0, std::as_bytes(std::span(bytes)), format).ok());
    EXPECT_TRUE(read_rows(copy, RowFormat::kServer) == expected_bytes);
  }
}

TEST_P(NarrowTableTest, NarrowAssignmentsAreExactAndMustBeFinite) {
  const std::string records = read_rows(train_rows(true), RowFormat::kServer);
  const size_t record_bytes = records.size() / kKeyCount;
  std::vector<uint64_t> keys(kKeyCount);
  std::string rows;
  for (size_t index = 0; index < kKeyCount; ++index) {
    std::memcpy(&keys[index], &records[index * record_bytes], sizeof(uint64_t));
    rows += records.substr(index * record_bytes + 8, record_bytes - 8);
  }
  const auto encode_rows = [&] {
    return protocol::decode_slices(protocol::encode_slice(0, 0, protocol::Operation::kAssign, keys,
                                                          std::as_bytes(std::span(rows))))
        ->front();
  };
  if (GetParam() == 1) return;  // Its narrow row has the size of a wide one.
  ASSERT_EQ(schema_.validate_update(encode_rows()).message(), "");
  const auto copy = make_rows();
  copy->apply_slice(encode_rows(), 0);
  EXPECT_TRUE(read_rows(copy, RowFormat::kServer) == records);
  rows.replace(2, 2, "\x80\x7f");
  EXPECT_NE(schema_.validate_update(encode_rows()).message().find("infinity"), std::string::npos);
}

INSTANTIATE_TEST_SUITE_P(Dimensions, NarrowTableTest, testing::Values(1, 3, 16, 301));

}  // namespace
}  // namespace spotps::table
