#include "models/training/run_indexer.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/bit_positions.h"
#include "base/prefetch.h"
#include "base/vectorize.h"

namespace spotps::models {
namespace {

constexpr size_t kPadding = PackedFeatures::kPadding;

// A run that is this long, and far longer than the source of the dictionary, does not wait for its
// end to select a new one.
constexpr size_t kMinRestartFeatureCount = 1 << 18;
constexpr size_t kRestartRatio = 16;
constexpr size_t kMaxDictionaryAge = 1 << 24;

// Converts an index in the singleton list to a key number, and back. Any other key number gives an
// index beyond the list.
constexpr uint32_t reflect_singleton_index(uint32_t index) { return -2 - index; }

// Copies the keys of the rare features to rare_keys, and returns their number. For each of
// row_begins, stores the number of rare features before it, plus first_offset, in rare_offsets.
SPOTPS_VECTORIZED size_t copy_rare_keys(std::span<const uint64_t> keys, const FrequentKeys::Id* ids,
                                        std::span<const uint32_t> row_begins, size_t first_offset,
                                        uint64_t* rare_keys, uint32_t* rare_offsets) {
  constexpr size_t kBlockSize = 256;  // A position in a block fits in a byte.
  constexpr uint64_t kOnes = 0x0101010101010101;
  size_t total_count = 0;
  size_t row = 0;
  for (size_t begin = 0; begin < keys.size(); begin += kBlockSize) {
    const size_t size = std::min(kBlockSize, keys.size() - begin);
    std::array<uint8_t, kBlockSize + 8> flags;
    std::array<uint8_t, kBlockSize + 8> positions;
    std::array<uint8_t, kBlockSize> ranks;
    for (size_t index = 0; index < size; ++index) {
      flags[index] = PackedFeatures::is_rare(ids[begin + index]);
    }
    std::fill_n(&flags[size], 8, 0);
    size_t count = 0;
#pragma GCC unroll 4
    for (size_t index = 0; index < size; index += 8) {
      uint64_t word = 0;
      std::memcpy(&word, &flags[index], 8);
      const uint64_t mask = base::pack_flags(&flags[index]);
      const uint64_t group_positions = base::kBitPositions[mask] + index * kOnes;
      const uint64_t group_ranks = (word << 8 | count) * kOnes;
      std::memcpy(&positions[count], &group_positions, 8);
      std::memcpy(&ranks[index], &group_ranks, 8);
      count += std::popcount(mask);
    }
    for (; row < row_begins.size() && row_begins[row] < begin + size; ++row) {
      rare_offsets[row] = first_offset + total_count + ranks[row_begins[row] - begin];
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < count; ++index) {
      rare_keys[total_count + index] = keys[begin + positions[index]];
    }
    total_count += count;
  }
  std::fill(rare_offsets + row, rare_offsets + row_begins.size(), first_offset + total_count);
  return total_count;
}

// Replaces each slot index in rare_numbers with the slot's value, and stores the row of each
// singleton. singleton_rows[singleton_count] takes the stores of the other features.
SPOTPS_VECTORIZED void gather_numbers(const uint64_t* slots, const PackedFeatures& features,
                                      uint32_t singleton_count, uint32_t* singleton_rows) {
  constexpr size_t kBlockRowCount = 256;
  constexpr size_t kFillCount = 24;
  const std::span<const uint32_t> offsets = features.rare_offsets;
  const auto get_offset = [&](size_t row) {
    return row < offsets.size() ? offsets[row] : features.rare_numbers.size();
  };
  base::ScratchArray<uint32_t> rows;  // Of each feature of a block.
  base::ScratchArray<uint32_t> targets;
  for (size_t first_row = 0; first_row < offsets.size(); first_row += kBlockRowCount) {
    const size_t end_row = std::min(first_row + kBlockRowCount, offsets.size());
    const size_t begin = offsets[first_row];
    const size_t count = get_offset(end_row) - begin;
    rows.reset(count + kFillCount);
    // An exact loop would mispredict its end. Later rows overwrite the excess.
    for (size_t row = first_row; row < end_row; ++row) {
      for (size_t offset = offsets[row]; offset <= get_offset(row + 1); offset += kFillCount) {
        std::fill_n(&rows[offset - begin], kFillCount, row);
      }
    }
    int32_t* const numbers = features.rare_numbers.data() + begin;
    const uint32_t* const feature_rows = rows.data();
#pragma GCC unroll 8
    for (size_t index = 0; index < count; ++index) {
      base::prefetch_line(slots + numbers[index + kPadding]);
      numbers[index] = static_cast<int32_t>(slots[numbers[index]]);
    }
    targets.reset(count + kPadding);
    uint32_t* const indexes = targets.data();
    for (size_t index = 0; index < count + kPadding; ++index) {
      indexes[index] = std::min(reflect_singleton_index(numbers[index]), singleton_count);
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < count; ++index) {
      base::prefetch_line(singleton_rows + indexes[index + kPadding]);
      singleton_rows[indexes[index]] = feature_rows[index];
    }
  }
}

template <typename T>
void add_padding(base::ScratchArray<T>& array) {
  std::fill_n(array.extend(kPadding), kPadding, 0);
  array.resize(array.size() - kPadding);
}

}  // namespace

RunIndexer::RunIndexer(uint32_t shard_count, bool separates_singletons)
    : shard_count_(shard_count),
      separates_singletons_(separates_singletons),
      partitions_(shard_count) {}

void RunIndexer::start_run(IndexedRun& run, size_t expected_feature_count) {
  run.packed_features.ids.reset(expected_feature_count);
  run.packed_features.rare_numbers.reset(rare_fraction_ * expected_feature_count);
  clear_features(run.packed_features);
  pinned_keys_.clear();
}

void RunIndexer::clear_features(PackedFeatures& features) {
  features.ids.clear();
  features.rare_numbers.clear();
  features.rare_offsets.clear();
  partitions_.clear();
}

void RunIndexer::add_rows(std::span<const uint64_t> keys, std::span<const uint32_t> row_begins,
                          IndexedRun& run) {
  PackedFeatures& features = run.packed_features;
  FrequentKeys::Id* const ids = features.ids.extend(keys.size());
  dictionary_.find_ids(keys, ids);
  rare_keys_.reset(keys.size());
  rare_keys_.resize(copy_rare_keys(keys, ids, row_begins, features.rare_numbers.size(),
                                   rare_keys_.data(),
                                   features.rare_offsets.extend(row_begins.size())));
  partitions_.add_keys(rare_keys_, features.rare_numbers.extend(rare_keys_.size()));
  if (features.ids.size() >=
          std::max(kMinRestartFeatureCount, kRestartRatio * dictionary_feature_count_) &&
      dictionary_feature_count_ < kMinRestartFeatureCount) {
    restart_with_new_dictionary(run);
  }
}

void RunIndexer::pin_added_key(uint64_t key) {
  uint32_t& index = recent_pin_indexes_[base::mix64(key) % recent_pin_indexes_.size()];
  if (index < pinned_keys_.size() && pinned_keys_[index] == key) return;
  index = pinned_keys_.size();
  pinned_keys_.push_back(key);
}

void RunIndexer::finish_run(IndexedRun& run) {
  list_keys(run);
  number_features(run);

  const size_t feature_count = run.packed_features.ids.size();
  rare_fraction_ = run.packed_features.rare_numbers.size() / (feature_count + 1.0);
  dictionary_age_ += feature_count;
  if (feature_count > 2 * dictionary_feature_count_ || dictionary_age_ > kMaxDictionaryAge) {
    update_dictionary(run);
  }
}

// Sets lists_ and extra_numbers_, and the keys, occurrence_counts and list_key_indexes of run.
void RunIndexer::list_keys(IndexedRun& run) {
  FrequentKeys::count_ids(run.packed_features.ids, id_usages_);
  // Two entries make a key a repeated one.
  const std::span<const uint64_t> frequent_keys = dictionary_.get_keys();
  rare_keys_.reset(2 * frequent_keys.size() + pinned_keys_.size());
  uint64_t* extra_key = rare_keys_.data();
  for (size_t id = 0; id < frequent_keys.size(); ++id) {
    extra_key[0] = extra_key[1] = frequent_keys[id];
    extra_key += std::min(id_usages_[id].get_count(), 2U);
  }
  rare_keys_.resize(std::ranges::copy(pinned_keys_, extra_key).out - rare_keys_.data());
  extra_numbers_.resize(rare_keys_.size());
  partitions_.add_keys(rare_keys_, extra_numbers_.data());

  for (client::KeyList& list : lists_) list.clear(shard_count_);
  entry_counts_.reset(frequent_keys.size());
  std::ranges::fill(entry_counts_, 0);
  partitions_.sort_keys(std::bind_front(&RunIndexer::append_sorted_keys, this));
  for (int32_t& number : extra_numbers_) {
    number = static_cast<int32_t>(partitions_.get_slots()[number]);
  }

  const std::span<const uint64_t> hashes = lists_[kRepeatedList].hashes;
  run.dictionary_size = frequent_keys.size();
  run.keys.resize(frequent_keys.size() + hashes.size());
  std::ranges::transform(hashes, std::ranges::copy(frequent_keys, run.keys.begin()).out,
                         [](uint64_t hash) { return protocol::restore_key(hash); });
  run.occurrence_counts.assign(entry_counts_.begin(), entry_counts_.end());
  for (const int32_t number : std::span(extra_numbers_).last(pinned_keys_.size())) {
    --run.occurrence_counts[number];
  }
  run.list_key_indexes.resize(hashes.size());
  std::iota(run.list_key_indexes.begin(), run.list_key_indexes.end(), frequent_keys.size());
  visit_used_ids([&](size_t id, int32_t number) {
    if (number < 0) return;
    run.list_key_indexes[number - frequent_keys.size()] = id;
    run.occurrence_counts[number] = 0;
    run.occurrence_counts[id] = id_usages_[id].get_count();
  });
}

// Calls visit_id(ID, its element of extra_numbers_) for each ID that the run has.
template <typename Visitor>
void RunIndexer::visit_used_ids(Visitor visit_id) const {
  const int32_t* number = extra_numbers_.data();
  for (size_t id = 0; id < dictionary_.get_keys().size(); ++id) {
    const uint32_t count = id_usages_[id].get_count();
    if (count > 0) visit_id(id, *number);
    number += std::min(count, 2U);
  }
}

// Replaces the hash in each key's slot with its key number. Without a branch: every key is stored
// in both lists, which advance at the last of equal keys.
void RunIndexer::append_sorted_keys(protocol::ShardId shard,
                                    std::span<const client::SortedKey> keys) {
  client::KeyList& repeated = lists_[kRepeatedList];
  client::KeyList& singletons = lists_[kSingletonList];
  const size_t dictionary_size = dictionary_.get_keys().size();
  const size_t first_repeated = dictionary_size + repeated.hashes.size();
  const size_t first_singleton = singletons.hashes.size();
  uint64_t* const repeated_hashes = repeated.hashes.extend(keys.size()) - first_repeated;
  uint64_t* const singleton_hashes = singletons.hashes.extend(keys.size()) - first_singleton;
  uint32_t* const counts = entry_counts_.extend(keys.size()) - first_repeated;
  uint64_t* const slots = partitions_.get_slots();
  const size_t singleton_entry_count = separates_singletons_ ? 1 : 0;
  size_t repeated_count = first_repeated;
  size_t singleton_count = first_singleton;
  size_t entry_count = 0;
  const auto append_key = [&](const client::SortedKey& key, size_t is_last) {
    repeated_hashes[repeated_count] = singleton_hashes[singleton_count] = key.hash;
    counts[repeated_count] = ++entry_count;
    const size_t is_singleton = is_last & size_t{entry_count == singleton_entry_count};
    slots[key.index] =
        repeated_count ^
        ((repeated_count ^ reflect_singleton_index(singleton_count)) & -is_singleton);
    singleton_count += is_singleton;
    repeated_count += is_last ^ is_singleton;
    entry_count &= is_last - 1;
  };
  for (size_t index = 0; index + 1 < keys.size(); ++index) {
    append_key(keys[index], keys[index].hash != keys[index + 1].hash);
  }
  append_key(keys.back(), 1);
  repeated.hashes.resize(repeated_count - dictionary_size);
  entry_counts_.resize(repeated_count);
  singletons.hashes.resize(singleton_count);
  repeated.shard_key_counts[shard] += repeated_count - first_repeated;
  singletons.shard_key_counts[shard] += singleton_count - first_singleton;
}

// Replaces the slot indexes in rare_numbers with key numbers, and sets run.singletons.
void RunIndexer::number_features(IndexedRun& run) const {
  PackedFeatures& features = run.packed_features;
  add_padding(features.ids);
  add_padding(features.rare_numbers);

  const auto count = static_cast<uint32_t>(lists_[kSingletonList].hashes.size());
  const bool has_values = !run.values.empty();
  Singletons& singletons = run.singletons;
  singletons.rows.reset(count + 1);
  singletons.values.reset(has_values ? count + 1 : 0);
  gather_numbers(partitions_.get_slots(), features, count, singletons.rows.data());
  if (count > 0 && has_values) {
    features.visit_numbers([&](size_t offset, int32_t number) {
      singletons.values[std::min(reflect_singleton_index(number), count)] = run.values[offset];
      if (number < -1) run.values[offset] = 1;
    });
  }
  visit_used_ids([&](size_t id, int32_t number) {
    if (number >= 0) return;
    const uint32_t offset =
        std::find(&features.ids[id_usages_[id].get_min_offset()], features.ids.end(), id) -
        features.ids.begin();
    const uint32_t index = reflect_singleton_index(number);
    features.ids[offset] = PackedFeatures::kSingletonId;
    singletons.rows[index] =
        std::ranges::upper_bound(run.row_offsets, offset) - run.row_offsets.begin() - 1;
    if (has_values) singletons.values[index] = std::exchange(run.values[offset], 1);
  });
  singletons.rows.resize(count);
  singletons.values.resize(has_values ? count : 0);
}

void RunIndexer::update_dictionary(const IndexedRun& run) {
  dictionary_.replace_keys(run.keys, run.occurrence_counts);
  dictionary_feature_count_ = run.packed_features.ids.size();
  dictionary_age_ = 0;
}

void RunIndexer::restart_with_new_dictionary(IndexedRun& run) {
  PackedFeatures& features = run.packed_features;
  std::vector<uint64_t> keys;
  keys.reserve(features.ids.size());
  const int32_t* slot_index = features.rare_numbers.data();
  for (const FrequentKeys::Id id : features.ids) {
    keys.push_back(PackedFeatures::is_rare(id)
                       ? protocol::restore_key(partitions_.get_slots()[*slot_index++])
                       : dictionary_.get_keys()[id]);
  }
  std::vector<uint64_t> pinned_keys = std::exchange(pinned_keys_, {});
  list_keys(run);
  pinned_keys_ = std::move(pinned_keys);
  update_dictionary(run);
  clear_features(features);
  add_rows(keys, std::span(run.row_offsets).first(run.get_row_count()), run);
}

}  // namespace spotps::models
