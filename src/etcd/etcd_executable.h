#pragma once

#include <string>

#include "base/child_process.h"
#include "base/errors.h"

namespace spotps::etcd {

// Returns the path of the etcd in PATH, or an error if its version is not supported.
Result<std::string> find_etcd_executable();

// Returns variables with which find_etcd_executable in a child process accepts path without running
// it again, as long as the file is unchanged. path is a result of find_etcd_executable.
base::Environment make_checked_etcd_environment(const std::string& path);

}  // namespace spotps::etcd
