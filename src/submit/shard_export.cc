#include "submit/shard_export.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <utility>

#include "base/hash.h"
#include "base/ordered_tasks.h"
#include "base/record_codec.h"
#include "models/store/shard_writer.h"
#include "protocol/shard_map.h"
#include "table/part_format.h"

namespace spotps::submit {
namespace {

using namespace std::chrono_literals;

// The threads mostly wait for servers and for fdatasync, so their number does not follow the CPUs.
constexpr int kThreadCount = 24;
// The timeout of one chunk doubles with each round over a shard's holders.
constexpr base::Duration kFirstChunkTimeout = 3s;
constexpr base::Duration kMaxChunkTimeout = 60s;
constexpr base::Duration kMinRetryDelay = 5ms;
constexpr base::Duration kMaxRetryDelay = 500ms;
constexpr base::Duration kWarningInterval = 5s;

using ShardParts = std::vector<pb::ModelPart>;

// Marks an error as a holder's, which another holder or a later try may not have.
Status make_holder_error(const std::string& address, std::string_view reason) {
  return make_error(ErrorCode::kUnavailable, "server {}: {}", address, reason);
}

class ShardExporter {
 public:
  ShardExporter(const RunOptions& options, const pb::JobReply& job, const std::string& directory)
      : options_(options), job_(job), directory_(directory), shard_map_(job.shard_map()) {}

  // Thread-safe, with one client for each thread.
  Result<ShardParts> export_shard(client::OperatorClient& client, protocol::ShardId shard) {
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    for (base::Duration timeout = kFirstChunkTimeout;;) {
      Status error = make_error(ErrorCode::kUnavailable, "it has no holder");
      const base::TimePoint round_start_time = std::chrono::steady_clock::now();
      for (const std::string& address : list_holder_addresses(shard)) {
        auto parts = copy_snapshot(client, address, shard, timeout);
        if (parts.status().code() != ErrorCode::kUnavailable) return parts;
        error = parts.status();
      }
      const base::TimePoint now = std::chrono::steady_clock::now();
      error = make_error(error.code(), "cannot export shard {} yet: {}", shard, error.message());
      if (now - start_time > options_.outage_timeout) return error;
      if (now - start_time > kWarningInterval) log_warning(now, error);
      if (now - round_start_time >= timeout) timeout = std::min(2 * timeout, kMaxChunkTimeout);
      RETURN_IF_ERROR(
          client.sleep_for(std::clamp((now - start_time) / 4, kMinRetryDelay, kMaxRetryDelay)));
      RETURN_IF_ERROR(refresh_shard_map(client));
    }
  }

 private:
  // A server that has timed out comes last, so that it delays few shards.
  std::vector<std::string> list_holder_addresses(protocol::ShardId shard) {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> addresses;
    for (const protocol::ServerId server_id : protocol::list_holders(shard_map_.shards(shard))) {
      addresses.push_back(shard_map_.servers(server_id).address());
    }
    std::stable_partition(addresses.begin(), addresses.end(),
                          [&](const auto& address) { return !silent_servers_.contains(address); });
    return addresses;
  }

  Status refresh_shard_map(client::OperatorClient& client) {
    ASSIGN_OR_RETURN(const pb::JobReply job,
                     client.fetch_job(job_.spec().job_id(), options_.outage_timeout));
    if (job.spec().job_id() != job_.spec().job_id() || job.phase() != pb::PHASE_SEALED) {
      return make_error(ErrorCode::kAborted, "the job ended during the export: {}",
                        job.failure_reason().empty() ? "another submitter has exported it"
                                                     : job.failure_reason());
    }
    const std::lock_guard lock(mutex_);
    if (job.shard_map().version() >= shard_map_.version()) shard_map_ = job.shard_map();
    return {};
  }

  void log_warning(base::TimePoint now, const Status& error) {
    const std::lock_guard lock(mutex_);
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn("{}", error.message());
  }

  Result<ShardParts> copy_snapshot(client::OperatorClient& client, const std::string& address,
                                   protocol::ShardId shard, base::Duration timeout) {
    pb::Message request;
    request.set_job_id(job_.spec().job_id());
    pb::SnapshotRequest& position = *request.mutable_snapshot_request();
    position.set_shard(shard);
    position.set_min_applied_index(job_.sealed_index());
    // Other machines require TLS, and the link to them limits the export.
    position.set_accepts_compression(!options_.cluster.credentials_directory.empty());
    models::ShardWriter writer(directory_, job_.spec().tables(), shard);
    std::vector<uint64_t> byte_counts(job_.spec().tables_size());
    while (true) {
      ASSIGN_OR_RETURN(const client::ServerReply reply,
                       fetch_chunk(client, address, request, timeout));
      const pb::SnapshotReply& chunk = reply.message.snapshot_reply();
      if (!reply.payload.empty()) {
        RETURN_IF_ERROR(writer.append_records(chunk.table(), reply.payload.span()));
        byte_counts[chunk.table()] += reply.payload.size();
      }
      if (chunk.is_last_chunk()) {
        if (!is_complete(chunk, byte_counts)) return make_holder_error(address, "rows are missing");
        return writer.finish();
      }
      position.set_snapshot_id(chunk.snapshot_id());
      position.set_chunk_index(position.chunk_index() + 1);
    }
  }

