#pragma once

#include <cstddef>

#include "net/transport.h"

namespace spotps::client {

// Returns whether a pull may start beside a worker's other pulls, or a push beside its other
// pushes. Both kinds together then stay well below the bytes that a connection may queue.
constexpr bool is_request_allowed(size_t byte_count, size_t started_byte_count) {
  return started_byte_count == 0 || started_byte_count + byte_count <= net::kMaxFramePayloadBytes;
}

}  // namespace spotps::client
