#include "server/services/export_service.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <mutex>

#include "base/step_timer.h"
#include "protocol/hash_list.h"
#include "protocol/key_hash.h"
#include "rpc/timing.h"
#include "table/part_format.h"
#include "table/shard_writer.h"

namespace spotps::server {
namespace {

// The memory of a running upload: its buffers, a chunk, a thread's stack and a connection.
constexpr uint64_t kUploadMemoryBytes = object_store::kMaxWriterBufferBytes + (12 << 20);
// The training needs the server's cores, link and memory during a snapshot.
constexpr uint64_t kMaxSnapshotUploadCount = 4;
// Uploads share a disk or a link, so the progress of any one counts for all.
constexpr base::Duration kUploadStallTimeout = 2 * rpc::kReassignmentDeadline;

// An upload has two files or connections. Uploads take at most a quarter of the descriptors that
// inbound connections leave; the rest is for the WAL, checkpoints and outbound connections.
uint64_t get_max_upload_count(const ServerOptions& options) {
  const net::ConnectionLimits limits = net::compute_connection_limits(options.descriptor_limit);
  return std::max(1U, (limits.descriptor_count - limits.inbound_count) / 4 / 2);
}

// What the background tasks of an upload use. It may outlive the service.
struct UploadWriter {
  std::mutex mutex;  // Held by each of those tasks. The event loop never takes it.
  std::stop_source stop_source;
  std::atomic<bool> is_cancelled = false;
  bool has_ended = false;  // Only for the event loop: the Upload may no longer exist.
  std::shared_ptr<const table::ShardWriter::TableSpecs> tables;
  std::unique_ptr<object_store::Directory> directory;
  std::optional<table::ShardWriter> shard_writer;
  std::string encoded_parts;  // An UploadReply. Parsed, the parts of empty tables would add up.
  Status status;
  base::Duration write_time{};  // Includes totals.storage_time.
  table::ShardWriter::Totals totals;

  Status write_chunk(const table::ShardCursor::Chunk& chunk) {
    if (is_cancelled || !shard_writer) return {ErrorCode::kAborted, "the upload is cancelled"};
    RETURN_IF_ERROR(shard_writer->finish_tables_before(chunk.table));
    RETURN_IF_ERROR(shard_writer->append_records(chunk.table, chunk.packed_rows.span()));
    if (!chunk.is_last) return {};
    ASSIGN_OR_RETURN(const std::vector<pb::ModelPart> parts, shard_writer->finish());
    pb::UploadReply reply;
    reply.mutable_parts()->Assign(parts.begin(), parts.end());
    encoded_parts = reply.SerializeAsString();
    totals = shard_writer->get_totals();
    shard_writer.reset();
    return {};
  }

  // Closes and deletes the unfinished files, which may block.
  void discard_files() {
    if (shard_writer && is_cancelled) shard_writer->abort_uploads();
    shard_writer.reset();
  }

