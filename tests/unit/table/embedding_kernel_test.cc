#include "table/embedding_kernel.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/avx512.h"
#include "protocol/table_spec.h"
#include "table/narrow_rows.h"
#include "table/table_schema.h"

namespace spotps::table {
namespace {

using protocol::Operation;
using Bytes = std::vector<std::byte>;

constexpr const char* kTable = "e:float32:16:rowwise-adagrad:initial_stddev=0.1:storage=float16";
constexpr size_t kNarrowRowBytes = 36;
constexpr size_t kWideRowBytes = 68;
// The block has this many keys before those of the batch.
constexpr size_t kFirstIndex = 3;

pb::JobSpec make_spec(const std::string& table) {
  pb::JobSpec spec;
  spec.set_shard_count(1);
  *spec.add_tables() = *protocol::parse_table_spec(table);
  return spec;
}

std::vector<std::byte*> list_rows(Bytes& bytes, size_t row_bytes) {
  std::vector<std::byte*> rows;
  for (size_t offset = 0; offset < bytes.size(); offset += row_bytes)
    rows.push_back(&bytes[offset]);
  return rows;
}

class EmbeddingKernelTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!base::has_full_avx512()) GTEST_SKIP() << "the processor lacks AVX-512";
  }

  static pb::JobSpec make_damped_spec() {
    pb::JobSpec spec = make_spec(kTable);
    spec.mutable_tables(0)->set_optimizer(pb::OPTIMIZER_DAMPED_ADAGRAD);
    spec.mutable_tables(0)->mutable_column_groups(0)->set_damping(39);
    return spec;
  }

  // Each row has its own range of magnitudes, from zeros and subnormal numbers to max_code.
  Bytes generate_rows(size_t row_count, uint16_t max_code) {
    Bytes bytes(row_count * kNarrowRowBytes);
    for (std::byte* const row : list_rows(bytes, kNarrowRowBytes)) {
      const uint32_t code_count = 1 + (max_code >> random_() % 4 * 5);
      for (size_t column = 0; column < 16; ++column) {
        const uint16_t code = random_() % code_count | random_() % 2 << 15;
        std::memcpy(row + 2 * column, &code, sizeof(code));
      }
      const auto accumulator = static_cast<float>(random_() % 4 * (random_() % 1000)) / 7;
      std::memcpy(row + 32, &accumulator, sizeof(accumulator));
    }
    return bytes;
  }

  std::vector<uint64_t> generate_hashes(size_t count) {
    std::vector<uint64_t> hashes(count);
    std::ranges::generate(hashes, std::ref(random_));
    return hashes;
  }

  // Its rows have random codes and every valid scale.
  protocol::Block make_block(Operation operation, size_t key_count, uint8_t bit_count) {
    const uint32_t row_bytes = 1 + 2 * bit_count;
    values_.resize(sizeof(uint64_t) + (kFirstIndex + key_count) * row_bytes);
    for (std::byte& value : values_) value = static_cast<std::byte>(random_() % 255);
    return {{.row_bytes = row_bytes, .operation = operation, .bit_count = bit_count},
            nullptr,
            values_.data() + sizeof(uint64_t)};
  }

  const TableSchema schema_{make_damped_spec()};
  const protocol::RowLayout layout_ = schema_.get_kernel(0).get_layout();
  std::mt19937_64 random_{1};
  Bytes values_;
};

TEST_F(EmbeddingKernelTest, ReadsTheBitsOfTheGeneralKernel) {
  for (size_t count = 1; count < 300; ++count) {
    const protocol::Block block = make_block(Operation::kReadDithered, count, 2 + count % 7);
    const std::vector<uint64_t> hashes = generate_hashes(count);
    Bytes narrow = generate_rows(count, /*max_code=*/0x7fff);
    std::vector<std::byte*> rows = list_rows(narrow, kNarrowRowBytes);
    for (std::byte*& row : rows) row = random_() % 5 == 0 ? nullptr : row;

    Bytes wide(count * kWideRowBytes);
    std::vector<std::byte*> wide_rows(count);
    widen_rows(layout_, rows, wide.data(), wide_rows.data());
    Bytes expected((kFirstIndex + count + 1) * block.row_bytes, std::byte{7});
    Bytes reply = expected;
    schema_.read_rows(block, kFirstIndex, hashes, wide_rows, expected.data());

    schema_.find_embedding_kernel(block)->read_rows(block, kFirstIndex, hashes, rows.data(),
                                                    reply.data());
    ASSERT_EQ(reply, expected) << count << " rows";
  }
}

TEST_F(EmbeddingKernelTest, UpdatesToTheBitsOfTheGeneralKernel) {
  for (size_t count = 1; count < 300; ++count) {
    const protocol::Block block = make_block(Operation::kUpdateDithered, count, 2 + count % 7);
    const std::vector<uint64_t> hashes = generate_hashes(count);
    const float staleness_fraction = static_cast<float>(count % 3) / 7;
    const uint64_t seed = random_();
    Bytes narrow = generate_rows(count, /*max_code=*/0x7bff);
    const std::vector<std::byte*> rows = list_rows(narrow, kNarrowRowBytes);
    std::vector<uint16_t> new_indexes;
    for (size_t index = 0; index < count; ++index) {
      if (random_() % 5 != 0) continue;
      new_indexes.push_back(index);
      std::memset(rows[index], 0, kNarrowRowBytes);
    }

    Bytes wide(count * kWideRowBytes);
    std::vector<std::byte*> wide_rows(count);
    widen_rows(layout_, rows, wide.data(), wide_rows.data());
    for (const size_t index : new_indexes)
      schema_.get_kernel(0).initialize_row(protocol::restore_key(hashes[index]), wide_rows[index]);
    schema_.apply_updates(block, kFirstIndex, wide_rows, staleness_fraction);
    Bytes expected(narrow.size());
    narrow_rows(layout_, wide_rows, seed, hashes.data(),
                list_rows(expected, kNarrowRowBytes).data());

    schema_.find_embedding_kernel(block)->apply_updates(
        block, kFirstIndex, {0, hashes, rows, new_indexes}, staleness_fraction, seed);
    ASSERT_EQ(narrow, expected) << count << " rows";
  }
}

TEST_F(EmbeddingKernelTest, LeavesOtherTablesAndOperationsToTheGeneralKernel) {
  EXPECT_EQ(schema_.find_embedding_kernel({.operation = Operation::kUpdateQuantized}), nullptr);
  for (const std::string& table :
       {std::string(kTable) + ":admission_count=2", std::string("e:float32:16:rowwise-adagrad"),
        std::string("e:float32:16:rowwise-adagrad:storage=bfloat16"),
        std::string("e:float32:32:rowwise-adagrad:storage=float16"),
        std::string("e:float32:16:adagrad:storage=float16"),
        std::string("e:float32:16:sgd:storage=float16")}) {
    const TableSchema schema(make_spec(table));
    EXPECT_EQ(schema.find_embedding_kernel({.operation = Operation::kUpdateDithered}), nullptr)
        << table;
  }
}

}  // namespace
}  // namespace spotps::table
