#pragma once

#include <functional>
#include <memory>

#include "base/errors.h"
#include "net/event_loop.h"

namespace spotps::client {

// Calls a handler on an event loop once the process has received SIGTERM. A handler that the
// program had installed is still called, and is restored when the last watcher is destroyed,
// unless the program has since installed another.
// After a SIGTERM nothing is restored, so that a second one cannot kill a process that is exiting.
class SigtermWatcher {
 public:
  static Result<std::unique_ptr<SigtermWatcher>> create(net::EventLoop& loop,
                                                        std::function<void()> handler);

  // Destroy it on the loop, or after the loop has stopped and before it is destroyed.
  virtual ~SigtermWatcher() = default;
};

}  // namespace spotps::client
