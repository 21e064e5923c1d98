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

// Release 0.3.0 copies an upgraded log into a new cluster before it refuses the format, and omits
// its lineage and branches. Gives each such copy those of the latest log that it can have replaced.
void restore_lineages(MemberReports& reports);

// Returns the coordinator that recovers a cluster that has no quorum: the one with the highest log
// position. If none has a log and may_create_cluster is set, returns the one that creates the
// cluster. An error says why none may start.
Result<std::string> select_latest_log(const MemberReports& reports, bool may_create_cluster);

// A new cluster has the version of its first member, and a member of an earlier release series
// cannot join it. Returns latest_log_address, a result of select_latest_log, unless another
// coordinator has an earlier series; that one then starts the cluster, with the latest log. It is
// never one with the log of another cluster.
std::string select_first_member(const MemberReports& reports,
                                const std::string& latest_log_address);

// Returns whether fewer than half of coordinator_count coordinators report an intact log.
bool is_minority_recovery(const MemberReports& reports, size_t coordinator_count);

// Any majority of the disks can have an acknowledged write that the others lack. So if the logs in
// reports are a minority, returns kFailedPrecondition, with the command that accepts the loss,
// unless lost_addresses has every coordinator without an intact log. Requires that all reports are
// inspected, and that one has a log.
Status check_log_majority(const MemberReports& reports,
                          const std::vector<std::string>& coordinator_addresses,
                          const std::set<std::string>& lost_addresses, bool uses_credentials);

// Returns kFailedPrecondition, with the command that continues from log, if log has writes that may
// have been acknowledged, that the history of records lacks, and whose loss no operator has
// accepted. holder is the address of the coordinator that has log.
Status check_missing_commits(const pb::MembershipRecords& records, const std::string& holder,
                             const pb::LogSummary& log,
                             const std::vector<std::string>& coordinator_addresses,
                             bool uses_credentials);

// Returns a term above those of all earlier bootstraps, also of those whose logs are missing.
uint64_t compute_bootstrap_term(const MemberReports& reports);

}  // namespace spotps::etcd
