#include "submit/export/shard_holders.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <numeric>
#include <set>

#include "base/ordered_tasks.h"
#include "client/job_status.h"
#include "protocol/shard_map.h"
#include "rpc/timing.h"
#include "submit/job_errors.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;

// The timeout of one request doubles with each round over a shard's holders.
constexpr base::Duration kFirstRequestTimeout = 3s;
constexpr base::Duration kMinRetryDelay = 5ms;

// A bipartite matching of shards to the servers of their replicas, by augmenting paths.
class ShardMatching {
 public:
  explicit ShardMatching(const pb::ShardMap& map)
      : map_(map), shards_by_server_(map.servers_size()) {
    for (int shard = 0; shard < map.shards_size(); ++shard) {
      std::set<protocol::ServerId> visited_ids;
      server_ids_.emplace_back();
      if (map.shards(shard).replicas().empty()) continue;
      while (!assign_shard(shard, visited_ids)) ++max_shard_count_;
    }
  }

  const std::vector<protocol::ServerId>& get_server_ids() const { return server_ids_; }

 private:
  bool assign_shard(int shard, std::set<protocol::ServerId>& visited_ids) {
    for (const auto& replica : map_.shards(shard).replicas()) {
      std::vector<int>& shards = shards_by_server_[replica.server_id()];
      if (shards.size() == max_shard_count_) {
        if (!visited_ids.insert(replica.server_id()).second) continue;
        const auto moved_shard = std::ranges::find_if(
            shards, [&](int other) { return assign_shard(other, visited_ids); });
        if (moved_shard == shards.end()) continue;
        shards.erase(moved_shard);
      }
      shards.push_back(shard);
      server_ids_[shard] = replica.server_id();
      return true;
    }
    return false;
  }

  const pb::ShardMap& map_;
  std::vector<std::vector<int>> shards_by_server_;
  std::vector<protocol::ServerId> server_ids_;
  size_t max_shard_count_ = 1;
};

class HolderSelector {
 public:
  HolderSelector(const SubmitterOptions& options, const pb::JobReply& job, ShardVersion version)
      : options_(options),
        job_(job),
        version_(version),
        first_holder_ids_(choose_first_holders(job.shard_map())),
        shard_map_(job.shard_map()) {}

  std::vector<protocol::ShardId> list_shards_by_first_holder() const {
    std::vector<protocol::ShardId> shards(first_holder_ids_.size());
    std::iota(shards.begin(), shards.end(), 0);
    std::ranges::stable_sort(shards, {}, [&](size_t shard) { return first_holder_ids_[shard]; });
    return shards;
  }

  // Thread-safe, with one client for each thread.
  Status process_shard(client::OperatorClient& client, protocol::ShardId shard,
                       absl::FunctionRef<Status(ShardHolder&)> process) {
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    base::Duration timeout =
        version_ == ShardVersion::kSealed ? kFirstRequestTimeout : options_.outage_timeout;
    while (true) {
      Status error = make_error(ErrorCode::kUnavailable, "it has no holder");
      const base::TimePoint round_start_time = std::chrono::steady_clock::now();
      for (const pb::ShardMap::Server& server : list_holder_servers(shard)) {
        ShardHolder holder{client, job_, shard, server.name(), server.address(), timeout, version_};
        error = process(holder);
        if (!holder.has_failed) return error;
        const std::lock_guard lock(mutex_);
        if (holder.has_timed_out) silent_servers_.insert(server.address());
      }
      const base::TimePoint now = std::chrono::steady_clock::now();
      error = make_error(error.code(), "cannot export shard {} yet: {}", shard, error.message());
      if (now - start_time > options_.outage_timeout) return error;
      if (now - start_time > rpc::kWarningInterval) log_warning(now, error);
      if (now - round_start_time >= timeout) timeout = std::min(2 * timeout, rpc::kRecoveryTimeout);
      RETURN_IF_ERROR(client.sleep_for(
          std::clamp((now - start_time) / 4, kMinRetryDelay, rpc::kWorkerHeartbeatInterval)));
      RETURN_IF_ERROR(refresh_shard_map(client));
    }
  }

 private:
  // A server that has timed out comes last, so that it delays few shards.
  std::vector<pb::ShardMap::Server> list_holder_servers(protocol::ShardId shard) {
    const std::lock_guard lock(mutex_);
    if (version_ == ShardVersion::kSnapshot) {
      return {shard_map_.servers(job_.latest_snapshot().request().server_ids(shard))};
    }
    std::vector<pb::ShardMap::Server> servers;
    for (const protocol::ServerId server_id : protocol::list_holders(shard_map_.shards(shard))) {
      servers.insert(server_id == first_holder_ids_[shard] ? servers.begin() : servers.end(),
                     shard_map_.servers(server_id));
    }
    std::stable_partition(servers.begin(), servers.end(), [&](const pb::ShardMap::Server& server) {
      return !silent_servers_.contains(server.address());
    });
    return servers;
  }

