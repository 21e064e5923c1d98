#include "models/training/run_indexer.h"

#include <algorithm>

#include "base/prefetch.h"
#include "base/vectorize.h"

namespace spotps::models {
namespace {

constexpr size_t kIdCount = FrequentKeys::kMaxKeyCount;

// A run that is this long, and far longer than the source of the dictionary, does not wait for its
// end to select a new one.
constexpr size_t kMinRestartFeatureCount = 1 << 18;
constexpr size_t kRestartRatio = 16;
constexpr size_t kMaxDictionaryAge = 1 << 24;

// Without a branch: every feature is stored in both outputs, of which one then advances.
template <bool kHasValues>
SPOTPS_VECTORIZED void write_features(const FrequentKeys::Id* ids, const uint32_t* key_numbers,
                                      UnitExamples& examples, Singletons& singletons) {
  struct Singleton {
    uint32_t list_index;
    uint32_t row;
  };
  constexpr size_t kBlockSize = 1024;
  std::array<Singleton, 2 * kBlockSize> block;
  std::array<float, 2 * kBlockSize> block_values;
  size_t block_count = 0;
  const auto flush_block = [&] {
    for (size_t index = 0; index < block_count; ++index) {
      singletons.rows[block[index].list_index] = block[index].row;
      if constexpr (kHasValues) singletons.values[block[index].list_index] = block_values[index];
    }
    block_count = 0;
  };
  uint32_t* const key_indexes = examples.key_indexes.data();
  uint32_t* const row_offsets = examples.row_offsets.data();
  float* const values = examples.values.data();
  size_t next_unsorted = FrequentKeys::kIdLimit;
  size_t feature = 0;
  size_t kept_count = 0;
  for (uint32_t row = 0; row < examples.get_row_count(); ++row) {
    const size_t row_end = row_offsets[row + 1];
    examples.full_row_lengths[row] = row_end - feature;
    while (feature < row_end) {
      for (const size_t end = std::min(row_end, feature + kBlockSize); feature < end; ++feature) {
        const size_t id = ids[feature];
        const size_t is_unsorted = id / kIdCount;
        const uint32_t number = key_numbers[std::max(id, next_unsorted & -is_unsorted)];
        next_unsorted += is_unsorted;
        key_indexes[kept_count] = number / 2;
        block[block_count] = {number / 2, row};
        if constexpr (kHasValues) values[kept_count] = block_values[block_count] = values[feature];
        block_count += number % 2;
        kept_count += 1 - number % 2;
      }
      if (block_count >= kBlockSize) flush_block();
    }
    row_offsets[row + 1] = kept_count;
  }
  flush_block();
}

}  // namespace

RunIndexer::RunIndexer(uint32_t shard_count, bool separates_singletons)
    : shard_count_(shard_count), separates_singletons_(separates_singletons) {}

void RunIndexer::start_run() {
  ids_.clear();
  id_counts_.assign(FrequentKeys::kIdLimit, 0);
  unsorted_keys_.clear();
  pinned_keys_.clear();
}

void RunIndexer::add_features(std::span<const uint64_t> keys) {
  const size_t unsorted_count = unsorted_keys_.size();
  unsorted_keys_.resize(unsorted_count + dictionary_.find_ids(keys, ids_.extend(keys.size()),
                                                              id_counts_.data(),
                                                              unsorted_keys_.extend(keys.size())));
  if (ids_.size() >= std::max(kMinRestartFeatureCount, kRestartRatio * dictionary_feature_count_) &&
      dictionary_feature_count_ < kMinRestartFeatureCount) {
    restart_with_new_dictionary();
  }
}

void RunIndexer::finish_run(UnitExamples& examples, Singletons& singletons) {
  number_keys();
  list_repeated_keys(examples.keys);
  examples.occurrence_counts.assign(occurrence_counts_.begin(), occurrence_counts_.end());

  const bool has_values = !examples.values.empty();
  const size_t singleton_count = lists_[kSingletonList].hashes.size();
  singletons.rows.reset(singleton_count);
  singletons.values.reset(has_values ? singleton_count : 0);
  examples.key_indexes.reset(ids_.size() - singleton_count + 1);
  examples.full_row_lengths.resize(examples.get_row_count());
  (has_values ? write_features<true> : write_features<false>)(ids_.data(), key_numbers_.data(),
                                                              examples, singletons);
  examples.key_indexes.resize(examples.get_feature_count());
  if (has_values) examples.values.resize(examples.get_feature_count());

  dictionary_age_ += ids_.size();
  if (ids_.size() > 2 * dictionary_feature_count_ || dictionary_age_ > kMaxDictionaryAge) {
    update_dictionary(examples.keys);
  }
}

// Sets key_numbers_, lists_ and occurrence_counts_.
void RunIndexer::number_keys() {
  // Two entries make a key a repeated one.
  const size_t first_extra_index = unsorted_keys_.size();
  const std::span<const uint64_t> frequent_keys = dictionary_.get_keys();
  uint64_t* extra_key = unsorted_keys_.extend(2 * (frequent_keys.size() + pinned_keys_.size()));
  for (size_t id = 0; id < frequent_keys.size(); ++id) {
    extra_key[0] = extra_key[1] = frequent_keys[id];
    extra_key += std::min(id_counts_[id], 2U);
  }
  for (const uint64_t key : pinned_keys_) extra_key = std::fill_n(extra_key, 2, key);
  unsorted_keys_.resize(extra_key - unsorted_keys_.data());

  key_numbers_.reset(FrequentKeys::kIdLimit + unsorted_keys_.size());
  for (client::KeyList& list : lists_) list.clear(shard_count_);
  occurrence_counts_.clear();
  sorter_.sort_keys(unsorted_keys_, shard_count_,
                    std::bind_front(&RunIndexer::append_sorted_keys, this));

  const uint32_t* number = &key_numbers_[FrequentKeys::kIdLimit + first_extra_index];
  for (size_t id = 0; id < frequent_keys.size(); ++id) {
    const uint32_t count = id_counts_[id];
    if (count > 0) key_numbers_[id] = *number;
    if (count > 2) occurrence_counts_[*number / 2] += count - 2;
    number += std::min(count, 2U);
  }
  for (; number != key_numbers_.end(); ++number) --occurrence_counts_[*number / 2];
}

// Without a branch: every key is stored in both lists, which advance at the last of equal keys.
void RunIndexer::append_sorted_keys(protocol::ShardId shard,
                                    std::span<const client::SortedKey> keys) {
  constexpr size_t kPrefetchDistance = 32;
  client::KeyList& repeated = lists_[kRepeatedList];
  client::KeyList& singletons = lists_[kSingletonList];
  const size_t first_repeated = repeated.hashes.size();
  const size_t first_singleton = singletons.hashes.size();
  uint64_t* const repeated_hashes = repeated.hashes.extend(keys.size()) - first_repeated;
  uint64_t* const singleton_hashes = singletons.hashes.extend(keys.size()) - first_singleton;
  uint32_t* const counts = occurrence_counts_.extend(keys.size()) - first_repeated;
  uint32_t* const numbers = &key_numbers_[FrequentKeys::kIdLimit];
  const size_t singleton_occurrence_count = separates_singletons_ ? 1 : 0;
  size_t repeated_count = first_repeated;
  size_t singleton_count = first_singleton;
  size_t occurrence_count = 0;
  const auto append_key = [&](const client::SortedKey& key, size_t is_last) {
    repeated_hashes[repeated_count] = singleton_hashes[singleton_count] = key.hash;
    counts[repeated_count] = ++occurrence_count;
    const size_t is_singleton = is_last & size_t{occurrence_count == singleton_occurrence_count};
    const size_t list_index = repeated_count ^ ((repeated_count ^ singleton_count) & -is_singleton);
    numbers[key.index] = 2 * list_index + is_singleton;
    singleton_count += is_singleton;
    repeated_count += is_last ^ is_singleton;
    occurrence_count &= is_last - 1;
  };
  for (size_t index = 0; index + 1 < keys.size(); ++index) {
    if (index + kPrefetchDistance < keys.size()) {
      base::prefetch_line(numbers + keys[index + kPrefetchDistance].index);
    }
    append_key(keys[index], keys[index].hash != keys[index + 1].hash);
  }
  append_key(keys.back(), 1);
  repeated.hashes.resize(repeated_count);
  occurrence_counts_.resize(repeated_count);
  singletons.hashes.resize(singleton_count);
  repeated.shard_key_counts[shard] += repeated_count - first_repeated;
  singletons.shard_key_counts[shard] += singleton_count - first_singleton;
}

void RunIndexer::list_repeated_keys(std::vector<uint64_t>& keys) const {
  const auto& hashes = lists_[kRepeatedList].hashes;
  keys.assign(hashes.begin(), hashes.end());
  for (uint64_t& key : keys) key = protocol::restore_key(key);
}

void RunIndexer::update_dictionary(std::span<const uint64_t> repeated_keys) {
  dictionary_.replace_keys(repeated_keys, occurrence_counts_);
  dictionary_feature_count_ = ids_.size();
  dictionary_age_ = 0;
}

void RunIndexer::restart_with_new_dictionary() {
  std::vector<uint64_t> keys;
  keys.reserve(ids_.size());
  const uint64_t* unsorted_key = unsorted_keys_.data();
  for (const size_t id : ids_) {
    keys.push_back(id < kIdCount ? dictionary_.get_keys()[id] : *unsorted_key++);
  }
  std::vector<uint64_t> pinned_keys = std::exchange(pinned_keys_, {});
  number_keys();
  std::vector<uint64_t> repeated_keys;
  list_repeated_keys(repeated_keys);
  update_dictionary(repeated_keys);
  start_run();
  pinned_keys_ = std::move(pinned_keys);
  add_features(keys);
}

}  // namespace spotps::models
