#pragma once

#include "object_store/directory.h"

namespace spotps::object_store {

std::unique_ptr<Directory> make_s3_directory(const std::string& url, const RetryPolicy& retry);

}  // namespace spotps::object_store
