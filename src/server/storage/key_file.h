#pragma once

#include <map>
#include <optional>
#include <string>

#include "server/storage/record_file.h"

namespace spotps::server {

// An append-only file of the keys that a shard's checkpoints share, one record for each chunk.
// Blocking; not thread-safe.
class KeyFile {
 public:
  // Stored in a checkpoint.
  struct Reference {
    uint64_t offset = 0;
    uint64_t checksum = 0;  // Of the keys.
  };

  KeyFile(base::FileSystem& file_system, std::string path, uint64_t file_id)
      : file_system_(file_system), path_(std::move(path)), file_id_(file_id) {}

  // Returns the keys, valid until the next call, or kDataLoss.
  Result<std::span<const std::byte>> read_keys(Reference reference);

  // Appends keys, unless a record that was read or written has them. It overwrites whatever follows
  // those records, so all references of the current checkpoint must have been read.
  Result<Reference> store_keys(const base::Buffer& keys);

  // Syncs the appended records, but not the directory, and frees the buffers until the next call.
  Status close_file();

 private:
  base::FileSystem& file_system_;
  const std::string path_;
  const uint64_t file_id_;
  std::map<uint64_t, uint64_t> offsets_by_checksum_;
  uint64_t end_offset_ = 0;
  std::optional<RecordReader> reader_;
  std::optional<RecordWriter> writer_;
};

}  // namespace spotps::server
