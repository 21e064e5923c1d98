#include "submit/planning/rare_keys.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/hash.h"

namespace spotps::submit {
namespace {

constexpr uint32_t kRowCount = 50'000;
constexpr uint32_t kContextFieldCount = 20;
constexpr uint32_t kContextCardinality = 10;

// A sample of a log with 20 rows for each user. The context fields have no signal.
struct UserLog {
  uint32_t user_count = kRowCount;
  float user_weight = 1.2F;  // Of half of the users. The others have its negative.
  uint32_t copy_count = 1;   // Of the user's field.
};

float search_learning_rate(const UserLog& log) {
  std::mt19937 random(1);
  SampledRows sample = {.input_row_count = kRowCount};
  models::ExampleCollector collector;
  collector.start_examples(sample.examples);
  for (uint32_t row = 0; row < kRowCount; ++row) {
    const uint64_t user = random() % log.user_count;
    std::vector<uint64_t> keys;
    for (uint64_t field = 0; field < kContextFieldCount + log.copy_count; ++field) {
      keys.push_back(field << 32 |
                     (field < log.copy_count ? user : random() % kContextCardinality));
    }
    const float logit = (base::mix64(user) % 2 == 0 ? log.user_weight : -log.user_weight) - 1;
    const float label = std::bernoulli_distribution(1 / (1 + std::exp(-logit)))(random) ? 1 : 0;
    const uint32_t row_offsets[] = {0, static_cast<uint32_t>(keys.size())};
    collector.append_batch({.labels = {&label, 1}, .row_offsets = row_offsets, .keys = keys},
                           sample.examples);
  }
  EXPECT_TRUE(collector.finish_examples(/*has_intercept=*/true, sample.examples).ok());
  merge_singleton_keys(sample);
  pb::Workload workload;
  workload.mutable_model()->set_kind(pb::MODEL_LR);
  workload.mutable_manifest()->set_mean_feature_count(kContextFieldCount + log.copy_count);
  workload.mutable_manifest()->set_estimated_row_count(uint64_t{20} * log.user_count);
  *workload.mutable_training() = measure_scales(sample, pb::LABEL_BINARY);
  return search_hyperparameters({}, workload, sample).learning_rate;
}

TEST(RareKeysTest, SignalInRareKeysRaisesTheRateForAnySizeOfJob) {
  for (const uint32_t user_count : {50'000, 500'000, 3'000'000}) {
    EXPECT_GT(search_learning_rate({.user_count = user_count}), 0.2) << user_count;
  }
}

TEST(RareKeysTest, RareKeysWithoutSignalDoNotRaiseTheRate) {
  for (const uint32_t user_count : {50'000, 500'000, 3'000'000}) {
    EXPECT_LT(search_learning_rate({.user_count = user_count, .user_weight = 0}), 0.1)
        << user_count;
  }
}

TEST(RareKeysTest, CopiesOfAKeyShareItsRate) {
  EXPECT_LT(search_learning_rate({.user_count = 500'000, .copy_count = 5}),
            search_learning_rate({.user_count = 500'000}) / 2);
}

}  // namespace
}  // namespace spotps::submit
