#include "client/key_sorter.h"

#include <gtest/gtest.h>

#include <random>
#include <tuple>

#include "protocol/key_hash.h"

namespace spotps::client {
namespace {

void expect_comparison_order(KeySorter& sorter, const std::vector<uint64_t>& keys,
                             uint32_t shard_count) {
  using Entry = std::tuple<protocol::ShardId, uint64_t, uint32_t>;
  std::vector<Entry> expected_entries;
  expected_entries.reserve(keys.size());
  for (const uint64_t key : keys) {
    expected_entries.emplace_back(protocol::get_shard(key, shard_count), protocol::hash_key(key),
                                  expected_entries.size());
  }
  std::ranges::sort(expected_entries);
  std::vector<Entry> entries;
  sorter.sort_keys(
      keys, shard_count, [&](protocol::ShardId shard, std::span<const SortedKey> sorted) {
        ASSERT_FALSE(sorted.empty());
        ASSERT_TRUE(entries.empty() || std::get<1>(entries.back()) != sorted.front().hash);
        for (const SortedKey& key : sorted) entries.emplace_back(shard, key.hash, key.index);
      });
  EXPECT_TRUE(entries == expected_entries) << keys.size() << " keys, " << shard_count << " shards";
}

TEST(KeySorterTest, MatchesAComparisonSortOfSkewedKeys) {
  std::mt19937_64 generator(1);
  KeySorter sorter;
  for (const size_t key_count : {0, 1, 2, 100, 70'000, 5000}) {
    for (const uint32_t shard_count : {1, 2, 24, 4096}) {
      std::vector<uint64_t> keys(key_count);
      for (uint64_t& key : keys) key = generator() >> (generator() % 64);
      expect_comparison_order(sorter, keys, shard_count);
    }
  }
}

// An insertion sort after the radix passes would take minutes.
TEST(KeySorterTest, SortsInterleavedKeysWhoseHashesHaveTheSameUpperHalf) {
  std::vector<uint64_t> keys(400'000);
  for (size_t index = 0; index < keys.size(); ++index)
    keys[index] = protocol::restore_key(index % 7);
  KeySorter sorter;
  expect_comparison_order(sorter, keys, 1);
}

}  // namespace
}  // namespace spotps::client
