#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "object_store/retry_policy.h"

namespace spotps::object_store {

// The limit on the memory in which a FileWriter buffers its file.
inline constexpr size_t kMaxWriterBufferBytes = 32 << 20;

// Writes one file in bounded memory. Destruction before finish_file discards the file, and may
// block unless the directory's stop token has been stopped.
class FileWriter {
 public:
  virtual ~FileWriter() = default;

  // Lets a remote file be sent in this many concurrent requests instead of 1. Each further one adds
  // half of kMaxWriterBufferBytes.
  virtual void set_request_count(size_t /*request_count*/) {}

  virtual Status append_bytes(std::string_view bytes) = 0;

  // Overwrites the first bytes that were appended with header, and makes the contents durable.
  virtual Status finish_file(std::string_view header) = 0;

  // Deletes an unfinished multipart upload even after a stop, in one attempt. Only the destructor
  // may follow.
  virtual void abort_upload() {}
};

// The files directly in a local directory or under an S3 prefix. Thread-safe. Errors name the file,
// and are kNotFound if it is absent.
class Directory {
 public:
  explicit Directory(std::string location) : location_(std::move(location)) {}
  virtual ~Directory() = default;

  // Returns the path or URL of a file.
  std::string locate_file(std::string_view name) const;

  // The writer must not outlive the directory. The file's name is durable after the next write_file
  // or write_file_if_absent.
  virtual Result<std::unique_ptr<FileWriter>> create_file(const std::string& name) = 0;

  // Both are atomic and durable. The second succeeds without effect if the file exists; since an
  // earlier try may have created it, only its contents show who did. It returns
  // kFailedPrecondition if the store has no conditional writes.
  virtual Status write_file(const std::string& name, std::string_view contents) = 0;
  virtual Status write_file_if_absent(const std::string& name, std::string_view contents) = 0;

  virtual Result<uint64_t> get_file_size(const std::string& name) = 0;

  // Fills bytes from offset, in one request. Returns kDataLoss unless the file has file_size bytes.
  virtual Status read_range(const std::string& name, uint64_t file_size, uint64_t offset,
                            std::span<std::byte> bytes) = 0;

  Result<std::string> read_file(const std::string& name);

  // Returns kDataLoss unless the file has byte_count bytes.
  Status check_file_size(const std::string& name, uint64_t byte_count);

  virtual Result<std::vector<std::string>> list_names() = 0;

  // Succeeds if the file is absent.
  virtual Status remove_file(const std::string& name) = 0;

 protected:
  Status compare_sizes(const std::string& name, uint64_t size, uint64_t expected_size) const;

 private:
  // Fails if the file is replaced between its requests; read_file then starts again.
  virtual Result<std::string> read_unchanged_file(const std::string& name);

  const std::string location_;
};

std::string join_location(std::string_view directory, std::string_view name);

// Performs no I/O, and does not create a local directory. Refuses a URL other than s3://.
Result<std::unique_ptr<Directory>> open_directory(const std::string& location,
                                                  const RetryPolicy& retry = {});

}  // namespace spotps::object_store
