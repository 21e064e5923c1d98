#include "coordinator/cluster/ping_comparison.h"

#include <algorithm>

#include "protocol/messaging.h"

namespace spotps::coordinator {
namespace {

constexpr double kAveragedPingCount = 100;
// The leader's delays beyond twice the other standby's. A loaded machine causes a few.
constexpr double kMinExcessDelayCount = 4.5;

}  // namespace

void PingComparison::DelayCounter::add_ping(bool is_late) {
  count *= 1 - 1 / kAveragedPingCount;
  if (!std::exchange(was_late, is_late) && is_late) ++count;
}

void PingComparison::send_ping(const std::string& leader_address, bool is_leader_late) {
  const auto& addresses = context_.options.coordinator_addresses;
  const auto standby = std::ranges::find_if(addresses, [&](const std::string& address) {
    return address != leader_address && address != context_.options.address;
  });
  if (standby == addresses.end()) return;
  leader_delays_.add_ping(is_leader_late);
  standby_delays_.add_ping(std::exchange(is_reply_awaited_, true));
  if (!contact_time_ || context_.get_time_since(*contact_time_) >= net::kConnectTimeout) {
    disconnect();
    connection_ = context_.transport.connect(*standby, net::PeerRole::kCoordinator);
    contact_time_ = context_.get_running_time();
  }
  if (connection_ == 0) return;
  pb::Message message;
  message.mutable_coordinator_ping();
  protocol::send_message(context_.transport, connection_, message);
}

bool PingComparison::is_leader_worse() const {
  return leader_delays_.count >= 2 * standby_delays_.count + kMinExcessDelayCount;
}

void PingComparison::handle_reply() {
  is_reply_awaited_ = false;
  contact_time_ = context_.get_running_time();
}

void PingComparison::reset() {
  disconnect();
  contact_time_.reset();
  is_reply_awaited_ = false;
  leader_delays_ = standby_delays_ = {};
}

void PingComparison::disconnect() {
  if (connection_ != 0) context_.transport.close(std::exchange(connection_, 0));
}

}  // namespace spotps::coordinator
