#include "base/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

namespace spotps::base {
namespace {

Result<bool> try_flock(int descriptor, const std::string& path) {
  if (::flock(descriptor, LOCK_EX | LOCK_NB) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  return make_errno_error("lock", path);
}

}  // namespace

Result<DirectoryLock> DirectoryLock::acquire(const std::string& directory, Duration timeout,
                                             LockScope scope) {
  DirectoryLock lock(directory);
  lock.directory_descriptor_ = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (lock.directory_descriptor_ < 0) return make_errno_error("open", directory);
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    ASSIGN_OR_RETURN(const bool is_locked, lock.try_lock(scope));
    if (is_locked) return lock;
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "{} is in use by another spotps process",
                        directory);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

DirectoryLock::~DirectoryLock() {
  if (file_creator_pid_ == ::getpid()) ::unlink(get_file_path().c_str());
  if (file_descriptor_ >= 0) ::close(file_descriptor_);
  if (directory_descriptor_ >= 0) ::close(directory_descriptor_);
}

Result<bool> DirectoryLock::try_lock(LockScope scope) {
  ASSIGN_OR_RETURN(const bool is_locked, try_flock(directory_descriptor_, directory_));
  if (!is_locked || scope == LockScope::kMachine) return is_locked;
  return try_lock_file();
}

Result<bool> DirectoryLock::try_lock_file() {
  const std::string path = get_file_path();
  const bool is_new = ::access(path.c_str(), F_OK) != 0;
  if (file_descriptor_ >= 0) ::close(file_descriptor_);
  // NFS grants an exclusive lock only on a file that is open for writing.
  file_descriptor_ = ::open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666);
  if (file_descriptor_ < 0) return make_errno_error("create", path);
  ASSIGN_OR_RETURN(const bool is_locked, try_flock(file_descriptor_, path));
  // The previous holder may have removed the file since it was opened here.
  struct stat locked_file {};
  struct stat current_file {};
  if (!is_locked || ::fstat(file_descriptor_, &locked_file) != 0 ||
      ::stat(path.c_str(), &current_file) != 0 || locked_file.st_ino != current_file.st_ino) {
    return false;
  }
  if (is_new) file_creator_pid_ = ::getpid();
  return true;
}

}  // namespace spotps::base
