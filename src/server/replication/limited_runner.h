#pragma once

#include "server/server_options.h"

namespace spotps::server {

// Returns a runner that has at most max_task_count tasks queued or running on runner. Its other
// tasks wait in order outside runner, so they do not delay the tasks that others give to it.
TaskRunner make_limited_runner(TaskRunner runner, size_t max_task_count);

}  // namespace spotps::server
