#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>

#include "base/executor.h"
#include "base/file_system.h"
#include "server/server_options.h"

namespace spotps::server {

// What the parts of a server share: its options, its disk, and tasks that end when the node stops.
class NodeContext {
 public:
  using BlockingWork = absl::AnyInvocable<Status()>;

  NodeContext(ServerOptions options, base::Executor& executor, base::FileSystem& file_system,
              std::function<void(Status)> on_exit);

  const ServerOptions& get_options() const { return options_; }
  base::FileSystem& get_file_system() const { return file_system_; }
  base::TimePoint now() const { return executor_.now(); }
  uint64_t generate_random() { return executor_.generate_random(); }
  bool is_stopped() const { return is_stopped_; }

  // As in Executor, except that task and completion are skipped once the node has stopped.
  void post(base::Task task);
  void post_after(base::Duration delay, base::Task task);
  // An error from work stops the node.
  void run_in_background(BlockingWork work, base::Task completion);

  // Runs independent tasks that process total_bytes of slices, on as many threads as that pays for.
  void run_in_parallel(size_t task_count, uint64_t total_bytes,
                       absl::FunctionRef<void(size_t)> run_task);

  // Stops the node at once, and reports error after exit_delay.
  void stop_with_error(Status error, base::Duration exit_delay = {});

  // Stops the node, waits for the background work, runs cleanup and reports its result.
  void stop_with_cleanup(BlockingWork cleanup);

 private:
  base::Task skip_if_stopped(base::Task task);
  void start_cleanup_if_idle();

  const ServerOptions options_;
  base::Executor& executor_;
  base::FileSystem& file_system_;
  std::function<void(Status)> on_exit_;
  bool is_stopped_ = false;
  size_t background_task_count_ = 0;
  BlockingWork cleanup_;
};

}  // namespace spotps::server
