#pragma once

#include <sys/stat.h>

#include <span>
#include <stop_token>
#include <tuple>

#include "base/errors.h"
#include "base/file_system.h"
#include "object_store/byte_source.h"

namespace spotps::object_store {

// Sets the fingerprint of each local file. Reads every byte, in parallel.
Status add_fingerprints(std::span<FileInfo> files);

// As add_fingerprints, but trusts each existing fingerprint that has the same segments.
Status complete_fingerprints(std::span<FileInfo> files, const std::stop_token& stop_token);

// Returns the FileInfo::version of a local file.
std::string format_version(const struct stat& attributes);

// Returns a value that changes whenever a path's file is written to or replaced.
inline auto get_change_key(const struct stat& attributes) {
  return std::tuple(attributes.st_dev, attributes.st_ino, attributes.st_size,
                    attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec,
                    attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
}

// Returns whether range of handle, which has attributes, has the contents that file describes.
// Hashes the segments that overlap range, unless the times are those of the original.
// Caches positive results for the process. Thread-safe.
Result<bool> matches_fingerprint(const FileInfo& file, base::File& handle,
                                 const struct stat& attributes, ByteRange range);

}  // namespace spotps::object_store
