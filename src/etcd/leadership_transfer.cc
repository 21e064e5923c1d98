#include "etcd/leadership_transfer.h"

#include <algorithm>
#include <optional>

#include "etcd/etcd_client.h"
#include "rpc/timing.h"

namespace spotps::etcd {
namespace {

constexpr int kMaxDoublingCount = 6;

}  // namespace

bool SlowWriteMonitor::record_write(base::TimePoint start_time, base::TimePoint end_time) {
  const base::Duration latency = end_time - start_time;
  const base::Duration interval = end_time - std::exchange(last_end_time_, end_time);
  const base::Duration slow_time =
      latency < rpc::kHeartbeatInterval ? base::Duration() : std::min(latency, interval);
  // One long stall, as in an election, is no evidence against the present leader.
  slow_duration_ = std::max(base::Duration(), slow_duration_ - (interval - slow_time) / 5) +
                   std::min(slow_time, 2 * rpc::kHeartbeatInterval);
  if (end_time - last_alarm_time_ > rpc::kNodeTimeout * (4 << kMaxDoublingCount)) alarm_count_ = 0;
  if (slow_duration_ < rpc::kNodeTimeout * (1 << std::min(alarm_count_, kMaxDoublingCount)))
    return false;
  slow_duration_ = {};
  last_alarm_time_ = end_time;
  ++alarm_count_;
  return true;
}

Result<size_t> transfer_leadership(const EtcdStoreOptions& options, size_t endpoint_index) {
  std::optional<EtcdClient> leader;
  std::optional<std::pair<size_t, uint64_t>> target;  // The endpoint's index and the member's ID.
  for (size_t offset = 1; offset <= options.endpoints.size() && !(leader && target); ++offset) {
    const size_t index = (endpoint_index + offset) % options.endpoints.size();
    Result<EtcdClient> client =
        EtcdClient::connect(options.endpoints[index], options.security, rpc::kNodeTimeout);
    const auto status = client.ok() ? client->get_status() : client.status();
    if (!status.ok() || status->leader_id() == 0) continue;
    if (status->leader_id() == status->header().member_id()) {
      leader = *std::move(client);
    } else if (!target && index != endpoint_index) {
      target.emplace(index, status->header().member_id());
    }
  }
  if (!leader || !target)
    return Status(ErrorCode::kUnavailable, "etcd has no leader or no other follower");
  RETURN_IF_ERROR(leader->move_leader(target->second));
  return target->first;
}

}  // namespace spotps::etcd
