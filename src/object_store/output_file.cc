#include "object_store/output_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <utility>

#include "base/file_system.h"

namespace spotps::object_store {

namespace {

int create_named_file(const std::string& path) {
  return ::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666);
}

}  // namespace

Result<std::unique_ptr<OutputFile>> OutputFile::create(const std::string& path) {
  namespace fs = std::filesystem;
  std::unique_ptr<OutputFile> file(new OutputFile(path));
  std::error_code error;
  const fs::file_status existing = fs::symlink_status(path, error);
  if (path == "-") {
    file->descriptor_ = ::dup(STDOUT_FILENO);
  } else if (fs::exists(existing) && !fs::is_regular_file(existing)) {
    file->descriptor_ = create_named_file(path);
  } else {
    const fs::path target = fs::absolute(path, error);
    RETURN_IF_ERROR(base::get_posix_file_system().create_directories(target.parent_path()));
    // The leading dot keeps an incomplete file out of directory and glob inputs.
    file->temporary_path_ =
        target.parent_path() / fmt::format(".{}.{}.tmp", target.filename().string(), ::gettid());
    // An unnamed file leaves nothing behind if the process is killed. NFS does not support one.
    file->descriptor_ =
        ::open(target.parent_path().c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, 0666);
    file->is_unnamed_ = file->descriptor_ >= 0;
    if (!file->is_unnamed_) file->descriptor_ = create_named_file(file->temporary_path_);
  }
  if (file->descriptor_ < 0) return make_errno_error("create", path);
  return file;
}

OutputFile::~OutputFile() {
  if (descriptor_ >= 0) ::close(descriptor_);
  if (!temporary_path_.empty()) ::unlink(temporary_path_.c_str());
}

Status OutputFile::append(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor_, bytes.data(), bytes.size());
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return make_errno_error("write", path_);
    bytes.remove_prefix(count);
  }
  return {};
}

Status OutputFile::commit() {
  if (temporary_path_.empty()) return {};
  if (::fdatasync(descriptor_) != 0) return make_errno_error("fdatasync", path_);
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", descriptor_);
  if (is_unnamed_ && ::linkat(AT_FDCWD, descriptor_path.c_str(), AT_FDCWD, temporary_path_.c_str(),
                              AT_SYMLINK_FOLLOW) != 0) {
    return make_errno_error("create", temporary_path_);
  }
  base::FileSystem& file_system = base::get_posix_file_system();
  RETURN_IF_ERROR(file_system.rename_path(temporary_path_, path_));
  return file_system.sync_directory(
      std::filesystem::path(std::exchange(temporary_path_, {})).parent_path());
}

}  // namespace spotps::object_store
