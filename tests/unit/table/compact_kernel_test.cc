#include "table/compact_kernel.h"

#include <gmock/gmock.h>

#include "protocol/table_spec.h"
#include "protocol/vector_batch.h"

namespace spotps::table {
namespace {

using protocol::Bfloat16;
using protocol::Float32;
using protocol::Operation;
using testing::ElementsAre;
using testing::FloatEq;
using testing::FloatNear;

// One row of a float32 table that blends updates.
class BlendedRow {
 public:
  explicit BlendedRow(std::string_view table_text, uint32_t factor_count = 0) {
    pb::TableSpec spec = *protocol::parse_table_spec(table_text);
    spec.set_blends_updates(true);
    if (factor_count > 0) {
      pb::ColumnGroup factors = spec.column_groups(0);
      factors.set_column_count(factor_count);
      factors.set_shares_accumulator(true);
      *spec.add_column_groups() = factors;
      spec.set_dimension(1 + factor_count);
    }
    EXPECT_TRUE(protocol::validate_table_spec(spec).ok());
    kernel_ = make_row_kernel(spec, 1, 0);
    row_.resize(kernel_->get_layout().row_bytes);
    kernel_->initialize_row(kKey, row_.data());
    compact_kernel_.emplace(spec, *kernel_);
  }

  // update has the weight's u, q and c, and then those of the factors, which all get the same u, or
  // the occurrence count. Returns the stored values and state.
  std::vector<float> push_update(const std::vector<float>& update) {
    protocol::FieldWriter writer(wire_.data());
    for (size_t index = 0; index < 3; ++index) writer.write_number<Float32>(update[index]);
    if (get_factor_count() > 0) {
      write_vector(update[3], 3 * sizeof(float), writer);
      writer.write_number<Bfloat16>(update[4]);
      writer.write_number<Bfloat16>(update[5]);
    }
    if (update.size() == 4) writer.write_code(static_cast<uint16_t>(update[3]));
    return apply_wire_row(Operation::kBlend, wire_.data(), 0.5F);
  }

  // The weight and every factor get the same gradient.
  std::vector<float> push_step(float gradient, const protocol::StepParameters::Group& step,
                               float staleness_fraction) {
    protocol::FieldWriter writer(wire_.data());
    writer.write_code(protocol::StepParameters{step, step});
    writer.write_number<Float32>(gradient);
    if (get_factor_count() > 0)
      write_vector(gradient, protocol::kStepParameterBytes + sizeof(float), writer);
    return apply_wire_row(Operation::kStep, &wire_[protocol::kStepParameterBytes],
                          staleness_fraction);
  }

 private:
  size_t get_factor_count() const { return kernel_->get_layout().dimension - 1; }

  void write_vector(float value, size_t offset, protocol::FieldWriter& writer) {
    protocol::VectorBatch<int16_t, size_t> vectors(get_factor_count());
    std::fill_n(vectors.get_values(0), get_factor_count(), value);
    vectors.encode(&wire_[offset], 0, 1);
    writer.skip_vector<int16_t>(get_factor_count());
  }

  // Returns no values if the update is refused.
  std::vector<float> apply_wire_row(Operation operation, const std::byte* values,
                                    float staleness_fraction) {
    protocol::Block block = {{.key_count = 1, .operation = operation}, nullptr, values};
    block.row_bytes = compact_kernel_->get_row_bytes(block);
    if (!compact_kernel_->are_updates_valid(block)) return {};
    std::byte* const row = row_.data();
    compact_kernel_->apply_updates(block, 0, {&row, 1}, staleness_fraction);
    return {reinterpret_cast<float*>(row),
            reinterpret_cast<float*>(row + kernel_->get_layout().metadata_offset)};
  }

  static constexpr uint64_t kKey = 7;

