#pragma once

#include "object_store/byte_source.h"
#include "object_store/http_client.h"

namespace spotps::object_store {

// url is the URL of an HTTP file, or an S3 object, prefix or glob pattern.
Result<std::vector<FileInfo>> list_remote_files(const std::string& url);

// Returns every object whose s3:// URL starts with prefix, sorted.
Result<std::vector<FileInfo>> list_s3_prefix(const std::string& prefix, const RetryPolicy& retry);

// url is that of an HTTP file or an S3 object.
Result<FileInfo> describe_remote_file(const std::string& url, const RetryPolicy& retry);

// Performs no I/O. By default, reads outlast an outage of the storage.
std::unique_ptr<ByteSource> open_remote_file(const FileInfo& file,
                                             const RetryPolicy& retry = {
                                                 .timeout = std::chrono::minutes(2)});

}  // namespace spotps::object_store
