#pragma once

#include "object_store/directory.h"

namespace spotps::object_store {

std::unique_ptr<Directory> make_s3_directory(const std::string& url, const RetryPolicy& retry);

// Replaces the object if it still has the ETag version, and otherwise succeeds without effect. A
// store that does not implement If-Match replaces any version.
Status replace_s3_object(const std::string& url, const std::string& version,
                         std::string_view contents, const RetryPolicy& retry);

}  // namespace spotps::object_store
