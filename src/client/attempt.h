#pragma once

#include <optional>
#include <vector>

#include "client/held_input.h"
#include "client/push_tracker.h"
#include "client/shard_read.h"

namespace spotps::client {

struct Grant {
  protocol::AttemptId attempt_id = 0;
  protocol::UnitId unit;  // The first of a run of consecutive partitions.
  uint32_t unit_count = 1;
  uint64_t in_flight_unit_count = 1;
  uint64_t committed_unit_count = 0;

  protocol::UnitId get_unit(uint32_t index) const { return {unit.clock, unit.partition + index}; }
};

enum class AttemptEvent {
  kGranted,
  kStarted,
  kPullStarted,
  kPullFinished,
  kPushStarted,
  kStaged,  // Again after each change of the shard map that the commit request has missed.
  kRevoked,
  // The last event of an attempt is one of the following.
  kSaved,
  kRejected,
  kUnknown,
  kReleased,
  kFailed,
};

using PushCallback = absl::AnyInvocable<void(Result<PushOutcome>)>;

pb::FailureKind classify_failure(const Status& error);

struct WaitingPush {
  std::vector<base::Buffer> slices;
  pb::UnitMetrics metrics;
  bool is_announced = false;  // It then waits for is_permitted.
  bool is_permitted = false;
};

// An attempt from its grant until its last event.
struct Attempt {
  bool is_waiting_for_servers() const {
    return phase == pb::ATTEMPT_PULLING || phase == pb::ATTEMPT_PUSHING;
  }
  void set_phase(pb::AttemptPhase new_phase, base::TimePoint now);
  // inactive_time is that of the process, if it is measured.
  void report_times(pb::WorkerReport::Attempt& entry, base::TimePoint now,
                    std::optional<base::Duration> inactive_time) const;

  Grant grant;
  PreparedRun prepared;
  pb::AttemptPhase phase = pb::ATTEMPT_QUEUED;
  bool is_revoked = false;
  uint32_t pull_count = 0;  // In progress.
  base::TimePoint phase_start_time;
  base::Duration compute_time{};  // Before the current phase.
  base::Duration pull_time{};     // See WorkerReport.Attempt.pulled_us.
  std::optional<base::TimePoint> first_pull_time;
  std::optional<uint64_t> read_progress;
  bool has_retaining_pull = false;
  std::vector<RetainedRead> retained_reads;
  PushCallback push_callback;
  std::optional<WaitingPush> waiting_push;
  size_t push_byte_count = 0;
};

}  // namespace spotps::client
