#pragma once

#include <cstdint>

#include "models/training/unit_examples.h"
#include "models/unit_source.h"

namespace spotps::models {

// Limits on one unit, which bound a worker's memory. Planned units are far smaller.
constexpr size_t kMaxUnitRowCount = size_t{1} << 21;
constexpr size_t kMaxUnitFeatureCount = size_t{1} << 23;
constexpr size_t kMaxUnitValueCount = size_t{1} << 24;  // Distinct keys times the dimension.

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
