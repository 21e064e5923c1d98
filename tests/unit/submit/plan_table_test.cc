#include "submit/planning/plan_table.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace spotps::submit {
namespace {

constexpr uint32_t kRowCount = 8192;
constexpr uint64_t kLargeInputRowCount = 10'000'000;
constexpr uint64_t kSmallInputRowCount = 21'000;  // Fewer rows would rescale the rate.
constexpr uint32_t kFieldCount = 32;

struct SampleOptions {
  uint32_t cardinality = 100;
  float logit_stddev = 1.3F;
  // A value is scale * (mean + noise_stddev * noise), with a standard normal noise.
  float scale = 1;
  float mean = 1;
  float noise_stddev = 0;
  float latent_stddev = 0;    // Of a further noise that all values of a row share.
  uint32_t repeat_count = 1;  // Of each row, with its label.
};

SampledRows make_sample(const SampleOptions& options) {
  std::mt19937 random(1);
  std::normal_distribution<float> normal;
  SampledRows sample;
  sample.key_count = size_t{kFieldCount} * options.cardinality;
  std::vector<float> weights(sample.key_count);
  for (float& weight : weights) {
    weight = normal(random) * options.logit_stddev / std::sqrt(float{kFieldCount});
  }
  for (uint32_t row = 0; row < kRowCount; ++row) {
    random.seed(row / options.repeat_count + 2);
    float logit = 0;
    const float row_mean =
        options.mean + (options.latent_stddev > 0 ? options.latent_stddev * normal(random) : 0);
    for (uint32_t field = 0; field < kFieldCount; ++field) {
      const float value = row_mean + options.noise_stddev * normal(random);
      sample.key_indexes.push_back(field * options.cardinality + random() % options.cardinality);
      sample.values.push_back(options.scale * value);
      logit += value * weights[sample.key_indexes.back()];
    }
    sample.labels.push_back(std::bernoulli_distribution(1 / (1 + std::exp(-logit)))(random));
    sample.row_offsets.push_back(sample.key_indexes.size());
    if (row % 128 == 127) sample.probe_offsets.push_back(row + 1);
  }
  return sample;
}

pb::Workload make_workload(uint64_t input_row_count) {
  pb::Workload workload;
  workload.mutable_model()->set_kind(pb::MODEL_LR);
  workload.mutable_manifest()->set_mean_feature_count(kFieldCount);
  workload.mutable_manifest()->set_estimated_row_count(input_row_count);
  return workload;
}

float plan_learning_rate(const SampledRows& sample, const JobOptions& options = {},
                         uint64_t input_row_count = kLargeInputRowCount) {
  pb::Workload workload = make_workload(input_row_count);
  const InputProfile profile = profile_input(sample, pb::LABEL_BINARY);
  return plan_table(options, sample, profile, workload)->column_groups(0).learning_rate();
}

pb::TrainingSettings plan_training_settings(const SampledRows& sample) {
  pb::Workload workload = make_workload(kLargeInputRowCount);
  EXPECT_TRUE(plan_table({}, sample, profile_input(sample, pb::LABEL_BINARY), workload).ok());
  return workload.training();
}

TEST(PlanTableTest, LearningRateFollowsTheStrengthOfTheSignal) {
  const float rate = plan_learning_rate(make_sample({}));
  EXPECT_NEAR(rate, 0.12, 0.05);
  EXPECT_GT(plan_learning_rate(make_sample({.logit_stddev = 6})), 2 * rate);
  EXPECT_LT(plan_learning_rate(make_sample({.logit_stddev = 0.2F})), rate / 2);
}

TEST(PlanTableTest, RateIncreaseIsExtrapolatedOnlyToALargerInput) {
  const SampledRows sample = make_sample({.logit_stddev = 6});
  const float rate = plan_learning_rate(sample, {}, kSmallInputRowCount);
  EXPECT_GT(rate, 1.5 * plan_learning_rate(make_sample({}), {}, kSmallInputRowCount));
  EXPECT_GT(plan_learning_rate(sample), 1.25 * rate);
}

TEST(PlanTableTest, LearningRateCancelsTheScaleOfSmallValues) {
  const float rate = plan_learning_rate(make_sample({}));
  EXPECT_NEAR(plan_learning_rate(make_sample({.scale = 0.01F})), 100 * rate, rate);
}

TEST(PlanTableTest, RepeatedNeighbouringRowsDoNotRaiseTheLearningRate) {
  for (const uint32_t repeat_count : {2, 8}) {
    const SampledRows sample = make_sample({.logit_stddev = 0, .repeat_count = repeat_count});
    EXPECT_LT(plan_learning_rate(sample), 0.1) << repeat_count;
  }
}

TEST(PlanTableTest, ValuesAreScaledLessIfTheirMagnitudeCarriesSignal) {
  const SampledRows sample = make_sample(
      {.cardinality = 200, .logit_stddev = 4, .scale = 0.1F, .mean = 0, .noise_stddev = 1});
  EXPECT_NEAR(profile_input(sample, pb::LABEL_BINARY).values.typical_magnitude, 0.1, 0.01);
  ASSERT_FALSE(has_rare_values(profile_values(sample)));
  EXPECT_NEAR(plan_training_settings(sample).value_scale(), 0.196, 0.01);
}

TEST(PlanTableTest, RareValuesAreScaledLessEvenWithoutSignalInTheSample) {
  const SampledRows sample = make_sample(
      {.cardinality = 2000, .logit_stddev = 0, .scale = 0.1F, .mean = 0, .noise_stddev = 1});
  const pb::TrainingSettings training = plan_training_settings(sample);
  EXPECT_NEAR(training.value_scale(), 2 * 0.196, 0.01);
  EXPECT_LT(training.length_centering(), training.centering());
}

TEST(PlanTableTest, PrincipalComponentIsCenteredOnlyIfTheMeansDoNotExplainTheCoupling) {
  const struct {
    const char* name;
    float mean;
    float latent_stddev;
    bool is_centered;
  } test_cases[] = {{"independent", 0, 0, false},
                    {"common mean", 3, 0, false},
                    {"correlated", 0, 3, true},
                    {"correlated with a common mean", 3, 3, false}};
  for (const auto& test_case : test_cases) {
    const SampledRows sample = make_sample({.cardinality = 1,
                                            .mean = test_case.mean,
                                            .noise_stddev = 1,
                                            .latent_stddev = test_case.latent_stddev});
    EXPECT_EQ(plan_training_settings(sample).centers_principal_component(), test_case.is_centered)
        << test_case.name;
  }
}

TEST(PlanTableTest, ExplicitLearningRateIsKept) {
  EXPECT_EQ(plan_learning_rate(make_sample({.logit_stddev = 6}), {.learning_rate = 0.03F}), 0.03F);
}

TEST(PlanTableTest, ExplicitLearningRateAppliesToValuesUpToOne) {
  const SampledRows sample = make_sample({.scale = 1e-4F});
  const InputProfile profile = profile_input(sample, pb::LABEL_BINARY);
  for (const JobOptions& options :
       {JobOptions{.learning_rate = 0.03F}, JobOptions{.factor_learning_rate = 0.03F}}) {
    pb::Workload workload;
    workload.mutable_model()->set_kind(pb::MODEL_FM);
    workload.mutable_model()->set_factor_count(4);
    ASSERT_TRUE(plan_table(options, sample, profile, workload).ok());
    EXPECT_EQ(workload.training().value_scale(), 1);
  }
}

TEST(PlanTableTest, ExtremeValuesGiveAFiniteLearningRate) {
  for (const float scale : {0.0F, 1e-30F, 1e30F}) {
    const SampledRows sample = make_sample({.scale = scale, .noise_stddev = 1});
    EXPECT_TRUE(std::isnormal(plan_learning_rate(sample))) << scale;
  }
}

TEST(ValueProfileTest, ZerosDoNotLowerTheMagnitudes) {
  SampledRows sample = make_sample({.cardinality = 1, .scale = 0.5F});
  for (size_t offset = 0; offset < sample.values.size(); ++offset) {
    if (offset % (3 * kFieldCount) != 0) sample.values[offset] = 0;
  }
  const ValueProfile profile = profile_values(sample);
  EXPECT_DOUBLE_EQ(profile.typical_magnitude, 0.5);
  EXPECT_DOUBLE_EQ(profile.large_magnitude, 0.5);
  EXPECT_DOUBLE_EQ(profile.root_mean_square, 0.5);
}

TEST(ValueProfileTest, RareValueFractionExcludesFrequentAndBinaryKeys) {
  const auto get_fraction = [](uint32_t cardinality, float noise_stddev) {
    return profile_values(make_sample({.cardinality = cardinality, .noise_stddev = noise_stddev}))
        .rare_value_fraction;
  };
  EXPECT_EQ(get_fraction(2000, 1), 1);
  EXPECT_EQ(get_fraction(10, 1), 0);
  EXPECT_EQ(get_fraction(2000, 0), 0);
}

TEST(ValueProfileTest, CouplingCountsFeaturesThatShareAMean) {
  const auto get_coupling = [](float mean, float noise_stddev) {
    return profile_values(
               make_sample({.cardinality = 1, .mean = mean, .noise_stddev = noise_stddev}))
        .coupling;
  };
  EXPECT_NEAR(get_coupling(0, 1), 1, 0.2);
  EXPECT_NEAR(get_coupling(1, 1), kFieldCount / 2.0, 1);
  EXPECT_EQ(get_coupling(2, 0), 1);  // Centring handles constant values.
}

}  // namespace
}  // namespace spotps::submit
