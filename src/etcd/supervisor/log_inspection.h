#pragma once

#include <optional>
#include <string_view>

#include "etcd/member_options.h"
#include "etcd/supervisor/member_host.h"

namespace spotps::etcd {

// etcd's error if it is to run the directory of a learner as a cluster of one.
constexpr std::string_view kLearnerLogError = "removed all voters";

// Returns the latest of this coordinator's member directories, verified, and removes the others.
// The result has no directory if a later one is corrupt. Requires that all members are stopped,
// because the copies that it runs contact their peers while starting.
Result<StoredLog> inspect_stored_logs(const MemberOptions& options, MemberHost& host);

// For a member that is about to join the running cluster with bootstrap_nonce. Returns the summary
// of this coordinator's newest log, if that is intact and known to be of another bootstrap.
Result<std::optional<pb::LogSummary>> inspect_log_of_other_bootstrap(const MemberOptions& options,
                                                                     MemberHost& host,
                                                                     uint64_t bootstrap_nonce);

// For MemberHost::read_log. Fills log from client, which is connected to a copy of the member.
Status read_served_log(EtcdClient& client, StoredLog& log);

}  // namespace spotps::etcd
