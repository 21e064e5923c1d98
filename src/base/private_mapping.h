#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/errors.h"

namespace spotps::base {

// Returns byte_count writable bytes that no path leads to, so no change of a file can alter them.
// They are anonymous memory if byte_count is at most max_memory_bytes. Otherwise they are an
// unnamed file in $TMPDIR, by default /var/tmp, whose pages the kernel can evict.
Result<std::shared_ptr<std::byte>> make_private_mapping(uint64_t byte_count,
                                                        uint64_t max_memory_bytes);

}  // namespace spotps::base
