#pragma once

#include <memory>

#include "models/scorer.h"
#include "models/store/model.pb.h"

namespace spotps::models::dcn {

// Returns kInvalidArgument unless the settings are valid and the tables fit them, and kIoError if
// oneDNN cannot be loaded.
Status check_stored_model(const pb::ModelMetadata& metadata);

// Returns a scorer that computes in float32. Requires valid settings, and load_onednn.
std::unique_ptr<Scorer> make_scorer(const pb::DcnSettings& settings,
                                    std::span<const float> dense_rows);

}  // namespace spotps::models::dcn
