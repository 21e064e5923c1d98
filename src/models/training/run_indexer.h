#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/scratch_array.h"
#include "client/key_slices.h"
#include "models/training/frequent_keys.h"
#include "models/training/hash_partitions.h"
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

// Examples with packed features. Their keys are a dictionary of frequent keys and then the repeated
// list. Features use the first copy of a key. Another copy, or a singleton in the dictionary, has
// an occurrence count of 0.
struct IndexedRun : UnitExamples {
  Singletons singletons;  // Their elements of UnitExamples::values are 1.
  size_t dictionary_size = 0;
  std::vector<uint32_t> list_key_indexes;  // The used index of each key of the repeated list.
};

// Deduplicates the features of a run, and lists its keys in the order of slices. Its dictionary
// adapts to the runs, and does not affect the lists. Not thread-safe.
class RunIndexer {
 public:
  RunIndexer(uint32_t shard_count, bool separates_singletons);

  void start_run(IndexedRun& run, size_t expected_feature_count);

  // Adds the keys of the rows that run.append_rows has just added. Row i begins at
  // keys[row_begins[i]]. Requires fewer than 2^30 features in a run.
  void add_rows(std::span<const uint64_t> keys, std::span<const uint32_t> row_begins,
                IndexedRun& run);

  // Puts key in the repeated list, however often it occurs.
  void pin_key(uint64_t key) { pinned_keys_.insert(pinned_keys_.end(), 2, key); }

  // The same for the key of an added feature. Calls that repeat a recent key take no memory.
  void pin_added_key(uint64_t key);

  // Sets the members of run that append_rows does not.
  void finish_run(IndexedRun& run);

  // These are valid from finish_run to start_run.
  std::span<const client::KeyList> get_lists() const {
    return std::span(lists_).first(separates_singletons_ ? 2 : 1);
  }
  uint32_t get_last_pinned_index() const { return extra_numbers_.back(); }

 private:
  void clear_features(PackedFeatures& features);
  void list_keys(IndexedRun& run);
  template <typename Visitor>
  void visit_used_ids(Visitor visit_id) const;
  void append_sorted_keys(protocol::ShardId shard, std::span<const client::SortedKey> keys);
  void number_features(IndexedRun& run) const;
  void update_dictionary(const IndexedRun& run);
  void restart_with_new_dictionary(IndexedRun& run);

  uint32_t shard_count_;
  bool separates_singletons_;
  FrequentKeys dictionary_;
  size_t dictionary_feature_count_ = 0;  // The dictionary was selected from this many features,
  size_t dictionary_age_ = 0;            // and has served this many.
  double rare_fraction_ = 0;             // Of the previous run's features.

  // Has an entry for each rare feature, whose slot index is in rare_numbers until finish_run. That
  // adds extra entries: one or two for each used ID, and then pinned_keys_.
  HashPartitions partitions_;
  std::vector<int32_t> extra_numbers_;  // What append_sorted_keys stored in their slots.
  std::vector<FrequentKeys::Usage> id_usages_;
  base::ScratchArray<uint64_t> rare_keys_;              // Of one call of add_rows.
  std::vector<uint64_t> pinned_keys_;                   // Each is sorted as one more occurrence.
  std::array<uint32_t, 4096> recent_pin_indexes_ = {};  // In pinned_keys_, by hash.
  std::array<client::KeyList, 2> lists_;
  base::ScratchArray<uint32_t> entry_counts_;  // Of each key index.
};

}  // namespace spotps::models
