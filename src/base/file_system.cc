#include "base/file_system.h"

#include <filesystem>

namespace spotps::base {

Result<std::string> FileSystem::read_file(const std::string& path) {
  ASSIGN_OR_RETURN(const auto file, open_file(path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  std::string contents(size, '\0');
  RETURN_IF_ERROR(file->read_at(0, std::as_writable_bytes(std::span(contents))));
  return contents;
}

Status FileSystem::write_file_atomically(const std::string& path, std::string_view contents) {
  const std::string temporary_path = path + ".tmp";
  ASSIGN_OR_RETURN(const auto file, open_file(temporary_path, OpenMode::kCreate));
  RETURN_IF_ERROR(file->write_at(0, std::as_bytes(std::span(contents))));
  RETURN_IF_ERROR(file->sync());
  RETURN_IF_ERROR(rename_path(temporary_path, path));
  const std::string parent = std::filesystem::path(path).parent_path();
  return sync_directory(parent.empty() ? "." : parent);
}

}  // namespace spotps::base
