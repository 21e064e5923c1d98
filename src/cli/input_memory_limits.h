#pragma once

namespace spotps::cli {

// The range of `worker --input-memory-mib`.
constexpr int kMinInputMemoryMib = 16;
constexpr int kMaxInputMemoryMib = 1 << 24;

}  // namespace spotps::cli
