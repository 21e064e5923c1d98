#pragma once

#include "etcd/member_options.h"
#include "etcd/supervisor/member_host.h"

namespace spotps::etcd {

// Returns the latest of this coordinator's intact member directories, verified, and removes the
// others. Requires that all members are stopped, because the copies that it runs contact their
// peers while starting.
Result<StoredLog> inspect_stored_logs(const MemberOptions& options, MemberHost& host);

// For MemberHost::read_log. Fills log from client, which is connected to a copy of the member.
Status read_served_log(EtcdClient& client, StoredLog& log);

}  // namespace spotps::etcd
