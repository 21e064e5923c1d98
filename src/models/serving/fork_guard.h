#pragma once

namespace spotps::models {

// A fork waits until no thread has a ForkGuard, so its child inherits no lock that is only held
// under one, such as those of oneDNN. A thread must neither nest guards nor fork under one.
class ForkGuard {
 public:
  ForkGuard();
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;
  ~ForkGuard();
};

}  // namespace spotps::models
