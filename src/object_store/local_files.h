#pragma once

#include "object_store/byte_source.h"

namespace spotps::object_store {

// Whether name is that of a hidden file or of a marker such as _SUCCESS.
inline bool is_hidden_name(std::string_view name) {
  return name.starts_with('.') || name.starts_with('_');
}

// pattern is a file, a directory or a glob pattern.
Result<std::vector<FileInfo>> list_local_files(const std::string& pattern);

Result<std::unique_ptr<ByteSource>> open_local_file(const FileInfo& file);

}  // namespace spotps::object_store