  void log_times(protocol::ShardId shard, base::Duration duration) const {
    base::log_step(
        fmt::format("writing shard {}", shard), duration,
        fmt::format(" for {} bytes: reading {:.3f} s, encoding {:.3f} s, storage {:.3f} s",
                    totals.byte_count, base::to_seconds(duration - write_time),
                    base::to_seconds(write_time - totals.storage_time),
                    base::to_seconds(totals.storage_time)));
  }
};

protocol::LogPosition get_position(const pb::SealedShard& shard) {
  return {shard.sealed_index(), shard.sealed_hash()};
}

Result<std::vector<uint64_t>> decode_lookup_keys(const Request& request, const pb::JobSpec& spec) {
  const pb::LookupRequest& header = request.message.lookup_request();
  if (std::cmp_greater_equal(header.table(), spec.tables_size()) || header.hash_count() == 0 ||
      header.hash_count() > table::get_max_lookup_key_count(spec.tables(header.table())) ||
      header.extra_bit_count() > protocol::kMaxExtraBitCount) {
    return make_error(ErrorCode::kInvalidArgument, "cannot look up {} keys in table {}",
                      header.hash_count(), header.table());
  }
  const protocol::HashListShape shape(header.hash_count(), header.extra_bit_count());
  if (request.payload.size() != shape.get_size() ||
      !protocol::is_hash_list_decodable(shape, request.payload.data())) {
    return make_error(ErrorCode::kInvalidArgument, "the payload is not a list of {} hashes",
                      header.hash_count());
  }
  std::vector<uint64_t> keys(header.hash_count());
  protocol::HashDecoder(shape, request.payload.data()).decode_hashes(keys);
  std::ranges::transform(keys, keys.begin(), protocol::restore_key);
  return keys;
}

// Returns the payload of a LookupReply. records are those of a subsequence of keys.
base::Buffer gather_values(const pb::TableSpec& spec, std::span<const uint64_t> keys,
                           std::span<const std::byte> records) {
  const protocol::RowLayout layout = table::make_part_layout(spec);
  const size_t byte_count = layout.state_offset;
  base::Buffer values(keys.size() * byte_count);
  std::ranges::fill(values.span(), std::byte{0});
  for (size_t index = 0; !records.empty(); ++index) {
    if (table::load_unaligned<uint64_t>(records.data()) != keys[index]) continue;
    std::memcpy(values.data() + index * byte_count, &records[table::kKeyBytes], byte_count);
    records = records.subspan(table::get_record_bytes(layout));
  }
  return values;
}

}  // namespace

struct ExportService::Upload {
  ~Upload() { stop_writer(); }

  void stop_writer() const {
    writer->has_ended = true;
    writer->stop_source.request_stop();
  }

