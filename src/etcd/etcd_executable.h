#pragma once

#include <string>

#include "base/child_process.h"
#include "base/errors.h"

namespace spotps::etcd {

// Returns kFailedPrecondition if etcd's release version_text, such as "3.4.23", can lose
// acknowledged writes. member_name is for the message.
Status check_durable_version(const std::string& member_name, const std::string& version_text);

// Returns the path of the etcd in PATH, or an error if its version is not supported.
Result<std::string> find_etcd_executable();

// Returns variables with which find_etcd_executable in a child process accepts path without running
// it again, as long as the file is unchanged. path is a result of find_etcd_executable.
base::Environment make_checked_etcd_environment(const std::string& path);

}  // namespace spotps::etcd
