#include "migration/legacy_update_rule.h"

#include <gmock/gmock.h>

#include <cmath>

#include "protocol/table_spec.h"

namespace spotps::migration {
namespace {

using testing::ElementsAre;

// One float32 row of a table with float32 wire values.
class LegacyRow {
 public:
  explicit LegacyRow(const pb::TableSpec& spec)
      : rule_(pb::JobSpec(), spec, 0), row_(rule_.get_kernel().get_layout().row_bytes / 4) {
    rule_.get_kernel().initialize_row(1, get_bytes());
  }

  void apply_update(const std::vector<float>& update, float staleness_fraction = 0) {
    ASSERT_EQ(update.size() * sizeof(float), rule_.get_update_bytes());
    rule_.apply_update(get_bytes(), std::as_bytes(std::span(update)).data(), staleness_fraction);
  }

  std::vector<float> get_values() const {
    return {row_.begin(), row_.begin() + rule_.get_kernel().get_layout().dimension};
  }

 private:
  std::byte* get_bytes() { return reinterpret_cast<std::byte*>(row_.data()); }

  LegacyUpdateRule rule_;
  std::vector<float> row_;
};

TEST(LegacyUpdateRuleTest, RateMultiplierScalesOneStepAndPrecedesTheOccurrenceCount) {
  pb::TableSpec spec = *protocol::parse_table_spec("t:float32:1:sgd:learning_rate=1");
  spec.set_has_rate_multiplier(true);
  spec.set_admission_count(2);
  LegacyRow row(spec);
  row.apply_update({8, 0.25F, 2});
  row.apply_update({8, 100, 1});
  EXPECT_THAT(row.get_values(), ElementsAre(-2 - 8));
}

TEST(LegacyUpdateRuleTest, RateMultiplierCancelsTheScaleOfAFeature) {
  pb::TableSpec spec = *protocol::parse_table_spec("t:float32:1:damped-adagrad");
  spec.set_has_rate_multiplier(true);
  constexpr float kScale = 1e6F;
  LegacyRow unscaled_row(spec);
  LegacyRow scaled_row(spec);
  for (const float gradient : {0.5F, -3.0F, 1.0F}) {
    unscaled_row.apply_update({gradient, 1}, 0.1F);
    scaled_row.apply_update({gradient * kScale, 1 / kScale}, 0.1F);
    EXPECT_NEAR(scaled_row.get_values()[0] * kScale, unscaled_row.get_values()[0], 1e-6);
  }
}

TEST(LegacyUpdateRuleTest, KeyWithLessHistoryThanExpectedIsDampedMore) {
  pb::TableSpec spec = *protocol::parse_table_spec(
      "t:float32:1:damped-adagrad:learning_rate=1:initial_accumulator=9:damping=1");
  spec.set_max_staleness_multiplier(4);
  for (const auto& [expected_accumulator, multiplier] :
       {std::pair(0.0F, 1.0F), {16.0F, 1.0F}, {32.0F, 2.0F}, {1e30F, 4.0F}}) {
    LegacyRow row(spec);
    row.apply_update({4, 0});
    row.apply_update({-std::sqrt(11.0F), expected_accumulator}, 0.1F);
    EXPECT_NEAR(row.get_values()[0], -0.8 + std::sqrt(11) / (6 + 2.7 * multiplier), 1e-5);
  }
}

TEST(LegacyUpdateRuleTest, StalenessFractionIsRaisedToItsMinimum) {
  pb::TableSpec spec = *protocol::parse_table_spec(
      "t:float32:1:damped-adagrad:learning_rate=1:initial_accumulator=9:damping=1");
  spec.set_min_staleness_fraction(0.25F);
  for (const auto& [fraction, expected_fraction] : {std::pair(0.0F, 0.25F), {0.5F, 0.5F}}) {
    LegacyRow row(spec);
    row.apply_update({4}, fraction);
    EXPECT_NEAR(row.get_values()[0], -4 / (5 + 16 * expected_fraction), 1e-6);
  }
}

}  // namespace
}  // namespace spotps::migration
