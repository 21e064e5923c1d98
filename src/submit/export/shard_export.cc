#include "submit/export/shard_export.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <condition_variable>
#include <list>
#include <mutex>
#include <set>
#include <utility>

#include "base/file_progress.h"
#include "base/file_system.h"
#include "base/hash.h"
#include "base/random.h"
#include "models/store/stored_model.h"
#include "object_store/local_directory.h"
#include "object_store/s3_requests.h"
#include "protocol/shard_map.h"
#include "rpc/timing.h"
#include "submit/background_task.h"
#include "submit/export/server_upload.h"
#include "submit/export/shard_holders.h"
#include "submit/job_errors.h"
#include "submit/planning/job_command.h"
#include "table/part_format.h"
#include "table/record_codec.h"
#include "table/shard_writer.h"

namespace spotps::submit {
namespace {

// The threads mostly wait for servers and for storage, so their numbers do not follow the CPUs.
constexpr int kMaxCopyCount = 24;
constexpr int kMaxUploadCount = 192;

using ShardParts = std::vector<pb::ModelPart>;

// Thread-safe.
class ShardExporter {
 public:
  ShardExporter(const SubmitterOptions& options, const pb::JobReply& job, ShardVersion version,
                object_store::Directory& directory, std::set<std::string>& servers_without_storage)
      : options_(options),
        job_(job),
        is_snapshot_(version == ShardVersion::kSnapshot),
        directory_(directory),
        upload_location_(directory.locate_file(
            is_remote() ? "" : table::make_staging_directory_name(base::generate_system_random()))),
        servers_without_storage_(servers_without_storage) {}

  ShardExporter(const ShardExporter&) = delete;
  ShardExporter& operator=(const ShardExporter&) = delete;

  // A server that has been given up on can then add no file to the model.
  ~ShardExporter() {
    if (!is_remote()) static_cast<void>(files_.remove_path(upload_location_));
  }

  Status create_staging_directory() {
    if (is_remote() || ::mkdir(upload_location_.c_str(), 0777) == 0) return {};
    return make_errno_error("create directory", upload_location_);
  }

  int get_part_count() const { return job_.spec().tables_size() * (is_snapshot_ ? 2 : 1); }

  const pb::TableSpec& get_table(int part_index) const {
    return job_.spec().tables(part_index % job_.spec().tables_size());
  }

  Result<ShardParts> export_shard(ShardHolder& holder) {
    if (may_upload(holder.address)) {
      ASSIGN_OR_RETURN(const pb::UploadReply reply, run_upload(holder));
      Result<ShardParts> parts = accept_upload(reply, holder.shard);
      if (parts.ok()) return parts;
      const std::string reason = parts.status().message();
      const bool tries_other_holder = !is_snapshot_ && find_other_uploader(holder) != nullptr;
      if (!reply.is_abandoned()) disable_uploads(holder.address, reason, tries_other_holder);
      if (is_snapshot_) return name_option("server " + holder.address, parts.status());
      if (tries_other_holder) return holder.report_failure(reason);
    }
    acquire_copy_slot();
    const absl::Cleanup release_slot = [this] { release_copy_slot(); };
    return copy_through_submitter(holder);
  }

 private:
  bool is_remote() const { return object_store::is_s3_url(directory_.locate_file("")); }

  // Succeeds only if this process finds the files that the server has written.
  Result<ShardParts> accept_upload(const pb::UploadReply& reply, protocol::ShardId shard) const {
    if (reply.parts_size() != get_part_count()) {
      return Status(ErrorCode::kUnavailable, reply.failure_reason());
    }
    return accept_parts({reply.parts().begin(), reply.parts().end()}, shard);
  }

  // Local parts are written in the staging directory, whose name is unique. If another export has
  // replaced directory_, they are thus missing, and cannot overwrite that export's parts.
  Result<ShardParts> accept_parts(ShardParts parts, protocol::ShardId shard) const {
    for (int index = 0; index < std::ssize(parts); ++index) {
      pb::ModelPart& part = parts[index];
      if (part.row_count() == 0) continue;
      if (!is_remote()) {
        const std::string staged_path = object_store::join_location(upload_location_, part.file());
        part.set_file(table::make_part_name(index, job_.spec().tables_size(), shard, ""));
        RETURN_IF_ERROR(files_.rename_path(staged_path, directory_.locate_file(part.file())));
      }
      RETURN_IF_ERROR(directory_.check_file_size(
          part.file(), models::get_part_file_size(get_table(index), part)));
    }
    return parts;
  }

