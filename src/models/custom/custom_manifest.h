#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "data/manifest.h"
#include "models/store/model.pb.h"
#include "models/workload.pb.h"

namespace spotps::models {

// For a model that does not determine the label type. Labels are binary unless more than 1% of a
// sample has other numbers, so that a few wrong ones are still malformed rows.
Result<pb::Manifest> make_manifest_with_detected_labels(
    absl::FunctionRef<Result<pb::Manifest>(pb::LabelType)> make_manifest);

// Records in a custom model the label type of its job, if that was detected.
void store_detected_label_type(const pb::Workload& workload, pb::ModelMetadata& model);

// Returns the label type of a custom or mf model's job. Releases up to 0.3.0 did not record a
// detected one.
std::optional<pb::LabelType> find_label_type(const pb::ModelMetadata& model);

// Reads all of a libffm input, whose rows alone define its fields. Returns kInvalidArgument if a
// file stores no fields.
Result<uint32_t> get_field_count(const pb::Manifest& manifest);

// Raises the field count of a job on LIBSVM input to that of its validation input or initial model.
void include_libffm_fields(uint32_t field_count, pb::Workload& workload);

}  // namespace spotps::models
