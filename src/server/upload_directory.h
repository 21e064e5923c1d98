#pragma once

#include "object_store/directory.h"

namespace spotps::server {

// Opens the destination of an UploadRequest: an S3 prefix or a staging directory. Performs no I/O.
Result<std::unique_ptr<object_store::Directory>> open_upload_directory(
    const std::string& directory_url, const std::string& resolved_url,
    const std::stop_token& stop_token);

}  // namespace spotps::server
