// Quantized pulls and pushes of a windowed table against a shard's rows, without a network.

#include <gmock/gmock.h>

#include "client/update_batch.h"
#include "protocol/table_spec.h"
#include "table/shard_rows.h"

namespace spotps::client {
namespace {

using protocol::Operation;
using testing::HasSubstr;
using Values = std::vector<float>;

constexpr size_t kDimension = 70;
constexpr std::array<uint64_t, 3> kKeys = {9, 2, 5};

pb::JobSpec make_spec() {
  pb::JobSpec spec;
  spec.set_shard_count(1);
  *spec.add_tables() =
      *protocol::parse_table_spec("w:float32:70:adam:learning_rate=1:initial_stddev=0.5");
  *spec.add_tables() = *protocol::parse_table_spec("i:int64:70:add");
  return spec;
}

class QuantizedRoundTripTest : public testing::Test {
 protected:
  Values pull_values(uint32_t bit_count) {
    const PullPlan plan =
        *PullPlan::create(layout_, 0, kKeys,
                          bit_count == 0 ? Operation::kRead : Operation::kReadQuantized, bit_count);
    const ShardRead read = plan.encode_reads().at(0);
    const protocol::Slice slice = protocol::decode_slices(read.slice)->front();
    EXPECT_EQ(*schema_.validate_read(slice), read.value_bytes);
    PulledValues pulled;
    rows_.read_slice(slice, pulled.values.emplace_back(read.value_bytes).data());
    Values values(kKeys.size() * kDimension);
    EXPECT_TRUE(plan.decode_values(pulled, std::span(values)).ok());
    return values;
  }

  void apply_batch(UpdateBatch batch) {
    const protocol::Slice slice =
        protocol::decode_slices(std::move(batch).encode_slices()->at(0))->front();
    EXPECT_EQ(schema_.validate_update(slice).message(), "");
    rows_.apply_slice(slice, 0);
  }

  // The repetition reads the encoded rows that the first pull has left.
  void expect_current_values() {
    for (const uint32_t bit_count : {8, 5, 8}) {
      EXPECT_THAT(pull_values(bit_count),
                  testing::Pointwise(testing::FloatNear(4.0F / (1 << bit_count)), pull_values(0)));
    }
  }

  const JobLayout layout_{make_spec()};
  const table::TableSchema schema_{make_spec()};
  table::ShardRows rows_{schema_, std::make_shared<table::MemoryPool>(1024), 7};
};

TEST_F(QuantizedRoundTripTest, PullsFollowInitialValuesStepsAndAssignments) {
  expect_current_values();
  Values expected_values = pull_values(0);
  Values gradients(expected_values.size());
  for (size_t index = 0; index < gradients.size(); ++index) {
    gradients[index] = static_cast<float>(index % 3) - 1;
    expected_values[index] -= gradients[index];
  }
  UpdateBatch update(layout_);
  ASSERT_TRUE(update.add_updates<float>(0, kKeys, gradients, 4).ok());
  apply_batch(std::move(update));
  expect_current_values();
  rows_.close_window(0, 1);
  EXPECT_THAT(pull_values(0), testing::Pointwise(testing::FloatNear(1e-4), expected_values));
  expect_current_values();

  UpdateBatch assignment(layout_);
  ASSERT_TRUE(assignment.add_value_assignments(0, kKeys, gradients).ok());
  apply_batch(std::move(assignment));
  expect_current_values();

  UpdateBatch load(layout_);
  ASSERT_TRUE(load.add_assignments(0, kKeys,
                                   std::vector<std::byte>(kKeys.size() * layout_.rows[0].row_bytes))
                  .ok());
  apply_batch(std::move(load));
  EXPECT_THAT(pull_values(8), testing::Each(0));
}

TEST_F(QuantizedRoundTripTest, TheClientRefusesWhatCannotBeQuantized) {
  Values values(kKeys.size() * kDimension);
  UpdateBatch batch(layout_);
  EXPECT_THAT(batch.add_updates<float>(0, kKeys, values, 9).message(), HasSubstr("bit_count is 9"));
  EXPECT_FALSE(batch.add_updates<float>(1, kKeys, values, 8).ok());
  values[kDimension + 1] = NAN;
  EXPECT_THAT(batch.add_updates<float>(0, kKeys, values, 8).message(),
              HasSubstr("nan at row 1, column 1"));
}

TEST_F(QuantizedRoundTripTest, TheServerRefusesMalformedBlocks) {
  const auto validate_block = [&](uint32_t table, uint8_t bit_count, uint32_t row_bytes,
                                  std::byte content) {
    const protocol::BlockHeader header{.table = table,
                                       .key_count = 1,
                                       .row_bytes = row_bytes,
                                       .operation = Operation::kUpdateQuantized,
                                       .bit_count = bit_count};
    protocol::SliceWriter writer(0, {&header, 1});
    writer.write_hashes(0, std::span(kKeys).first(1));
    std::fill_n(writer.get_values(0), row_bytes, content);
    return schema_.validate_update(
        protocol::decode_slices(std::move(writer).finish_with_checksum())->front());
  };
  EXPECT_TRUE(validate_block(0, 8, 74, std::byte{1}).ok());
  EXPECT_THAT(validate_block(0, 8, 74, std::byte{0x7f}).message(), HasSubstr("NaN or infinity"));
  EXPECT_THAT(validate_block(0, 8, 73, std::byte{1}).message(), HasSubstr("expected 74"));
  EXPECT_THAT(validate_block(0, 0, 4, std::byte{1}).message(), HasSubstr("bit_count 0"));
  EXPECT_FALSE(validate_block(1, 8, 74, std::byte{1}).ok());
}

}  // namespace
}  // namespace spotps::client
