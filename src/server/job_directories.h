#pragma once

#include <optional>
#include <set>
#include <string>

#include "protocol/job_state.h"
#include "server/node_context.h"

namespace spotps::server {

// A file with the IDs that the log listed as ended at the last deletion of a job's directory.
constexpr const char* kEndedJobsName = "ended-jobs";

// Returns nullopt unless directory_name is that of a job's directory.
std::optional<uint64_t> parse_job_id(const std::string& directory_name);

// Returns kAborted if this server has deleted the files of job_id because a log had ended that job.
Status check_job_not_ended(base::FileSystem& file_system, const std::string& data_directory,
                           uint64_t job_id);

// The directories in which a server keeps each job's files.
class JobDirectories {
 public:
  explicit JobDirectories(NodeContext& context) : context_(context) {}

  std::string get_path(uint64_t job_id) const;

  // Deletes, in the background, the directory of every job that state lists as ended. A job that it
  // does not know keeps its files. Cheap unless the job or its phase has changed since the last
  // call.
  void remove_ended_jobs(const protocol::JobState& state);

 private:
  Status remove_directories(const std::set<uint64_t>& job_ids) const;

  NodeContext& context_;
  std::pair<uint64_t, pb::JobPhase> checked_job_;
  bool is_removing_ = false;
};

}  // namespace spotps::server
