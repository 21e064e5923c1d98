#pragma once

#include "models/workload.pb.h"
#include "submit/planning/job_command.h"

// A job records each input file's size, version and, where those prove nothing, a hash.
namespace spotps::submit {

// Completes the record of a planned job. listed_files come from list_input.
Status record_input_files(const SubmitterOptions& run, std::vector<pb::InputFile> listed_files,
                          pb::Workload& workload);

// Returns the files that --data named at the planning. Those of the manifest come first.
std::vector<const pb::InputFile*> list_recorded_files(const pb::Workload& workload);

// As list_recorded_files, or a custom job's files of --validation.
std::vector<pb::InputFile*> list_mutable_files(pb::Workload& workload, bool is_validation);

// Returns one of listed_files that workload has not recorded and that may have rows, or null.
const pb::InputFile* find_new_file(const std::vector<pb::InputFile>& listed_files,
                                   const pb::Workload& workload);

// Returns a recorded file with rows that is not among listed_files, or null.
const pb::InputFile* find_unlisted_file(const std::vector<pb::InputFile>& listed_files,
                                        const pb::Workload& workload);

// Returns kFailedPrecondition if a recorded file has changed. Otherwise returns the number of files
// with rows that are deleted or whose URLs have expired; the workers may have finished those. If
// was_verified, this command has seen the job's input, and any refused HTTP URL counts among them.
Result<uint64_t> check_recorded_files(const SubmitterOptions& run, const pb::Workload& workload,
                                      bool was_verified = false);

// Returns whether a sealed job is exported whatever its files contain now: --job-id asks for the
// model of the recorded input, and the workers could read no other contents.
bool accepts_changed_input(const SubmitterOptions& run, const pb::Workload& workload);

// As check_recorded_files, with advice for a job whose training has just ended.
Status check_input_before_publishing(const SubmitterOptions& run, const pb::JobSpec& spec,
                                     const pb::Workload& workload);

// Explains an error that leaves it unknown whether the input is still that of spec.
Status make_unverified_input_error(const pb::JobSpec& spec, const Status& error);

}  // namespace spotps::submit
