#pragma once

#include <string>
#include <vector>

#include "models/store/model.pb.h"
#include "models/workload.pb.h"
#include "submit/planning/job_command.h"

// A published model records fingerprints of its command's options and of its job's input, so that a
// repetition of the command can be recognized.
namespace spotps::submit {

// Validates the options. Reads no input.
Result<CommandIdentity> identify_command(const JobOptions& job, const SubmitterOptions& run,
                                         const std::string& worker_command);

// Sets spec's input_fingerprints. listed_files come from list_input, and have no rows that workload
// lacks. Reads the files and URLs of which workload has no hash.
void record_input_fingerprints(const SubmitterOptions& run,
                               const std::vector<pb::InputFile>& listed_files,
                               const pb::Workload& workload, pb::JobSpec& spec);

// Adds the fingerprints of what an admitted resume has listed, in place of an earlier resume's, so
// that its repetition has the same exit status. listed_files may have rows that workload lacks.
void record_resume_fingerprints(const SubmitterOptions& run,
                                const std::vector<pb::InputFile>& listed_files,
                                const pb::Workload& workload, pb::JobSpec& spec);

// Both also serve a snapshot, which has no other part of the identity.
void store_worker_command(const CommandIdentity& identity, pb::ModelMetadata& metadata);
bool has_worker_command(const CommandIdentity& identity, const pb::ModelMetadata& metadata);

void store_model_identity(const CommandIdentity& identity, const pb::JobSpec& spec,
                          pb::ModelMetadata& metadata);

// Returns kFailedPrecondition unless a command with run's options has published the model, from the
// input that run names now, or from the job of run.job_id. Downloads URLs that have no version, or
// whose queries are not the recorded ones.
Status check_model_identity(const SubmitterOptions& run, const pb::ModelMetadata& metadata,
                            const std::string& model_location);

}  // namespace spotps::submit
