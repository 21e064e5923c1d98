#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "protocol/log.pb.h"
#include "rpc/timing.h"

// What a server's stalls are compared with.

namespace spotps::coordinator {

// The longest stall of one server in the last 5 to 10 s, up to rpc::kNodeTimeout. Stalls that all
// machines have need not coincide.
class RecentStall {
 public:
  void add_sample(double stall_seconds, base::Duration duration) {
    period_age_ += duration;
    if (period_age_ >= rpc::kReassignmentDeadline / 2) {
      previous_seconds_ = std::exchange(seconds_, 0);
      period_age_ = {};
    }
    seconds_ = std::max(seconds_, std::min(stall_seconds, base::to_seconds(rpc::kNodeTimeout)));
  }

  double get_seconds() const { return std::max(seconds_, previous_seconds_); }

 private:
  double seconds_ = 0;
  double previous_seconds_ = 0;
  base::Duration period_age_{};
};

// Returns the lower median of the values that are set, by server ID; 0 for fewer than two machines.
// The servers of one machine fail together, so each machine counts once, with its highest value.
inline double compute_machine_median(const pb::ShardMap& map,
                                     std::span<const std::optional<double>> values) {
  std::map<std::string_view, double> values_by_machine;
  for (int server_id = 0; server_id < std::ssize(values); ++server_id) {
    if (!values[server_id]) continue;
    double& value = values_by_machine[map.servers(server_id).machine()];
    value = std::max(value, values[server_id].value_or(0));
  }
  std::vector<double> sorted_values;
  sorted_values.reserve(values_by_machine.size());
  for (const auto& [machine, value] : values_by_machine) sorted_values.push_back(value);
  std::ranges::sort(sorted_values);
  return sorted_values.size() < 2 ? 0 : sorted_values[(sorted_values.size() - 1) / 2];
}

}  // namespace spotps::coordinator
