#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/executor.h"
#include "protocol/identifiers.h"
#include "protocol/messages.pb.h"
#include "protocol/range_map.h"
#include "rpc/failure_detector.h"
#include "rpc/timing.h"

namespace spotps::coordinator {

// Chosen by the coordinator, one for each worker session. Never 0 and never reused within a term.
using WorkerId = uint64_t;
constexpr WorkerId kNoWorker = 0;

using protocol::UnitIndex;
using protocol::UnitRange;

constexpr base::Duration kSuspicionTimeout =
    rpc::get_suspicion_timeout(rpc::kWorkerHeartbeatInterval);

// Converts a duration that a worker reports.
inline base::Duration convert_milliseconds(uint64_t milliseconds) {
  return std::chrono::milliseconds(std::min<uint64_t>(milliseconds, UINT32_MAX));
}

struct WorkerFailures;

// A live attempt, as of its worker's last report.
struct AttemptState {
  protocol::AttemptId id = 0;
  protocol::UnitRange units;
  bool had_prior_attempt = false;  // The unit had another live attempt at the grant.
  size_t prior_attempt_count = 0;  // See StragglerPolicy::count_prior_attempts.
  bool is_retry = false;           // The unit has had another attempt.
  bool is_late = false;            // needs_backup was true at the last tick.
  // Its worker is late between units. Of its run's attempts, only the first to start is kept.
  bool is_start_overdue = false;
  pb::AttemptPhase phase = pb::ATTEMPT_QUEUED;
  bool awaits_permit = false;  // See StagePermits.
  base::TimePoint granted_at;
  base::TimePoint started_at;  // The first report of a phase other than ATTEMPT_QUEUED.
  base::TimePoint listed_at;   // The last report that listed it, or else the grant.
  base::Duration reported_compute_time{0};
  base::Duration pull_time{0};  // See WorkerReport.Attempt.pulled_us.
  base::Duration inactive_time{0};
  base::Duration max_inactive_time{0};
  base::TimePoint blocked_since;
  // Since when other attempts are known to get through during the current wait for servers.
  std::optional<base::TimePoint> isolated_since;
  std::optional<base::TimePoint> recalled_at;

  bool is_backup() const { return had_prior_attempt; }
  bool is_sending() const { return phase == pb::ATTEMPT_PUSHING && !awaits_permit; }
  bool is_blocked() const { return phase == pb::ATTEMPT_PULLING || phase == pb::ATTEMPT_PUSHING; }

  base::Duration get_compute_time(base::TimePoint now) const {
    return reported_compute_time +
           (phase == pb::ATTEMPT_COMPUTING ? now - listed_at : base::Duration{0});
  }
};

// An attempt or a read.
struct UnitTask {
  protocol::UnitRange units;
  base::TimePoint started_at;
  base::Duration compute_time{0};
  base::Duration inactive_time{0};
};

// An assignment that its worker has not finished preparing.
struct ReadState {
  protocol::UnitRange units;
  base::TimePoint assigned_at;
  base::TimePoint started_at = assigned_at;    // Or the end of its last wait for memory.
  bool is_timed = true;                        // Its duration will be a sample of the read time.
  base::TimePoint waiting_since = started_at;  // Or its last ready run.
  base::Duration cpu_time{0};                  // Of its worker, while that had no attempt.
  bool is_fetched = false;
  base::TimePoint fetched_at = started_at;
};

struct WorkerState {
  WorkerId id = kNoWorker;
  std::string name;
  uint64_t process_nonce = 0;
  bool is_loader = false;
  bool can_load = false;
  uint32_t core_count = 1;
  uint32_t pipeline_depth = 1;
  uint32_t max_run_length = 1;

  std::vector<AttemptState> attempts;
  // It still reports an aborted attempt as queued or running, so a new one would wait behind that.
  bool has_aborted_attempt = false;
  // Those of them that compute. They still show whether their units hang.
  std::vector<UnitTask> aborted_computations;
  protocol::Clock clock = 0;
  uint64_t committed_unit_count = 0;
  base::TimePoint committed_at;
  double occupied_seconds = 0;  // Since its last commit. See UtilizationMeter::add_usage.
  // Per unit. Zero until three attempts have been measured.
  std::array<base::Duration, 3> recent_compute_times{};
  uint64_t sample_count = 0;
  // Of whole attempts, scaled down to a usual run. Zero until three have been measured.
  std::array<base::Duration, 3> recent_server_waits{};
  uint64_t server_wait_count = 0;
  bool had_slow_link = false;  // As of the last of them.
  bool was_overdue = false;    // Its last computation.