  std::shared_ptr<UploadWriter> writer = std::make_shared<UploadWriter>();
  pb::SealedShard shard;
  std::unique_ptr<ShardScan> scan;
  bool is_queued = false;
  bool has_written = false;    // The writer may have files.
  base::TimePoint start_time;  // When it left the queue.
  std::optional<Request> waiting_request;
  base::TimePoint last_request_time;
  pb::UploadReply reply;  // Without its parts.
  std::string encoded_parts;
};

ExportService::ExportService(NodeContext& context, net::Transport& transport, ReplicaSet& replicas,
                             std::function<bool()> free_disk_space)
    : context_(context),
      transport_(transport),
      replicas_(replicas),
      snapshot_scans_(replicas.get_snapshot_scans()),
      free_disk_space_(std::move(free_disk_space)) {}

ExportService::~ExportService() = default;

Result<const Replica*> ExportService::find_replica(const pb::SealedShard& shard,
                                                   bool requires_seal) const {
  const Replica* const replica = replicas_.find_replica(shard.shard());
  const protocol::JobState& state = replicas_.get_log().get_state();
  // Rows from below the base have not been checked against this log.
  const protocol::LogIndex min_index =
      std::max(shard.sealed_index(), replicas_.get_log().get_base_index());
  const bool has_seal =
      state.get_sealed_index() != 0 && state.get_sealed_hash() == shard.sealed_hash();
  if (replica == nullptr || replica->is_recovering() || replica->get_applied_index() < min_index ||
      (requires_seal && !has_seal)) {
    return make_error(ErrorCode::kUnavailable, "it lacks shard {} at log index {}", shard.shard(),
                      shard.sealed_index());
  }
  return replica;
}

Result<std::unique_ptr<ShardScan>> ExportService::open_scan(const pb::SealedShard& shard) {
  if (!shard.is_of_snapshot()) {
    ASSIGN_OR_RETURN(const Replica* const replica, find_replica(shard, /*requires_seal=*/true));
    return std::make_unique<ShardScan>(context_, replica->get_executor(),
                                       table::RowFormat::kServer);
  }
  if (auto scan = snapshot_scans_.take_scan(shard.shard(), get_position(shard))) return scan;
  return make_error(ErrorCode::kUnavailable, "it has no scan of shard {} at log index {}",
                    shard.shard(), shard.sealed_index());
}

Status ExportService::handle_upload_request(const Request& request) {
  const pb::UploadRequest& header = request.message.upload_request();
  if (header.shard().is_of_snapshot()) snapshot_scans_.renew_snapshot(get_position(header.shard()));
  if (header.is_cancelled()) cancel_upload(header.upload_id());
  if (header.upload_id() == 0 || header.is_cancelled()) {
    pb::Message reply = protocol::make_reply(request.message);
    reply.mutable_upload_reply();
    protocol::send_message(transport_, request.connection, reply);
    return {};
  }
  if (!uploads_.contains(header.upload_id())) {
    ASSIGN_OR_RETURN(std::unique_ptr<ShardScan> scan, open_scan(header.shard()));
    Upload& upload = *(uploads_[header.upload_id()] = std::make_unique<Upload>());
    upload.shard = header.shard();
    upload.scan = std::move(scan);
    if (const Status status = queue_upload(header, upload); !status.ok())
      end_upload(upload, status);
  }
  Upload& upload = *uploads_[header.upload_id()];
  upload.waiting_request = request;
  upload.last_request_time = context_.now();
  if (upload.reply.has_ended()) send_progress(upload);
  return {};
}

// The current or next write fails, and deletes the multipart upload on its background thread.
void ExportService::cancel_upload(uint64_t upload_id) {
  const auto entry = uploads_.find(upload_id);
  if (entry == uploads_.end()) return;
  entry->second->writer->is_cancelled = true;
  entry->second->writer->stop_source.request_stop();
}

Status ExportService::queue_upload(const pb::UploadRequest& request, Upload& upload) {
  const protocol::JobState& state = replicas_.get_log().get_state();
  UploadWriter& writer = *upload.writer;
  const auto& open_directory = context_.get_options().open_upload_directory;
  if (!open_directory) return {ErrorCode::kFailedPrecondition, "it has no object storage"};
  ASSIGN_OR_RETURN(writer.directory, open_directory(request.directory_url(), request.resolved_url(),
                                                    writer.stop_source.get_token()));
  if (!tables_)
    tables_ = std::make_shared<table::ShardWriter::TableSpecs>(state.get_spec().tables());
  writer.tables = tables_;
  const protocol::ServerId server_id = replicas_.get_server_id();
  const std::string writer_name =
      fmt::format("server{}.{}", server_id, state.get_shard_map().servers(server_id).incarnation());
  writer.shard_writer.emplace(
      *writer.directory, *writer.tables, request.shard().shard(),
      table::make_part_suffix(state.get_spec().job_id(), writer_name, context_.generate_random()),
      /*keeps_all_rows=*/request.shard().is_of_snapshot());
  upload.is_queued = true;
  has_local_export_ |=
      !request.shard().is_of_snapshot() && request.directory_url().starts_with('/');
  schedule_uploads();
  return {};
}

void ExportService::schedule_uploads() {
  const auto is_queued = [](const auto& entry) { return entry.second->is_queued; };
  if (std::ranges::none_of(uploads_, is_queued) || is_measuring_memory_) return;
  if (has_local_export_ && !has_disk_space_) {
    progress_time_ = context_.now();
    has_disk_space_ = free_disk_space_();
    if (!has_disk_space_) return;
  }
  is_measuring_memory_ = true;
  // MemoryBudget also counts the pool's unused extents as free, but only rows can use those.
  const auto free_bytes = std::make_shared<uint64_t>();
  context_.run_in_background(
      [&options = context_.get_options(), free_bytes] {
        *free_bytes = options.measure_free_memory(/*trims_heap=*/false);
        if (*free_bytes < 4 * kUploadMemoryBytes) {
          *free_bytes = options.measure_free_memory(/*trims_heap=*/true);
        }
        return Status();
      },
      [this, free_bytes] {
        is_measuring_memory_ = false;
        run_queued_uploads(*free_bytes);
      });
}

void ExportService::run_queued_uploads(uint64_t free_bytes) {
  // A snapshot may not take the reserve, and is abandoned once it has used half of the rest.
  const bool is_snapshot = replicas_.get_log().get_state().get_sealed_index() == 0;
  const uint64_t usable_bytes =
      is_snapshot ? std::min(free_bytes, replicas_.get_memory().get_grantable_bytes() / 2)
                  : free_bytes;
  // The other half is for checkpoints, and for the processes that share the machine.
  uint64_t max_running_count = free_bytes / 2 / kUploadMemoryBytes;
  if (is_snapshot) max_running_count = std::min(max_running_count / 4, kMaxSnapshotUploadCount);
  max_running_count =
      std::clamp<uint64_t>(max_running_count, 1, get_max_upload_count(context_.get_options()));
  uint64_t running_count = std::ranges::count_if(uploads_, [](const auto& entry) {
    return !entry.second->is_queued && !entry.second->reply.has_ended();
  });
  for (const auto& [upload_id, upload] : uploads_) {
    if (running_count >= max_running_count) return;
    if (!std::exchange(upload->is_queued, false)) continue;
    if (usable_bytes < kUploadMemoryBytes) {
      // The submitter then copies the shard, one chunk at a time.
      end_upload(*upload, make_error(ErrorCode::kUnavailable,
                                     "it has {} MiB of free memory; an upload requires {} MiB",
                                     usable_bytes >> 20, kUploadMemoryBytes >> 20));
      continue;
    }
    ++running_count;
    upload->start_time = context_.now();
    read_next_chunk(*upload);
  }
}

void ExportService::read_next_chunk(Upload& upload) {
  upload.scan->read_chunk(
      [this, &upload](const ShardScan::Chunk& chunk) { write_chunk(upload, chunk); });
}

void ExportService::write_chunk(Upload& upload, const ShardScan::Chunk& chunk) {
  upload.has_written = true;
  context_.run_detached(
      [writer = upload.writer, chunk] {
        const std::scoped_lock lock(writer->mutex);
        writer->status =
            base::add_call_time(writer->write_time, [&] { return writer->write_chunk(chunk); });
        if (!writer->status.ok()) writer->discard_files();
      },
      [this, &upload, writer = upload.writer, is_last = chunk.is_last] {
        if (writer->has_ended) return;
        progress_time_ = context_.now();
        if (writer->status.ok() && !is_last) return read_next_chunk(upload);
        if (writer->status.ok())
          writer->log_times(upload.shard.shard(), context_.now() - upload.start_time);
        end_upload(upload, writer->status);
        schedule_uploads();
      });
}

void ExportService::end_upload(Upload& upload, const Status& status) {
  upload.scan.reset();
  upload.reply.set_has_ended(true);
  if (status.ok()) upload.encoded_parts = std::move(upload.writer->encoded_parts);
  upload.reply.set_failure_reason(protocol::sanitize_failure_reason(status.message()));
  send_progress(upload);
}

void ExportService::abort_upload(Upload& upload, const Status& status) {
  if (upload.reply.has_ended()) return;
  upload.is_queued = false;
  upload.stop_writer();
  if (upload.has_written) {
    context_.run_detached(
        [writer = upload.writer] {
          const std::scoped_lock lock(writer->mutex);
          writer->discard_files();
        },
        [] {});
  }
  end_upload(upload, status);
}

void ExportService::abort_all_uploads(const Status& status) {
  for (const auto& [upload_id, upload] : uploads_) abort_upload(*upload, status);
}

void ExportService::end_abandoned_uploads() {
  for (const auto& [upload_id, upload] : uploads_) {
    if (!upload->shard.is_of_snapshot() || upload->reply.has_ended() ||
        snapshot_scans_.is_active(get_position(upload->shard))) {
      continue;
    }
    upload->reply.set_is_abandoned(true);
    abort_upload(*upload, {ErrorCode::kAborted, "it has abandoned the snapshot; see its log"});
  }
}

// The submitter then copies the shards, which needs neither this server's disk nor its mounts.
void ExportService::end_stalled_uploads() {
  const auto has_ended = [](const auto& entry) { return entry.second->reply.has_ended(); };
  if (std::ranges::all_of(uploads_, has_ended)) progress_time_ = context_.now();
  if (context_.now() - progress_time_ < kUploadStallTimeout) return;
  abort_all_uploads(make_error(ErrorCode::kDeadlineExceeded,
                               "its writes to the output have made no progress for {:g} s",
                               base::to_seconds(kUploadStallTimeout)));
}

void ExportService::send_progress(Upload& upload) {
  const std::optional<Request> request = std::exchange(upload.waiting_request, std::nullopt);
  if (!request) return;
  pb::Message reply = protocol::make_reply(request->message);
  SPOTPS_CHECK(reply.mutable_upload_reply()->ParseFromString(upload.encoded_parts));
  reply.mutable_upload_reply()->MergeFrom(upload.reply);
  protocol::send_message(transport_, request->connection, reply);
}

Status ExportService::handle_lookup_request(const Request& request) {
  const pb::LookupRequest& header = request.message.lookup_request();
  ASSIGN_OR_RETURN(const Replica* const replica,
                   find_replica(header.shard(), /*requires_seal=*/!header.reads_initial_rows()));
  if (header.reads_initial_rows() &&
      replicas_.get_log().get_entry(replica->get_applied_index()).min_clock ==
          protocol::kLoadClock) {
    return make_error(ErrorCode::kUnavailable, "it has not loaded all initial rows of shard {}",
                      header.shard().shard());
  }
  const pb::JobSpec& spec = replicas_.get_log().get_state().get_spec();
  ASSIGN_OR_RETURN(std::vector<uint64_t> keys, decode_lookup_keys(request, spec));
  replica->get_executor()->post_task([this, loop_runner = context_.get_loop_runner(), request,
                                      table_spec = spec.tables(header.table()),
                                      keys = std::move(keys)](const table::ShardRows& rows) {
    const pb::LookupRequest& header = request.message.lookup_request();
    std::vector<std::byte> records = rows.copy_packed_rows(header.table(), keys);
    if (!header.reads_initial_rows()) {
      records.resize(
          table::keep_exported_records(table_spec, table::make_part_layout(table_spec), records)
              .size());
    }
    loop_runner([this, request, values = gather_values(table_spec, keys, records)] {
      send_values(request, values);
    });
  });
  return {};
}

void ExportService::send_values(const Request& request, const base::Buffer& values) {
  if (request.message.lookup_request().reads_initial_rows() &&
      replicas_.get_log().get_state().get_committed_unit_count() > 0) {
    const Status error(ErrorCode::kAborted, "training has changed the initial rows");
    return protocol::send_message(transport_, request.connection,
                                  protocol::make_refusal(request.message, error));
  }
  pb::Message reply = protocol::make_reply(request.message);
  reply.mutable_lookup_reply();
  protocol::send_message(transport_, request.connection, reply, {values});
}

void ExportService::run_maintenance() {
  end_abandoned_uploads();
  end_stalled_uploads();
  const base::TimePoint now = context_.now();
  for (const auto& [upload_id, upload] : uploads_) {
    // An upload request is answered periodically, so that silence indicates a lost server.
    if (now - upload->last_request_time >= rpc::kWorkerHeartbeatInterval) send_progress(*upload);
  }
  std::erase_if(uploads_, [&](const auto& entry) {
    if (now - entry.second->last_request_time <= rpc::kReassignmentDeadline) return false;
    abort_upload(*entry.second, {ErrorCode::kAborted, "the submitter is silent"});
    return true;
  });
  schedule_uploads();
}

}  // namespace spotps::server
