// Tables with wire=int8, int4 and int2 against a shard's rows, without a network.

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "client/update_batch.h"
#include "protocol/table_spec.h"
#include "table/shard_rows.h"

namespace spotps::client {
namespace {

using protocol::Operation;
using Values = std::vector<float>;

constexpr size_t kKeyCount = 150;

// One table in one shard.
class LocalTable {
 public:
  explicit LocalTable(const std::string& table) : spec_(make_spec(table)) {
    std::iota(keys_.begin(), keys_.end(), 0);
  }

  const protocol::RowLayout& get_layout() const { return layout_.rows[0]; }

  // kReadExported is not quantized.
  Values pull_values(Operation operation, uint64_t seed = 0) {
    const PullPlan plan = *PullPlan::create(layout_, 0, keys_, operation, 0, seed);
    const ShardRead read = plan.encode_reads().at(0);
    const protocol::Slice slice = protocol::decode_slices(read.slice)->front();
    EXPECT_EQ(*schema_.validate_read(slice), read.value_bytes);
    PulledValues pulled;
    rows_.read_slice(slice, pulled.values.emplace_back(read.value_bytes).data());
    Values values(kKeyCount * get_layout().dimension);
    EXPECT_TRUE(plan.decode_values(pulled, std::span(values)).ok());
    return values;
  }

  // Returns the size of a wire row.
  size_t push_values(const Values& values, uint64_t seed) {
    UpdateBatch batch(layout_, seed);
    EXPECT_EQ(batch.add_updates<float>(0, keys_, values).message(), "");
    const protocol::Slice slice =
        protocol::decode_slices(std::move(batch).encode_slices()->at(0))->front();
    EXPECT_EQ(schema_.validate_update(slice).message(), "");
    rows_.apply_slice(slice, 0.5F);
    return slice.blocks.at(0).row_bytes;
  }

  std::vector<std::byte> copy_rows() const { return rows_.copy_packed_rows(0, keys_); }

 private:
  static pb::JobSpec make_spec(const std::string& table) {
    pb::JobSpec spec;
    spec.set_shard_count(1);
    *spec.add_tables() = *protocol::parse_table_spec(table);
    return spec;
  }

