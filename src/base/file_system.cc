#include "base/file_system.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

namespace spotps::base {
namespace {

constexpr const char* kTemporarySuffix = ".tmp";

}  // namespace

Result<std::string> FileSystem::read_file(const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, open_file(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  std::string contents(size, '\0');
  RETURN_IF_ERROR(file->read_at(0, std::as_writable_bytes(std::span(contents))));
  return contents;
}

Status FileSystem::write_file_atomically(const std::string& path, std::string_view contents) {
  const std::string temporary_path = path + kTemporarySuffix;
  ASSIGN_OR_RETURN(const auto file, open_file(temporary_path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->write_at(0, std::as_bytes(std::span(contents))));
  RETURN_IF_ERROR(file->sync());
  RETURN_IF_ERROR(rename_path(temporary_path, path));
  const std::string parent = std::filesystem::path(path).parent_path();
  return sync_directory(parent.empty() ? "." : parent);
}

// write_file_atomically keeps the mode of an existing temporary file.
Status write_private_file(const std::string& path, std::string_view contents) {
  const std::string temporary_path = path + kTemporarySuffix;
  ::unlink(temporary_path.c_str());
  const int descriptor =
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_errno_error("create", temporary_path);
  ::close(descriptor);
  return get_posix_file_system().write_file_atomically(path, contents);
}

}  // namespace spotps::base
