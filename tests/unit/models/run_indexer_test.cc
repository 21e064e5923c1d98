#include "models/training/run_indexer.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <unordered_map>

#include "base/lanes.h"
#include "models/training/row_unpacker.h"

namespace spotps::models {
namespace {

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
  IndexedRun examples;
};

void expect_sorted_by_shard(const client::KeyList& list) {
  const auto shard_count = static_cast<uint32_t>(list.shard_key_counts.size());
  const uint64_t* hash = list.hashes.data();
  for (protocol::ShardId shard = 0; shard < shard_count; ++shard) {
    for (size_t index = 0; index < list.shard_key_counts[shard]; ++index, ++hash) {
      ASSERT_EQ(protocol::get_shard(protocol::restore_key(*hash), shard_count), shard);
      ASSERT_TRUE(index == 0 || hash[-1] < *hash);
    }
  }
  EXPECT_EQ(hash, list.hashes.end());
}

// Adds the rows in batches, as a reader does.
void add_rows(RunIndexer& indexer, Run& run) {
  const std::vector<uint32_t> offsets = std::exchange(run.examples.row_offsets, {0});
  for (size_t first_row = 0; first_row + 1 < offsets.size(); first_row += 30) {
    const size_t end_row = std::min(first_row + 30, offsets.size() - 1);
    std::vector<uint32_t> row_begins;
    for (size_t row = first_row; row < end_row; ++row) {
      row_begins.push_back(offsets[row] - offsets[first_row]);
      run.examples.row_offsets.push_back(offsets[row + 1]);
    }
    run.examples.labels.resize(end_row);
    indexer.add_rows(std::span(run.keys).first(offsets[end_row]).subspan(offsets[first_row]),
                     row_begins, run.examples);
  }
}

// Expects each feature's key, or a null key where is_singleton is set.
void verify_rows(const Run& run, const std::vector<bool>& is_singleton,
                 InstructionSet instructions) {
  const IndexedRun& examples = run.examples;
  std::vector<uint32_t> rows(examples.get_row_count());
  std::iota(rows.rbegin(), rows.rend(), 0);
  RowUnpacker unpacker(examples, instructions);
  for (const UnpackedRow& row : unpacker.unpack_rows(rows)) {
    const size_t offset = examples.row_offsets[row.index];
    ASSERT_EQ(offset + row.length, examples.row_offsets[row.index + 1]);
    ASSERT_EQ(row.key_offsets[row.length] / kKeyOffsetScale, examples.keys.size() - 1);
    for (size_t index = 0; index < row.length; ++index) {
      const size_t key_index = row.key_offsets[index] / kKeyOffsetScale;
      if (is_singleton[offset + index]) {
        ASSERT_LT(key_index - examples.keys.size(), base::kLaneCount);
        ASSERT_EQ(row.values[index], 1);
      } else {
        ASSERT_EQ(examples.keys.at(key_index), run.keys[offset + index]);
        ASSERT_GT(examples.occurrence_counts[key_index], 0);
        ASSERT_EQ(row.values[index], offset + index);
      }
    }
  }
}

void index_and_verify(RunIndexer& indexer, Run run, bool separates_singletons) {
  std::unordered_map<uint64_t, uint32_t> counts;
  for (const uint64_t key : run.keys) ++counts[key];
  const uint64_t pinned_key = run.keys.empty() ? 7 : run.keys.back();
  indexer.start_run(run.examples, /*expected_feature_count=*/1000);
  for (const uint64_t key : run.keys) {
    if (key % 10 == 0) indexer.pin_added_key(key);
  }
  indexer.pin_key(pinned_key);
  add_rows(indexer, run);
  indexer.finish_run(run.examples);

  const IndexedRun& examples = run.examples;
  std::ranges::for_each(indexer.get_lists(), expect_sorted_by_shard);
  EXPECT_EQ(examples.keys[indexer.get_last_pinned_index()], pinned_key);
  size_t repeated_feature_count = 0;
  for (size_t index = 0; index < examples.list_key_indexes.size(); ++index) {
    const uint64_t key = protocol::restore_key(indexer.get_lists()[kRepeatedList].hashes[index]);
    ASSERT_EQ(examples.keys[examples.list_key_indexes[index]], key);
    ASSERT_EQ(examples.occurrence_counts[examples.list_key_indexes[index]], counts[key]);
    ASSERT_TRUE(key == pinned_key || key % 10 == 0 ||
                counts[key] >= (separates_singletons ? 2 : 1));
    repeated_feature_count += counts[key];
  }
  EXPECT_EQ(std::reduce(examples.occurrence_counts.begin(), examples.occurrence_counts.end()),
            repeated_feature_count);
  const Singletons& singletons = examples.singletons;
  EXPECT_EQ(repeated_feature_count + singletons.rows.size(), run.keys.size());
  std::vector<bool> is_singleton(run.keys.size());
  for (size_t index = 0; index < singletons.rows.size(); ++index) {
    const uint64_t key = protocol::restore_key(indexer.get_lists()[kSingletonList].hashes[index]);
    ASSERT_EQ(counts[key], 1);
    ASSERT_NE(key % 10, 0);
    const auto offset = static_cast<size_t>(singletons.values[index]);
    ASSERT_EQ(run.keys.at(offset), key);
    ASSERT_GE(offset, examples.row_offsets[singletons.rows[index]]);
    ASSERT_LT(offset, examples.row_offsets[singletons.rows[index] + 1]);
    is_singleton[offset] = true;
  }
  verify_rows(run, is_singleton, InstructionSet::kPortable);
  verify_rows(run, is_singleton, InstructionSet::kBest);
}

TEST(RunIndexerTest, KeepsEveryFeatureWhateverItsDictionaryHas) {
  for (const auto& [shard_count, separates_singletons] :
       {std::pair(5U, true), {5, false}, {1, true}, {protocol::kMaxShardCount, true}}) {
    RunIndexer indexer(shard_count, separates_singletons);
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

}  // namespace
}  // namespace spotps::models
