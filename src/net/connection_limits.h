#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstdint>

namespace spotps::net {

// Divides a listening process's file descriptors. Each count is below the one before it.
struct ConnectionLimits {
  uint32_t descriptor_count = 0;
  // The other descriptors are for files and outbound connections.
  uint32_t inbound_count = 0;
  // The other inbound connections are for servers, coordinators, operators and handshakes.
  uint32_t worker_connection_count = 0;
  // The other worker connections are for workers that reconnect or wait to be admitted.
  uint32_t worker_count = 0;
};

constexpr ConnectionLimits compute_connection_limits(uint32_t descriptor_count) {
  const uint32_t reserve = std::min(std::max(descriptor_count / 16, 48U), descriptor_count / 3);
  return {.descriptor_count = descriptor_count,
          .inbound_count = descriptor_count - reserve,
          .worker_connection_count = descriptor_count - 2 * reserve,
          .worker_count = descriptor_count - 2 * reserve - reserve / 2};
}

// Returns the limits for this process's RLIMIT_NOFILE.
inline ConnectionLimits read_connection_limits() {
  rlimit limit{.rlim_cur = RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return compute_connection_limits(std::min<rlim_t>(limit.rlim_cur, INT32_MAX));
}

}  // namespace spotps::net
