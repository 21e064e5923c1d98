#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/aligned_buffer.h"
#include "base/buffer.h"
#include "base/file_system.h"
#include "base/hash.h"

// The container of WAL segments and checkpoints: checksummed records, each padded to whole pages so
// that a write never touches an earlier record. docs/storage-formats.md specifies it. The checksums
// cover the record's offset and a file_id, so a record is invalid anywhere but where it was
// written.

namespace spotps::server {

constexpr uint32_t kRecordFormatVersion = 4;
constexpr uint32_t kFirstRecordFormatVersion = 2;  // Of release 0.1.0. Only the payloads differ.

// A larger record is written in pieces, and read into memory that its consumer takes over.
constexpr size_t kMaxRecordBufferBytes = size_t{8} << 20;

// Blocking; not thread-safe.
class RecordWriter {
 public:
  // Subsequent records go to file, from its start.
  void start_file(std::unique_ptr<base::File> file, uint64_t file_id);

  // Writes one record whose payload is the concatenation of parts.
  Status append_record(std::span<const base::Buffer> parts);

  // The steps of append_record. The added parts total at most max_payload_bytes.
  void start_record(size_t max_payload_bytes);
  Status add_part(std::span<const std::byte> part);
  Status finish_record();

  // Truncates a reused file after the last record, if it is much longer than its records.
  Status trim_file();

  Status sync_file() { return file_->sync(); }
  void close_file() { file_.reset(); }

  uint64_t get_offset() const { return offset_; }

 private:
  Status write_later_pages();

  std::unique_ptr<base::File> file_;
  uint64_t file_id_ = 0;
  uint64_t offset_ = 0;
  // The record's first page, whose header is known last, and the unwritten bytes of later pages.
  base::AlignedBuffer buffer_;
  size_t buffered_bytes_ = 0;
  size_t written_bytes_ = 0;  // Of those later pages.
  size_t payload_bytes_ = 0;
  base::IncrementalHash payload_hash_;
};

// Blocking; not thread-safe.
class RecordReader {
 public:
  // Syncs the file first: after a process crash its contents can be readable and not yet durable.
  static Result<RecordReader> open(base::FileSystem& file_system, const std::string& path,
                                   uint64_t file_id,
                                   uint32_t min_format_version = kRecordFormatVersion);

  // Returns the next record's payload, valid until the next call, or nullopt if the file has no
  // valid record at get_offset().
  Result<std::optional<std::span<const std::byte>>> read_record();

  // Returns the memory that read_record would allocate for a record above kMaxRecordBufferBytes,
  // or else 0.
  Result<uint64_t> peek_large_record_bytes();

  // Returns a lasting buffer with part, which is within the last result of read_record. A record
  // above kMaxRecordBufferBytes is not copied.
  base::Buffer retain_bytes(std::span<const std::byte> part) const;

  // Returns the offset of the first valid record header beyond get_offset(), if there is one.
  Result<std::optional<uint64_t>> find_later_record();

  static uint64_t get_payload_offset(uint64_t record_offset);

  void seek_record(uint64_t offset) { offset_ = std::min(offset, size_); }
  uint64_t get_offset() const { return offset_; }

 private:
  RecordReader(std::unique_ptr<base::File> file, std::string path, uint64_t file_id, uint64_t size,
               uint32_t min_format_version);

  Result<std::span<std::byte>> read_pages(uint64_t offset, size_t size);
  Result<std::span<std::byte>> read_large_record(size_t record_bytes);

  std::unique_ptr<base::File> file_;
  std::string path_;
  uint64_t file_id_;
  uint64_t size_;
  uint32_t min_format_version_;
  uint64_t offset_ = 0;
  base::AlignedBuffer buffer_;
  uint64_t buffer_offset_ = 0;  // In the file.
  uint64_t buffered_bytes_ = 0;
  base::Buffer large_record_;  // Empty unless the last record exceeded kMaxRecordBufferBytes.
};

// Returns kDataLoss with "<path> is corrupt at byte <offset>: <problem>".
Status describe_corruption(const std::string& path, uint64_t offset, std::string_view problem);
// The same for an error that stops the server. It adds what the operator can do.
Status make_corruption_error(const std::string& path, uint64_t offset, std::string_view problem);

// Creates the directory if needed and returns its entries' names. It makes the directory and its
// entries durable, because the previous process may have died between a change and its sync.
Result<std::vector<std::string>> open_job_directory(base::FileSystem& file_system,
                                                    const std::string& path);

// Returns kFailedPrecondition, naming file and version, if directory has a file of an earlier
// release. Creates the directory if needed.
Status check_format_versions(base::FileSystem& file_system, const std::string& directory);

// Returns the number in a name of the form <prefix><decimal digits><suffix>.
std::optional<uint64_t> parse_file_number(std::string_view name, std::string_view prefix,
                                          std::string_view suffix);

template <typename Value>
base::Buffer encode_struct(const Value& value) {
  return base::Buffer::copy_from(std::as_bytes(std::span(&value, 1)));
}

// Removes a Value from the front of bytes. Returns nullopt if bytes is too short.
template <typename Value>
std::optional<Value> consume_struct(std::span<const std::byte>& bytes) {
  if (bytes.size() < sizeof(Value)) return std::nullopt;
  Value value;
  std::memcpy(&value, bytes.data(), sizeof(Value));
  bytes = bytes.subspan(sizeof(Value));
  return value;
}

}  // namespace spotps::server
