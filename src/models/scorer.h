#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "data/example_batch.h"

namespace spotps::models {

// Stores the values of row_ids[i] in the feature table at values[i * dimension]; zeros for an
// absent row. IDs may repeat.
using RowLookup =
    absl::FunctionRef<void(std::span<const uint64_t> row_ids, std::span<float> values)>;

// Computes the predictions of a trained model. Thread-safe.
class Scorer {
 public:
  virtual ~Scorer() = default;

  // Appends a prediction for each label of each row. row_ids is parallel to the features, and has
  // their keys or whatever else look_up_rows takes. batch needs keys and fields only if
  // Model::uses_fields.
  virtual void predict(const data::ExampleBatch& batch, std::span<const uint64_t> row_ids,
                       RowLookup look_up_rows, std::vector<float>& predictions) const = 0;
};

}  // namespace spotps::models
