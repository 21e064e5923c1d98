#include "object_store/local_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <utility>

#include "base/file_system.h"
#include "object_store/content_fingerprint.h"
#include "object_store/file_patterns.h"
#include "object_store/name_order.h"
#include "object_store/table_formats.h"

namespace spotps::object_store {
namespace {

constexpr int kMaxDirectoryDepth = 16;
constexpr int kMaxReadAttemptCount = 16;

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

class LocalMarkerLookup final : public MarkerLookup {
 public:
  Result<bool> has_directory(const std::string& directory,
                             const std::vector<std::string>& /*marker_file_names*/) override {
    return is_accessible(directory, F_OK);
  }

  Result<std::vector<std::string>> list_names(
      const std::string& directory, const std::string& prefix,
      const std::vector<std::string>& marker_file_names) override {
    ASSIGN_OR_RETURN(const bool is_readable, is_accessible(directory, R_OK));
    if (!is_readable) {
      std::vector<std::string> names;
      for (const std::string& name : marker_file_names) {
        ASSIGN_OR_RETURN(const bool exists, is_accessible(directory + name, F_OK));
        if (exists) names.push_back(name);
      }
      return names;
    }
    ASSIGN_OR_RETURN(auto names, base::get_posix_file_system().list_directory(directory));
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return names;
  }

 private:
  static Result<bool> is_accessible(const std::string& path, int mode) {
    if (::access(path.c_str(), mode) == 0) return true;
    if (errno == ENOENT || errno == ENOTDIR || errno == EACCES) return false;
    return make_errno_error("access", path);
  }
};

// Resolves the directories, so that a symbolic link to a table's partition is refused too.
Status check_table_formats(const std::vector<std::filesystem::path>& paths) {
  std::map<std::string, std::filesystem::path> resolved_directories;
  std::vector<std::string> resolved_paths;
  for (const std::filesystem::path& path : paths) {
    const auto [entry, is_new] = resolved_directories.try_emplace(path.parent_path());
    std::error_code error;
    if (is_new) entry->second = std::filesystem::canonical(entry->first, error);
    if (error) {
      return make_error(ErrorCode::kIoError, "cannot resolve {}: {}", entry->first,
                        error.message());
    }
    resolved_paths.push_back(entry->second / path.filename());
  }
  LocalMarkerLookup markers;
  return check_files_are_not_in_tables(resolved_paths, markers);
}

Status check_open_range(const FileInfo& file, base::File& handle, const struct stat& attributes,
                        ByteRange range) {
  ASSIGN_OR_RETURN(const bool is_match, matches_fingerprint(file, handle, attributes, range));
  if (is_match) return {};
  const std::string version = format_version(attributes);
  if (std::cmp_equal(attributes.st_size, file.byte_count) && version == file.version) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} changed during the job: it has the expected size and modification time, "
                      "but another checksum",
                      file.location);
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} changed during the job: it has {} bytes and modification time {}; "
                    "expected {} bytes and {}",
                    file.location, attributes.st_size, version, file.byte_count, file.version);
}

class LocalSource final : public ByteSource {
 public:
  explicit LocalSource(FileInfo file) : file_(std::move(file)) {}

  // Opens the file that the path names now.
  Status open_path() {
    struct stat attributes {};
    if (::stat(file_.location.c_str(), &attributes) != 0) {
      return make_errno_error("open", file_.location);
    }
    ASSIGN_OR_RETURN(
        handle_, base::get_posix_file_system().open_file(file_.location, base::OpenMode::kRead));
    attributes_ = attributes;
    return {};
  }

  // Verifies range, and then fills bytes from its start. Both apply to the same contents only if
  // the path still has attributes_ afterwards: a write updates the times before the data.
  Status read_verified_range(ByteRange range, std::span<char> bytes) {
    for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
      Status status = check_open_range(file_, *handle_, attributes_, range);
      if (status.ok()) status = handle_->read_at(range.begin, std::as_writable_bytes(bytes));
      struct stat attributes {};
      if (::stat(file_.location.c_str(), &attributes) != 0) {
        return make_errno_error("read", file_.location);
      }
      if (get_change_key(attributes) == get_change_key(attributes_)) return status;
      RETURN_IF_ERROR(open_path());
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} changed during the job, in each of {} attempts to read it",
                      file_.location, kMaxReadAttemptCount);
  }

  Status read_at(uint64_t offset, std::span<char> bytes) override {
    return read_verified_range({offset, offset + bytes.size()}, bytes);
  }

  size_t get_preferred_read_size() const override { return 128 << 10; }

 private:
  const FileInfo file_;
  std::unique_ptr<base::File> handle_;
  struct stat attributes_ {};  // Of the path, just before handle_ was opened.
};

}  // namespace

Result<std::vector<FileInfo>> list_local_files(const std::string& pattern) {
  std::vector<FileInfo> files;
  std::vector<std::filesystem::path> discovered_paths;  // Of the files that pattern does not name.
  const bool has_wildcard = pattern.find_first_of("*?[") != std::string::npos;
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, expand_local_pattern(pattern));
  for (const std::string& path : paths) {
    std::error_code error;
    const std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
    const std::string root = error ? path : absolute_path.string();
    const size_t first_index = files.size();
    RETURN_IF_ERROR(add_path(root, 0, files));
    for (const FileInfo& file : std::span(files).subspan(first_index)) {
      const bool is_named = file.location == root && (!has_wildcard || path == pattern);
      if (!is_named) discovered_paths.emplace_back(file.location);
    }
  }
  RETURN_IF_ERROR(check_table_formats(discovered_paths));
  std::ranges::sort(files, precedes_in_name_order, &FileInfo::location);
  return files;
}

Status check_local_range(const FileInfo& file, ByteRange range) {
  LocalSource source(file);
  RETURN_IF_ERROR(source.open_path());
  return source.read_verified_range(range, {});
}

Result<std::unique_ptr<ByteSource>> open_local_file(const FileInfo& file) {
  auto source = std::make_unique<LocalSource>(file);
  RETURN_IF_ERROR(source->open_path());
  return source;
}

}  // namespace spotps::object_store
