#pragma once

#include <stop_token>
#include <string>

#include "etcd/membership.pb.h"
#include "etcd/temporary_member.h"

namespace spotps::etcd {

struct StoredLog {
  std::string directory;  // Empty if there is no intact log.
  pb::LogSummary summary;
  std::unique_ptr<TemporaryMember> copy;  // Serves the state of summary. Can be null.
  bool is_corrupt = false;
};

// Returns the freshest of this coordinator's member directories, and deletes the others. Requires
// that all members are stopped, because the copies that it runs contact their peers while starting.
Result<StoredLog> inspect_stored_logs(const MemberOptions& options,
                                      const std::stop_token& stop_token);

// Returns the keys of log, except for the membership records, and stops its copy.
Result<std::vector<KeyValue>> export_stored_log(const MemberOptions& options, StoredLog& log,
                                                const std::stop_token& stop_token);

}  // namespace spotps::etcd
