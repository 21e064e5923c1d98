#pragma once

#include <string>
#include <vector>

#include "object_store/byte_source.h"
#include "submit/planning/plan_job.h"
#include "submit/submitter_options.h"

namespace spotps::submit {

// What a `train` or `submit` command asks for.
struct JobCommand {
  const JobOptions& job;
  const SubmitterOptions& run;
  std::string scratch_directory;  // See plan_job.
  // The job's state is in --output, which is thus the job's own wherever it has been moved.
  bool is_job_in_output = false;
};

inline bool is_http_url(const std::string& location) {
  return location.starts_with("http") && object_store::is_url(location);
}

// Returns a URL unchanged, and a path in absolute form without symbolic links.
std::string resolve_links(const std::string& location);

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
data::ListingFilter make_output_filter(const SubmitterOptions& run);

// Returns the files of all locations, without those of --output, and uses and fills
// input.listings. A deleted location or an expired URL has none if accepts_missing_location, and
// otherwise is an error.
Result<std::vector<pb::InputFile>> list_input(const data::InputOptions& input,
                                              const SubmitterOptions& run,
                                              bool accepts_missing_location = true);

// Returns whether two paths or URLs name the same directory. Performs no I/O.
bool is_same_directory(const std::string& location, const std::string& other_location);

// Returns the value of Submission.output_hash.
uint64_t hash_output_location(const SubmitterOptions& run);

// Returns the value of JobSpec.command_fingerprint. Before release 0.5.0 it included the output
// even if the job was stored there.
uint64_t compute_command_fingerprint(const JobOptions& job, const SubmitterOptions& run,
                                     bool includes_output = true);

}  // namespace spotps::submit
