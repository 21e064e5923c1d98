#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "object_store/file_info.h"

namespace spotps::object_store {

// The limit for one process.
inline constexpr int kMaxConcurrentRequestCount = 128;

struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Random access to one version of a local or remote file. Not thread-safe.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // Fills bytes from offset; the range must lie within the file. No error implies bad data, and
  // each may be specific to this machine: kFailedPrecondition if the file is not the version that
  // it was opened with, kNotFound, kPermissionDenied, kUnavailable after retries, and kIoError.
  virtual Status read_at(uint64_t offset, std::span<char> bytes) = 0;

  // Announces ranges that will be read side by side, after those of earlier calls. Does not block.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override takes ownership.
  virtual void prefetch_ranges(std::vector<ByteRange> /*ranges*/) {}

  // The most announced bytes that are fetched ahead of the reads.
  virtual uint64_t get_prefetch_capacity() const { return UINT64_MAX; }

  // The byte count at which the fixed cost of a read is amortized.
  virtual size_t get_preferred_read_size() const = 0;
};

// Whether location is an http, https or s3 URL.
bool is_url(std::string_view location);

// Returns kInvalidArgument if location is a URL of any scheme. The message ends with expected_text.
Status check_is_local_path(const std::string& location,
                           std::string_view expected_text = "a local path");

// Returns location for messages: without a URL's user name and password, and without its query,
// which may be a signature.
std::string redact_location(const std::string& location);

// Returns the files that location names, in name order. Refuses those of a table format such as
// Delta Lake, unless location is the file itself.
// Directories are searched recursively, without the entries whose names start with '.' or '_'.
Result<std::vector<FileInfo>> list_files(const std::string& location);

}  // namespace spotps::object_store
