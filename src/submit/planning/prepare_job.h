#pragma once

#include "data/manifest.pb.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// Checks a custom job's validation input and the warm-start model, and returns spec with those and
// the prices filled in. Needs no cluster. Writes only a converted copy of compressed validation
// input, in the output directory.
Result<pb::JobSpec> prepare_job(const SubmitterOptions& options, pb::JobSpec spec);

// Returns kOtherJobUnfinished, naming each setting that differs, unless requested_spec may resume
// the job of running_spec. Both come from prepare_job.
Status check_same_settings(const pb::JobSpec& running_spec, const pb::JobSpec& requested_spec);

// Holds the converted copy of validation input that cannot be split.
std::string get_validation_scratch_directory(const SubmitterOptions& options);

// Requires options.validation_paths.
Result<pb::Manifest> make_validation_manifest(const SubmitterOptions& options,
                                              const pb::JobSpec& spec);

}  // namespace spotps::submit
