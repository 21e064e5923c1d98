#include "object_store/directory.h"

#include "object_store/byte_source.h"
#include "object_store/local_directory.h"
#include "object_store/s3_directory.h"
#include "object_store/s3_requests.h"

namespace spotps::object_store {

std::string Directory::locate_file(std::string_view name) const {
  return join_location(location_, name);
}

Result<std::string> Directory::read_file(const std::string& name) {
  constexpr int kMaxAttemptCount = 8;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<std::string> contents = read_unchanged_file(name);
    const ErrorCode code = contents.status().code();
    const bool has_changed = code == ErrorCode::kDataLoss || code == ErrorCode::kFailedPrecondition;
    if (!has_changed || attempt_count == kMaxAttemptCount) return contents;
  }
}

Result<std::string> Directory::read_unchanged_file(const std::string& name) {
  ASSIGN_OR_RETURN(const uint64_t size, get_file_size(name));
  std::string contents(size, '\0');
  RETURN_IF_ERROR(read_range(name, size, 0, std::as_writable_bytes(std::span(contents))));
  return contents;
}

Status Directory::check_file_size(const std::string& name, uint64_t byte_count) {
  ASSIGN_OR_RETURN(const uint64_t size, get_file_size(name));
  return compare_sizes(name, size, byte_count);
}

Status Directory::compare_sizes(const std::string& name, uint64_t size,
                                uint64_t expected_size) const {
  if (size == expected_size) return {};
  return make_error(ErrorCode::kDataLoss, "{} has {} bytes; expected {}", locate_file(name), size,
                    expected_size);
}

std::string join_location(std::string_view directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

Result<std::unique_ptr<Directory>> open_directory(const std::string& location,
                                                  const RetryPolicy& retry) {
  if (is_s3_url(location) && !parse_s3_url(location).bucket.empty()) {
    return make_s3_directory(location, retry);
  }
  RETURN_IF_ERROR(check_is_local_path(location, "a local path or s3://BUCKET/PREFIX"));
  return make_local_directory(location);
}

}  // namespace spotps::object_store
