#include "models/training/key_indexer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "base/hash.h"

namespace spotps::models {
namespace {

TEST(KeyIndexerTest, NumbersKeysConsecutivelyThroughGrowthAndReuse) {
  std::mt19937_64 random(1);
  KeyIndexer indexer;
  for (const uint64_t stride : {uint64_t{1}, uint64_t{1} << 44, uint64_t{0x9e3779b97f4a7c15}}) {
    indexer.clear();
    std::map<uint64_t, uint32_t> expected_indexes;
    for (const size_t batch_size : {0, 1, 255, 257, 2047, 2048, 2049, 50000}) {
      std::vector<uint64_t> keys = {0, UINT64_MAX, uint64_t{1} << 63};
      while (keys.size() < batch_size) keys.push_back(random() % 30000 * stride);
      keys.resize(batch_size);
      std::vector<uint32_t> indexes(batch_size);
      indexer.insert_keys(keys, indexes.data());
      for (size_t offset = 0; offset < batch_size; ++offset) {
        const auto entry = expected_indexes.emplace(keys[offset], indexes[offset]).first;
        ASSERT_LT(indexes[offset], indexer.get_distinct_keys().size());
        ASSERT_EQ(indexes[offset], entry->second);
        ASSERT_EQ(indexer.get_distinct_keys()[indexes[offset]], keys[offset]);
      }
      ASSERT_EQ(indexer.get_distinct_keys().size(), expected_indexes.size());
    }
  }
}

TEST(KeyIndexerTest, ReservedTableGrowsInPlaceWithTheSameIndexes) {
  std::vector<uint64_t> keys(100'000);
  std::ranges::generate(keys, std::mt19937_64(1));
  std::vector<uint32_t> expected_indexes(keys.size());
  KeyIndexer().insert_keys(keys, expected_indexes.data());
  for (const size_t reserved_count : {keys.size() / 4, keys.size()}) {
    KeyIndexer indexer;
    indexer.reserve(reserved_count);
    const uint64_t* const address = indexer.get_distinct_keys().data();
    std::vector<uint32_t> indexes(keys.size());
    indexer.insert_keys(keys, indexes.data());
    EXPECT_EQ(indexes, expected_indexes);
    EXPECT_TRUE(reserved_count < keys.size() || indexer.get_distinct_keys().data() == address);
  }
}

// These keys' hashes differ only in the bits that select a slot, which a slot does not store.
TEST(KeyIndexerTest, DistinguishesKeysWithEqualTags) {
  std::vector<uint64_t> keys;
  for (uint64_t value = 0; value < 900; ++value) {
    const uint64_t bits = base::mix64(value) << 52;
    keys.push_back(bits ^ (bits >> 29) ^ (bits >> 58));
  }
  KeyIndexer indexer;
  std::vector<uint32_t> indexes(keys.size());
  for (int pass = 0; pass < 2; ++pass) {
    indexer.insert_keys(keys, indexes.data());
    for (size_t offset = 0; offset < keys.size(); ++offset) {
      ASSERT_EQ(indexer.get_distinct_keys()[indexes[offset]], keys[offset]);
    }
    EXPECT_EQ(indexer.get_distinct_keys().size(), std::set(keys.begin(), keys.end()).size());
  }
}

}  // namespace
}  // namespace spotps::models
