#include "server/storage/wal_directory.h"

#include <algorithm>
#include <utility>

namespace spotps::server {
namespace {

constexpr std::string_view kSegmentSuffix = ".wal";
constexpr std::string_view kSpareSuffix = ".spare";
// Such a file is empty, so that it can be created on a full disk.
constexpr std::string_view kOffsetSuffix = ".replayed";

struct EntryHeader {
  uint64_t attempt_id = 0;
  uint64_t payload_bytes = 0;
  protocol::LogPosition position;
};

bool decode_entries(const RecordReader& reader, std::span<const std::byte> record,
                    uint64_t record_offset, WalChunk& chunk) {
  const uint64_t end_offset = RecordReader::get_payload_offset(record_offset) + record.size();
  while (!record.empty()) {
    const std::optional<EntryHeader> header = consume_struct<EntryHeader>(record);
    if (!header || header->payload_bytes > record.size()) return false;
    chunk.payload_offsets.push_back(end_offset - record.size());
    chunk.entries.push_back({header->attempt_id,
                             reader.retain_bytes(record.first(header->payload_bytes)),
                             header->position});
    record = record.subspan(header->payload_bytes);
  }
  return true;
}

}  // namespace

WalDirectory::WalDirectory(base::FileSystem& file_system, std::string path, uint64_t job_id)
    : file_system_(file_system), path_(std::move(path)), job_id_(job_id) {}

std::string WalDirectory::get_file_path(SegmentNumber segment, std::string_view suffix) const {
  return fmt::format("{}/{:012}{}", path_, segment, suffix);
}

std::string WalDirectory::get_offset_path(SegmentNumber segment, uint64_t offset) const {
  return get_file_path(segment, fmt::format("-{}{}", offset, kOffsetSuffix));
}

std::string WalDirectory::get_segment_path(SegmentNumber segment) const {
  return get_file_path(segment, kSegmentSuffix);
}

Result<std::vector<SegmentNumber>> WalDirectory::open_directory() {
  ASSIGN_OR_RETURN(const auto names, open_job_directory(file_system_, path_));
  std::vector<SegmentNumber> segments;
  for (const std::string& name : names) {
    const std::optional<SegmentNumber> segment = parse_file_number(name, "", kSegmentSuffix);
    const std::optional<SegmentNumber> spare = parse_file_number(name, "", kSpareSuffix);
    if (segment) segments.push_back(*segment);
    if (spare) spare_segments_.push_back(*spare);
    last_segment_ = std::max({last_segment_, segment.value_or(0), spare.value_or(0)});
  }
  for (const std::string_view name : names) {
    const size_t offset_index = name.find('-') + 1;
    const auto segment = parse_file_number(name.substr(0, offset_index), "", "-");
    const auto offset = parse_file_number(name.substr(offset_index), "", kOffsetSuffix);
    if (!segment || !offset) continue;
    // If a segment has several, each is valid.
    if (!std::ranges::binary_search(segments, *segment) ||
        !replay_offsets_.emplace(*segment, *offset).second) {
      RETURN_IF_ERROR(file_system_.remove_path(get_offset_path(*segment, *offset)));
    }
  }
  return segments;
}

Status WalDirectory::save_replay_offsets(const ReplayOffsets& offsets) {
  ReplayOffsets previous_offsets = replay_offsets_;
  for (const auto& [segment, offset] : offsets) {
    const auto previous = previous_offsets.find(segment);
    if (previous != previous_offsets.end() && previous->second == offset) {
      previous_offsets.erase(previous);
      continue;
    }
    RETURN_IF_ERROR(
        file_system_.open_file(get_offset_path(segment, offset), base::OpenMode::kCreate).status());
  }
  for (const auto& [segment, offset] : previous_offsets)
    RETURN_IF_ERROR(file_system_.remove_path(get_offset_path(segment, offset)));
  replay_offsets_ = offsets;
  return {};
}

Result<std::vector<WalEntry>> WalDirectory::read_segment(SegmentNumber segment) const {
  ASSIGN_OR_RETURN(WalChunk chunk, read_chunk(segment, 0, UINT64_MAX));
  return std::move(chunk.entries);
}

Result<WalChunk> WalDirectory::read_chunk(SegmentNumber segment, uint64_t offset,
                                          uint64_t min_bytes, uint32_t min_format_version) const {
  ASSIGN_OR_RETURN(WalChunk chunk,
                   read_intact_records(segment, offset, min_bytes, min_format_version, {}));
  if (!chunk.damaged_offset) return chunk;
  return make_corruption_error(get_segment_path(segment), *chunk.damaged_offset,
                               kDamagedRecordProblem);
}

Result<WalChunk> WalDirectory::read_intact_records(
    SegmentNumber segment, uint64_t offset, uint64_t min_bytes, uint32_t min_format_version,
    const std::function<bool(uint64_t)>& can_allocate) const {
  const std::string path = get_file_path(segment, kSegmentSuffix);
  ASSIGN_OR_RETURN(auto reader, RecordReader::open(file_system_, path, get_file_id(segment),
                                                   min_format_version));
  reader.seek_record(offset);
  WalChunk chunk;
  while (true) {
    const uint64_t record_offset = reader.get_offset();
    if (record_offset - offset >= min_bytes) {
      chunk.next_offset = record_offset;
      return chunk;
    }
    ASSIGN_OR_RETURN(const uint64_t large_bytes, reader.peek_large_record_bytes());
    if (large_bytes > 0 && can_allocate && !can_allocate(large_bytes)) {
      chunk.next_offset = record_offset;
      chunk.refused_bytes = large_bytes;
      return chunk;
    }
    ASSIGN_OR_RETURN(const auto record, reader.read_record());
    if (!record) break;
    if (!decode_entries(reader, *record, record_offset, chunk)) {
      return make_corruption_error(path, record_offset, "an entry exceeds its record");
    }
  }
  // A record is written only after the one before it is synced, so only the last can be torn.
  ASSIGN_OR_RETURN(chunk.next_offset, reader.find_later_record());
  if (chunk.next_offset) chunk.damaged_offset = reader.get_offset();
  return chunk;
}

Status WalDirectory::append_entries(WalStream& stream, std::span<const WalEntry> entries) {
  if (!stream.has_open_segment) RETURN_IF_ERROR(start_segment(stream));
  size_t max_payload_bytes = 0;
  for (const WalEntry& entry : entries) {
    max_payload_bytes += sizeof(EntryHeader) + entry.count_payload_bytes();
  }
  stream.writer.start_record(max_payload_bytes);
  for (const WalEntry& entry : entries) {
    const EntryHeader header{entry.attempt_id, entry.count_payload_bytes(), entry.position};
    RETURN_IF_ERROR(stream.writer.add_part(std::as_bytes(std::span(&header, 1))));
    RETURN_IF_ERROR(stream.writer.add_part(entry.payload.span()));
    for (const base::Buffer& part : entry.further_parts)
      RETURN_IF_ERROR(stream.writer.add_part(part.span()));
  }
  RETURN_IF_ERROR(stream.writer.finish_record());
  return stream.writer.sync_file();
}

Status WalDirectory::close_segment(WalStream& stream) {
  RETURN_IF_ERROR(append_entries(stream, {}));
  RETURN_IF_ERROR(stream.writer.trim_file());
  stream.writer.close_file();
  stream.has_open_segment = false;
  return {};
}

Status WalDirectory::recycle_segment(SegmentNumber segment) {
  RETURN_IF_ERROR(file_system_.rename_path(get_file_path(segment, kSegmentSuffix),
                                           get_file_path(segment, kSpareSuffix)));
  const std::scoped_lock lock(mutex_);
  spare_segments_.push_back(segment);
  return {};
}

Status WalDirectory::remove_excess_spares(size_t max_count) {
  for (std::unique_lock lock(mutex_); spare_segments_.size() > max_count; lock.lock()) {
    const SegmentNumber segment = std::ranges::min(spare_segments_);
    std::erase(spare_segments_, segment);
    lock.unlock();
    if (Status error = file_system_.remove_path(get_file_path(segment, kSpareSuffix));
        !error.ok()) {
      lock.lock();
      spare_segments_.push_back(segment);
      return error;
    }
  }
  return {};
}

size_t WalDirectory::get_spare_count() const {
  const std::scoped_lock lock(mutex_);
  return spare_segments_.size();
}

Status WalDirectory::start_segment(WalStream& stream) {
  std::unique_lock lock(mutex_);
  stream.segment = ++last_segment_;
  std::optional<SegmentNumber> spare;
  if (stream.reuses_spares && !spare_segments_.empty()) {
    spare = spare_segments_.back();
    spare_segments_.pop_back();
  }
  lock.unlock();
  const std::string path = get_file_path(stream.segment, kSegmentSuffix);
  if (spare) RETURN_IF_ERROR(file_system_.rename_path(get_file_path(*spare, kSpareSuffix), path));
  ASSIGN_OR_RETURN(auto file, file_system_.open_file(
                                  path, spare ? base::OpenMode::kUpdate : base::OpenMode::kCreate));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  stream.writer.start_file(std::move(file), get_file_id(stream.segment));
  stream.has_open_segment = true;
  return {};
}

}  // namespace spotps::server