  Result<client::ServerReply> fetch_chunk(client::OperatorClient& client,
                                          const std::string& address, const pb::Message& request,
                                          base::Duration timeout) {
    auto reply = client.call_server(address, request, pb::Message::kSnapshotReply, timeout);
    const Status error = reply.status();
    if (error.code() == ErrorCode::kDeadlineExceeded) {
      const std::lock_guard lock(mutex_);
      silent_servers_.insert(address);
    }
    if (!reply.ok()) {
      return client::is_transient(error) ? make_holder_error(address, error.message()) : error;
    }
    const pb::SnapshotReply& chunk = reply->message.snapshot_reply();
    const pb::SnapshotRequest& position = request.snapshot_request();
    if (!chunk.available() || chunk.applied_index() < job_.sealed_index() ||
        (position.chunk_index() > 0 && chunk.snapshot_id() != position.snapshot_id())) {
      return make_holder_error(
          address, fmt::format("it has no snapshot at log index {}", job_.sealed_index()));
    }
    if (chunk.sealed_hash() != job_.sealed_hash()) {
      return make_holder_error(address, "its rows come from a log that etcd no longer holds");
    }
    if (!decompress_payload(*reply) ||
        base::hash_bytes(reply->payload.span()) != chunk.payload_checksum()) {
      return make_holder_error(address, "a chunk has a wrong checksum");
    }
    return reply;
  }

  // Returns false if the payload is malformed.
  bool decompress_payload(client::ServerReply& reply) const {
    const pb::SnapshotReply& chunk = reply.message.snapshot_reply();
    if (!chunk.is_compressed()) return true;
    if (std::cmp_greater_equal(chunk.table(), job_.spec().tables_size())) return false;
    const auto records = base::decompress_records(
        reply.payload.view(), get_table_record_bytes(chunk.table()), net::kMaxFramePayloadBytes);
    reply.payload = records.value_or(base::Buffer());
    return records.has_value();
  }

  size_t get_table_record_bytes(uint32_t table) const {
    return table::get_record_bytes(
        protocol::make_row_layout(job_.spec().tables(static_cast<int>(table))));
  }

  bool is_complete(const pb::SnapshotReply& last_chunk,
                   const std::vector<uint64_t>& byte_counts) const {
    if (last_chunk.row_counts_size() != job_.spec().tables_size()) return false;
    for (int table = 0; table < job_.spec().tables_size(); ++table) {
      const size_t record_bytes = get_table_record_bytes(table);
      if (byte_counts[table] != last_chunk.row_counts(table) * record_bytes) return false;
    }
    return true;
  }

  const RunOptions& options_;
  const pb::JobReply& job_;
  const std::string& directory_;

  std::mutex mutex_;
  pb::ShardMap shard_map_;
  std::set<std::string> silent_servers_;
  base::TimePoint next_warning_time_;
};

void add_parts(const ShardParts& parts, std::vector<pb::ModelTable>& tables) {
  for (size_t index = 0; index < parts.size(); ++index) {
    if (parts[index].row_count() == 0) continue;
    *tables[index].add_parts() = parts[index];
    tables[index].set_row_count(tables[index].row_count() + parts[index].row_count());
  }
}

}  // namespace

Result<std::vector<pb::ModelTable>> export_shards(const RunOptions& options,
                                                  const pb::JobReply& job,
                                                  const std::string& directory,
                                                  PartCallback on_part) {
  std::vector<pb::ModelTable> tables;
  for (const pb::TableSpec& spec : job.spec().tables())
    *tables.emplace_back().mutable_spec() = spec;

  // The first error interrupts the other threads, which may be waiting for a server.
  std::stop_source stop_source;
  const std::stop_callback forward_stop(options.stop_token, [&] { stop_source.request_stop(); });
  Status first_error;
  std::vector<std::unique_ptr<client::OperatorClient>> clients(kThreadCount);
  for (auto& client : clients) {
    ASSIGN_OR_RETURN(client,
                     client::OperatorClient::create(options.cluster, stop_source.get_token()));
  }
  ShardExporter exporter(options, job, directory);
  const auto export_and_report = [&](client::OperatorClient& client,
                                     protocol::ShardId shard) -> Result<ShardParts> {
    ASSIGN_OR_RETURN(ShardParts parts, exporter.export_shard(client, shard));
    for (const pb::ModelPart& part : parts) {
      if (part.row_count() > 0) RETURN_IF_ERROR(on_part(part));
    }
    return parts;
  };
  const Status status =
      base::run_ordered_tasks(job.shard_map().shards_size(), kThreadCount,
                              [&](uint64_t shard, int thread_index) -> Result<base::Completion> {
                                auto parts = export_and_report(*clients[thread_index], shard);
                                if (!parts.ok()) {
                                  if (stop_source.request_stop()) first_error = parts.status();
                                  return parts.status();
                                }
                                return base::Completion([&tables, parts = *std::move(parts)] {
                                  add_parts(parts, tables);
                                  return Status();
                                });
                              });
  RETURN_IF_ERROR(first_error);
  RETURN_IF_ERROR(status);
  return tables;
}

}  // namespace spotps::submit
