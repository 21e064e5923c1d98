#include "object_store/byte_source.h"

#include "object_store/local_files.h"
#include "object_store/remote_files.h"

namespace spotps::object_store {

bool is_url(std::string_view location) {
  return location.starts_with("http://") || location.starts_with("https://") ||
         location.starts_with("s3://");
}

Status check_is_local_path(const std::string& location, std::string_view expected_text) {
  const size_t scheme_size = location.find(":/");
  if (scheme_size == std::string::npos || location.find('/') < scheme_size) return {};
  // Path libraries normalize "s3://" to "s3:/".
  const bool has_scheme = location.compare(scheme_size, 3, "://") == 0 ||
                          location.starts_with("s3:") || location.starts_with("gs:");
  if (!has_scheme) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is a URL that is not supported here; expected {}",
                    redact_location(location), expected_text);
}

std::string redact_location(const std::string& location) {
  const size_t scheme_size = location.find("://");
  if (scheme_size == std::string::npos || location.find('/') < scheme_size) return location;
  const std::string scheme = location.substr(0, scheme_size + 3);
  std::string remainder = location.substr(scheme.size());
  const std::string authority = remainder.substr(0, remainder.find_first_of("/?#"));
  // An invalid port is the start of a password with a delimiter that is not percent-encoded.
  const size_t colon_index = authority.find_last_of(":@]");
  const bool has_invalid_port =
      colon_index != std::string::npos && authority[colon_index] == ':' &&
      (authority.ends_with(':') || authority.find_last_not_of("0123456789") != colon_index);
  remainder.erase(0, (has_invalid_port ? remainder : authority).rfind('@') + 1);
  return scheme + (scheme == "s3://" ? remainder : remainder.substr(0, remainder.find('?')));
}

Result<std::vector<FileInfo>> list_files(const std::string& location) {
  if (is_url(location)) return list_remote_files(location);
  RETURN_IF_ERROR(
      check_is_local_path(location, "a local path or an http://, https:// or s3:// URL"));
  return list_local_files(location);
}

}  // namespace spotps::object_store
