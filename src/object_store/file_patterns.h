#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "object_store/file_info.h"

// Glob patterns. In each component of a pattern, an entry with that literal name takes precedence,
// and a wildcard matches a hidden name only if the component is itself one, as `_part*` is.
// The component `**` matches any number of directories.
namespace spotps::object_store {

// Whether name is that of a hidden file, of a marker such as _SUCCESS, of Athena's metadata, or
// lost+found. A partition such as _day=1 is not hidden.
bool is_hidden_name(std::string_view name);

// Returns the matching files and directories, in name order. A pattern without wildcards is
// returned even if it does not exist. Fails if an error may hide a match.
Result<std::vector<std::string>> expand_local_pattern(const std::string& pattern);

// Returns the objects that pattern matches, and those below a matching prefix that are not hidden.
std::vector<FileInfo> select_objects(std::string_view pattern, std::vector<FileInfo> objects);

}  // namespace spotps::object_store
