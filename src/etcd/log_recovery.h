#pragma once

#include <stop_token>
#include <vector>

#include "etcd/etcd_client.h"
#include "etcd/key_value_store.h"
#include "etcd/log_inspection.h"
#include "etcd/membership_service.h"
#include "etcd/seed_selection.h"

namespace spotps::etcd {

// The last acknowledged writes lie above every stored commit index, where only an elected leader
// can reach them. In a trial election, two coordinators run copies of their stopped members, so
// Raft elects the fresher log and commits all of it. See journal/etcd-public-interfaces.md.

struct RecoveryContext {
  const MemberOptions& options;
  const std::string& credentials_directory;
  const StoredLog& log;
  std::stop_token stop_token;
};

// On the seed: holds the trials of plan, and returns the keys of the freshest log, except for the
// membership records. Returns kUnavailable if a peer's state differs from reports, and
// kFailedPrecondition if a trial elects no leader.
Result<std::vector<KeyValue>> export_freshest_log(const RecoveryContext& context,
                                                  MemberReports reports, const RecoveryPlan& plan);

// Idempotent.
Status import_entries(EtcdClient& client, const std::vector<KeyValue>& entries);

// On another coordinator: takes part in the trial that service has accepted, until it is ended.
Status serve_trial(const RecoveryContext& context, MembershipService& service);

}  // namespace spotps::etcd
