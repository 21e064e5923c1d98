#pragma once

#include <functional>
#include <vector>

#include "etcd/etcd_client.h"
#include "etcd/key_value_store.h"

// A recovery copies keys into a new cluster. It does not continue from a directory that
// --force-new-cluster has truncated, whose database can be ahead of its log.

namespace spotps::etcd {

struct ExportedEntries {
  std::vector<KeyValue> entries;
  // False if a compaction has removed the first revision, so that later keys are of later ones.
  bool has_one_revision = true;
};

// Takes the number of bytes that have been read.
using ProgressCallback = std::function<void(uint64_t)>;

// Returns all keys of the member's local state, except for the membership records.
Result<ExportedEntries> export_entries(EtcdClient& client,
                                       const ProgressCallback& on_progress = {});

// Idempotent. Each transaction requires all conditions, so a delayed copy of it has no effect once
// one of them is false.
Status import_entries(EtcdClient& client, const std::vector<KeyValue>& entries,
                      const std::vector<KeyValue>& conditions);

}  // namespace spotps::etcd
