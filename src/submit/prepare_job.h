#pragma once

#include "data/manifest.pb.h"
#include "submit/run_job.h"

namespace spotps::submit {

// Holds the converted copy of validation input that cannot be split.
std::string get_validation_scratch_directory(const RunOptions& options);

// Requires options.validation_paths.
Result<pb::Manifest> make_validation_manifest(const RunOptions& options, const pb::JobSpec& spec);

}  // namespace spotps::submit