  Status refresh_shard_map(client::OperatorClient& client) {
    ASSIGN_OR_RETURN(const pb::JobReply job,
                     client.fetch_job(job_.spec().job_id(), options_.outage_timeout));
    if (job.spec().job_id() != job_.spec().job_id() || job.phase() != job_.phase()) {
      RETURN_IF_ERROR(check_is_sealed(job, job_.spec().job_id()));
    }
    const std::lock_guard lock(mutex_);
    if (job.shard_map().version() >= shard_map_.version()) shard_map_ = job.shard_map();
    return {};
  }

  void log_warning(base::TimePoint now, const Status& error) {
    const std::lock_guard lock(mutex_);
    if (now < next_warning_time_) return;
    next_warning_time_ = now + rpc::kWarningInterval;
    spdlog::warn("{}", error.message());
  }

  const SubmitterOptions& options_;
  const pb::JobReply& job_;
  const ShardVersion version_;
  const std::vector<protocol::ServerId> first_holder_ids_;

  std::mutex mutex_;
  pb::ShardMap shard_map_;
  std::set<std::string> silent_servers_;
  base::TimePoint next_warning_time_;
};

}  // namespace

std::vector<protocol::ServerId> choose_first_holders(const pb::ShardMap& map) {
  return ShardMatching(map).get_server_ids();
}

pb::SealedShard ShardHolder::describe_shard() const {
  pb::SealedShard description;
  description.set_shard(shard);
  const bool is_sealed = version == ShardVersion::kSealed;
  description.set_sealed_index(is_sealed ? job.sealed_index() : job.latest_snapshot().log_index());
  description.set_sealed_hash(is_sealed ? job.sealed_hash() : job.latest_snapshot().log_hash());
  description.set_is_of_snapshot(!is_sealed);
  return description;
}

Result<client::ServerReply> ShardHolder::call_server(pb::Message request,
                                                     pb::Message::BodyCase reply_type,
                                                     const base::Buffer& payload) {
  request.set_job_id(job.spec().job_id());
  request.set_server_name(server_name);
  auto reply = client.call_server(address, std::move(request), reply_type, timeout, payload);
  if (reply.ok()) return reply;
  has_timed_out = reply.status().code() == ErrorCode::kDeadlineExceeded;
  // kFailedPrecondition: the server runs another job, so this one may have ended.
  if (client::is_transient(reply.status()) ||
      reply.status().code() == ErrorCode::kFailedPrecondition) {
    return report_failure(reply.status().message());
  }
  return reply;
}

Status ShardHolder::report_failure(std::string_view reason) {
  has_failed = true;
  return make_error(ErrorCode::kUnavailable, "server {}: {}", address, reason);
}

Status check_is_sealed(const pb::JobReply& job, uint64_t job_id) {
  const bool is_same_job = job.spec().job_id() == job_id;
  if (is_same_job && job.phase() == pb::PHASE_SEALED) return {};
  ErrorCode code = ErrorCode::kAborted;
  if (is_same_job && job.phase() == pb::PHASE_CANCELLED) code = kJobCancelled;
  if (is_same_job && job.phase() == pb::PHASE_PAUSED) code = kJobPaused;
  return make_error(code, "another command has {} job {} during its export",
                    is_same_job ? client::get_phase_name(job.phase()) : "ended", job_id);
}

Status process_shards(const SubmitterOptions& options, const pb::JobReply& job, int thread_count,
                      absl::FunctionRef<Status(ShardHolder&)> process, ShardVersion version) {
  // The first error interrupts the other threads, which may be waiting for a server.
  std::stop_source stop_source;
  const std::stop_callback forward_stop(options.stop_token, [&] { stop_source.request_stop(); });
  Status first_error;
  HolderSelector selector(options, job, version);
  // Consecutive shards have the same server, so a thread opens few connections.
  const std::vector<protocol::ShardId> shards = selector.list_shards_by_first_holder();
  thread_count = std::min<int>(thread_count, shards.size());
  const auto process_range = [&](uint64_t thread_index) -> Status {
    ASSIGN_OR_RETURN(const auto client,
                     client::OperatorClient::create(options.cluster, stop_source.get_token()));
    const size_t end_index = shards.size() * (thread_index + 1) / thread_count;
    for (size_t index = shards.size() * thread_index / thread_count; index < end_index; ++index) {
      RETURN_IF_ERROR(selector.process_shard(*client, shards[index], process));
    }
    return {};
  };
  RETURN_IF_ERROR(base::run_parallel_tasks(thread_count, thread_count, [&](uint64_t thread_index) {
    const Status status = process_range(thread_index);
    if (!status.ok() && stop_source.request_stop()) first_error = status;
    return Status();
  }));
  RETURN_IF_ERROR(first_error);
  return stop_source.stop_requested() ? Status(ErrorCode::kAborted, "interrupted") : Status();
}

}  // namespace spotps::submit
