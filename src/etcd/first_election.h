#pragma once

#include "base/errors.h"
#include "etcd/member_options.h"

namespace spotps::etcd {

// Asks the only member of a new cluster to campaign now, instead of after its randomized election
// timeout. etcd has no API for this, so it sends Raft's leadership-transfer message to the member's
// peer port. An election is safe at any time, and after an error the member holds it later anyway.
// Returns kUnavailable while the member is starting.
Status request_first_election(const MemberOptions& options);

}  // namespace spotps::etcd
