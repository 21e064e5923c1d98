#include "object_store/byte_source.h"

#include "object_store/local_files.h"
#include "object_store/remote_files.h"

namespace spotps::object_store {

bool is_url(std::string_view location) {
  return location.starts_with("http://") || location.starts_with("https://") ||
         location.starts_with("s3://");
}

std::string redact_location(const std::string& location) {
  const bool is_http = is_url(location) && location.starts_with("http");
  return is_http ? location.substr(0, location.find('?')) : location;
}

Result<std::vector<FileInfo>> list_files(const std::string& location) {
  return is_url(location) ? list_remote_files(location) : list_local_files(location);
}

Result<std::unique_ptr<ByteSource>> open_byte_source(const FileInfo& file) {
  if (is_url(file.location)) return open_remote_file(file);
  return open_local_file(file);
}

}  // namespace spotps::object_store
