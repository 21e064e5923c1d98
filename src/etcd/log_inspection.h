#pragma once

#include <stop_token>
#include <string>

#include "etcd/membership.pb.h"
#include "etcd/temporary_member.h"

namespace spotps::etcd {

struct StoredLog {
  std::string directory;  // Empty if there is no intact log.
  pb::LogSummary summary;
  std::vector<KeyValue> entries;  // Verified. Without the membership records.
  bool is_corrupt = false;
  bool needs_later_etcd = false;  // This etcd is too old to read one of the directories.
};

// Returns the latest of this coordinator's intact member directories, and removes the others.
// Requires that all members are stopped, because the copies that it runs contact their peers while
// starting.
Result<StoredLog> inspect_stored_logs(const MemberOptions& options,
                                      const std::stop_token& stop_token);

}  // namespace spotps::etcd
