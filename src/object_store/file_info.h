#pragma once

#include <cstdint>
#include <string>

namespace spotps::object_store {

// One version of a local or remote file.
struct FileInfo {
  std::string location;  // An absolute path, or an http, https or s3 URL.
  uint64_t byte_count = 0;
  std::string version;  // The modification time or the ETag.
};

}  // namespace spotps::object_store