  bool may_upload(const std::string& address) {
    const std::lock_guard lock(mutex_);
    return !servers_without_storage_.contains(address);
  }

  // Only a finished upload shows that another server would not fail too, after the same delay.
  const pb::ShardMap::Server* find_other_uploader(const ShardHolder& holder) {
    const pb::ShardMap& map = job_.shard_map();
    for (const protocol::ServerId server_id : protocol::list_holders(map.shards(holder.shard))) {
      const std::string& address = map.servers(server_id).address();
      if (address != holder.address && upload_times_.has_finished_upload(address) &&
          may_upload(address)) {
        return &map.servers(server_id);
      }
    }
    return nullptr;
  }

  void disable_uploads(const std::string& address, const std::string& reason,
                       bool tries_other_holder) {
    const std::lock_guard lock(mutex_);
    if (!servers_without_storage_.insert(address).second) return;
    if (tries_other_holder) {
      spdlog::warn("other servers write the shards of server {}: {}", address, reason);
    } else if (is_remote()) {
      spdlog::warn("the shards of server {} pass through this machine: {}", address, reason);
    } else if (servers_without_storage_.size() == 1) {
      spdlog::info("shards pass through this machine if their server cannot write --output");
    }
  }

  void acquire_copy_slot() {
    std::unique_lock lock(mutex_);
    copy_finished_.wait(lock, [this] { return copy_count_ < kMaxCopyCount; });
    ++copy_count_;
  }

  void release_copy_slot() {
    const std::lock_guard lock(mutex_);
    --copy_count_;
    copy_finished_.notify_one();
  }

  pb::Message make_upload_request(const ShardHolder& holder) const {
    pb::Message request;
    pb::UploadRequest& upload = *request.mutable_upload_request();
    *upload.mutable_shard() = holder.describe_shard();
    upload.set_upload_id(base::generate_system_random());
    upload.set_directory_url(resolve_links(upload_location_));
    if (is_remote()) upload.set_resolved_url(object_store::resolve_s3_url(upload_location_));
    return request;
  }

  // Returns the holder's last reply, or that of a backup that has succeeded earlier.
  Result<pb::UploadReply> run_upload(ShardHolder& holder) {
    const base::TimePoint start_time = std::chrono::steady_clock::now();
    ServerUpload upload(holder, make_upload_request(holder));
    upload_times_.start_upload(holder.address);
    std::optional<base::Duration> success_duration;
    const absl::Cleanup record_end = [&] {
      upload_times_.end_upload(holder.address, success_duration);
    };
    std::optional<ShardHolder> backup_holder;
    std::optional<ServerUpload> backup;
    while (true) {
      ASSIGN_OR_RETURN(pb::UploadReply reply, upload.poll_server());
      base::record_file_progress();  // The server ends an upload whose writes have stalled.
      const base::Duration duration = std::chrono::steady_clock::now() - start_time;
      if (reply.parts_size() > 0) success_duration = duration;
      if (reply.has_ended()) return reply;
      // A local output has one disk, and a snapshot has one scan of each shard.
      if (!backup_holder && is_remote() && !is_snapshot_) {
        const pb::ShardMap::Server* const server = find_other_uploader(holder);
        if (server == nullptr || !upload_times_.needs_backup(duration, server->address())) continue;
        spdlog::info("server {} also writes shard {}, which has taken server {} {:.1f} s",
                     server->address(), holder.shard, holder.address, base::to_seconds(duration));
        backup_holder.emplace(ShardHolder{holder.client, job_, holder.shard, server->name(),
                                          server->address(), holder.timeout});
        backup.emplace(*backup_holder, make_upload_request(*backup_holder));
      }
      if (!backup) continue;
      Result<pb::UploadReply> backup_reply = backup->poll_server();
      if (backup_reply.ok() && backup_reply->parts_size() > 0) return backup_reply;
      if (!backup_reply.ok() || backup_reply->has_ended()) backup.reset();
    }
  }

