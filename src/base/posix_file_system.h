#pragma once

#include <chrono>
#include <memory>

#include "base/file_system.h"

namespace spotps::base {

// Like get_posix_file_system, but a call that finds no free file descriptor waits for one, for up
// to descriptor_timeout.
std::unique_ptr<FileSystem> make_posix_file_system(std::chrono::milliseconds descriptor_timeout);

}  // namespace spotps::base
