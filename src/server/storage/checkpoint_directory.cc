#include "server/storage/checkpoint_directory.h"

#include <algorithm>
#include <array>
#include <utility>

namespace spotps::server {
namespace {

constexpr std::string_view kPrefix = "shard-";
constexpr std::string_view kCheckpointSuffix = ".checkpoint";
constexpr std::string_view kKeySuffix = ".keys";
constexpr std::string_view kTemporarySuffix = ".tmp";
constexpr size_t kKeyBytes = table::RowArray::kKeyBytes;

struct ChunkHeader {
  uint32_t table = 0;
  uint16_t is_last = 0;
  uint16_t has_key_location = 0;  // A KeyLocation and rows follow, instead of (key, row) pairs.
};

struct KeyLocation {
  uint64_t generation = 0;
  KeyFile::Reference reference;
};

// Copies count fields of field_bytes between arrays with different strides.
void copy_fields(const std::byte* source, size_t source_stride, std::byte* target,
                 size_t target_stride, size_t field_bytes, size_t count) {
  const auto copy_all = [=](auto size) {
    for (size_t index = 0; index < count; ++index) {
      std::memcpy(target + index * target_stride, source + index * source_stride, size);
    }
  };
  // A copy of constant size is inlined.
  if (field_bytes == kKeyBytes) return copy_all(std::integral_constant<size_t, kKeyBytes>());
  copy_all(field_bytes);
}

// Returns the field_bytes at field_offset of each packed row.
base::Buffer extract_fields(const table::ShardSnapshot::Chunk& chunk, size_t field_offset,
                            size_t field_bytes) {
  const size_t count = chunk.packed_rows.size() / chunk.packed_row_bytes;
  base::Buffer fields(count * field_bytes);
  copy_fields(chunk.packed_rows.data() + field_offset, chunk.packed_row_bytes, fields.data(),
              field_bytes, field_bytes, count);
  return fields;
}

Status insert_rows(uint32_t table, std::span<const std::byte> keys,
                   std::span<const std::byte> values, table::ShardRows& rows) {
  const size_t count = keys.size() / kKeyBytes;
  if (count == 0 || values.size() % count != 0) {
    return make_error(ErrorCode::kDataLoss, "{} bytes are not the rows of {} keys", values.size(),
                      count);
  }
  const size_t row_bytes = values.size() / count;
  const size_t stride = kKeyBytes + row_bytes;
  const base::Buffer packed_rows(count * stride);
  copy_fields(keys.data(), kKeyBytes, packed_rows.data(), stride, kKeyBytes, count);
  copy_fields(values.data(), row_bytes, packed_rows.data() + kKeyBytes, stride, row_bytes, count);
  return rows.insert_packed_rows(table, packed_rows.span());
}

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

std::string CheckpointDirectory::get_key_path(protocol::ShardId shard,
                                              Generation generation) const {
  return fmt::format("{}/{}{:04}-{}{}", path_, kPrefix, shard, generation, kKeySuffix);
}

KeyFile& CheckpointDirectory::open_key_file(protocol::ShardId shard, Generation generation) {
  ShardFiles& files = get_shard_files(shard);
  if (!files.key_file) {
    files.key_file = std::make_unique<KeyFile>(file_system_, get_key_path(shard, generation),
                                               ~get_file_id(shard, generation));
    files.key_generation = generation;
    files.stored_key_generations.insert(generation);
  }
  return *files.key_file;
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
    const auto key_generation = parse_file_number(name.substr(generation_offset), "", kKeySuffix);
    if (shard && key_generation) {
      last_generation_ = std::max(last_generation_, *key_generation);
      shard_files_[*shard].stored_key_generations.insert(*key_generation);
    }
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
  for (const auto& [shard, files] : shard_files_) {
    if (files.generation == 0) RETURN_IF_ERROR(remove_unused_key_files(shard));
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
    Status status;
    if (const auto location =
            header.has_key_location != 0 ? consume_struct<KeyLocation>(body) : std::nullopt) {
      ASSIGN_OR_RETURN(const auto keys,
                       open_key_file(shard, location->generation).read_keys(location->reference));
      status = insert_rows(header.table, keys, body, rows);
    } else {
      status = rows.insert_packed_rows(header.table, body);
    }
    if (!status.ok()) return make_corruption_error(path, offset, status.message());
    if (header.is_last != 0) break;
  }
  if (const auto& key_file = get_shard_files(shard).key_file)
    RETURN_IF_ERROR(key_file->close_file());
  return position;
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

Status CheckpointDirectory::append_chunk(protocol::ShardId shard,
                                         const table::ShardSnapshot::Chunk& chunk,
                                         RecordWriter& writer) {
  const base::Buffer header =
      encode_struct(ChunkHeader{chunk.table, chunk.is_last, chunk.has_final_keys});
  if (!chunk.has_final_keys) return writer.append_record(std::array{header, chunk.packed_rows});
  const ShardFiles& files = get_shard_files(shard);
  KeyFile& key_file = open_key_file(shard, files.unfinished_generation);
  ASSIGN_OR_RETURN(const auto reference, key_file.store_keys(extract_fields(chunk, 0, kKeyBytes)));
  return writer.append_record(
      std::array{header, encode_struct(KeyLocation{files.key_generation, reference}),
                 extract_fields(chunk, kKeyBytes, chunk.packed_row_bytes - kKeyBytes)});
}

Status CheckpointDirectory::write_chunk(protocol::ShardId shard,
                                        const table::ShardSnapshot::Chunk& chunk,
                                        RecordWriter& writer) {
  RETURN_IF_ERROR(append_chunk(shard, chunk, writer));
  if (!chunk.is_last) return {};
  if (const auto& key_file = get_shard_files(shard).key_file) {
    // The keys, and the name of their file, are durable before a checkpoint refers to them.
    RETURN_IF_ERROR(key_file->close_file());
    RETURN_IF_ERROR(file_system_.sync_directory(path_));
  }
  RETURN_IF_ERROR(writer.sync_file());
  writer.close_file();
  return replace_checkpoint(shard);
}

// Each rename is durable before the next step, so a checkpoint's name never leads to a file that is
// being overwritten.
Status CheckpointDirectory::replace_checkpoint(protocol::ShardId shard) {
  ShardFiles& files = get_shard_files(shard);
  const Generation old_generation = std::exchange(files.generation, files.unfinished_generation);
  RETURN_IF_ERROR(file_system_.rename_path(std::exchange(files.unfinished_path, {}),
                                           get_checkpoint_path(shard, files.generation)));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  RETURN_IF_ERROR(remove_unused_key_files(shard));
  if (old_generation == 0) return {};
  std::string spare_path = get_temporary_path(old_generation);
  RETURN_IF_ERROR(file_system_.rename_path(get_checkpoint_path(shard, old_generation), spare_path));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  const std::scoped_lock lock(mutex_);
  spare_paths_.push_back(std::move(spare_path));
  return {};
}

Status CheckpointDirectory::remove_unused_key_files(protocol::ShardId shard) {
  ShardFiles& files = get_shard_files(shard);
  for (const Generation generation : std::exchange(files.stored_key_generations, {})) {
    if (generation == files.key_generation) {
      files.stored_key_generations.insert(generation);
    } else {
      RETURN_IF_ERROR(file_system_.remove_path(get_key_path(shard, generation)));
    }
  }
  return {};
}

Status CheckpointDirectory::remove_checkpoint(protocol::ShardId shard) {
  const ShardFiles files = std::exchange(get_shard_files(shard), {});
  if (!files.unfinished_path.empty()) {
    RETURN_IF_ERROR(file_system_.remove_path(files.unfinished_path));
  }
  RETURN_IF_ERROR(file_system_.remove_path(get_checkpoint_path(shard, files.generation)));
  if (files.stored_key_generations.empty()) return {};
  // Otherwise a crash could restore the checkpoint without its keys.
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  get_shard_files(shard).stored_key_generations = files.stored_key_generations;
  return remove_unused_key_files(shard);
}

}  // namespace spotps::server
