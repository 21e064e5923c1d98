#include "server/storage/checkpoint_directory.h"

#include <algorithm>
#include <array>
#include <utility>

namespace spotps::server {
namespace {

constexpr std::string_view kPrefix = "shard-";
constexpr std::string_view kCheckpointSuffix = ".checkpoint";
constexpr std::string_view kTemporarySuffix = ".tmp";

struct ChunkHeader {
  uint32_t table = 0;
  uint32_t is_last = 0;
};

// Reads a record that starts with a Header, and stores the remainder in body.
template <typename Header>
Result<Header> read_header(RecordReader& reader, const std::string& path,
                           std::span<const std::byte>& body) {
  const uint64_t offset = reader.get_offset();
  ASSIGN_OR_RETURN(const auto record, reader.read_record());
  body = record.value_or(std::span<const std::byte>());
  const std::optional<Header> header = consume_struct<Header>(body);
  if (header) return *header;
  return make_corruption_error(path, offset, "a record is missing or fails its checksum");
}

}  // namespace

CheckpointDirectory::CheckpointDirectory(base::FileSystem& file_system, std::string path,
                                         uint64_t job_id)
    : file_system_(file_system), path_(std::move(path)), job_id_(job_id) {}

CheckpointDirectory::ShardFiles& CheckpointDirectory::get_shard_files(protocol::ShardId shard) {
  const std::scoped_lock lock(mutex_);
  return shard_files_[shard];
}

std::string CheckpointDirectory::get_checkpoint_path(protocol::ShardId shard,
                                                     Generation generation) const {
  return fmt::format("{}/{}{:04}-{}{}", path_, kPrefix, shard, generation, kCheckpointSuffix);
}

std::string CheckpointDirectory::get_temporary_path(Generation generation) const {
  return fmt::format("{}/{}{}", path_, generation, kTemporarySuffix);
}

Result<std::vector<protocol::ShardId>> CheckpointDirectory::open_directory() {
  ASSIGN_OR_RETURN(const auto names, open_job_directory(file_system_, path_));
  std::vector<protocol::ShardId> shards;
  for (const std::string_view name : names) {
    if (const auto generation = parse_file_number(name, "", kTemporarySuffix)) {
      RETURN_IF_ERROR(file_system_.remove_path(get_temporary_path(*generation)));
    }
    const size_t generation_offset = name.rfind('-') + 1;
    const auto shard = parse_file_number(name.substr(0, generation_offset), kPrefix, "-");
    const auto generation =
        parse_file_number(name.substr(generation_offset), "", kCheckpointSuffix);
    if (!shard || !generation) continue;
    last_generation_ = std::max(last_generation_, *generation);
    Generation& newest_generation = shard_files_[*shard].generation;
    const Generation older_generation = std::min(newest_generation, *generation);
    newest_generation = std::max(newest_generation, *generation);
    if (older_generation == 0) {
      shards.push_back(*shard);
    } else {
      RETURN_IF_ERROR(file_system_.remove_path(get_checkpoint_path(*shard, older_generation)));
    }
  }
  return shards;
}

Result<protocol::LogPosition> CheckpointDirectory::load_checkpoint(protocol::ShardId shard,
                                                                   table::ShardRows& rows) {
  const Generation generation = get_shard_files(shard).generation;
  const std::string path = get_checkpoint_path(shard, generation);
  ASSIGN_OR_RETURN(auto reader,
                   RecordReader::open(file_system_, path, get_file_id(shard, generation)));
  std::span<const std::byte> body;
  ASSIGN_OR_RETURN(const auto position, read_header<protocol::LogPosition>(reader, path, body));
  while (true) {
    const uint64_t offset = reader.get_offset();
    ASSIGN_OR_RETURN(const auto header, read_header<ChunkHeader>(reader, path, body));
    const Status status = rows.insert_packed_rows(header.table, body, table::RowFormat::kServer);
    if (!status.ok()) return make_corruption_error(path, offset, status.message());
    if (header.is_last != 0) return position;
  }
}

Status CheckpointDirectory::start_checkpoint(protocol::ShardId shard,
                                             protocol::LogPosition position, RecordWriter& writer) {
  ShardFiles& files = get_shard_files(shard);
  std::unique_lock lock(mutex_);
  files.unfinished_generation = ++last_generation_;
  if (files.unfinished_path.empty() && !spare_paths_.empty()) {
    files.unfinished_path = std::move(spare_paths_.back());
    spare_paths_.pop_back();
  }
  lock.unlock();
  base::OpenMode mode = base::OpenMode::kUpdate;
  if (files.unfinished_path.empty()) {
    files.unfinished_path = get_temporary_path(files.unfinished_generation);
    mode = base::OpenMode::kCreate;
  }
  ASSIGN_OR_RETURN(auto file, file_system_.open_file(files.unfinished_path, mode));
  writer.start_file(std::move(file), get_file_id(shard, files.unfinished_generation));
  return writer.append_record(std::array{encode_struct(position)});
}

Status CheckpointDirectory::write_chunk(protocol::ShardId shard,
                                        const table::ShardSnapshot::Chunk& chunk,
                                        RecordWriter& writer, bool keeps_spare) {
  const base::Buffer header = encode_struct(ChunkHeader{chunk.table, chunk.is_last});
  RETURN_IF_ERROR(writer.append_record(std::array{header, chunk.packed_rows}));
  if (!chunk.is_last) return {};
  RETURN_IF_ERROR(writer.trim_file());
  RETURN_IF_ERROR(writer.sync_file());
  writer.close_file();
  return replace_checkpoint(shard, keeps_spare);
}

// Each rename is durable before the next step, so a checkpoint's name never leads to a file that is
// being overwritten.
Status CheckpointDirectory::replace_checkpoint(protocol::ShardId shard, bool keeps_spare) {
  ShardFiles& files = get_shard_files(shard);
  const Generation old_generation = std::exchange(files.generation, files.unfinished_generation);
  RETURN_IF_ERROR(file_system_.rename_path(std::exchange(files.unfinished_path, {}),
                                           get_checkpoint_path(shard, files.generation)));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  if (old_generation == 0) return {};
  if (!keeps_spare) return file_system_.remove_path(get_checkpoint_path(shard, old_generation));
  std::string spare_path = get_temporary_path(old_generation);
  RETURN_IF_ERROR(file_system_.rename_path(get_checkpoint_path(shard, old_generation), spare_path));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  const std::scoped_lock lock(mutex_);
  spare_paths_.push_back(std::move(spare_path));
  return {};
}

Status CheckpointDirectory::remove_checkpoint(protocol::ShardId shard) {
  const ShardFiles files = std::exchange(get_shard_files(shard), {});
  if (!files.unfinished_path.empty()) {
    RETURN_IF_ERROR(file_system_.remove_path(files.unfinished_path));
  }
  return file_system_.remove_path(get_checkpoint_path(shard, files.generation));
}

}  // namespace spotps::server
