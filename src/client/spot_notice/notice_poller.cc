#include "client/spot_notice/notice_poller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/interruptible_sleep.h"
#include "client/spot_notice/notice_source.h"
#include "net/address.h"

namespace spotps::client {
namespace {

constexpr int kMaxBackoffFactor = 8;

Result<std::string> make_base_url(std::string address) {
  while (address.ends_with('/')) address.pop_back();
  if (address.starts_with("http://") || address.starts_with("https://")) return address;
  if (net::parse_address(address).ok() && address.find('/') == std::string::npos) {
    return "http://" + address;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the spot notice address is \"{}\"; expected http://host[:port] or host:port",
                    address);
}

// Returns false if a stop was requested first.
bool wait_for_notice(NoticeSource& source, const std::string& base_url,
                     std::chrono::milliseconds poll_interval, const std::stop_token& stop_token) {
  const MetadataClient client(base_url, stop_token);
  int backoff_factor = 1;
  while (true) {
    const Result<bool> has_notice = source.poll_notice(client);
    if (stop_token.stop_requested()) return false;
    if (has_notice.ok() && *has_notice) return true;
    if (!has_notice.ok() && backoff_factor == 1) {
      spdlog::warn("cannot read spot notices; retrying: {}", has_notice.status().message());
    }
    backoff_factor = has_notice.ok() ? 1 : std::min(2 * backoff_factor, kMaxBackoffFactor);
    if (!base::sleep_unless_stopped(poll_interval * backoff_factor, stop_token)) return false;
  }
}

}  // namespace

Result<std::jthread> start_notice_poller(const NoticePollerOptions& options,
                                         std::function<void()> on_notice) {
  ASSIGN_OR_RETURN(auto source, NoticeSource::create(options.provider, options.request_timeout));
  ASSIGN_OR_RETURN(
      const std::string base_url,
      make_base_url(options.address.empty() ? source->get_default_url() : options.address));
  const auto poll_interval = options.poll_interval.value_or(source->get_poll_interval());
  return std::jthread([source = std::move(source), on_notice = std::move(on_notice), base_url,
                       poll_interval](const std::stop_token& stop_token) {
    if (!wait_for_notice(*source, base_url, poll_interval, stop_token)) return;
    spdlog::info("received a spot revocation notice; draining");
    on_notice();
  });
}

}  // namespace spotps::client
