#pragma once

#include "object_store/directory.h"

namespace spotps::object_store {

std::unique_ptr<Directory> make_local_directory(const std::string& path);

}  // namespace spotps::object_store
