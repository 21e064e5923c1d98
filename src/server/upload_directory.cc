#include "server/upload_directory.h"

#include <filesystem>

#include "object_store/s3_requests.h"
#include "table/shard_writer.h"

namespace spotps::server {

Result<std::unique_ptr<object_store::Directory>> open_upload_directory(
    const std::string& directory_url, const std::string& resolved_url,
    const std::stop_token& stop_token) {
  const std::filesystem::path path = directory_url;
  if (path.is_absolute() && path.filename().string().starts_with(table::kStagingDirectoryPrefix)) {
    return object_store::open_directory(directory_url);
  }
  if (!object_store::is_s3_url(directory_url) ||
      object_store::resolve_s3_url(directory_url) != resolved_url) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "with its S3 endpoint and region, {} is not {}", directory_url, resolved_url);
  }
  // Outlasts one stalled request. After it, the submitter writes the shard itself.
  constexpr auto kRetryTimeout = std::chrono::seconds(25);
  return object_store::open_directory(directory_url, {kRetryTimeout, stop_token});
}

}  // namespace spotps::server