  // What it holds, as of its last report that acknowledged input_sequence. That can include units
  // which are assigned to another worker.
  uint32_t read_depth = 0;
  base::TimePoint reading_since;  // Its first report of a read_depth.
  protocol::RangeSet unprepared_units;
  protocol::RangeSet ready_runs;
  bool is_waiting_for_memory = false;
  base::Duration reader_inactive_time{0};
  base::Duration link_limited_time{0};
  std::vector<ReadState> reads;
  double read_time_ratio = 0;            // Over the fleet's mean; 0 before its first read.
  protocol::UnitIndex backup_index = 0;  // Of the last run that it was to prepare for a backup.
  uint64_t input_sequence = 0;
  std::optional<base::TimePoint> input_sent_at;  // Unset once input_sequence is acknowledged.

  uint64_t report_sequence = 0;
  base::TimePoint reported_at;
  rpc::FailureDetector failure_detector{rpc::kWorkerHeartbeatInterval, reported_at};
  // The last time that an attempt started or finished computing, or an idle worker got one.
  base::TimePoint progressed_at;

  bool is_draining = false;
  bool is_silent = false;
  bool is_stalled = false;
  bool has_missed_grant = false;      // See WorkerReport.
  std::optional<bool> requests_unit;  // See WorkerReport.
  bool has_unresponsive_server = false;
  // Failures and stalls since the last commit.
  uint32_t fault_count = 0;
  base::TimePoint suspended_until;
  std::shared_ptr<WorkerFailures> failures;  // Null if none since the last commit.
  // Since its last commit. Units taken from it are a reassignment if it turns out to be faulty.
  bool has_lost_units = false;
  // Since its last commit, an attempt was revoked during a pull, so it may not reach the servers.
  bool has_lost_pull = false;
  bool is_reassignment_counted = false;

  size_t check_index = 0;  // In WorkerFleet::worker_checks_.

  // The minimum, so that it takes three long units in a row to make a worker slow.
  base::Duration get_compute_time() const { return std::ranges::min(recent_compute_times); }

  void add_compute_time(base::Duration compute_time) {
    recent_compute_times[sample_count++ % recent_compute_times.size()] = compute_time;
  }

  // It takes three long waits in a row to make a link slow, and three short ones to end that: a
  // saturated link is fast again as soon as its workers get less work.
  base::Duration get_server_wait() const {
    return had_slow_link ? std::ranges::max(recent_server_waits)
                         : std::ranges::min(recent_server_waits);
  }

  // A pipelined worker's other attempts may be waiting behind a pull, whatever their phase.
  const AttemptState* find_pull() const {
    const auto attempt = std::ranges::find(attempts, pb::ATTEMPT_PULLING, &AttemptState::phase);
    return attempt == attempts.end() ? nullptr : &*attempt;
  }

  bool has_attempt(protocol::UnitRange units) const {
    return std::ranges::count(attempts, units, &AttemptState::units) > 0;
  }

  // Returns whether queued attempts wait for no other, so that no unit's length explains the delay.
  bool is_between_units() const {
    return !has_aborted_attempt && std::ranges::all_of(attempts, [](const AttemptState& attempt) {
      return attempt.phase == pb::ATTEMPT_QUEUED;
    });
  }

  bool is_stalled_between_units(base::TimePoint now) const {
    return now - progressed_at > rpc::kReassignmentDeadline / 2 && is_between_units();
  }

  bool is_computing() const {
    return has_aborted_attempt ||
           (find_pull() == nullptr &&
            std::ranges::count(attempts, pb::ATTEMPT_COMPUTING, &AttemptState::phase) > 0);
  }

  bool has_late_attempt() const { return std::ranges::any_of(attempts, &AttemptState::is_late); }
  bool has_hung_reader() const { return reader_inactive_time > rpc::kReassignmentDeadline / 3; }

  const ReadState* find_read(protocol::UnitRange units) const {
    const auto read = std::ranges::find_if(
        reads, [units](const ReadState& candidate) { return candidate.units.overlaps(units); });
    return read == reads.end() ? nullptr : &*read;
  }

  AttemptState* find_attempt(protocol::AttemptId attempt_id) {
    const auto attempt = std::ranges::find(attempts, attempt_id, &AttemptState::id);
    return attempt == attempts.end() ? nullptr : &*attempt;
  }
};

}  // namespace spotps::coordinator
