#pragma once

#include <map>
#include <string>
#include <tuple>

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

// Returns whether the provisional branch of `log` lacks batches of a job that `returning` has, and
// can still be withdrawn.
bool outranks_branch(const pb::LogSummary& returning, const pb::LogSummary& log);

// Returns a coordinator whose log outranks the provisional branch of `log`, or "".
std::string find_outranking_log(const MemberReports& reports, const pb::LogSummary& log);

// Returns the coordinator that recovers a cluster that has no quorum: the one with the highest log
// position. If none has a log and may_bootstrap is set, returns the one that creates the cluster.
// An error says why none may start.
Result<std::string> select_seed(const MemberReports& reports, bool may_bootstrap);

// A new cluster has the version of its first member, and a member of an earlier release series
// cannot join it. Returns freshest_address, a result of select_seed, unless another coordinator
// has an earlier series; that one then starts the cluster, with the freshest log.
std::string select_first_member(const MemberReports& reports, const std::string& freshest_address);

// Returns whether too few of coordinator_count disks take part to know every earlier seed term.
bool is_minority_recovery(const MemberReports& reports, size_t coordinator_count);

// Returns a term above those of all earlier seeds, also of those whose logs are missing.
uint64_t compute_seed_term(const MemberReports& reports);

}  // namespace spotps::etcd
