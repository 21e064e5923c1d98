#include "models/training/run_indexer.h"

#include <gmock/gmock.h>

#include <random>
#include <unordered_map>

#include "models/training/feature_compaction.h"

namespace spotps::models {
namespace {

constexpr uint32_t kShardCount = 5;

// The value of feature i is i.
struct Run {
  Run(uint64_t seed, size_t feature_count, size_t max_row_length) {
    std::mt19937_64 generator(seed);
    examples.row_offsets = {0};
    while (keys.size() < feature_count) {
      for (size_t length = generator() % (max_row_length + 1); length > 0; --length) {
        examples.values.push_back(static_cast<float>(keys.size()));
        // Each seed has other frequent keys.
        keys.push_back((generator() >> (40 + generator() % 24)) - 100 * seed);
      }
      examples.row_offsets.push_back(keys.size());
      examples.labels.push_back(0);
    }
  }

  std::vector<uint64_t> keys;
  UnitExamples examples;
};

void expect_sorted_by_shard(const client::KeyList& list) {
  const uint64_t* hash = list.hashes.data();
  for (protocol::ShardId shard = 0; shard < kShardCount; ++shard) {
    for (size_t index = 0; index < list.shard_key_counts[shard]; ++index, ++hash) {
      ASSERT_EQ(protocol::get_shard(protocol::restore_key(*hash), kShardCount), shard);
      ASSERT_TRUE(index == 0 || hash[-1] < *hash);
    }
  }
  EXPECT_EQ(hash, list.hashes.end());
}

void index_and_verify(RunIndexer& indexer, Run run, bool separates_singletons) {
  const std::vector<uint32_t> original_offsets = run.examples.row_offsets;
  std::unordered_map<uint64_t, uint32_t> counts;
  for (const uint64_t key : run.keys) ++counts[key];
  const uint64_t pinned_key = run.keys.empty() ? 7 : run.keys.back();
  indexer.start_run();
  for (const uint64_t key : run.keys) {
    if (key % 10 == 0) indexer.pin_added_key(key);
  }
  indexer.pin_key(pinned_key);
  for (size_t offset = 0; offset < run.keys.size(); offset += 1000) {
    indexer.add_features(
        std::span(run.keys).subspan(offset, std::min<size_t>(1000, run.keys.size() - offset)));
  }
  Singletons singletons;
  indexer.finish_run(run.examples, singletons);

  const UnitExamples& examples = run.examples;
  std::ranges::for_each(indexer.get_lists(), expect_sorted_by_shard);
  EXPECT_EQ(examples.keys[indexer.get_last_pinned_index()], pinned_key);
  for (size_t index = 0; index < examples.keys.size(); ++index) {
    const uint64_t key = examples.keys[index];
    ASSERT_EQ(examples.occurrence_counts[index], counts[key]);
    ASSERT_TRUE(key == pinned_key || key % 10 == 0 ||
                counts[key] >= (separates_singletons ? 2 : 1));
  }
  std::vector<bool> is_seen(run.keys.size());
  const auto is_new_feature = [&](size_t row, uint64_t key, size_t feature) {
    if (is_seen[feature]) return false;
    is_seen[feature] = true;
    return key == run.keys[feature] && feature >= original_offsets[row] &&
           feature < original_offsets[row + 1];
  };
  for (size_t row = 0; row < examples.get_row_count(); ++row) {
    ASSERT_EQ(examples.full_row_lengths[row], original_offsets[row + 1] - original_offsets[row]);
    for (size_t offset = examples.row_offsets[row]; offset < examples.row_offsets[row + 1];
         ++offset) {
      ASSERT_TRUE(is_new_feature(row, examples.keys[examples.key_indexes[offset]],
                                 examples.values[offset]));
    }
  }
  for (size_t index = 0; index < singletons.rows.size(); ++index) {
    const uint64_t key = protocol::restore_key(indexer.get_lists()[kSingletonList].hashes[index]);
    ASSERT_EQ(counts[key], 1);
    ASSERT_NE(key % 10, 0);
    ASSERT_TRUE(is_new_feature(singletons.rows[index], key, singletons.values[index]));
  }
  EXPECT_EQ(examples.get_feature_count() + singletons.rows.size(), run.keys.size());
}

TEST(RunIndexerTest, KeepsEveryFeatureWhateverItsDictionaryHas) {
  for (const bool separates_singletons : {true, false}) {
    RunIndexer indexer(kShardCount, separates_singletons);
    // The fourth run replaces the dictionary before its end.
    const struct {
      uint64_t seed;
      size_t feature_count;
      size_t max_row_length;
    } test_cases[] = {{0, 0, 1},        {0, 3000, 3},      {1, 50, 80},
                      {0, 300'000, 80}, {2, 20'000, 9000}, {0, 1, 1}};
    for (const auto& [seed, feature_count, max_row_length] : test_cases) {
      SCOPED_TRACE(feature_count);
      index_and_verify(indexer, {seed, feature_count, max_row_length}, separates_singletons);
    }
  }
}

TEST(FeatureCompactionTest, InstructionSetsAgree) {
  const auto compact_features = [](size_t feature_count, InstructionSet instructions) {
    std::mt19937 generator(1);
    std::vector<FrequentKeys::Id> ids(feature_count);
    for (FrequentKeys::Id& id : ids) id = FrequentKeys::kIdLimit - 1 - generator() % 40;
    std::vector<uint32_t> numbers(FrequentKeys::kIdLimit + feature_count);
    std::ranges::generate(numbers, generator);
    const std::vector<uint64_t> keys(numbers.begin() + FrequentKeys::kIdLimit, numbers.end());
    std::vector<uint64_t> absent_keys(feature_count + kCompactionPadding);
    absent_keys.resize(copy_absent_keys(keys, ids.data(), absent_keys.data(), instructions));
    std::vector<uint32_t> repeated_indexes(feature_count + kCompactionPadding);
    std::vector<uint32_t> singleton_indexes = repeated_indexes;
    std::vector<uint16_t> bitmap(feature_count / 16 + 1);
    split_features({ids, numbers.data(), numbers.data() + FrequentKeys::kIdLimit},
                   {repeated_indexes.data(), singleton_indexes.data(), bitmap.data()},
                   instructions);
    size_t singleton_count = 0;
    for (const uint16_t word : bitmap) singleton_count += std::popcount(word);
    singleton_indexes.resize(singleton_count);
    repeated_indexes.resize(feature_count - singleton_count);
    return std::tuple(absent_keys, repeated_indexes, singleton_indexes, bitmap);
  };
  for (const size_t feature_count : {0, 15, 16, 17, 1000}) {
    EXPECT_EQ(compact_features(feature_count, InstructionSet::kPortable),
              compact_features(feature_count, InstructionSet::kBest));
  }
}

}  // namespace
}  // namespace spotps::models