  Result<ShardParts> copy_through_submitter(ShardHolder& holder) const {
    pb::Message request;
    pb::ShardCopyRequest& position = *request.mutable_shard_copy_request();
    position.set_shard(holder.shard);
    position.set_min_applied_index(holder.describe_shard().sealed_index());
    if (is_snapshot_) position.set_snapshot_hash(job_.latest_snapshot().log_hash());
    // Other machines require TLS, and the link to them limits the export.
    position.set_accepts_compression(!options_.cluster.credentials_directory.empty());
    const std::string name_suffix =
        table::make_part_suffix(job_.spec().job_id(), "submitter", base::generate_system_random());
    const auto staging_directory = object_store::make_local_directory(upload_location_);
    table::ShardWriter writer(is_remote() ? directory_ : *staging_directory, job_.spec().tables(),
                              holder.shard, name_suffix, /*keeps_all_rows=*/is_snapshot_);
    std::vector<uint64_t> byte_counts(job_.spec().tables_size());
    while (true) {
      ASSIGN_OR_RETURN(const client::ServerReply reply, fetch_chunk(holder, request));
      const pb::ShardCopyReply& chunk = reply.message.shard_copy_reply();
      if (!reply.payload.empty()) {
        RETURN_IF_ERROR(writer.finish_tables_before(chunk.table()));
        RETURN_IF_ERROR(writer.append_records(chunk.table(), reply.payload.span()));
        byte_counts[chunk.table()] += reply.payload.size();
      }
      if (chunk.is_last_chunk()) {
        if (!is_complete(chunk, byte_counts)) return holder.report_failure("rows are missing");
        ASSIGN_OR_RETURN(ShardParts parts, writer.finish());
        return accept_parts(std::move(parts), holder.shard);
      }
      position.set_copy_id(chunk.copy_id());
      position.set_chunk_index(position.chunk_index() + 1);
    }
  }

  Result<client::ServerReply> fetch_chunk(ShardHolder& holder, const pb::Message& request) const {
    ASSIGN_OR_RETURN(client::ServerReply reply,
                     holder.call_server(request, pb::Message::kShardCopyReply));
    const pb::ShardCopyReply& chunk = reply.message.shard_copy_reply();
    const pb::ShardCopyRequest& position = request.shard_copy_request();
    if (!chunk.available() || chunk.applied_index() < position.min_applied_index() ||
        (position.chunk_index() > 0 && chunk.copy_id() != position.copy_id())) {
      return holder.report_failure(
          fmt::format("it has no copy at log index {}", position.min_applied_index()));
    }
    if (is_snapshot_ ? chunk.applied_hash() != position.snapshot_hash()
                     : chunk.sealed_hash() != job_.sealed_hash()) {
      return holder.report_failure("its rows come from a log that etcd no longer holds");
    }
    if (!decompress_payload(reply) ||
        base::hash_bytes(reply.payload.span()) != chunk.payload_checksum()) {
      return holder.report_failure("a chunk has a wrong checksum");
    }
    return reply;
  }

  // Returns false if the payload is malformed.
  bool decompress_payload(client::ServerReply& reply) const {
    const pb::ShardCopyReply& chunk = reply.message.shard_copy_reply();
    if (!chunk.is_compressed()) return true;
    if (std::cmp_greater_equal(chunk.table(), job_.spec().tables_size())) return false;
    const auto records = table::decompress_records(
        reply.payload.view(), get_table_record_bytes(chunk.table()), net::kMaxFramePayloadBytes);
    reply.payload = records.value_or(base::Buffer());
    return records.has_value();
  }

  size_t get_table_record_bytes(uint32_t table) const {
    return table::get_part_record_bytes(job_.spec().tables(static_cast<int>(table)));
  }

