#include "submit/evaluation/key_set.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/background_threads.h"
#include "models/workload.h"

namespace spotps::submit {
namespace {

TEST(KeySetTest, NumbersEachCollectedKeyOnce) {
  for (const uint32_t shard_count : {1, 7, 144}) {
    for (const uint64_t key_count : {1, 8, 50'000}) {
      std::vector<uint64_t> keys(key_count);
      std::iota(keys.begin(), keys.end(), 0);
      KeyCollector collector(shard_count);
      base::BackgroundThreads().run_in_parallel(4, 4, [&](size_t) { collector.add_keys(keys); });
      const KeySet set = std::move(collector).build_set();
      ASSERT_EQ(set.get_key_count(), key_count + 1);

      keys.push_back(models::kInterceptKey);
      keys.push_back(key_count);  // It is absent, and gets the last index.
      std::vector<uint64_t> indexes = set.find_indexes(keys);
      std::sort(indexes.begin(), indexes.end() - 1);
      std::vector<uint64_t> expected_indexes(keys.size());
      std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
      EXPECT_EQ(indexes, expected_indexes);
    }
  }
}

TEST(KeySetTest, DoesNotTakeAnEmptySlotForKeyZero) {
  const KeySet set = KeyCollector(1).build_set();
  EXPECT_EQ(set.find_indexes(std::vector<uint64_t>{0}).front(), set.get_key_count());
}

}  // namespace
}  // namespace spotps::submit
