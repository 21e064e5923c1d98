#pragma once

#include "object_store/byte_source.h"

namespace spotps::object_store {

// url is the URL of an HTTP file, or an S3 object, prefix or glob pattern.
Result<std::vector<FileInfo>> list_remote_files(const std::string& url);

// Performs no I/O.
std::unique_ptr<ByteSource> open_remote_file(const FileInfo& file);

}  // namespace spotps::object_store
