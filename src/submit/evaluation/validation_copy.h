#pragma once

#include <optional>

#include "models/workload.pb.h"
#include "submit/submitter_options.h"

// A model is judged on a copy of --validation that is made before its job is submitted, or directly
// afterwards if it is large, and its files have versions that show a change.
// The copy is in options.scratch_directory, and also in the bucket if --output is one. That of
// a custom job is only in one of these, and its workload refers to it.
namespace spotps::submit {

// Returns the directory in --output for the copies of a job's input that workers may read.
std::string get_copy_directory(const SubmitterOptions& options);

// Makes the copy and records it in spec, unless spec has one that still exists. Then --validation
// is not read.
//
// A lost copy is made again, and so is that of other locations. The rows must then be the recorded
// ones, unless a command with --job-id has another --validation or none. A copy in another --output
// is read only if it cannot be made again, and the job then no longer needs it.
Status pin_validation_rows(const SubmitterOptions& options, const pb::Workload& workload,
                           pb::JobSpec& spec);

// Makes the copy if pin_validation_rows has deferred that.
Status complete_validation_copy(const SubmitterOptions& options, const pb::JobSpec& spec);

// Requires that spec has a complete copy.
Result<pb::Manifest> open_validation_copy(const SubmitterOptions& options, const pb::JobSpec& spec);

// Returns the files that other machines can probably read: --validation itself if it is remote and
// seekable, and else the copy, which it completes. A copy in a bucket is also preferred to row
// groups much longer than chunk_row_count. --validation may have changed since the copy was made.
Result<pb::Manifest> open_shared_validation_rows(const SubmitterOptions& options,
                                                 const pb::JobSpec& spec, double chunk_row_count);

// Returns the same rows with the features of the model at model_location, if the job drops some.
Result<std::optional<pb::Manifest>> open_init_model_copy(const SubmitterOptions& options,
                                                         const pb::JobSpec& spec,
                                                         const std::string& model_location);

// Leaves a copy that is in another --output.
Status remove_validation_copy(const SubmitterOptions& options, const pb::JobSpec& spec);

bool compares_with_initial_model(const SubmitterOptions& options, const pb::JobSpec& spec);

// Explains an error that prevents that comparison.
Status make_comparison_error(const Status& error);

}  // namespace spotps::submit
