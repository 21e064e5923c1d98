#include "server/storage/checkpoint_directory.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <thread>
#include <utility>

namespace spotps::server {
namespace {

constexpr std::string_view kPrefix = "shard-";
constexpr std::string_view kBaseSuffix = ".checkpoint";
constexpr std::string_view kDeltaSuffix = ".delta";
constexpr std::string_view kTemporarySuffix = ".tmp";

struct DeltaHeader {
  protocol::LogPosition position;
  protocol::LogPosition previous_position;
};

struct ChunkHeader {
  uint32_t table = 0;
  uint32_t is_last = 0;
};

// Reads a record that starts with a Header, and stores the remainder in body.
template <typename Header>
Result<Header> read_header(RecordReader& reader, const std::string& path,
                           std::span<const std::byte>& body) {
  const uint64_t offset = reader.get_offset();
  auto record = reader.read_record();
  for (const int delay_ms : {100, 400, 1600}) {
    if (record.status().code() != ErrorCode::kIoError) break;
    std::this_thread::sleep_for(std::chrono::milliseconds(delay_ms));
    record = reader.read_record();
  }
  // A read that keeps failing is taken for a bad sector.
  if (record.status().code() == ErrorCode::kIoError)
    return describe_corruption(path, offset, record.status().message());
  RETURN_IF_ERROR(record.status());
  body = record->value_or(std::span<const std::byte>());
  const std::optional<Header> header = consume_struct<Header>(body);
  if (header) return *header;
  return describe_corruption(path, offset, "a record is missing or fails its checksum");
}

// Reads the records after a file's first, and returns the size of their rows.
Result<uint64_t> load_chunks(RecordReader& reader, const std::string& path,
                             table::ShardRows& rows) {
  for (uint64_t row_bytes = 0;;) {
    const uint64_t offset = reader.get_offset();
    std::span<const std::byte> body;
    ASSIGN_OR_RETURN(const auto header, read_header<ChunkHeader>(reader, path, body));
    const Status status = rows.insert_packed_rows(header.table, body, table::RowFormat::kServer);
    if (!status.ok()) return describe_corruption(path, offset, status.message());
    row_bytes += body.size();
    if (header.is_last != 0) return row_bytes;
  }
}

}  // namespace

CheckpointDirectory::CheckpointDirectory(base::FileSystem& file_system, std::string path,
                                         uint64_t job_id)
    : file_system_(file_system), path_(std::move(path)), job_id_(job_id) {}

CheckpointDirectory::ShardFiles& CheckpointDirectory::get_shard_files(protocol::ShardId shard) {
  const std::scoped_lock lock(mutex_);
  return shard_files_[shard];
}

std::string CheckpointDirectory::get_file_path(protocol::ShardId shard, Generation generation,
                                               std::string_view suffix) const {
  return fmt::format("{}/{}{:04}-{}{}", path_, kPrefix, shard, generation, suffix);
}

std::string CheckpointDirectory::get_temporary_path(Generation generation) const {
  return fmt::format("{}/{}{}", path_, generation, kTemporarySuffix);
}

Result<std::vector<protocol::ShardId>> CheckpointDirectory::open_directory() {
  ASSIGN_OR_RETURN(const auto names, open_job_directory(file_system_, path_));
  for (const std::string_view name : names) {
    if (const auto generation = parse_file_number(name, "", kTemporarySuffix)) {
      RETURN_IF_ERROR(file_system_.remove_path(get_temporary_path(*generation)));
    }
    const size_t generation_offset = name.rfind('-') + 1;
    const auto shard = parse_file_number(name.substr(0, generation_offset), kPrefix, "-");
    const auto base = parse_file_number(name.substr(generation_offset), "", kBaseSuffix);
    const auto delta = parse_file_number(name.substr(generation_offset), "", kDeltaSuffix);
    if (!shard || !(base || delta)) continue;
    last_generation_ = std::max({last_generation_, base.value_or(0), delta.value_or(0)});
    ShardFiles& files = shard_files_[*shard];
    if (delta) files.delta_generations.insert(*delta);
    const Generation older_generation = std::min(files.base_generation, base.value_or(0));
    files.base_generation = std::max(files.base_generation, base.value_or(0));
    if (older_generation != 0) {
      RETURN_IF_ERROR(
          file_system_.remove_path(get_file_path(*shard, older_generation, kBaseSuffix)));
    }
  }
  std::vector<protocol::ShardId> shards;
  for (const auto& [shard, files] : shard_files_) {
    const bool has_base = files.base_generation != 0;
    if (has_base) shards.push_back(shard);
    RETURN_IF_ERROR(remove_deltas_before(shard, has_base ? files.base_generation : UINT64_MAX));
  }
  return shards;
}

Status CheckpointDirectory::remove_deltas_before(protocol::ShardId shard, Generation generation) {
  std::set<Generation>& deltas = get_shard_files(shard).delta_generations;
  for (; !deltas.empty() && *deltas.begin() < generation; deltas.erase(deltas.begin())) {
    RETURN_IF_ERROR(file_system_.remove_path(get_file_path(shard, *deltas.begin(), kDeltaSuffix)));
  }
  return {};
}

Result<LoadedCheckpoint> CheckpointDirectory::load_checkpoint(protocol::ShardId shard,
                                                              table::ShardRows& rows) {
  ShardFiles& files = get_shard_files(shard);
  const std::string path = get_file_path(shard, files.base_generation, kBaseSuffix);
  ASSIGN_OR_RETURN(auto reader, RecordReader::open(file_system_, path,
                                                   get_file_id(shard, files.base_generation)));
  LoadedCheckpoint loaded;
  std::span<const std::byte> body;
  ASSIGN_OR_RETURN(loaded.position, read_header<protocol::LogPosition>(reader, path, body));
  ASSIGN_OR_RETURN(loaded.row_bytes, load_chunks(reader, path, rows));
  loaded.base_bytes = reader.get_offset();
  for (const Generation generation : files.delta_generations)
    RETURN_IF_ERROR(load_delta(shard, generation, rows, loaded));
  files.position = loaded.position;
  return loaded;
}

// Rows are a function of the log position, so a delta is valid on any rows at its previous
// position. A crash during remove_checkpoint can leave one without those.
Status CheckpointDirectory::load_delta(protocol::ShardId shard, Generation generation,
                                       table::ShardRows& rows, LoadedCheckpoint& loaded) {
  const std::string path = get_file_path(shard, generation, kDeltaSuffix);
  ASSIGN_OR_RETURN(auto reader,
                   RecordReader::open(file_system_, path, get_file_id(shard, generation)));
  std::span<const std::byte> body;
  ASSIGN_OR_RETURN(const auto header, read_header<DeltaHeader>(reader, path, body));
  if (header.previous_position.index != loaded.position.index ||
      header.previous_position.hash != loaded.position.hash) {
    return file_system_.remove_path(path);
  }
  ASSIGN_OR_RETURN(const uint64_t row_bytes, load_chunks(reader, path, rows));
  loaded.position = header.position;
  loaded.delta_bytes += reader.get_offset();
  ++loaded.delta_count;
  loaded.row_bytes += row_bytes;
  return {};
}

Status CheckpointDirectory::start_checkpoint(protocol::ShardId shard,
                                             protocol::LogPosition position, RecordWriter& writer) {
  RETURN_IF_ERROR(start_file(shard, position, /*is_delta=*/false, writer));
  return writer.append_record(std::array{encode_struct(position)});
}

Status CheckpointDirectory::start_delta(protocol::ShardId shard, protocol::LogPosition position,
                                        RecordWriter& writer) {
  RETURN_IF_ERROR(start_file(shard, position, /*is_delta=*/true, writer));
  const DeltaHeader header{position, get_shard_files(shard).position};
  return writer.append_record(std::array{encode_struct(header)});
}

Status CheckpointDirectory::start_file(protocol::ShardId shard, protocol::LogPosition position,
                                       bool is_delta, RecordWriter& writer) {
  UnfinishedFile& unfinished = get_shard_files(shard).unfinished;
  unfinished.position = position;
  unfinished.is_delta = is_delta;
  std::unique_lock lock(mutex_);
  unfinished.generation = ++last_generation_;
  if (unfinished.path.empty() && !is_delta && !spare_paths_.empty()) {
    unfinished.path = std::move(spare_paths_.back());
    spare_paths_.pop_back();
  }
  lock.unlock();
  base::OpenMode mode = base::OpenMode::kUpdate;
  if (unfinished.path.empty()) {
    unfinished.path = get_temporary_path(unfinished.generation);
    mode = base::OpenMode::kCreate;
  }
  ASSIGN_OR_RETURN(auto file, file_system_.open_file(unfinished.path, mode));
  writer.start_file(std::move(file), get_file_id(shard, unfinished.generation));
  return {};
}

Status CheckpointDirectory::write_chunk(protocol::ShardId shard,
                                        const table::ShardCursor::Chunk& chunk,
                                        RecordWriter& writer, bool keeps_spare) {
  const base::Buffer header = encode_struct(ChunkHeader{chunk.table, chunk.is_last});
  RETURN_IF_ERROR(writer.append_record(std::array{header, chunk.packed_rows}));
  if (!chunk.is_last) return {};
  RETURN_IF_ERROR(writer.trim_file());
  RETURN_IF_ERROR(writer.sync_file());
  writer.close_file();
  return publish_file(shard, keeps_spare);
}

// Each rename is durable before the next step, so a checkpoint's name never leads to a file that is
// being overwritten.
Status CheckpointDirectory::publish_file(protocol::ShardId shard, bool keeps_spare) {
  ShardFiles& files = get_shard_files(shard);
  const UnfinishedFile file = std::exchange(files.unfinished, {});
  RETURN_IF_ERROR(file_system_.rename_path(
      file.path,
      get_file_path(shard, file.generation, file.is_delta ? kDeltaSuffix : kBaseSuffix)));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  files.position = file.position;
  if (file.is_delta) {
    files.delta_generations.insert(file.generation);
    return {};
  }
  RETURN_IF_ERROR(remove_deltas_before(shard, file.generation));
  const Generation old_generation = std::exchange(files.base_generation, file.generation);
  if (old_generation == 0) return {};
  const std::string old_path = get_file_path(shard, old_generation, kBaseSuffix);
  if (!keeps_spare) return file_system_.remove_path(old_path);
  std::string spare_path = get_temporary_path(old_generation);
  RETURN_IF_ERROR(file_system_.rename_path(old_path, spare_path));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  const std::scoped_lock lock(mutex_);
  spare_paths_.push_back(std::move(spare_path));
  return {};
}

Status CheckpointDirectory::remove_checkpoint(protocol::ShardId shard) {
  RETURN_IF_ERROR(remove_deltas_before(shard, UINT64_MAX));
  ShardFiles& files = get_shard_files(shard);
  if (!files.unfinished.path.empty()) {
    RETURN_IF_ERROR(file_system_.remove_path(files.unfinished.path));
  }
  RETURN_IF_ERROR(
      file_system_.remove_path(get_file_path(shard, files.base_generation, kBaseSuffix)));
  files = {};
  return {};
}

}  // namespace spotps::server
