#pragma once

#include <set>
#include <string>

#include "protocol/job_state.h"
#include "server/node_context.h"

namespace spotps::server {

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