  std::unique_ptr<RowKernel> kernel_;
  std::optional<CompactKernel> compact_kernel_;
  std::vector<std::byte> row_;
  std::array<std::byte, 128> wire_ = {};
};

TEST(CompactKernelTest, ContractionInterpolatesBetweenAddingAndReplacing) {
  BlendedRow row("w:float32:1:damped-adagrad");
  EXPECT_THAT(row.push_update({2, 3, 0}), ElementsAre(2, 3));
  EXPECT_THAT(row.push_update({2, 3, 0}), ElementsAre(4, 6));
  EXPECT_THAT(row.push_update({2, 1, 0.25}), ElementsAre(5, 7));
  EXPECT_THAT(row.push_update({-1, 1, 1}), ElementsAre(-1, 8));
}

TEST(CompactKernelTest, EachGroupHasItsOwnAccumulatorAndContraction) {
  for (const uint32_t factor_count : {3, 16}) {
    BlendedRow row("w:float32:1:adagrad", factor_count);
    const std::vector<float> update = {4, 1, 0.5, 4 * INT16_MAX, 10, 0.25};
    row.push_update(update);
    std::vector<float> expected_values(1 + factor_count, 7 * INT16_MAX);
    expected_values[0] = 6;
    expected_values.insert(expected_values.end(), {2, 20});
    EXPECT_EQ(row.push_update(update), expected_values);
  }
}

TEST(CompactKernelTest, SgdHasNoState) {
  EXPECT_THAT(BlendedRow("w:float32:1:sgd").push_update({2, 3, 0}), ElementsAre(2));
}

TEST(CompactKernelTest, FtrlKeepsAWeightAtZeroUntilItsChangesExceedThePenalty) {
  BlendedRow row("w:float32:1:ftrl:learning_rate=1:l1=3");
  EXPECT_EQ(row.push_update({2, 0, 0})[0], 0);
  EXPECT_EQ(row.push_update({2, 0, 0})[0], 1);
}

TEST(CompactKernelTest, UpdatesBeforeAdmissionAreDiscarded) {
  BlendedRow row("w:float32:1:adagrad:admission_count=3");
  EXPECT_THAT(row.push_update({2, 3, 0, 2}), ElementsAre(0, 0));
  EXPECT_THAT(row.push_update({2, 3, 0, 1}), ElementsAre(2, 3));
}

TEST(CompactKernelTest, AStepCountsOneOccurrence) {
  BlendedRow row("w:float32:1:adagrad:admission_count=2");
  EXPECT_THAT(row.push_step(4, {1, 9}, 0), ElementsAre(0, 0));
  EXPECT_THAT(row.push_step(4, {1, 9}, 0), ElementsAre(FloatEq(-0.8F), 16));
}

TEST(CompactKernelTest, AStepIsAdagradUntilItsDelayTermIsLarger) {
  for (const auto& [staleness_fraction, divisor] :
       {std::pair(0.0F, 13.0F), {0.01F, 13}, {0.25F, 72}}) {
    BlendedRow row("w:float32:1:adagrad", 3);
    row.push_update({0, 144, 0, 0, 144, 0});
    const auto is_value = FloatNear(-4 / divisor, 0.02F / divisor);
    EXPECT_THAT(
        row.push_step(4, {.learning_rate = 1, .initial_accumulator = 9, .damping = 2},
                      staleness_fraction),
        ElementsAre(FloatEq(-4 / divisor), is_value, is_value, is_value, 160, FloatNear(160, 0.2)));
  }
}

TEST(CompactKernelTest, AStepScalesNewFactorsOnceAndDecaysThem) {
  BlendedRow row("w:float32:1:adagrad", 1);
  row.push_update({0, 0, 0, INT16_MAX, 0, 0});
  EXPECT_EQ(row.push_step(0, {.initial_value_scale = 2}, 0)[1], 2 * INT16_MAX);
  EXPECT_EQ(row.push_step(0, {.decay = 0.5F, .initial_value_scale = 2}, 0)[1], INT16_MAX);
}

TEST(CompactKernelTest, FtrlPenalizesSteps) {
  BlendedRow row("w:float32:1:ftrl:learning_rate=1:initial_accumulator=9:l1=3");
  EXPECT_FLOAT_EQ(row.push_step(4, {1, 9}, 0)[0], -0.2F);
}

TEST(CompactKernelTest, RefusesEveryFieldThatIsNotFinite) {
  BlendedRow row("w:float32:1:adagrad", 3);
  for (size_t index = 0; index < 6; ++index) {
    std::vector<float> update(6);
    update[index] = INFINITY;
    EXPECT_TRUE(row.push_update(update).empty()) << index;
  }
  EXPECT_TRUE(row.push_step(NAN, {}, 0).empty());
  EXPECT_TRUE(row.push_step(1, {.initial_accumulator = 0}, 0).empty());
  EXPECT_TRUE(row.push_step(1, {.damping = INFINITY}, 0).empty());
  EXPECT_TRUE(BlendedRow("w:float32:1:sgd").push_step(1, {}, 0).empty());
}

template <typename Format>
void expect_unbiased_rounding(std::initializer_list<float> values) {
  constexpr uint32_t kSampleCount = 1 << 12;
  for (const float value : values) {
    double sum = 0;
    for (uint32_t index = 0; index < kSampleCount; ++index) {
      const float decoded = Format::decode(Format::encode(value, index << 20));
      ASSERT_LE(std::abs(decoded - value), (std::abs(value) + Format::kOffset) / 8);
      sum += decoded;
    }
    EXPECT_NEAR(sum / kSampleCount, value, 0.002 * std::abs(value));
  }
}

TEST(CompactKernelTest, EightBitFormatsRoundWithoutBias) {
  expect_unbiased_rounding<protocol::Float8Formats::Gradient>({0, 1e-5F, -0.003F, 0.77F, -2});
  expect_unbiased_rounding<protocol::Float8Formats::SquareSum>({0, 1e-5F, 0.3F, 5e5F});
  expect_unbiased_rounding<protocol::Float8Formats::Contraction>({0, 1e-6F, 0.02F, 0.99F});
}

}  // namespace
}  // namespace spotps::table
