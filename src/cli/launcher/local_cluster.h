#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>
#include <stop_token>
#include <thread>

#include "base/directory_lock.h"
#include "cli/launcher/node_supervisor.h"

namespace spotps::cli {

// The processes of a local cluster. They descend from one supervisor process, which kills them all
// when this object is destroyed or this process ends, even by SIGKILL.
class LocalCluster {
 public:
  // Starts the nodes, except a user's workers. Requires a single-threaded process. The supervisor
  // releases its copy of caller_lock, and keeps every other lock until the last node is dead.
  static Result<std::unique_ptr<LocalCluster>> start(
      const LaunchOptions& options, std::optional<base::DirectoryLock>& caller_lock);
  ~LocalCluster();

  // Starts the user's workers, has cluster.json written, and catches SIGINT and SIGTERM.
  void begin_job();

  JobProgress& get_progress() { return *progress_; }

  // After begin_job, a stop is requested on SIGINT or SIGTERM, and when the cluster has failed.
  std::stop_token get_stop_token() const { return stop_source_.get_token(); }

  // Returns when every process has ended, with the reason for the stop request, if there was one.
  Status stop();

 private:
  LocalCluster() = default;

  void monitor_supervisor(int signal_descriptor);

  JobProgress* progress_ = nullptr;
  pid_t supervisor_pid_ = 0;
  int control_socket_ = -1;
  std::stop_source stop_source_;
  std::string stop_reason_;
  std::thread monitor_thread_;
};

}  // namespace spotps::cli
