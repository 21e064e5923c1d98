#pragma once

#include "etcd/etcd_store.h"

// Raft replaces a silent leader, but keeps one that is slow.

namespace spotps::etcd {

// Tells when writes have been slow for long enough to try other members. Performs no I/O.
class SlowWriteMonitor {
 public:
  // Returns true at such a time. That takes twice as long each time, in case all members are slow.
  bool record_write(base::TimePoint start_time, base::TimePoint end_time);

 private:
  base::TimePoint last_end_time_;
  base::TimePoint last_alarm_time_;
  base::Duration slow_duration_{};
  int alarm_count_ = 0;
};

// Passes the leadership to a follower other than the member at endpoint_index, and returns the
// index of its endpoint. Blocks.
Result<size_t> transfer_leadership(const EtcdStoreOptions& options, size_t endpoint_index);

}  // namespace spotps::etcd
