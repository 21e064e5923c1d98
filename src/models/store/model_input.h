#pragma once

#include <absl/functional/function_ref.h>

#include "data/manifest.h"
#include "models/store/model.pb.h"
#include "models/workload.pb.h"

namespace spotps::models {

// Returns the schema that a model trained on workload stores.
pb::InputSchema get_model_schema(const pb::Workload& workload);

// Sets what a parser of rows to predict needs to tell a label from a feature. has_key tells whether
// the predictive model has a row for a key, and is called only if its input may be LIBSVM.
Status describe_ignored_labels(const pb::ModelMetadata& metadata,
                               absl::FunctionRef<Result<bool>(uint64_t)> has_key,
                               pb::InputSchema& schema);

// Labeled rows may or may not have been sampled like those of --validation. Returns
// kInvalidArgument if those had a sampling rate, and given_schema has none.
Status check_evaluation_rate(const pb::InputSchema& model_schema,
                             const pb::InputSchema& given_schema);

// Makes the manifest of input for a trained model. Each schema field that options leaves empty is
// the model's.
Result<pb::Manifest> make_model_manifest(const pb::InputSchema& model_schema,
                                         data::InputOptions options,
                                         const std::string& scratch_directory);

}  // namespace spotps::models
