#include "submit/planning/search.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "models/training/normalization.h"
#include "submit/planning/feature_coupling.h"

namespace spotps::submit {
namespace {

constexpr uint32_t kFieldCount = 8;
constexpr uint32_t kCardinality = 50;

struct LogOptions {
  uint32_t seed = 1;
  uint32_t row_count = 20000;
  float logit_stddev = 1.3F;
  float value = 1;
  float drift_radians = 0;  // The weights' rotation over the input.
  float burst_logit = 0;    // The amplitude of a cycle of the base rate, before the last fifth.
  uint32_t duplicate_field_count = 0;
  uint32_t repeat_count = 1;  // Of each row, consecutively.
  uint32_t validation_row_count = 0;
  bool validates_whole_period = false;  // Otherwise the time after the input.
};

SampledRows make_sample(const LogOptions& options) {
  std::mt19937 random(options.seed);
  SampledRows sample = {.input_row_count = options.row_count};
  models::UnitExamples& examples = sample.examples;
  examples.keys.resize(kFieldCount * kCardinality + 1);
  examples.row_offsets = {0};
  std::vector<float> phases(examples.keys.size());
  for (float& phase : phases) phase = std::uniform_real_distribution(0.0F, 6.283F)(random);
  for (uint32_t row = 0; row < options.row_count + options.validation_row_count; ++row) {
    if (options.repeat_count > 1) random.seed(row / options.repeat_count);
    const uint32_t validation_time =
        options.validates_whole_period ? random() % options.row_count : options.row_count;
    const float angle = options.drift_radians * (row < options.row_count ? row : validation_time) /
                        options.row_count;
    const uint32_t shared_value = random() % kCardinality;
    float logit =
        row < options.row_count * 4 / 5 ? options.burst_logit * std::sin(row / 160.0F) : 0;
    for (uint32_t field = 0; field < kFieldCount; ++field) {
      const uint32_t value =
          field < options.duplicate_field_count ? shared_value : random() % kCardinality;
      examples.key_indexes.push_back(field * kCardinality + value);
      logit += options.logit_stddev / 2 * std::cos(phases[examples.key_indexes.back()] + angle);
    }
    examples.labels.push_back(std::bernoulli_distribution(1 / (1 + std::exp(-logit)))(random) ? 1
                                                                                              : 0);
    examples.row_offsets.push_back(examples.key_indexes.size());
  }
  if (options.value != 1) examples.values.assign(examples.key_indexes.size(), options.value);
  return sample;
}

Hyperparameters run_search(const LogOptions& log_options, const JobOptions& options = {}) {
  SampledRows sample = make_sample(log_options);
  pb::Workload workload;
  workload.mutable_model()->set_kind(pb::MODEL_LR);
  workload.mutable_manifest()->set_mean_feature_count(kFieldCount);
  workload.mutable_manifest()->set_estimated_row_count(log_options.row_count);
  *workload.mutable_training() = measure_scales(sample, pb::LABEL_BINARY);
  std::vector<float> key_scales;
  models::normalize_examples(workload.training(), models::ValueRanges(), sample.examples,
                             key_scales);
  return search_hyperparameters(options, workload, sample);
}

TEST(SearchTest, LearningRateFollowsTheStrengthOfTheSignal) {
  const float rate = run_search({}).learning_rate;
  EXPECT_GT(run_search({.logit_stddev = 6}).learning_rate, 2 * rate);
  EXPECT_LT(run_search({.logit_stddev = 0.1F}).learning_rate, rate / 2);
}

TEST(SearchTest, ScaleOfTheValuesDoesNotMatter) {
  const float rate = run_search({}).learning_rate;
  EXPECT_NEAR(run_search({.value = 1e-6F}).learning_rate, rate, rate / 100);
  EXPECT_NEAR(run_search({.value = 1e30F}).learning_rate, rate / 3, rate / 6);
}

TEST(SearchTest, ExtremeValuesGiveAFiniteLearningRate) {
  for (const float value : {0.0F, 1e-30F, 1e30F}) {
    EXPECT_TRUE(std::isnormal(run_search({.value = value}).learning_rate)) << value;
  }
}

TEST(SearchTest, RepeatedNeighbouringRowsDoNotRaiseTheLearningRate) {
  for (const uint32_t repeat_count : {2, 8}) {
    EXPECT_LT(run_search({.logit_stddev = 0, .repeat_count = repeat_count}).learning_rate, 0.1)
        << repeat_count;
  }
}

TEST(SearchTest, SecondHalfGainIsLargerOnADriftingInput) {
  EXPECT_NEAR(run_search({.logit_stddev = 0}).second_half_gain, 0, 0.005);
  EXPECT_GT(run_search({.drift_radians = 3}).second_half_gain, 2 * run_search({}).second_half_gain);
}

TEST(SearchTest, ExplicitOptionsAreKept) {
  const Hyperparameters parameters =
      run_search({}, {.epoch_count = 3, .order = RowOrder::kShuffle, .learning_rate = 7});
  EXPECT_EQ(parameters.learning_rate, 7);
  EXPECT_EQ(parameters.epoch_count, 3);
  EXPECT_EQ(parameters.order, RowOrder::kShuffle);
}

TEST(SearchTest, DriftingLogIsShuffledOnlyForValidationRowsOfTheWholePeriod) {
  LogOptions log = {.logit_stddev = 4, .drift_radians = 2};
  EXPECT_EQ(run_search(log).order, RowOrder::kTime);
  EXPECT_EQ(run_search(log).cooldown_row_count, 0);
  log.validation_row_count = 5000;
  EXPECT_EQ(run_search(log).order, RowOrder::kTime);
  log.validates_whole_period = true;
  EXPECT_EQ(run_search(log).order, RowOrder::kShuffle);
  log.drift_radians = 0;
  EXPECT_EQ(run_search(log).order, RowOrder::kTime);
}

TEST(SearchTest, LogWithBurstsHasNoCooldownEvenIfItsFinalRowsShowNoDrift) {
  for (uint32_t seed = 1; seed <= 8; ++seed) {
    EXPECT_GT(run_search({.seed = seed}).cooldown_row_count, 0) << seed;
    EXPECT_EQ(run_search({.seed = seed, .burst_logit = 1.5F}, {.order = RowOrder::kTime})
                  .cooldown_row_count,
              0)
        << seed;
  }
}

TEST(SearchTest, NoiseOfTheLastStepsIsRarelyClassifiedAsDrift) {
  int drift_count = 0;
  for (uint32_t seed = 1; seed <= 8; ++seed) {
    const JobOptions options = {.order = RowOrder::kTime, .learning_rate = 0.7F};
    drift_count += run_search({.seed = seed, .logit_stddev = 4}, options).cooldown_row_count == 0;
  }
  EXPECT_LE(drift_count, 1);
}

TEST(SearchTest, SmallSamplesOfOneDistributionGetSimilarLearningRates) {
  std::vector<float> rates;
  for (uint32_t seed = 1; seed <= 32; ++seed) {
    rates.push_back(
        run_search({.seed = seed, .row_count = 2000}, {.order = RowOrder::kShuffle}).learning_rate);
  }
  EXPECT_LT(std::ranges::max(rates) / std::ranges::min(rates), 2);
}

TEST(SampledRowsTest, BaseRateHonoursRowWeights) {
  SampledRows sample = make_sample({.logit_stddev = 0});
  for (const float label : sample.examples.labels)
    sample.examples.weights.push_back(label > 0 ? 1 : 99);
  const pb::TrainingSettings training = measure_scales(sample, pb::LABEL_BINARY);
  EXPECT_NEAR(training.label_mean(), 0.01, 0.001);
  EXPECT_NEAR(training.weight_scale(), 2, 0.1);
}

TEST(SampledRowsTest, SampledUsersKeepAllTheirRatings) {
  const Result<pb::Manifest> manifest =
      data::make_manifest({.locations = {"synthetic:ratings=1,rows=1e5,users=10000,items=2"},
                           .label_type = pb::LABEL_REAL},
                          "");
  ASSERT_TRUE(manifest.ok());
  const Result<SampledRows> sample =
      sample_rows(*manifest, {.feature_count = 20000, .keeps_whole_users = true});
  ASSERT_TRUE(sample.ok());
  EXPECT_NEAR(sample->input_row_count, 10000, 2000);
  EXPECT_NEAR(sample->examples.keys.size(), 1000, 200);
}

TEST(FeatureCouplingTest, IsTheShareOfDuplicateFields) {
  EXPECT_NEAR(measure_feature_coupling(make_sample({})), 1.0 / 9, 0.07);
  EXPECT_NEAR(measure_feature_coupling(make_sample({.duplicate_field_count = 6})), 6.0 / 9, 0.02);
}

}  // namespace
}  // namespace spotps::submit
