#pragma once

#include <sys/stat.h>

#include <span>

#include "base/errors.h"
#include "object_store/file_info.h"

namespace spotps::object_store {

// Sets the fingerprint of each local file, in parallel. Small inputs are hashed whole and large
// files are sampled, so the time does not grow with the files' sizes.
Status add_fingerprints(std::span<FileInfo> files);

// Returns whether the local file, which now has attributes, has the contents that file describes.
// Samples cannot rule out an edit, so a sampled file needs its modification time, which may have
// lost precision; otherwise it is an error. Caches positive results for the process. Thread-safe.
Result<bool> matches_fingerprint(const FileInfo& file, const struct stat& attributes);

}  // namespace spotps::object_store
