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

// Returns a number that orders release series, such as 3004 for 3.4.23. Returns 0 for a file that
// the parent process has checked, because all coordinators of a local cluster run that file.
Result<uint32_t> read_etcd_series(const std::string& path);

// Returns variables with which find_etcd_executable in a child process accepts path without running
// it again, as long as the file is unchanged. path is a result of find_etcd_executable.
base::Environment make_checked_etcd_environment(const std::string& path);

}  // namespace spotps::etcd
