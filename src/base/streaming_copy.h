#pragma once

#include <cstddef>
#include <span>

namespace spotps::base {

// Like memcpy, but does not load target into the CPU caches. For bytes that a device reads next.
void copy_bypassing_cache(std::span<const std::byte> source, std::byte* target);

}  // namespace spotps::base
