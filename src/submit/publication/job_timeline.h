#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "protocol/message_json.h"
#include "protocol/status.pb.h"

namespace spotps::submit {

// Collects the loss curve, the events and the bottlenecks for the report, in bounded memory.
class JobTimeline {
 public:
  static constexpr int kMaxLossPointCount = 200;
  static constexpr size_t kMaxEventCount = 10'000;

  // seconds counts from the start of the command.
  void add_status(double seconds, const pb::JobStatus& status);

  // Returns loss_curve, events, bottleneck_seconds, and the bottleneck, advice and slowest_server
  // that held for the longest time.
  protocol::Json convert_to_json() const;

 private:
  void add_loss_point(double seconds, const pb::JobStatus& status);

  double previous_seconds_ = -1;  // Negative before the first status.
  // At the last point of the loss curve.
  pb::UnitMetrics totals_;
  int progress_step_ = 0;
  std::vector<protocol::Json> loss_curve_;
  std::deque<protocol::Json> events_;
  std::pair<uint64_t, uint64_t> last_event_id_;  // The term and the sequence.
  std::map<std::string, double> seconds_by_bottleneck_;
  std::map<std::string, std::string> advice_by_bottleneck_;
  std::map<std::string, double> seconds_by_slowest_server_;
};

}  // namespace spotps::submit
