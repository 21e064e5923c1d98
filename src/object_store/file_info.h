#pragma once

#include <cstdint>
#include <string>

namespace spotps::object_store {

// Identifies a copy of a local file that has another modification time.
struct ContentFingerprint {
  uint64_t hash = 0;  // 0 if the file has no fingerprint.
  // 0 if hash covers the whole file; otherwise the Unix time at which its blocks were sampled.
  uint64_t sample_time_ms = 0;
};

// One version of a local or remote file.
struct FileInfo {
  std::string location;  // An absolute path, or an http, https or s3 URL.
  uint64_t byte_count = 0;
  std::string version;  // The modification time or the ETag.
  ContentFingerprint fingerprint;
};

}  // namespace spotps::object_store
