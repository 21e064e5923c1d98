#include "migration/legacy_checkpoint.h"

#include "server/storage/record_file.h"

namespace spotps::migration {
namespace {

constexpr std::string_view kCheckpointSuffix = ".checkpoint";
constexpr std::string_view kInvalidRecord = "a record is missing or fails its checksum";

struct ChunkHeader {
  uint32_t table;
  uint16_t is_last;
  uint16_t has_key_location;
};

struct KeyLocation {
  uint64_t generation;
  uint64_t offset;
  uint64_t checksum;
};

std::string get_path(const CheckpointFile& checkpoint, uint64_t generation,
                     std::string_view suffix) {
  return fmt::format("{}/shard-{:04}-{}{}", checkpoint.directory, checkpoint.shard, generation,
                     suffix);
}

uint64_t get_file_id(const CheckpointFile& checkpoint, uint64_t generation) {
  return base::mix64(base::mix64(~checkpoint.job_id) + checkpoint.shard) + generation;
}

Result<base::Buffer> read_keys(base::FileSystem& file_system, const CheckpointFile& checkpoint,
                               const KeyLocation& location) {
  const std::string path = get_path(checkpoint, location.generation, ".keys");
  const uint64_t file_id = ~get_file_id(checkpoint, location.generation);
  ASSIGN_OR_RETURN(auto reader, server::RecordReader::open(file_system, path, file_id,
                                                           server::kFirstRecordFormatVersion));
  reader.seek_record(location.offset);
  ASSIGN_OR_RETURN(const auto keys, reader.read_record());
  if (!keys || base::hash_bytes(*keys, file_id) != location.checksum) {
    return server::make_corruption_error(path, location.offset, kInvalidRecord);
  }
  return base::Buffer::copy_from(*keys);
}

class CheckpointReader {
 public:
  static Result<CheckpointReader> open(base::FileSystem& file_system, const CheckpointFile& file) {
    std::string path = get_path(file, file.generation, kCheckpointSuffix);
    ASSIGN_OR_RETURN(auto records, server::RecordReader::open(file_system, path,
                                                              get_file_id(file, file.generation),
                                                              server::kFirstRecordFormatVersion));
    return CheckpointReader(std::move(path), std::move(records));
  }

  // Reads the next record, and removes the Header at its start.
  template <typename Header>
  Result<Header> start_record() {
    offset_ = records_.get_offset();
    ASSIGN_OR_RETURN(const auto record, records_.read_record());
    remainder_ = record.value_or(std::span<const std::byte>());
    return consume_value<Header>();
  }

  template <typename Value>
  Result<Value> consume_value() {
    if (const auto value = server::consume_struct<Value>(remainder_)) return *value;
    return make_corruption_error(kInvalidRecord);
  }

  std::span<const std::byte> get_remainder() const { return remainder_; }
  Status make_corruption_error(std::string_view problem) const {
    return server::make_corruption_error(path_, offset_, problem);
  }

 private:
  CheckpointReader(std::string path, server::RecordReader records)
      : path_(std::move(path)), records_(std::move(records)) {}

  std::string path_;
  server::RecordReader records_;
  uint64_t offset_ = 0;
  std::span<const std::byte> remainder_;
};

}  // namespace

Result<std::vector<CheckpointFile>> list_checkpoints(base::FileSystem& file_system,
                                                     const std::string& directory,
                                                     uint64_t job_id) {
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  std::vector<CheckpointFile> checkpoints;
  for (const std::string_view name : names) {
    const size_t offset = name.rfind('-') + 1;
    const auto shard = server::parse_file_number(name.substr(0, offset), "shard-", "-");
    const auto generation = server::parse_file_number(name.substr(offset), "", kCheckpointSuffix);
    if (!shard || !generation) continue;
    checkpoints.push_back({directory, job_id, static_cast<protocol::ShardId>(*shard), *generation});
    ASSIGN_OR_RETURN(auto reader, CheckpointReader::open(file_system, checkpoints.back()));
    ASSIGN_OR_RETURN(checkpoints.back().position, reader.start_record<protocol::LogPosition>());
  }
  return checkpoints;
}

Status load_legacy_checkpoint(base::FileSystem& file_system, const CheckpointFile& checkpoint,
                              LegacyShard& rows) {
  ASSIGN_OR_RETURN(auto reader, CheckpointReader::open(file_system, checkpoint));
  RETURN_IF_ERROR(reader.start_record<protocol::LogPosition>().status());
  while (true) {
    ASSIGN_OR_RETURN(const ChunkHeader header, reader.start_record<ChunkHeader>());
    base::Buffer keys;
    if (header.has_key_location != 0) {
      ASSIGN_OR_RETURN(const KeyLocation location, reader.consume_value<KeyLocation>());
      ASSIGN_OR_RETURN(keys, read_keys(file_system, checkpoint, location));
    }
    const Status status = rows.insert_rows(header.table, keys.span(), reader.get_remainder());
    if (!status.ok()) return reader.make_corruption_error(status.message());
    if (header.is_last != 0) return {};
  }
}

}  // namespace spotps::migration
