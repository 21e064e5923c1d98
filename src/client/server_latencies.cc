#include "client/server_latencies.h"

#include <utility>

namespace spotps::client {
namespace {

constexpr int kSmoothingSampleCount = 4;
constexpr int kDecaySkipCount = 16;
constexpr double kSlowRatio = 1.25;
constexpr double kCrossZoneSlowRatio = 3;
constexpr base::Duration kMinDifference = std::chrono::milliseconds(2);

}  // namespace

void ServerLatencies::record_latency(protocol::ServerId server_id, base::Duration latency) {
  if (server_id >= estimates_.size()) estimates_.resize(server_id + 1);
  Estimate& estimate = estimates_[server_id];
  const int sample_count = std::exchange(estimate.is_current, true) ? kSmoothingSampleCount : 1;
  estimate.latency += (latency - estimate.latency) / sample_count;
}

void ServerLatencies::record_skip(protocol::ServerId server_id) {
  if (server_id >= estimates_.size()) return;
  Estimate& estimate = estimates_[server_id];
  estimate = {.latency = estimate.latency - estimate.latency / kDecaySkipCount};
}

bool ServerLatencies::is_much_slower(protocol::ServerId server_id,
                                     protocol::ServerId other_server_id, bool leaves_zone) const {
  const double ratio = leaves_zone ? kCrossZoneSlowRatio : kSlowRatio;
  const base::Duration other_latency = get_latency(other_server_id);
  return other_latency != base::Duration::zero() &&
         get_latency(server_id) > base::scale_duration(other_latency, ratio) + kMinDifference;
}

}  // namespace spotps::client
