#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/executor.h"
#include "protocol/status.pb.h"

namespace spotps::coordinator {

// Derives one job's latest events from the differences between successive statuses.
class EventLog {
 public:
  // Returns whether update is due.
  bool needs_update(pb::JobPhase phase, base::TimePoint now) const;

  // Returns whether update would add an event about workers, for which it needs status.workers.
  bool is_worker_event_due(const pb::JobStatus& status, base::TimePoint now) const;

  // The servers of status match those of map.
  void update(pb::JobStatus status, const pb::ShardMap& map, base::TimePoint now);

  void fill_status(base::TimePoint now, pb::JobStatus& status) const;

 private:
  struct Event {
    base::TimePoint time;
    std::string description;
  };

  void add_event(std::string description);
  void compare_servers(const pb::JobStatus& previous, const pb::JobStatus& status,
                       const pb::ShardMap& map);
  void compare_workers(const pb::JobStatus& status);

  std::optional<pb::JobStatus> previous_status_;
  std::vector<uint64_t> incarnations_;  // By server ID.
  base::TimePoint update_time_;
  // At the last event about workers.
  base::TimePoint worker_event_time_;
  uint32_t worker_count_ = 0;
  std::set<std::string> worker_names_;
  uint64_t revocation_count_ = 0;
  std::deque<Event> events_;
  uint64_t dropped_event_count_ = 0;
};

}  // namespace spotps::coordinator
