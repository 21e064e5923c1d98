#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/child_process.h"
#include "etcd/member_addresses.h"
#include "etcd/member_options.h"

namespace spotps::etcd {

base::Environment make_etcd_environment();

std::string strip_scheme(const std::string& url);

std::string make_initial_cluster_flag(const MemberOptions& options,
                                      const std::vector<std::string>& peer_urls);

// A member with an empty directory then joins the members of --initial-cluster, or exits.
constexpr const char* kExistingClusterFlag = "--initial-cluster-state=existing";

// As create_member_directory, with access for the owner only.
Result<std::string> create_private_member_directory(const MemberOptions& options);

struct ProcessOptions {
  std::string directory;
  std::vector<std::string> cluster_flags;
  std::string client_url;
  std::string client_listen_url;
  std::string peer_url;
  std::string peer_listen_url;
  std::chrono::milliseconds election_timeout;
  std::string log_path;
  std::string pid_path;  // Empty for no PID file.
};

// Returns the options of the member that serves on the coordinator's ports.
ProcessOptions make_process_options(const MemberOptions& options, std::string directory,
                                    std::vector<std::string> cluster_flags);

// An etcd child process. It is killed on destruction, and when the thread that started it ends.
class MemberProcess {
 public:
  static Result<std::unique_ptr<MemberProcess>> start(const MemberOptions& options,
                                                      const ProcessOptions& process_options);
  ~MemberProcess();

  // Returns kAborted, with the end of etcd's log, once the process has exited.
  Status check_running();

  // Returns whether the process has exited, other than by a signal from outside.
  bool has_failed() { return !check_running().ok() && !base::is_killed_externally(wait_status_); }

 private:
  MemberProcess(pid_t pid, std::string log_path) : pid_(pid), log_path_(std::move(log_path)) {}

  pid_t pid_;
  std::string log_path_;
  int wait_status_ = 0;
  Status exit_status_;
};

// Returns "" unless directory exists and lacks the space for another segment of etcd's log.
std::string describe_full_disk(const std::string& directory);

}  // namespace spotps::etcd
