#pragma once

#include "object_store/byte_source.h"
#include "object_store/retry_policy.h"

namespace spotps::object_store {

// url is the URL of an HTTP file, or an S3 object, prefix or glob pattern.
Result<std::vector<FileInfo>> list_remote_files(const std::string& url);

// Returns every object whose s3:// URL starts with prefix, sorted bytewise.
Result<std::vector<FileInfo>> list_s3_prefix(const std::string& prefix, const RetryPolicy& retry);

// url is that of an HTTP file or an S3 object.
Result<FileInfo> describe_remote_file(const std::string& url, const RetryPolicy& retry);

// Takes one request for a small file. Returns kFailedPrecondition if the file is replaced between
// two requests.
Result<std::string> read_remote_file(const std::string& url, const RetryPolicy& retry);

// Performs no I/O. A read of any size is one request, whose body goes directly to the caller's
// buffer. A truncated, stalled or slow response is resumed from its offset. An empty file.version
// accepts any version.
std::unique_ptr<ByteSource> open_remote_file(const FileInfo& file, const RetryPolicy& retry = {});

// Reads from such a source. Returns the time for which bytes arrived, without the latencies of the
// responses and the waits between attempts.
Result<std::chrono::duration<double>> read_remote_range(const FileInfo& file,
                                                        const RetryPolicy& retry, uint64_t offset,
                                                        std::span<char> bytes);

}  // namespace spotps::object_store
