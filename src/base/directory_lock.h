#pragma once

#include <sys/types.h>

#include <string>
#include <utility>

#include "base/errors.h"
#include "base/executor.h"

namespace spotps::base {

enum class LockScope {
  kMachine,     // Locks the directory itself, which NFS does not show to its other clients.
  kFileSystem,  // Also locks the file .lock in it, which exists for that time.
};

// An exclusive flock for a directory. A forked child shares the lock of scope kMachine, which is
// held until both processes have destroyed their copies or ended.
class DirectoryLock {
 public:
  // Returns kUnavailable if another process holds the lock throughout timeout.
  static Result<DirectoryLock> acquire(const std::string& directory, Duration timeout,
                                       LockScope scope = LockScope::kFileSystem);

  DirectoryLock(DirectoryLock&& other) noexcept
      : directory_(std::move(other.directory_)),
        directory_descriptor_(std::exchange(other.directory_descriptor_, -1)),
        file_descriptor_(std::exchange(other.file_descriptor_, -1)),
        file_creator_pid_(std::exchange(other.file_creator_pid_, 0)) {}
  ~DirectoryLock();

 private:
  explicit DirectoryLock(std::string directory) : directory_(std::move(directory)) {}

  std::string get_file_path() const { return directory_ + "/.lock"; }

  // Each returns false if another process has the lock.
  Result<bool> try_lock(LockScope scope);
  Result<bool> try_lock_file();

  std::string directory_;
  int directory_descriptor_ = -1;
  int file_descriptor_ = -1;
  pid_t file_creator_pid_ = 0;  // 0 if the file already existed.
};

}  // namespace spotps::base
