#pragma once

#include <optional>
#include <set>
#include <string>

#include "protocol/job_state.h"
#include "server/node_context.h"

namespace spotps::server {

// Returns nullopt unless directory_name is that of a job's directory.
std::optional<uint64_t> parse_job_id(const std::string& directory_name);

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
