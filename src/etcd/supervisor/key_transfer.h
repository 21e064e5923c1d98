#pragma once

#include <vector>

#include "etcd/etcd_client.h"
#include "etcd/key_value_store.h"

// A recovery copies keys into a new cluster. It does not continue from a directory that
// --force-new-cluster has truncated, whose database can be ahead of its log.

namespace spotps::etcd {

// Returns all keys except for the membership records, at one revision of the member's local state.
Result<std::vector<KeyValue>> export_entries(EtcdClient& client);

// Idempotent. Each transaction requires all conditions, so a delayed copy of it has no effect once
// one of them is false.
Status import_entries(EtcdClient& client, const std::vector<KeyValue>& entries,
                      const std::vector<KeyValue>& conditions);

}  // namespace spotps::etcd
