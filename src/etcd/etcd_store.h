#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/executor.h"
#include "etcd/grpc_channel.h"
#include "etcd/key_value_store.h"
#include "etcd/membership.pb.h"

namespace spotps::etcd {

struct EtcdStoreOptions {
  std::vector<std::string> endpoints;  // "host:port", in order of preference.
  GrpcSecurity security;
  // The number of coordinators that supervise a member of the cluster; 0 for an existing etcd. With
  // several, a cluster of one voter is not used: its writes would be on one disk.
  int supervised_member_count = 0;
  // A supervised endpoint is used only if this accepts its records. Called on any thread.
  std::function<Status(const std::string& endpoint, const pb::MembershipRecords&)> check_identity;
  // Called on a background thread after report_damaged_read, and may block.
  std::function<void()> on_damaged_read;
  // Compaction, which is global to the cluster, keeps the revisions that are younger than this.
  base::Duration history_retention{0};
  // Compaction ignores history_retention once this store has written more since the last compacted
  // revision. Beyond its quota, 2 GiB by default, etcd refuses the writes of all its clients.
  uint64_t max_history_bytes = uint64_t{512} << 20;
  std::stop_token stop_token;  // A stop request fails all requests at once.
};

// Fails if an endpoint answers with a version that can lose acknowledged writes. The store checks
// each connection to an existing etcd too, and never uses such a member.
Status check_endpoint_versions(const EtcdStoreOptions& options);

// Calls block in executor's background threads; shut executor down before destroying the store.
std::unique_ptr<KeyValueStore> make_etcd_store(EtcdStoreOptions options, base::Executor& executor);

}  // namespace spotps::etcd
