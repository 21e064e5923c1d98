#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "base/errors.h"

namespace spotps::client {

struct NoticePollerOptions {
  std::string provider;  // "aws", "gcp" or "azure".
  // A base URL or "host:port". Empty selects the provider's own metadata service.
  std::string address;
  // Unset selects the provider's advised interval. It doubles with each failure, up to 8 times.
  std::optional<std::chrono::milliseconds> poll_interval;
  std::chrono::milliseconds request_timeout = std::chrono::seconds(2);
};

// Starts a thread that polls for a revocation notice, calls on_notice once and ends. Destroying the
// result stops the thread without waiting for a reply.
Result<std::jthread> start_notice_poller(const NoticePollerOptions& options,
                                         std::function<void()> on_notice);

}  // namespace spotps::client
