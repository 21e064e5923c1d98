#pragma once

#include <sys/types.h>

#include <string>

#include "base/errors.h"

namespace spotps::base {

// A directory that only its owner can enter. It is removed with this object, or when the process
// ends in any way: a child process waits for the end of a pipe, and then removes it.
class TemporaryDirectory {
 public:
  // The directory's path is path_prefix and six random characters. Most callers turn out not to
  // need the directory, so a failure shows only in get_scratch_path and explain_error.
  explicit TemporaryDirectory(const std::string& path_prefix = get_default_prefix());
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  // Returns a path in the directory that does not exist at first, or "" without a directory.
  std::string get_scratch_path() const { return path_.empty() ? "" : path_ + "/scratch"; }

  // Returns status. Without a directory, an error also says why there is none.
  Status explain_error(const Status& status) const;

 private:
  static std::string get_default_prefix();  // In $TMPDIR.
  Status create_directory(const std::string& path_prefix);
  void start_remover();

  const pid_t creator_pid_;
  std::string path_;
  Status creation_status_;
  pid_t remover_pid_ = 0;
  int pipe_descriptor_ = -1;
};

}  // namespace spotps::base
