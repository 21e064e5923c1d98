#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "data/example_reader.h"
#include "models/training/key_indexer.h"
#include "models/unit_source.h"
#include "models/workload.h"

namespace spotps::models {

// Limits on one unit, which bound a worker's memory. Planned units are far smaller.
constexpr size_t kMaxUnitRowCount = size_t{1} << 21;
constexpr size_t kMaxUnitFeatureCount = size_t{1} << 23;
constexpr size_t kMaxUnitValueCount = size_t{1} << 24;  // Distinct keys times the dimension.

// The rows of one unit in compressed sparse row form, with features as indexes into keys.
struct UnitExamples {
  std::vector<float> labels;
  std::vector<float> weights;  // Of the rows. Empty if every weight is 1.
  std::vector<uint32_t> row_offsets;
  // Only the first get_feature_count() elements are valid; the rest is spare capacity.
  std::vector<uint32_t> key_indexes;
  std::vector<float> values;  // Empty if every value is 1.
  // Distinct. For a predictive model with any rows, the last is kInterceptKey.
  std::vector<uint64_t> keys;
  uint64_t bad_row_count = 0;
  // The units that these rows are from, numbered by clock and then by partition.
  uint64_t first_unit_index = 0;
  uint32_t unit_count = 1;

  size_t get_row_count() const { return labels.size(); }
  size_t get_feature_count() const { return row_offsets.back(); }
  float get_weight(size_t row) const { return weights.empty() ? 1 : weights[row]; }
};

// Builds UnitExamples from batches, and deduplicates their keys. Not thread-safe.
class ExampleCollector {
 public:
  // Empties examples, keeping its memory.
  void start_examples(UnitExamples& examples);
  void append_batch(const data::ExampleBatch& batch, UnitExamples& examples);
  // Sets examples.keys. Returns kInvalidArgument if a feature has the intercept's key.
  Status finish_examples(bool has_intercept, UnitExamples& examples);

 private:
  KeyIndexer indexer_;
};

// Reads units. Not thread-safe.
class UnitReader {
 public:
  // workload must have a manifest and outlive the reader.
  UnitReader(const pb::Workload& workload, uint32_t partition_count, int64_t clock_count);

  // Replaces examples, reusing its memory. Fails as ExampleReader does, or with kInvalidArgument
  // if the unit exceeds a limit above or has a feature with the intercept's key.
  Status read_unit(uint32_t partition, int64_t clock, UnitExamples& examples) {
    return read_units(partition, 1, clock, examples);
  }

  // As read_unit, for the units of unit_count consecutive partitions together.
  Status read_units(uint32_t first_partition, uint32_t unit_count, int64_t clock,
                    UnitExamples& examples);

 private:
  Status append_batch(const data::ExampleBatch& batch, UnitExamples& examples);

  const pb::ModelSettings& model_;
  uint32_t partition_count_;
  UnitSource source_;
  ExampleCollector collector_;
};

}  // namespace spotps::models
