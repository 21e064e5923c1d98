#include "server/coordinator_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spotps::server {
namespace {

// A silent coordinator is skipped for this many timeouts, which covers a failover.
constexpr int kSkippedTimeoutCount = 3;

}  // namespace

CoordinatorLink::CoordinatorLink(NodeContext& context, net::Transport& transport,
                                 std::function<pb::Message()> make_hello)
    : context_(context), transport_(transport), make_hello_(std::move(make_hello)) {
  for (const std::string& address : context.get_options().coordinator_addresses) {
    candidates_.push_back({address});
  }
  SPOTPS_CHECK(!candidates_.empty());
}

void CoordinatorLink::send_message(const pb::Message& message) {
  if (connection_ != 0) protocol::send_message(transport_, connection_, message);
}

void CoordinatorLink::check_timeout() {
  const ServerOptions& options = context_.get_options();
  const base::TimePoint now = context_.now();
  // This process's own pause is not the coordinator's silence.
  const base::Duration pause = now - std::exchange(check_time_, now) - options.report_interval;
  if (pause > options.report_interval) heartbeat_time_ = std::min(now, heartbeat_time_ + pause);
  if (connection_ == 0 || now - heartbeat_time_ <= options.coordinator_timeout) return;
  spdlog::debug("coordinator {} is silent", get_address());
  candidates_[candidate_index_].timeout_time = now;
  try_next_coordinator({});
}

void CoordinatorLink::restart_session() {
  if (connection_ != 0) schedule_reconnect();
}

void CoordinatorLink::try_next_coordinator(const pb::NotLeader& redirect) {
  const std::string& leader_hint = redirect.leader_address();
  if (!leader_hint.empty() &&
      std::ranges::count(candidates_, leader_hint, &Candidate::address) == 0) {
    candidates_.push_back({leader_hint});
  }
  // A leader that only stalled must hear from this server before it declares the server lost.
  if (const auto leader = std::ranges::find(candidates_, leader_hint, &Candidate::address);
      leader != candidates_.end() && redirect.is_leader_responsive()) {
    candidate_index_ = leader - candidates_.begin();
    return schedule_reconnect();
  }
  const base::Duration skip_duration =
      kSkippedTimeoutCount * context_.get_options().coordinator_timeout;
  // If all were silent, this ends at the successor of the current one.
  for (size_t step = 0; step <= candidates_.size(); ++step) {
    candidate_index_ = (candidate_index_ + 1) % candidates_.size();
    const std::optional<base::TimePoint> timeout_time = candidates_[candidate_index_].timeout_time;
    if (!timeout_time || context_.now() - *timeout_time > skip_duration) break;
  }
  schedule_reconnect();
}

void CoordinatorLink::open_connection() {
  heartbeat_time_ = check_time_ = context_.now();
  connection_ = transport_.connect(get_address(), net::PeerRole::kCoordinator);
  send_message(make_hello_());
}

void CoordinatorLink::schedule_reconnect() {
  transport_.close(std::exchange(connection_, 0));
  // A failover takes about a second. In a longer outage the delay grows, up to 10 times.
  const ServerOptions& options = context_.get_options();
  const int64_t timeout_count = (context_.now() - session_time_) / options.coordinator_timeout;
  context_.post_after(options.reconnect_delay * std::clamp<int64_t>(timeout_count, 1, 10),
                      [this] { open_connection(); });
}

}  // namespace spotps::server
