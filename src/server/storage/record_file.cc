#include "server/storage/record_file.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <utility>

#include "base/streaming_copy.h"

namespace spotps::server {
namespace {

constexpr uint32_t kMagic = 0x52505353;  // "SSPR"
constexpr size_t kScanBytes = size_t{1} << 20;
// Small records share a read, and a large one's read includes the next header.
constexpr size_t kReadAheadBytes = size_t{256} << 10;
// A chunk is hashed while its copy has left it in the L2 cache.
constexpr size_t kCopyChunkBytes = size_t{128} << 10;

struct RecordHeader {
  uint32_t magic = kMagic;
  uint32_t format_version = kRecordFormatVersion;
  uint64_t payload_bytes = 0;
  uint64_t payload_checksum = 0;  // Includes the padding.
  uint64_t header_checksum = 0;
};

uint64_t compute_header_checksum(const RecordHeader& header, uint64_t file_id, uint64_t offset) {
  return base::hash_bytes(
      std::as_bytes(std::span(&header, 1)).first(offsetof(RecordHeader, header_checksum)),
      base::mix64(file_id) + offset);
}

std::optional<RecordHeader> parse_header(std::span<const std::byte> page, uint64_t file_id,
                                         uint64_t offset) {
  const std::optional<RecordHeader> header = consume_struct<RecordHeader>(page);
  const bool is_valid =
      header && header->magic == kMagic &&
      header->header_checksum == compute_header_checksum(*header, file_id, offset);
  return is_valid ? header : std::nullopt;
}

Status make_version_error(const std::string& path, uint32_t format_version) {
  return make_error(ErrorCode::kFailedPrecondition, "{} has format version {}; expected {}", path,
                    format_version, kRecordFormatVersion);
}

size_t get_record_bytes(size_t payload_bytes) {
  return base::round_up(sizeof(RecordHeader) + payload_bytes, base::kPageBytes);
}

std::span<std::byte> reserve_bytes(base::AlignedBuffer& buffer, size_t size) {
  if (buffer.size() < size) buffer = base::AlignedBuffer(std::bit_ceil(size));
  return buffer.span().first(size);
}

}  // namespace

void RecordWriter::start_file(std::unique_ptr<base::File> file, uint64_t file_id) {
  file_ = std::move(file);
  file_->bypass_page_cache();
  file_id_ = file_id;
  offset_ = 0;
}

Status RecordWriter::append_record(std::span<const base::Buffer> parts) {
  size_t payload_bytes = 0;
  for (const base::Buffer& part : parts) payload_bytes += part.size();
  start_record(payload_bytes);
  for (const base::Buffer& part : parts) RETURN_IF_ERROR(add_part(part.span()));
  return finish_record();
}

void RecordWriter::start_record(size_t max_payload_bytes) {
  reserve_bytes(buffer_, std::min(get_record_bytes(max_payload_bytes), kMaxRecordBufferBytes));
  buffered_bytes_ = sizeof(RecordHeader);
  written_bytes_ = payload_bytes_ = 0;
  payload_hash_ = {};
}

Status RecordWriter::add_part(std::span<const std::byte> part) {
  while (!part.empty()) {
    if (buffered_bytes_ == buffer_.size()) {
      SPOTPS_CHECK(buffer_.size() == kMaxRecordBufferBytes);
      RETURN_IF_ERROR(write_later_pages());
    }
    const auto chunk =
        part.first(std::min({kCopyChunkBytes, part.size(), buffer_.size() - buffered_bytes_}));
    base::copy_bypassing_cache(chunk, buffer_.data() + buffered_bytes_);
    payload_hash_.add_bytes(chunk);
    buffered_bytes_ += chunk.size();
    payload_bytes_ += chunk.size();
    part = part.subspan(chunk.size());
  }
  return {};
}

Status RecordWriter::write_later_pages() {
  const auto pages = buffer_.span().first(buffered_bytes_).subspan(base::kPageBytes);
  RETURN_IF_ERROR(file_->write_at(offset_ + base::kPageBytes + written_bytes_, pages));
  written_bytes_ += pages.size();
  buffered_bytes_ = base::kPageBytes;
  return {};
}

Status RecordWriter::finish_record() {
  const std::span<std::byte> padding = buffer_.span()
                                           .first(base::round_up(buffered_bytes_, base::kPageBytes))
                                           .subspan(buffered_bytes_);
  std::ranges::fill(padding, std::byte{0});
  payload_hash_.add_bytes(padding);
  buffered_bytes_ += padding.size();
  if (written_bytes_ > 0) RETURN_IF_ERROR(write_later_pages());
  RecordHeader header{.payload_bytes = payload_bytes_,
                      .payload_checksum = payload_hash_.get_value()};
  header.header_checksum = compute_header_checksum(header, file_id_, offset_);
  std::memcpy(buffer_.data(), &header, sizeof(header));
  RETURN_IF_ERROR(file_->write_at(offset_, buffer_.span().first(buffered_bytes_)));
  offset_ += get_record_bytes(payload_bytes_);
  return {};
}

Status RecordWriter::trim_file() {
  ASSIGN_OR_RETURN(const uint64_t size, file_->get_size());
  // Overwriting is faster than appending, so a small excess stays for the next use.
  return size > offset_ + offset_ / 4 ? file_->truncate(offset_) : Status();
}

RecordReader::RecordReader(std::unique_ptr<base::File> file, std::string path, uint64_t file_id,
                           uint64_t size, uint32_t min_format_version)
    : file_(std::move(file)),
      path_(std::move(path)),
      file_id_(file_id),
      size_(size),
      min_format_version_(min_format_version) {}

Result<RecordReader> RecordReader::open(base::FileSystem& file_system, const std::string& path,
                                        uint64_t file_id, uint32_t min_format_version) {
  ASSIGN_OR_RETURN(auto file, file_system.open_file(path, base::OpenMode::kUpdate));
  RETURN_IF_ERROR(file->sync());
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  file->bypass_page_cache();
  return RecordReader(std::move(file), path, file_id, size / base::kPageBytes * base::kPageBytes,
                      min_format_version);
}

Result<std::span<std::byte>> RecordReader::read_pages(uint64_t offset, size_t size) {
  const uint64_t buffer_end = buffer_offset_ + buffered_bytes_;
  std::span<std::byte> buffered_pages;
  if (offset >= buffer_offset_ && offset < buffer_end)
    buffered_pages = buffer_.span().subspan(offset - buffer_offset_, buffer_end - offset);
  if (size <= buffered_pages.size()) return buffered_pages.first(size);
  const size_t new_bytes =
      std::min<uint64_t>({size + kReadAheadBytes, kMaxRecordBufferBytes, size_ - offset});
  base::AlignedBuffer previous_buffer;
  if (buffer_.size() < new_bytes) previous_buffer = std::exchange(buffer_, {});
  const std::span<std::byte> pages = reserve_bytes(buffer_, new_bytes);
  if (!buffered_pages.empty())
    std::memmove(pages.data(), buffered_pages.data(), buffered_pages.size());
  buffered_bytes_ = 0;
  RETURN_IF_ERROR(
      file_->read_at(offset + buffered_pages.size(), pages.subspan(buffered_pages.size())));
  buffer_offset_ = offset;
  buffered_bytes_ = new_bytes;
  return pages.first(size);
}

Result<std::span<std::byte>> RecordReader::read_large_record(size_t record_bytes) {
  const base::Buffer memory(record_bytes + base::kPageBytes);
  const auto address = reinterpret_cast<uintptr_t>(memory.data());
  large_record_ = memory.slice(base::round_up(address, base::kPageBytes) - address, record_bytes);
  RETURN_IF_ERROR(file_->read_at(offset_, large_record_.span()));
  return large_record_.span();
}

Result<uint64_t> RecordReader::peek_large_record_bytes() {
  if (offset_ == size_) return 0;
  ASSIGN_OR_RETURN(const auto page, read_pages(offset_, base::kPageBytes));
  const std::optional<RecordHeader> header = parse_header(page, file_id_, offset_);
  const uint64_t record_bytes = header ? get_record_bytes(header->payload_bytes) : 0;
  return record_bytes > kMaxRecordBufferBytes ? record_bytes : 0;
}

base::Buffer RecordReader::retain_bytes(std::span<const std::byte> part) const {
  return large_record_.empty()
             ? base::Buffer::copy_from(part)
             : large_record_.slice(part.data() - large_record_.data(), part.size());
}

Result<std::optional<std::span<const std::byte>>> RecordReader::read_record() {
  large_record_ = {};
  if (offset_ == size_) return std::nullopt;
  ASSIGN_OR_RETURN(std::span<const std::byte> record, read_pages(offset_, base::kPageBytes));
  const std::optional<RecordHeader> header = parse_header(record, file_id_, offset_);
  if (!header) return std::nullopt;
  if (header->format_version < min_format_version_ ||
      header->format_version > kRecordFormatVersion) {
    return make_version_error(path_, header->format_version);
  }
  if (header->payload_bytes > size_ - offset_ - sizeof(RecordHeader)) return std::nullopt;
  const size_t record_bytes = get_record_bytes(header->payload_bytes);
  if (record_bytes > kMaxRecordBufferBytes) {
    ASSIGN_OR_RETURN(record, read_large_record(record_bytes));
  } else if (record_bytes > base::kPageBytes) {
    ASSIGN_OR_RETURN(record, read_pages(offset_, record_bytes));
  }
  record = record.subspan(sizeof(RecordHeader));
  if (base::hash_bytes(record) != header->payload_checksum) return std::nullopt;
  offset_ += record_bytes;
  return record.first(header->payload_bytes);
}

uint64_t RecordReader::get_payload_offset(uint64_t record_offset) {
  return record_offset + sizeof(RecordHeader);
}

Result<std::optional<uint64_t>> RecordReader::find_later_record() {
  for (uint64_t offset = offset_ + base::kPageBytes; offset < size_; offset += kScanBytes) {
    ASSIGN_OR_RETURN(const auto pages, read_pages(offset, std::min(kScanBytes, size_ - offset)));
    for (size_t page_offset = 0; page_offset < pages.size(); page_offset += base::kPageBytes) {
      if (parse_header(pages.subspan(page_offset), file_id_, offset + page_offset))
        return offset + page_offset;
    }
  }
  return std::nullopt;
}

Status describe_corruption(const std::string& path, uint64_t offset, std::string_view problem) {
  return make_error(ErrorCode::kDataLoss, "{} is corrupt at byte {}: {}", path, offset, problem);
}

Status make_corruption_error(const std::string& path, uint64_t offset, std::string_view problem) {
  return make_error(ErrorCode::kDataLoss,
                    "{}. Once status shows no under-replicated shard, restart this server with an "
                    "empty data directory",
                    describe_corruption(path, offset, problem).message());
}

Result<std::vector<std::string>> open_job_directory(base::FileSystem& file_system,
                                                    const std::string& path) {
  RETURN_IF_ERROR(file_system.create_directories(path));
  RETURN_IF_ERROR(file_system.sync_directory(path));
  return file_system.list_directory(path);
}

Status check_format_versions(base::FileSystem& file_system, const std::string& directory) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(directory));
  for (const std::string& name : names) {
    if (name.find('.') == std::string::npos) continue;  // Every file of records has a suffix.
    const std::string path = fmt::format("{}/{}", directory, name);
    ASSIGN_OR_RETURN(const auto file, file_system.open_file(path, base::OpenMode::kRead));
    ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
    RecordHeader header;
    if (size < sizeof(header)) continue;
    RETURN_IF_ERROR(file->read_at(0, std::as_writable_bytes(std::span(&header, 1))));
    // Any other value is left to RecordReader, which can tell it from a torn write.
    if (header.magic == kMagic && header.format_version >= kFirstRecordFormatVersion &&
        header.format_version < kRecordFormatVersion) {
      return make_version_error(path, header.format_version);
    }
  }
  return {};
}

std::optional<uint64_t> parse_file_number(std::string_view name, std::string_view prefix,
                                          std::string_view suffix) {
  if (!name.starts_with(prefix)) return std::nullopt;
  const char* const end = name.data() + name.size();
  uint64_t number = 0;
  const auto [digits_end, error] = std::from_chars(name.data() + prefix.size(), end, number);
  if (error != std::errc{} || std::string_view(digits_end, end) != suffix) return std::nullopt;
  return number;
}

}  // namespace spotps::server
