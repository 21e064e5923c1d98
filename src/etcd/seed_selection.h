#pragma once

#include <map>
#include <string>

#include "base/errors.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// By coordinator address.
using MemberReports = std::map<std::string, pb::MemberReport>;

// Returns the coordinator whose member restarts a cluster that has no quorum: the one with the
// freshest log, which holds every acknowledged write. If none has a log and may_bootstrap is set,
// returns the one that creates the cluster. An error says why none may start.
Result<std::string> select_seed(const MemberReports& reports, bool may_bootstrap);

// Returns a term above every term of the earlier seeds' clusters, also of those whose logs are
// missing from reports.
uint64_t compute_seed_term(const MemberReports& reports);

}  // namespace spotps::etcd
