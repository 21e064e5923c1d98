#pragma once

#include "models/workload.pb.h"
#include "submit/job_command.h"

// Compares the input that a command names with the input of a stored job.
namespace spotps::submit {

// Records the listed files of --data that workload's manifest omits.
void add_rowless_files(const data::InputOptions& input, pb::Workload& workload);

// Returns the value of Workload.file_list_hash.
uint64_t hash_file_lists(const pb::Workload& workload);

// Gives each of files the URL among locations that differs from its own in the query, and answers
// with its size, version and contents. That is a signature of an unknown scheme.
Status adopt_equivalent_urls(const std::vector<std::string>& locations,
                             const std::vector<pb::InputFile*>& files,
                             const std::stop_token& stop_token);

struct MovedFile {
  pb::InputFile* file;
  pb::InputFile previous_value;
};

// Gives each of files that input does not name the path of a local file of input that has the same
// name, partition directories and bytes. Changes nothing unless each such file has one, and input
// has no other new local file with rows in manifest's format.
std::vector<MovedFile> adopt_moved_files(const data::InputOptions& input,
                                         const pb::Manifest& manifest,
                                         const std::vector<pb::InputFile*>& files);

// Returns false only if file is known to have no rows.
bool may_have_rows(const pb::InputFile& file, const pb::Manifest& manifest);

// Returns the files that command's --data names now. A location that is deleted, or that is an
// expired URL of the job itself, has none.
Result<std::vector<pb::InputFile>> list_command_files(const JobCommand& command,
                                                      const pb::JobSpec& spec,
                                                      const pb::Workload& workload);

// Returns whether the command names each HTTP URL of workload, with any signature.
bool names_stored_urls(const JobCommand& command, const pb::Workload& workload);

// Returns whether both have the same versions of the same files.
bool has_same_files(const pb::Manifest& left, const pb::Manifest& right, bool compares_order);

// Returns whether manifest's files are in the order of the first of input's locations that lists
// each. One location's files are in name order, or as the manifest's release listed them.
bool follows_location_order(const data::InputOptions& input, const pb::Manifest& manifest);

// For a command that is not the job's own: returns kOtherJobUnfinished if the job's workers read
// their own input, because nothing then shows that the command has the same.
Status check_input_is_comparable(const pb::JobSpec& spec, const pb::Workload& workload);

// Returns kOtherJobUnfinished if the job's own command lists a new file and lacks one of the
// manifest's: it then asks for a new job.
Status check_input_is_not_replaced(const JobCommand& command, const pb::JobSpec& spec,
                                   const pb::Workload& workload);

// Returns kFailedPrecondition if an input file has changed. A deleted file or an
// expired URL is no error, as the workers may have finished it; unless is_sealed, it is logged.
// If was_verified, this command's input is known to be the job's, and a refused HTTP URL is no
// error either.
Status check_input_is_unchanged(const RunOptions& options, const pb::Workload& workload,
                                bool is_sealed, bool was_verified = false);

// As check_input_is_unchanged, with advice for a job whose training has just ended.
Status check_input_before_publishing(const RunOptions& options, const pb::JobSpec& spec,
                                     const pb::Workload& workload);

// Explains an error that leaves it unknown whether the input is still that of spec.
Status make_unverified_input_error(const pb::JobSpec& spec, const Status& error);

}  // namespace spotps::submit
