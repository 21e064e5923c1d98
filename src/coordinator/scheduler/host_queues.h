#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "coordinator/scheduler/concurrency_limit.h"
#include "protocol/job.pb.h"

namespace spotps::coordinator {

// The fetches in progress on each host of the input. Without a bound for each host, they accumulate
// on the slowest one, where later splits take the bandwidth of those that the clock window waits
// for. A split without a host is ignored.
class HostQueues {
 public:
  explicit HostQueues(const pb::SchedulingSpec& spec);

  void add_fetch(size_t split_index, base::TimePoint now);
  // Call before remove_fetch, for a fetch that has finished.
  void add_sample(size_t split_index, base::Duration latency, base::TimePoint now);
  void remove_fetch(size_t split_index);

  // Returns whether the split's host would take much longer than limit's unloaded latency for a
  // fetch.
  bool is_slow(size_t split_index, const ConcurrencyLimit& limit, base::TimePoint now) const;
  // Returns whether it is slow, and has more than its share of limit.
  bool is_congested(size_t split_index, const ConcurrencyLimit& limit, base::TimePoint now) const;

 private:
  struct Host {
    int64_t fetch_count = 0;
    base::Duration service_time{0};  // The recent latency for each fetch in progress.
    base::TimePoint waiting_since;   // For the next fetch to finish.
  };

  std::vector<uint32_t> host_ids_;  // By split index.
  absl::flat_hash_map<uint32_t, Host> hosts_;
};

}  // namespace spotps::coordinator
