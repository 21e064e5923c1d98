#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "submit/background_task.h"

namespace spotps::submit {

// Holds a command's position in the cluster's queue, for as long as it exists.
class QueueTicket {
 public:
  explicit QueueTicket(const SubmitterOptions& options);

  // Returns once the command is first in the queue of an idle cluster, or may_resume holds for the
  // unfinished job. may_resume is called once for each such job.
  Status wait_for_turn(absl::FunctionRef<bool(const pb::JobReply&)> may_resume);

 private:
  Status renew_position(const SubmitterOptions& options);

  const SubmitterOptions options_;
  std::atomic<uint32_t> position_ = 0;
  BackgroundTask<Status> task_;
};

}  // namespace spotps::submit
