#pragma once

#include <string>
#include <utility>

#include "base/errors.h"
#include "base/executor.h"

namespace spotps::base {

// An exclusive flock on a directory, which creates no file. After a fork it is held until both
// processes have destroyed their copies or ended.
class DirectoryLock {
 public:
  // Returns kUnavailable if another process holds the lock throughout timeout.
  static Result<DirectoryLock> acquire(const std::string& directory, Duration timeout);

  DirectoryLock(DirectoryLock&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~DirectoryLock();

 private:
  explicit DirectoryLock(int descriptor) : descriptor_(descriptor) {}

  int descriptor_;
};

}  // namespace spotps::base