  const pb::JobSpec spec_;
  const JobLayout layout_{spec_};
  const table::TableSchema schema_{spec_};
  table::ShardRows rows_{schema_, std::make_shared<table::MemoryPool>(4096), 7};
  std::vector<uint64_t> keys_ = std::vector<uint64_t>(kKeyCount);
};

// Integers are exact if each group has the largest code.
TEST(QuantizedEmbeddingTest, ExactGradientsGiveTheRowsOfAFloat32Wire) {
  std::mt19937 generator(1);
  for (const std::string table :
       {"t:float32:16:rowwise-adagrad:storage=bfloat16:initial_stddev=0.1",
        "t:float32:16:damped-adagrad:admission_count=3:initial_stddev=0.1", "t:float32:1:sgd",
        "t:float32:70:ftrl:l1=0.5:admission_count=2:storage=bfloat16", "t:float32:2100:add"}) {
    SCOPED_TRACE(table);
    LocalTable exact(table);
    LocalTable quantized(table + ":wire=int4");
    const protocol::RowLayout& layout = exact.get_layout();
    for (uint64_t seed = 0; seed < (layout.has_metadata ? 4 : 2); ++seed) {
      Values gradients(kKeyCount * layout.push_dimension);
      for (size_t index = 0; index < gradients.size(); ++index) {
        const size_t column = index % layout.push_dimension;
        gradients[index] = column == layout.dimension                    ? generator() % 2
                           : column % protocol::kQuantizedGroupSize == 0 ? 7
                                                                         : generator() % 15 - 7.0;
      }
      EXPECT_LT(quantized.push_values(gradients, seed), exact.push_values(gradients, seed));
      ASSERT_TRUE(quantized.copy_rows() == exact.copy_rows());
    }
  }
}

TEST(QuantizedEmbeddingTest, PullsAreWithinHalfAStepOfAbsentAndStoredRows) {
  for (const std::string table : {"t:float32:16:sgd:initial_stddev=0.5:storage=bfloat16",
                                  "t:float32:67:sgd:initial_stddev=0.5"}) {
    LocalTable exact(table);
    LocalTable quantized(table + ":wire=int8");
    for (int step = 0; step < 2; ++step) {
      EXPECT_THAT(
          quantized.pull_values(Operation::kRead),
          testing::Pointwise(testing::FloatNear(0.004), exact.pull_values(Operation::kRead)));
      const Values gradients(kKeyCount * exact.get_layout().dimension, 127.0F / 64);
      exact.push_values(gradients, 0);
      quantized.push_values(gradients, 0);
    }
    EXPECT_EQ(quantized.pull_values(Operation::kReadExported), exact.pull_values(Operation::kRead));
  }
}

TEST(QuantizedEmbeddingTest, ValuesBelowOneStepAddUpAcrossRowsAndUnits) {
  constexpr int kUnitCount = 40;
  LocalTable table("t:float32:16:add:wire=int4");
  Values updates(kKeyCount * 16, 0.1F);
  for (size_t row = 0; row < kKeyCount; ++row) updates[16 * row] = 7;
  for (int seed = 0; seed < kUnitCount; ++seed) EXPECT_EQ(table.push_values(updates, seed), 10);
  const Values sums = table.pull_values(Operation::kReadExported);
  double column_sum = 0;
  for (size_t row = 0; row < kKeyCount; ++row) {
    EXPECT_LT(sums[16 * row + 5], kUnitCount / 2);
    column_sum += sums[16 * row + 5];
  }
  EXPECT_NEAR(column_sum / kKeyCount / kUnitCount, 0.1, 0.02);  // Five standard deviations.
}

// The seeds of both sides must agree for every row, or the errors would reach a whole step.
TEST(QuantizedEmbeddingTest, DitheredPushesAndPullsAreWithinHalfAStep) {
  for (const std::string table : {"t:float32:16:add:storage=float16", "t:float32:2100:add"}) {
    SCOPED_TRACE(table);
    LocalTable dithered(table + ":wire=int2");
    Values updates(kKeyCount * dithered.get_layout().dimension);
    EXPECT_EQ(dithered.pull_values(Operation::kRead), updates);
    for (size_t index = 0; index < updates.size(); ++index) updates[index] = index % 7 * 0.5 - 1.5;
    dithered.push_values(updates, 3);
    const Values stored = dithered.pull_values(Operation::kReadExported);
    EXPECT_THAT(stored, testing::Pointwise(testing::FloatNear(0.505), updates));
    const Values pulled = dithered.pull_values(Operation::kRead, 5);
    const float half_step =
        2.0F / static_cast<float>((1 << dithered.get_layout().pull_bit_count) - 1);
    EXPECT_THAT(pulled, testing::Pointwise(testing::FloatNear(1.01F * half_step), stored));
    EXPECT_EQ(dithered.pull_values(Operation::kRead, 5), pulled);
    EXPECT_NE(dithered.pull_values(Operation::kRead, 6), pulled);
  }
}

TEST(QuantizedEmbeddingTest, TheWireOptionRequiresAKnownFormatAndFloat32) {
  EXPECT_THAT(protocol::parse_table_spec("t:int64:4:add:wire=int8").status().message(),
              testing::HasSubstr("type float32"));
  EXPECT_THAT(protocol::parse_table_spec("t:float32:4:add:wire=int3").status().message(),
              testing::HasSubstr("wire is \"int3\""));
  EXPECT_EQ(protocol::parse_table_spec("t:float32:4:add:wire=int4:wire=float32")->push_bit_count(),
            0);
}

}  // namespace
}  // namespace spotps::client
