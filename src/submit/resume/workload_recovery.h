#pragma once

#include "models/workload.pb.h"
#include "submit/planning/job_command.h"

namespace spotps::submit {

// Returns whether the job's file list is stored in an --output other than that of run.
bool has_file_list_in_other_output(const SubmitterOptions& run, const pb::JobSpec& spec);

// Returns the workload of stored_spec. If its file list is lost, or unreadable in another --output,
// it makes that again from command, and fails unless it has the job's files.
//
// If is_sealed, and the input is lost with the file list, the result's manifests have no files.
Result<pb::Workload> recover_workload(const JobCommand& command, const pb::JobSpec& stored_spec,
                                      bool is_sealed);

// Converts the sources of manifest's lost conversions again, into scratch_directory. A file whose
// source is gone or changed stays lost, as the workers may have finished it; if is_sealed, so does
// any file that cannot be converted. If converts_all, every conversion counts as lost.
Status recover_conversions(const std::string& scratch_directory, bool is_sealed,
                           pb::Manifest& manifest, bool converts_all = false);

}  // namespace spotps::submit
