#pragma once

#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "base/errors.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// By coordinator address.
using MemberReports = std::map<std::string, pb::MemberReport>;

// Orders the logs of one history: each includes the acknowledged writes of those below it.
std::tuple<uint64_t, uint64_t, uint64_t, uint64_t> get_log_position(const pb::LogSummary& log);

// Release 0.3.0 copies an upgraded log into a new seed before it refuses the format, and omits its
// lineage and branches. Gives each such copy those of the freshest log that it can have replaced.
void restore_lineages(MemberReports& reports);

// Returns the coordinator that recovers a cluster that has no quorum: the one with the highest log
// position. If none has a log and may_bootstrap is set, returns the one that creates the cluster.
// An error says why none may start.
Result<std::string> select_seed(const MemberReports& reports, bool may_bootstrap);

// A new cluster has the version of its first member, and a member of an earlier release series
// cannot join it. Returns freshest_address, a result of select_seed, unless another coordinator
// has an earlier series; that one then starts the cluster, with the freshest log.
std::string select_first_member(const MemberReports& reports, const std::string& freshest_address);

// Returns whether fewer than half of coordinator_count coordinators report an intact log.
bool is_minority_recovery(const MemberReports& reports, size_t coordinator_count);

// Any majority of the disks can have an acknowledged write that the others lack. So if the logs in
// reports are a minority, returns kFailedPrecondition, with the command that accepts the loss,
// unless lost_addresses has every coordinator without an intact log. Requires that all reports are
// inspected, and that one has a log.
Status check_log_majority(const MemberReports& reports,
                          const std::vector<std::string>& coordinator_addresses,
                          const std::set<std::string>& lost_addresses, bool uses_credentials);

// Returns a term above those of all earlier seeds, also of those whose logs are missing.
uint64_t compute_seed_term(const MemberReports& reports);

}  // namespace spotps::etcd
