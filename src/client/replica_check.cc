#include "client/replica_check.h"

#include <future>
#include <thread>

#include "rpc/timing.h"

namespace spotps::client {
namespace {

// One replica's digests by log index.
using DigestHistory = std::map<protocol::LogIndex, uint64_t>;
using DigestHistories = std::map<std::pair<protocol::ShardId, protocol::ServerId>, DigestHistory>;

Result<ServerReply> query_server(const ClusterAccess& cluster, const std::string& address,
                                 const pb::Message& request, base::Duration timeout) {
  ASSIGN_OR_RETURN(const auto client, OperatorClient::create(cluster));
  return client->call_server(address, request, pb::Message::kReplicaQueryReply, timeout);
}

// Queries all servers at once, so that they are likely to be at the same log index.
Status collect_digests(const ClusterAccess& cluster, const pb::JobReply& job,
                       const std::vector<protocol::ShardId>& shards, base::Duration timeout,
                       DigestHistories& histories) {
  std::map<protocol::ServerId, pb::Message> requests;
  for (const protocol::ShardId shard : shards) {
    for (const auto& replica : job.shard_map().shards(shard).replicas()) {
      pb::Message& request = requests[replica.server_id()];
      request.set_job_id(job.spec().job_id());
      request.set_server_name(job.shard_map().servers(replica.server_id()).name());
      request.mutable_replica_query()->set_with_digests(true);
      request.mutable_replica_query()->add_shards(shard);
    }
  }
  std::map<protocol::ServerId, std::future<Result<ServerReply>>> pending_replies;
  for (const auto& [server_id, request] : requests) {
    pending_replies[server_id] =
        std::async(std::launch::async, query_server, cluster,
                   job.shard_map().servers(server_id).address(), request, timeout);
  }
  for (auto& [server_id, pending_reply] : pending_replies) {
    const Result<ServerReply> reply = pending_reply.get();
    if (!reply.ok() && is_transient(reply.status())) continue;
    RETURN_IF_ERROR(reply.status());
    for (const auto& replica : reply->message.replica_query_reply().replicas()) {
      histories[{replica.shard(), server_id}][replica.applied_index()] = replica.digest();
    }
  }
  return {};
}

// Returns nullopt if the histories have no log index in common.
std::optional<bool> are_digests_equal(const DigestHistory& left, const DigestHistory& right) {
  for (const auto& [log_index, digest] : left) {
    if (right.contains(log_index)) return right.at(log_index) == digest;
  }
  return std::nullopt;
}

// Returns nullopt if no replica differs from the first, and one cannot be compared with it.
std::optional<bool> are_replicas_equal(const pb::ShardMap& map, protocol::ShardId shard,
                                       DigestHistories& histories) {
  const auto& replicas = map.shards(shard).replicas();
  std::optional<bool> result = true;
  for (int index = 1; index < replicas.size() && result != false; ++index) {
    const std::optional<bool> is_equal =
        are_digests_equal(histories[{shard, replicas[0].server_id()}],
                          histories[{shard, replicas[index].server_id()}]);
    if (is_equal != true) result = is_equal;
  }
  return result;
}

}  // namespace

Result<ReplicaComparison> compare_replicas(const ClusterAccess& cluster, const pb::JobReply& job,
                                           base::Duration timeout) {
  const base::TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  ReplicaComparison comparison;
  for (int shard = 0; shard < job.shard_map().shards_size(); ++shard) {
    comparison.uncompared_shards.push_back(shard);
  }
  DigestHistories histories;
  while (true) {
    RETURN_IF_ERROR(
        collect_digests(cluster, job, comparison.uncompared_shards, timeout, histories));
    for (const protocol::ShardId shard : std::exchange(comparison.uncompared_shards, {})) {
      const std::optional<bool> is_equal = are_replicas_equal(job.shard_map(), shard, histories);
      if (!is_equal) {
        comparison.uncompared_shards.push_back(shard);
      } else if (*is_equal) {
        ++comparison.matching_shard_count;
      } else {
        comparison.differing_shards.push_back(shard);
      }
    }
    if (comparison.uncompared_shards.empty() || std::chrono::steady_clock::now() >= deadline) {
      return comparison;
    }
    std::this_thread::sleep_for(rpc::kHeartbeatInterval);
  }
}

}  // namespace spotps::client
