#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/scratch_array.h"
#include "client/key_slices.h"
#include "client/key_sorter.h"
#include "models/training/frequent_keys.h"
#include "models/training/unit_examples.h"

namespace spotps::models {

// The lists of a run's keys. A singleton is a key that occurs once in the run.
constexpr size_t kRepeatedList = 0;
constexpr size_t kSingletonList = 1;

// The features that are singletons, in the order of their list.
struct Singletons {
  base::ScratchArray<uint32_t> rows;
  base::ScratchArray<float> values;  // Empty if every value is 1.
};

// Deduplicates the features of a run, and numbers its keys in the order of slices. Its dictionary
// of frequent keys adapts to the runs, and affects only the speed. Not thread-safe.
class RunIndexer {
 public:
  RunIndexer(uint32_t shard_count, bool separates_singletons);

  void start_run();

  // Adds the keys of the next features. Requires fewer than 2^30 in a run.
  void add_features(std::span<const uint64_t> keys);

  // Puts key in the repeated list, however often it occurs.
  void pin_key(uint64_t key) { pinned_keys_.insert(pinned_keys_.end(), 2, key); }

  // The same for the key of an added feature. Calls that repeat a recent key take no memory.
  void pin_added_key(uint64_t key);

  // Sets the keys, occurrence_counts and key_indexes of examples, whose row_offsets and values must
  // describe the added features. Moves the features that are singletons to singletons.
  void finish_run(UnitExamples& examples, Singletons& singletons);

  // These are valid from finish_run to start_run.
  std::span<const client::KeyList> get_lists() const {
    return std::span(lists_).first(separates_singletons_ ? 2 : 1);
  }
  uint32_t get_last_pinned_index() const { return key_numbers_.back() / 2; }

 private:
  void number_keys();
  void append_sorted_keys(protocol::ShardId shard, std::span<const client::SortedKey> keys);
  void write_features(UnitExamples& examples, Singletons& singletons);
  void list_repeated_keys(std::vector<uint64_t>& keys) const;
  void update_dictionary(std::span<const uint64_t> repeated_keys);
  void restart_with_new_dictionary();

  uint32_t shard_count_;
  bool separates_singletons_;
  FrequentKeys dictionary_;
  size_t dictionary_feature_count_ = 0;  // The dictionary was selected from this many features,
  size_t dictionary_age_ = 0;            // and has served this many.
  client::KeySorter sorter_;

  base::ScratchArray<FrequentKeys::Id> ids_;  // Of each feature.
  std::vector<uint32_t> id_counts_;
  base::ScratchArray<uint64_t> unsorted_keys_;          // Starts with each feature that has no ID.
  std::vector<uint64_t> pinned_keys_;                   // Each is sorted as one more occurrence.
  std::array<uint32_t, 4096> recent_pin_indexes_ = {};  // In pinned_keys_, by hash.
  // For each ID, and then each of unsorted_keys_. See FeatureNumbers.
  base::ScratchArray<uint32_t> key_numbers_;
  std::array<client::KeyList, 2> lists_;
  base::ScratchArray<uint32_t> occurrence_counts_;  // Of the repeated list.
  base::ScratchArray<uint16_t> singleton_bitmap_;
  // In the order of the features.
  base::ScratchArray<uint32_t> singleton_indexes_;
  base::ScratchArray<uint32_t> singleton_rows_;
};

}  // namespace spotps::models
