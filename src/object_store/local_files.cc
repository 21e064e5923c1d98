#include "object_store/local_files.h"

#include <sys/stat.h>

#include <filesystem>
#include <utility>

#include "base/file_system.h"
#include "object_store/content_fingerprint.h"
#include "object_store/file_patterns.h"

namespace spotps::object_store {
namespace {

constexpr int kMaxDirectoryDepth = 16;

std::string format_version(const struct stat& attributes) {
  return fmt::format("{}.{:09}", attributes.st_mtim.tv_sec, attributes.st_mtim.tv_nsec);
}

Status add_path(const std::string& path, int depth, std::vector<FileInfo>& files) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) != 0) return make_errno_error("open", path);
  if (S_ISREG(attributes.st_mode)) {
    FileInfo& file = files.emplace_back();
    file.location = path;
    file.byte_count = attributes.st_size;
    file.version = format_version(attributes);
    return {};
  }
  if (!S_ISDIR(attributes.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a regular file; input is read by byte range, so write a pipe's "
                      "contents to a file first",
                      path);
  }
  if (depth > kMaxDirectoryDepth) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is nested more than {} directories deep; check for a symbolic link cycle",
                      path, kMaxDirectoryDepth);
  }
  ASSIGN_OR_RETURN(const auto names, base::get_posix_file_system().list_directory(path));
  for (const std::string& name : names) {
    if (is_hidden_name(name)) continue;
    RETURN_IF_ERROR(add_path(std::filesystem::path(path) / name, depth + 1, files));
  }
  return {};
}

class LocalSource final : public ByteSource {
 public:
  LocalSource(FileInfo file, std::unique_ptr<base::File> handle)
      : file_(std::move(file)), handle_(std::move(handle)) {}

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    Status status = handle_->read_at(offset, std::as_writable_bytes(bytes));
    // A write updates the modification time before the data, so the check follows the read.
    RETURN_IF_ERROR(check_version());
    return status;
  }

  size_t get_preferred_read_size() const override { return 128 << 10; }

 private:
  Status check_version() const {
    struct stat attributes {};
    if (::stat(file_.location.c_str(), &attributes) != 0) {
      return make_errno_error("read", file_.location);
    }
    const std::string version = format_version(attributes);
    if (std::cmp_equal(attributes.st_size, file_.byte_count) && version == file_.version) {
      return {};
    }
    ASSIGN_OR_RETURN(const bool is_copy, matches_fingerprint(file_, attributes));
    if (is_copy) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} changed during the job: it has {} bytes and modification time {}; "
                      "expected {} bytes and {}",
                      file_.location, attributes.st_size, version, file_.byte_count, file_.version);
  }

  const FileInfo file_;
  std::unique_ptr<base::File> handle_;
};

}  // namespace

Result<std::vector<FileInfo>> list_local_files(const std::string& pattern) {
  std::vector<FileInfo> files;
  for (const std::string& path : expand_local_pattern(pattern)) {
    std::error_code error;
    const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
    RETURN_IF_ERROR(add_path(error ? path : absolute_path.string(), 0, files));
  }
  return files;
}

Result<std::unique_ptr<ByteSource>> open_local_file(const FileInfo& file) {
  ASSIGN_OR_RETURN(auto handle,
                   base::get_posix_file_system().open_file(file.location, base::OpenMode::kRead));
  return std::make_unique<LocalSource>(file, std::move(handle));
}

}  // namespace spotps::object_store
