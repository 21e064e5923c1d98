#include "models/training/run_indexer.h"

#include <algorithm>
#include <cstring>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "models/training/feature_compaction.h"

namespace spotps::models {
namespace {

constexpr size_t kIdCount = FrequentKeys::kMaxKeyCount;
constexpr size_t kPrefetchDistance = 32;

// A run that is this long, and far longer than the source of the dictionary, does not wait for its
// end to select a new one.
constexpr size_t kMinRestartFeatureCount = 1 << 18;
constexpr size_t kRestartRatio = 16;
constexpr size_t kMaxDictionaryAge = 1 << 24;

// Removes the singletons from the rows' offsets, and lists the row of each.
SPOTPS_VECTORIZED void shorten_rows(const uint16_t* singleton_bitmap, UnitExamples& examples,
                                    uint32_t* singleton_rows) {
  uint32_t* const row_offsets = examples.row_offsets.data();
  uint32_t* const full_row_lengths = examples.full_row_lengths.data();
  const size_t row_count = examples.get_row_count();
  const auto load_word = [=](size_t index) {
    uint64_t word = 0;
    std::memcpy(&word, singleton_bitmap + 4 * index, sizeof(word));
    return word;
  };
  size_t word_index = 0;
  size_t earlier_word_count = 0;  // The set bits before word_index.
  size_t row_begin = 0;
  size_t listed_count = 0;
  for (uint32_t row = 0; row < row_count; ++row) {
    const size_t row_end = row_offsets[row + 1];
    // Most rows end in the same or the next word, which a branch would not predict.
    do {
      const size_t is_passed = word_index < row_end / 64;
      earlier_word_count += std::popcount(load_word(word_index) & -is_passed);
      word_index += is_passed;
    } while (word_index < row_end / 64);
    const size_t singleton_count =
        earlier_word_count +
        std::popcount(load_word(word_index) & ((uint64_t{1} << row_end % 64) - 1));
    do {
      std::fill_n(singleton_rows + listed_count, kCompactionPadding, row);
      listed_count += kCompactionPadding;
    } while (listed_count < singleton_count);
    listed_count = singleton_count;
    full_row_lengths[row] = row_end - std::exchange(row_begin, row_end);
    row_offsets[row + 1] = row_end - singleton_count;
  }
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
  FrequentKeys::Id* const ids = ids_.extend(keys.size());
  dictionary_.find_ids(keys, ids, id_counts_.data());
  uint64_t* const absent_keys = unsorted_keys_.extend(keys.size() + kCompactionPadding);
  unsorted_keys_.resize(unsorted_count + copy_absent_keys(keys, ids, absent_keys));
  if (ids_.size() >= std::max(kMinRestartFeatureCount, kRestartRatio * dictionary_feature_count_) &&
      dictionary_feature_count_ < kMinRestartFeatureCount) {
    restart_with_new_dictionary();
  }
}

void RunIndexer::pin_added_key(uint64_t key) {
  uint32_t& index = recent_pin_indexes_[base::mix64(key) % recent_pin_indexes_.size()];
  if (index < pinned_keys_.size() && pinned_keys_[index] == key) return;
  index = pinned_keys_.size();
  pinned_keys_.push_back(key);
}

void RunIndexer::finish_run(UnitExamples& examples, Singletons& singletons) {
  number_keys();
  list_repeated_keys(examples.keys);
  examples.occurrence_counts.assign(occurrence_counts_.begin(), occurrence_counts_.end());
  write_features(examples, singletons);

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
  uint64_t* extra_key = unsorted_keys_.extend(2 * frequent_keys.size() + pinned_keys_.size());
  for (size_t id = 0; id < frequent_keys.size(); ++id) {
    extra_key[0] = extra_key[1] = frequent_keys[id];
    extra_key += std::min(id_counts_[id], 2U);
  }
  extra_key = std::copy(pinned_keys_.begin(), pinned_keys_.end(), extra_key);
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

void RunIndexer::write_features(UnitExamples& examples, Singletons& singletons) {
  const size_t singleton_count = lists_[kSingletonList].hashes.size();
  examples.key_indexes.reset(ids_.size() - singleton_count + kCompactionPadding);
  singleton_indexes_.reset(singleton_count + kCompactionPadding);
  singleton_rows_.reset(singleton_count + kCompactionPadding);
  singleton_bitmap_.reset(4 * (ids_.size() / 64 + 1));
  split_features(
      {ids_, key_numbers_.data(), &key_numbers_[FrequentKeys::kIdLimit]},
      {examples.key_indexes.data(), singleton_indexes_.data(), singleton_bitmap_.data()});
  examples.key_indexes.resize(ids_.size() - singleton_count);
  examples.full_row_lengths.resize(examples.get_row_count());
  shorten_rows(singleton_bitmap_.data(), examples, singleton_rows_.data());
  singletons.rows.reset(singleton_count);
  for (size_t index = 0; index < singleton_count; ++index) {
    if (index + kPrefetchDistance < singleton_count) {
      base::prefetch_line(&singletons.rows[singleton_indexes_[index + kPrefetchDistance]]);
    }
    singletons.rows[singleton_indexes_[index]] = singleton_rows_[index];
  }

  singletons.values.reset(examples.values.empty() ? 0 : singleton_count);
  size_t kept_count = 0;
  for (size_t feature = 0; feature < examples.values.size(); ++feature) {
    if ((singleton_bitmap_[feature / 16] >> feature % 16 & 1) != 0) {
      singletons.values[singleton_indexes_[feature - kept_count]] = examples.values[feature];
    } else {
      examples.values[kept_count++] = examples.values[feature];
    }
  }
  examples.values.resize(kept_count);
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
