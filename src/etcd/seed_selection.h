#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

// By coordinator address.
using MemberReports = std::map<std::string, pb::MemberReport>;

// Orders the committed states of one cluster: each includes the writes of those below it.
std::pair<uint64_t, int64_t> get_log_position(const pb::LogSummary& log);

// Returns the coordinator that recovers a cluster that has no quorum: the one with the highest log
// position. If none has a log and may_bootstrap is set, returns the one that creates the cluster.
// An error says why none may start.
Result<std::string> select_seed(const MemberReports& reports, bool may_bootstrap);

// Returns a term above those of all earlier seeds, also of those whose logs are missing.
uint64_t compute_seed_term(const MemberReports& reports);

struct RecoveryPlan {
  // The peers that take part in trial elections, highest log position first.
  std::vector<std::string> partners;
  bool uses_empty_log = false;  // The only partner has no log of the seed's cluster.
  // Acknowledged writes may lie above every stored commit index, and the trials are certain to have
  // a quorum.
  bool needs_whole_log = false;
  bool may_drop_partners = false;
  bool may_lose_writes = false;  // It omits a trial that could find an acknowledged write.
};

// peer_urls are the current ones of all coordinators. failure_count counts the seed's failed plans
// with may_drop_partners. A plan with may_lose_writes must not run unless accepts_data_loss is set.
RecoveryPlan plan_recovery(const MemberReports& reports, const std::string& seed,
                           const std::vector<std::string>& peer_urls, int failure_count,
                           bool accepts_data_loss);

}  // namespace spotps::etcd
