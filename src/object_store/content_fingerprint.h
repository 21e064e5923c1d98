#pragma once

#include <sys/stat.h>

#include <span>

#include "base/errors.h"
#include "object_store/byte_source.h"

namespace spotps::object_store {

// Sets the fingerprint of each local file. Reads every byte, in parallel.
Status add_fingerprints(std::span<FileInfo> files);

// Returns the FileInfo::version of a local file.
std::string format_version(const struct stat& attributes);

// Returns whether range of the local file, which now has attributes, has the contents that file
// describes. Hashes the segments that overlap range, unless the times are those of the original.
// Caches positive results for the process. Thread-safe.
Result<bool> matches_fingerprint(const FileInfo& file, const struct stat& attributes,
                                 ByteRange range);

}  // namespace spotps::object_store