  bool is_complete(const pb::ShardCopyReply& last_chunk,
                   const std::vector<uint64_t>& byte_counts) const {
    if (last_chunk.row_counts_size() != job_.spec().tables_size()) return false;
    for (int table = 0; table < job_.spec().tables_size(); ++table) {
      const size_t record_bytes = get_table_record_bytes(table);
      if (byte_counts[table] != last_chunk.row_counts(table) * record_bytes) return false;
    }
    return true;
  }

  const SubmitterOptions& options_;
  const pb::JobReply& job_;
  const bool is_snapshot_;
  object_store::Directory& directory_;
  const std::string upload_location_;
  base::FileSystem& files_ = base::get_posix_file_system();
  UploadTimes upload_times_{job_.shard_map().shards().size()};

  std::mutex mutex_;
  std::set<std::string>& servers_without_storage_;
  std::condition_variable copy_finished_;
  int copy_count_ = 0;
};

void add_parts(const ShardParts& parts, std::vector<pb::ModelTable>& tables) {
  for (size_t index = 0; index < parts.size(); ++index) {
    if (parts[index].row_count() == 0) continue;
    *tables[index].add_parts() = parts[index];
    tables[index].set_row_count(tables[index].row_count() + parts[index].row_count());
  }
}

Result<std::vector<pb::ModelTable>> export_version(const SubmitterOptions& options,
                                                   const pb::JobReply& job, ShardVersion version,
                                                   object_store::Directory& directory,
                                                   std::set<std::string>& servers_without_storage) {
  ShardExporter exporter(options, job, version, directory, servers_without_storage);
  RETURN_IF_ERROR(exporter.create_staging_directory());
  std::vector<ShardParts> shards(job.shard_map().shards_size());
  const auto export_shard = [&](ShardHolder& holder) {
    ASSIGN_OR_RETURN(shards[holder.shard], exporter.export_shard(holder));
    return Status();
  };
  RETURN_IF_ERROR(process_shards(options, job, kMaxUploadCount, export_shard, version));
  std::vector<pb::ModelTable> tables(exporter.get_part_count());
  for (int index = 0; index < std::ssize(tables); ++index) {
    *tables[index].mutable_spec() = exporter.get_table(index);
  }
  for (const ShardParts& parts : shards) add_parts(parts, tables);
  return tables;
}

// Has server keep the scans of the job's snapshot, whose shards may have to wait for their turn.
// Returns once a stop is requested.
Status renew_scans(const SubmitterOptions& options, const pb::JobReply& job,
                   const pb::ShardMap::Server& server) {
  ASSIGN_OR_RETURN(const auto client,
                   client::OperatorClient::create(options.cluster, options.stop_token));
  ShardHolder holder{*client,
                     job,
                     0,
                     server.name(),
                     server.address(),
                     rpc::kReassignmentDeadline / 2,
                     ShardVersion::kSnapshot};
  pb::Message request;
  *request.mutable_upload_request()->mutable_shard() = holder.describe_shard();
  while (true) {
    RETURN_IF_ERROR(client->sleep_for(rpc::kReassignmentDeadline / 10));
    static_cast<void>(holder.call_server(request, pb::Message::kUploadReply));
  }
}

}  // namespace

Result<std::vector<pb::ModelTable>> export_shards(const SubmitterOptions& options,
                                                  const pb::JobReply& job,
                                                  object_store::Directory& directory) {
  std::set<std::string> servers_without_storage;
  return export_version(options, job, ShardVersion::kSealed, directory, servers_without_storage);
}

Result<std::vector<pb::ModelTable>> export_snapshot_shards(
    const SubmitterOptions& options, const pb::JobReply& job, object_store::Directory& directory,
    std::set<std::string>& servers_without_storage) {
  const auto& server_ids = job.latest_snapshot().request().server_ids();
  std::list<BackgroundTask<Status>> renewals;
  for (const protocol::ServerId server_id : std::set(server_ids.begin(), server_ids.end())) {
    renewals.emplace_back(options, [&job, server_id](const SubmitterOptions& options) {
      return renew_scans(options, job, job.shard_map().servers(server_id));
    });
  }
  return export_version(options, job, ShardVersion::kSnapshot, directory, servers_without_storage);
}

}  // namespace spotps::submit
