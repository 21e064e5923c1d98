#pragma once

#include <absl/functional/function_ref.h>

#include "data/manifest.h"

namespace spotps::models {

// For a model that does not determine the label type. Labels are binary unless more than 1% of a
// sample has other numbers, so that a few wrong ones are still malformed rows.
Result<pb::Manifest> make_manifest_with_detected_labels(
    absl::FunctionRef<Result<pb::Manifest>(pb::LabelType)> make_manifest);

// Returns kInvalidArgument if a file stores no fields.
Result<uint32_t> get_field_count(const pb::Manifest& manifest);

}  // namespace spotps::models
