#pragma once

#include <string>
#include <vector>

#include "models/store/model.pb.h"
#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"
#include "submit/run_job.h"

namespace spotps::submit {

// What a `train` or `submit` command asks for.
struct JobCommand {
  const JobOptions& job;
  const RunOptions& run;
  std::string scratch_directory;  // See plan_job.
  // The job's state is in --output, which is thus the job's own wherever it has been moved.
  bool is_job_in_output = false;
  bool is_job_running = false;  // Its workers may be reading the stored paths.
};

// Removes the working directory's influence from a path, and the query from a URL. Stored
// fingerprints depend on the result, which may have a password.
std::string normalize_location(const std::string& location);

// Returns the query of an HTTP URL without the parameters that sign it: what selects its contents.
std::string get_selecting_query(const std::string& location);

// Returns a text that is equal for two locations if and only if they name the same file.
std::string identify_location(const std::string& location);

// Returns whether error is a store's refusal of the signature in location.
bool is_expired_url(const std::string& location, const Status& error);

// Lists one location of --data, which has no files if it has been deleted.
Result<std::vector<pb::InputFile>> list_remaining_files(const std::string& location);

// Returns a filter that omits the files that commands write in --output.
data::ListingFilter make_output_filter(const RunOptions& run);

// Returns the value of JobSpec.command_fingerprint.
uint64_t compute_command_fingerprint(const JobOptions& job, const RunOptions& run);

// Validates the options and lists the input, into job.input.listings unless that is null.
Result<CommandIdentity> identify_command(const JobOptions& job, const RunOptions& run,
                                         const std::string& worker_command);

// Returns run.command_identity with the hashes that a model records. Reads the files whose hashes
// the job lacks, such as a built-in model's --validation URLs, or an earlier release's input.
CommandIdentity add_content_hashes(const RunOptions& run, const pb::Workload& workload);

void store_command_identity(const CommandIdentity& identity, pb::ModelMetadata& metadata);

// Returns kFailedPrecondition unless a command with run.command_identity has published the model.
// Downloads URLs that have no version, or whose queries are not the recorded ones.
Status check_command_identity(const RunOptions& run, const pb::ModelMetadata& metadata,
                              const std::string& model_location);

}  // namespace spotps::submit
