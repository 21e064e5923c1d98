#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "data/example_batch.h"
#include "data/manifest.pb.h"

// Detects a column that has become null, from the fraction of rows in which each field has a
// feature. Field indexes serve every format with columns, the binary one included.
namespace spotps::data {

// Counts the rows of each field, in batches from across an input. Not thread-safe.
class FieldCoverage {
 public:
  FieldCoverage() = default;
  explicit FieldCoverage(uint32_t field_count) : batch_fractions_(field_count) {}

  void add_batch(const ExampleBatch& batch);

  // Sets schema's filled_fractions. Returns kInvalidArgument if a column of the model has all but
  // disappeared. The result does not depend on the order of the batches.
  Status check_and_record(const std::optional<pb::InputSchema>& model_schema,
                          pb::InputSchema& schema);

 private:
  std::vector<std::vector<float>> batch_fractions_;  // By field index.
  uint64_t row_count_ = 0;
};

// Looks up a schema's filled_fractions by field name.
class FilledFractions {
 public:
  explicit FilledFractions(const pb::InputSchema& schema);

  // Returns 0 if the schema does not record it.
  float get_fraction(std::string_view name) const;

 private:
  absl::flat_hash_map<std::string, float> fractions_;
};

}  // namespace spotps::data
