#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/child_process.h"
#include "etcd/etcd_api.pb.h"
#include "etcd/member_options.h"

namespace spotps::etcd {

base::Environment make_etcd_environment();

std::string make_peer_url(const MemberOptions& options, const std::string& coordinator_address);

// An etcd child process. It is killed on destruction, and when the thread that started it ends.
class MemberProcess {
 public:
  using StartResult = Result<std::unique_ptr<MemberProcess>>;

  // Starts the only member of a new cluster.
  static StartResult start_new_cluster(const MemberOptions& options, const std::string& directory);

  // Starts the member stored in directory, after removing every other member from its cluster.
  static StartResult start_as_only_member(const MemberOptions& options,
                                          const std::string& directory);

  // Starts the member that was just added.
  static StartResult start_added_member(const MemberOptions& options, const std::string& directory,
                                        const etcd_pb::MemberAddResponse& addition);

  ~MemberProcess();

  // Returns kAborted, with the end of etcd's log, once the process has exited.
  Status check_running();

 private:
  MemberProcess(pid_t pid, std::string log_path) : pid_(pid), log_path_(std::move(log_path)) {}

  static StartResult start(const MemberOptions& options, const std::string& directory,
                           const std::vector<std::string>& cluster_arguments);

  pid_t pid_;
  std::string log_path_;
  Status exit_status_;
};

}  // namespace spotps::etcd
