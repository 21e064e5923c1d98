#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/scratch_array.h"
#include "data/example_batch.h"
#include "models/training/key_indexer.h"
#include "models/training/packed_features.h"
#include "models/workload.h"

namespace spotps::models {

// The rows of one unit in compressed sparse row form, with features as indexes into keys.
struct UnitExamples {
  std::vector<float> labels;
  std::vector<float> weights;  // Of the rows. Empty if every weight is 1.
  std::vector<uint32_t> row_offsets;
  // ExampleCollector sets the first of these two, and RunIndexer the second.
  base::ScratchArray<uint32_t> key_indexes;
  PackedFeatures packed_features;
  std::vector<float> values;  // Empty if every value is 1.
  // Distinct. For a predictive model with any rows, the last is kInterceptKey.
  std::vector<uint64_t> keys;
  std::vector<uint32_t> occurrence_counts;  // Of each key. Only RunIndexer sets them.
  uint64_t bad_row_count = 0;
  // The units that these rows are from, numbered by clock and then by partition.
  uint64_t first_unit_index = 0;
  uint32_t unit_count = 1;

  size_t get_row_count() const { return labels.size(); }
  size_t get_feature_count() const { return row_offsets.back(); }
  float get_weight(size_t row) const { return weights.empty() ? 1 : weights[row]; }
  bool is_packed() const { return !packed_features.rare_offsets.empty(); }

  // Calls visit_feature(offset, key index) for each feature that is not a singleton.
  template <typename Visitor>
  void visit_features(Visitor visit_feature) const {
    for (size_t offset = 0; offset < key_indexes.size(); ++offset) {
      visit_feature(offset, key_indexes[offset]);
    }
    packed_features.visit_numbers([&](size_t offset, int32_t number) {
      if (number >= 0) visit_feature(offset, number);
    });
  }

  // These two leave the keys and the features' key indexes to the caller.
  void clear_rows();
  void append_rows(const data::ExampleBatch& batch);
};

Status make_intercept_key_error();

// Builds the UnitExamples of a sample, whose keys are in no particular order. Not thread-safe.
class ExampleCollector {
 public:
  void reserve_keys(size_t key_count) { indexer_.reserve(key_count); }
  // Empties examples, keeping its memory.
  void start_examples(UnitExamples& examples);
  void append_batch(const data::ExampleBatch& batch, UnitExamples& examples);
  // Sets examples.keys. Returns kInvalidArgument if a feature has the intercept's key.
  Status finish_examples(bool has_intercept, UnitExamples& examples);

 private:
  KeyIndexer indexer_;
};

}  // namespace spotps::models
