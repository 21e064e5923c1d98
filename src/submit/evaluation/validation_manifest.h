#pragma once

#include <string>

#include "data/manifest.pb.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Holds the converted copy of validation input that cannot be split.
std::string get_validation_scratch_directory(const SubmitterOptions& options);

// Requires options.validation_paths.
Result<pb::Manifest> make_validation_manifest(const SubmitterOptions& options,
                                              const pb::JobSpec& spec);

}  // namespace spotps::submit
