#pragma once

#include <optional>
#include <utility>

#include "base/executor.h"
#include "protocol/messages.pb.h"

namespace spotps::client {

// Tracks when the program asks for units. An attempt that is granted ahead waits for the next
// request, so a program with long gaps between its units is granted one only while it asks.
class UnitRequests {
 public:
  // is_idle means that no started attempt is open. Returns whether a report is due.
  bool record_request(bool has_found_attempt, bool is_idle, base::TimePoint now) {
    const bool was_waiting = std::exchange(is_waiting_, !has_found_attempt);
    const bool had_long_gap = has_long_gap_;
    if (!was_waiting) has_long_gap_ = is_idle && ended_at_ && now - *ended_at_ > kMaxShortGap;
    return std::exchange(has_missed_grant_, false) ||
           (was_waiting != is_waiting_ && (had_long_gap || has_long_gap_));
  }

  // Call it for a started attempt.
  void record_attempt_end(base::TimePoint now) { ended_at_ = now; }

  void record_missed_grant() { has_missed_grant_ = true; }

  void fill_report(pb::WorkerReport& report) const {
    report.set_has_missed_grant(has_missed_grant_);
    if (has_long_gap_) report.set_requests_unit(is_waiting_);
  }

 private:
  // A backup can wait for several gaps, and has half of kReassignmentDeadline to start.
  static constexpr base::Duration kMaxShortGap = std::chrono::seconds(1);

  std::optional<base::TimePoint> ended_at_;
  bool is_waiting_ = false;
  bool has_long_gap_ = false;  // Before the last request.
  bool has_missed_grant_ = false;
};

}  // namespace spotps::client
