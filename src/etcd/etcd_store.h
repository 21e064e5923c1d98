#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/executor.h"
#include "etcd/grpc_channel.h"
#include "etcd/key_value_store.h"

namespace spotps::etcd {

struct EtcdStoreOptions {
  std::vector<std::string> endpoints;  // "host:port", in order of preference.
  GrpcSecurity security;
  // A cluster with fewer voting members is not used: its writes would be on too few disks.
  int min_voter_count = 1;
  // Replaces min_voter_count for the first seconds, so that a job starts with full redundancy.
  int initial_voter_count = 1;
  // Compaction, which is global to the cluster, keeps the revisions that are younger than this.
  base::Duration history_retention{0};
};

// Calls block in executor's background threads; shut executor down before destroying the store.
std::unique_ptr<KeyValueStore> make_etcd_store(EtcdStoreOptions options, base::Executor& executor);

}  // namespace spotps::etcd
