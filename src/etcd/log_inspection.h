#pragma once

#include <stop_token>
#include <string>

#include "etcd/member_options.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

struct StoredLog {
  std::string directory;  // Empty if there is no intact log.
  pb::LogSummary summary;
  bool is_corrupt = false;
};

// Returns the freshest of this coordinator's member directories, and deletes the others. Requires
// that all members are stopped, because the copies that it runs contact their peers while starting.
Result<StoredLog> inspect_stored_logs(const MemberOptions& options,
                                      const std::stop_token& stop_token);

}  // namespace spotps::etcd
