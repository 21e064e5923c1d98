#pragma once

#include "object_store/byte_source.h"

namespace spotps::object_store {

// pattern is a file, a directory or a glob pattern.
Result<std::vector<FileInfo>> list_local_files(const std::string& pattern);

// Returns kFailedPrecondition unless range has the bytes of the version that file describes.
Status check_local_range(const FileInfo& file, ByteRange range);

Result<std::unique_ptr<ByteSource>> open_local_file(const FileInfo& file);

}  // namespace spotps::object_store
