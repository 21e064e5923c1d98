#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace spotps::object_store {

// Identifies the contents of a local file, so that readers can verify a copy.
struct ContentFingerprint {
  uint64_t hash = 0;  // 0 if the file has segment_hashes, or no fingerprint.
  // Nonzero if hash covers only samples, as release 0.3.0 stored it for a large file.
  uint64_t sample_time_ms = 0;
  std::vector<uint64_t> segment_hashes;  // Of a large file's equal parts.
  // The ctime minus the mtime of the file that was hashed. No copy or edit can retain both times.
  int64_t status_change_delay_ns = 0;
};

// One version of a local or remote file.
struct FileInfo {
  std::string location;  // An absolute path, or an http, https or s3 URL.
  uint64_t byte_count = 0;
  std::string version;  // The modification time or the ETag.
  ContentFingerprint fingerprint;
  // Of a listed file: see find_hidden_table_root.
  std::string unlisted_table_root = {};
};

}  // namespace spotps::object_store
