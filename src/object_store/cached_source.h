#pragma once

#include <chrono>

#include "object_store/byte_source.h"

namespace spotps::object_store {

// Reads a remote file through a block cache of bounded size that all threads of the process share.
// Requests run concurrently on a thread pool, and a slow one that a reader waits for is hedged.
Result<std::unique_ptr<ByteSource>> open_cached_source(const FileInfo& file,
                                                       std::chrono::milliseconds retry_timeout);

}  // namespace spotps::object_store
