#pragma once

#include <absl/functional/function_ref.h>

#include "data/example_batch.h"
#include "data/manifest.h"

namespace spotps::models {

// For a model that does not determine the label type. Labels are binary unless more than 1% of a
// sample has other numbers, so that a few wrong ones are still malformed rows.
Result<pb::Manifest> make_manifest_with_detected_labels(
    absl::FunctionRef<Result<pb::Manifest>(pb::LabelType)> make_manifest);

// Returns the number of feature columns; for a format without columns, that of a sample's fields.
Result<uint32_t> count_fields(const pb::Manifest& manifest);

// Requires a batch of a reader with includes_fields.
Status check_has_fields(const data::ExampleBatch& batch);

}  // namespace spotps::models
