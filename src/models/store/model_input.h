#pragma once

#include "data/manifest.h"
#include "models/workload.pb.h"

namespace spotps::models {

// Returns the schema that a model trained on workload stores.
pb::InputSchema get_model_schema(const pb::Workload& workload);

// Makes the manifest of input for a trained model. Each schema field that options leaves empty is
// the model's.
Result<pb::Manifest> make_model_manifest(const pb::InputSchema& model_schema,
                                         data::InputOptions options,
                                         const std::string& scratch_directory);

}  // namespace spotps::models
