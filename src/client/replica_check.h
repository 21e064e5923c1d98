#pragma once

#include <vector>

#include "client/operator_client.h"
#include "protocol/identifiers.h"

namespace spotps::client {

struct ReplicaComparison {
  uint32_t matching_shard_count = 0;
  std::vector<protocol::ShardId> differing_shards;
  // A replica did not answer, or the two were never seen at the same log index.
  std::vector<protocol::ShardId> uncompared_shards;
};

// Compares the digests of each shard's replicas at equal log indexes, for up to about timeout.
// While units commit, some shards may stay uncompared.
Result<ReplicaComparison> compare_replicas(const ClusterAccess& cluster, const pb::JobReply& job,
                                           base::Duration timeout);

}  // namespace spotps::client
