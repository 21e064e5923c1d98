#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <memory>

#include "base/executor.h"
#include "base/file_system.h"
#include "server/server_options.h"
#include "server/storage/disk_meter.h"

namespace spotps::server {

// What the parts of a server share: its options, its disk, and tasks that end when the node stops.
class NodeContext {
 public:
  using BlockingWork = absl::AnyInvocable<Status()>;

  NodeContext(ServerOptions options, base::Executor& executor, base::FileSystem& file_system,
              std::function<void(Status)> on_exit);

  // The context of one job. Its tasks also end with the job, and its errors stop the whole node.
  explicit NodeContext(NodeContext* node_context);

  const ServerOptions& get_options() const { return options_; }
  // Requires that no job is hosted.
  void set_name(std::string name) { options_.name = std::move(name); }
  base::FileSystem& get_file_system() const { return file_system_; }
  DiskMeter& get_disk_meter() { return disk_meter_; }
  base::TimePoint now() const { return executor_.now(); }
  uint64_t generate_random() { return executor_.generate_random(); }
  bool is_stopped() const {
    return *is_stopped_ || (node_context_ != nullptr && node_context_->is_stopped());
  }

  // As in Executor, except that task and completion are skipped once the node has stopped.
  void post(base::Task task);
  void post_after(base::Duration delay, base::Task task);
  // An error from work stops the node.
  void run_in_background(BlockingWork work, base::Task completion);
  // The same for work that writes none of the job's data. After kIoError it is repeated until it
  // succeeds, so it must be idempotent. A missing file still stops the node.
  void run_with_retries(BlockingWork work, base::Task completion);

  // For work that can hang, such as a write to another file system. The job's end does not wait
  // for it, so it shares ownership of all that it uses.
  void run_detached(base::Task work, base::Task completion);

  // A compute task may outlive this context, so it shares ownership of all that it uses.
  const ComputePool& get_compute_pool() const { return options_.compute_pool; }
  // Returns an equivalent of post for compute tasks, which may outlive a job's context.
  TaskRunner get_loop_runner();

  // Stops the node at once, and reports error in a later task.
  void stop_with_error(Status error);

  // Ends a job's tasks, and posts on_idle once its background work has finished. on_idle may
  // destroy this context.
  void end_job(base::Task on_idle);

 private:
  base::Task skip_if_stopped(base::Task task);
  void notify_if_idle();
  void start_attempt(const std::shared_ptr<BlockingWork>& work, base::Task completion,
                     base::Duration retry_delay);

  ServerOptions options_;
  base::Executor& executor_;
  base::FileSystem& file_system_;
  DiskMeter disk_meter_;
  std::function<void(Status)> on_exit_;
  NodeContext* const node_context_ = nullptr;
  // Shared with timers, which can outlive a job's context.
  const std::shared_ptr<bool> is_stopped_ = std::make_shared<bool>(false);
  size_t background_task_count_ = 0;
  base::Task on_idle_;
};

}  // namespace spotps::server
