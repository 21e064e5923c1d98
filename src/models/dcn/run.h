#pragma once

#include <memory>

#include "input/run_builder.h"
#include "models/dcn/pooling.h"
#include "models/training/unit_examples.h"
#include "spotps/unit.h"

namespace spotps::models::dcn {

// A prepared run. Its features are mapped, every row has a normalized weight, and it has
// occurrence_counts.
struct Run : UnitExamples {
  std::vector<uint32_t> fields;      // For each feature.
  std::vector<uint32_t> key_fields;  // For each key, the field of one of its features.
  std::vector<float> all_labels;     // As in ExampleBatch.
  size_t repeated_key_count = 0;     // The keys that occur more than once come first.
  double weight_sum = 0;
  UnitMetrics metrics;  // Of the input's rows, before any is split. Without the loss.

  std::span<const float> get_all_labels() const { return all_labels.empty() ? labels : all_labels; }

  FeatureRows get_rows(size_t first_row, size_t row_count) const {
    return {std::span(row_offsets).subspan(first_row, row_count + 1), key_indexes.data(),
            fields.data(), values.data()};
  }
};

// Returns the builder of Runs. workload must outlive it.
std::unique_ptr<input::RunBuilder> make_run_builder(const pb::Workload& workload);

}  // namespace spotps::models::dcn
