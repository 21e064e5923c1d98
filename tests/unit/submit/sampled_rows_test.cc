#include "submit/planning/sampled_rows.h"

#include <gtest/gtest.h>

#include "data/manifest.h"
#include "models/model.h"

namespace spotps::submit {
namespace {

TEST(SampledRowsTest, MergesExactlyTheKeysThatOccurOnce) {
  const pb::Manifest manifest = *data::make_manifest({.locations = {"synthetic:rows=5000"}}, "");
  const SampleOptions options = {.feature_count = 1 << 20, .has_intercept = true};
  const models::UnitExamples original = std::move(sample_rows(manifest, options)->examples);
  SampledRows sample = *sample_rows(manifest, options);
  merge_singleton_keys(sample);
  EXPECT_LT(sample.examples.keys.size(), 0.75 * original.keys.size());
  EXPECT_EQ(sample.examples.keys.back(), models::kInterceptKey);
  std::vector<uint32_t> counts(original.keys.size());
  for (size_t offset = 0; offset < original.get_feature_count(); ++offset) {
    ++counts[original.key_indexes[offset]];
  }
  for (size_t offset = 0; offset < original.get_feature_count(); ++offset) {
    const uint32_t original_index = original.key_indexes[offset];
    const uint32_t index = sample.examples.key_indexes[offset];
    ASSERT_EQ(index < sample.merged_key_count, counts[original_index] == 1);
    if (counts[original_index] == 1) continue;
    ASSERT_EQ(sample.examples.keys[index], original.keys[original_index]);
  }
}

}  // namespace
}  // namespace spotps::submit
