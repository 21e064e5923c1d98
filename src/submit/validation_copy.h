#pragma once

#include "models/workload.pb.h"
#include "submit/run_job.h"

// A copy of a built-in model's --validation, with which a job that outlives those files is judged.
namespace spotps::submit {

// Writes the copy in options.scratch_directory. A failure is only logged.
void copy_validation_rows(const RunOptions& options, const pb::JobSpec& spec,
                          const pb::Workload& workload);

struct ValidationRows {
  pb::Manifest manifest;
  Status source_status;  // If it is an error, manifest is that of the copy.
};

// As make_validation_manifest. If a location or some of the files are deleted, or a URL has
// expired, returns the copy that was made for the same job and locations, if there is one.
Result<ValidationRows> locate_validation_rows(const RunOptions& options, const pb::JobSpec& spec);

}  // namespace spotps::submit
