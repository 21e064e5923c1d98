#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/errors.h"

namespace spotps::base {

using Environment = std::map<std::string, std::string>;

Environment read_environment();

// Returns the path of the first executable file with this name in the directories of PATH.
Result<std::string> find_executable(const std::string& name);

// Runs arguments[0], which is a path, in a new process group, with stdout and stderr appended to
// log_path. The child gets SIGKILL when the calling thread ends. The caller reaps it.
Result<pid_t> spawn_process(const std::vector<std::string>& arguments,
                            const Environment& environment, const std::string& log_path);

// Runs a program as spawn_process does, waits for it, and returns its stdout and stderr.
Result<std::string> capture_output(const std::vector<std::string>& arguments,
                                   const Environment& environment);

// Returns "exited with status N" or "was killed by signal N (description)".
std::string describe_wait_status(int wait_status);

// Returns whether a signal from outside ended the process, as in a revocation.
bool is_killed_externally(int wait_status);

// Returns the last lines of a log, indented, for an error message.
std::string read_log_tail(const std::string& log_path);

}  // namespace spotps::base
