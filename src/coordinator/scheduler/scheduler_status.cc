#include "coordinator/scheduler/scheduler_status.h"

#include <cmath>
#include <utility>

#include "coordinator/scheduler/unit_ranges.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxBlockingUnitCount = 16;
constexpr protocol::Clock kMaxOpenClockCount = 64;
// A shorter wait for the staleness bound is part of normal progress.
constexpr base::Duration kMinReportedStall = rpc::kReassignmentDeadline / 5;

bool is_excluded(const WorkerState& worker) {
  return worker.failures && worker.failures->is_excluded;
}

bool can_load(const std::pair<const WorkerId, WorkerState>& entry) { return entry.second.can_load; }

}  // namespace

void SchedulerStatus::fill_status(bool detailed, pb::JobStatus& status) const {
  status.set_worker_count(fleet_.get_trainer_count());
  status.set_useful_worker_count(estimate_useful_worker_count());
  if (progress_.is_loading())
    status.set_loader_count(std::ranges::count_if(fleet_.get_workers(), can_load));
  status.set_wait_reason(describe_wait());
  context_.failure_policy.fill_status(fleet_.get_workers(), context_.now, status);
  if (!detailed) return;
  absl::flat_hash_map<WorkerId, uint32_t> partition_counts;
  for (const auto& [worker_id, worker] : fleet_.get_workers()) partition_counts[worker_id] = 0;
  for (const WorkerId owner : leases_.get_partition_owners()) {
    const auto entry = partition_counts.find(owner);
    if (entry != partition_counts.end()) ++entry->second;
    status.add_partition_owners(entry == partition_counts.end() ? kNoWorker : owner);
  }
  for (const auto& [worker_id, worker] : fleet_.get_workers()) {
    pb::WorkerStatus& worker_status = *status.add_workers();
    worker_status.set_worker_id(worker_id);
    worker_status.set_name(worker.name);
    worker_status.set_state(describe_state(worker));
    if (worker.failures) worker_status.set_failure_reason(worker.failures->reason);
    worker_status.set_clock(worker.clock);
    worker_status.set_partition_count(partition_counts.at(worker_id));
    worker_status.set_committed_unit_count(worker.committed_unit_count);
    worker_status.set_unit_seconds(base::to_seconds(context_.timing.get_expected_time(worker)));
  }
  add_open_clocks(status);
  for (pb::BlockingUnit& unit : list_blocking_units(kMaxBlockingUnitCount)) {
    *status.add_blocking_units() = std::move(unit);
  }
}

base::Duration SchedulerStatus::estimate_attempt_time(int64_t unit_count) const {
  return context_.timing.get_attempt_time(unit_count) - context_.timing.get_typical_server_wait() +
         context_.utilization.get_server_wait();
}

// By Little's law, the job commits at most the units in flight once in each attempt's time. That
// rate needs a number of workers, of which the servers and the input may support fewer. Until a
// unit has been measured, each run in flight is assumed to occupy one worker.
uint32_t SchedulerStatus::estimate_useful_worker_count() const {
  const auto unit_count = static_cast<double>(progress_.get_peak_in_flight_limit());
  const double run_length = lengths_.get_min_run_length(
      unit_count,
      progress_.is_loading() ? progress_.get_emulated_time()
                             : context_.timing.get_typical_compute_time(),
      std::max(progress_.get_spec().max_run_length(), 1U));
  double count = unit_count / run_length;
  if (const std::optional<double> unit_seconds =
          context_.utilization.get_worker_seconds_per_unit()) {
    count = unit_count * *unit_seconds /
            base::to_seconds(estimate_attempt_time(std::llround(run_length)));
  }
  return static_cast<uint32_t>(std::ceil(
      std::min({count, context_.utilization.get_supported_worker_count(), double{UINT32_MAX}})));
}

std::string SchedulerStatus::describe_wait() const {
  if (progress_.is_complete() || context_.has_failed) return "";
  if (!context_.pause_reason.empty()) return context_.pause_reason;
  if (progress_.is_loading() ? std::ranges::none_of(fleet_.get_workers(), can_load)
                             : fleet_.get_trainer_count() == 0) {
    return fmt::format("waiting for {}: 0 connected, 1 required",
                       progress_.is_loading() ? "a loader of the initial model" : "workers");
  }
  if (std::ranges::all_of(fleet_.get_workers(),
                          [](const auto& entry) { return is_excluded(entry.second); })) {
    return fmt::format("waiting for workers: all {} connected are excluded",
                       fleet_.get_workers().size());
  }
  const bool is_committing = context_.now - context_.servers_verified_at <
                             kMinReportedStall + 3 * (context_.timing.get_typical_compute_time() +
                                                      context_.timing.get_typical_server_wait());
  if (std::string retries = context_.failure_policy.describe_retries();
      !retries.empty() && !is_committing)
    return retries;
  if (context_.now - counters_.get_clock_advanced_at().value_or(context_.started_at) <
      kMinReportedStall)
    return "";
  const bool is_granting = leases_.get_open_units().get_assignees().overlaps(
      {protocol::kAllUnits.begin, progress_.get_clock_window_end(progress_.get_oldest_index())});
  if (is_granting && is_committing) return "";
  std::string reason =
      fmt::format("clock {} has {} of {} units committed", progress_.get_min_clock(),
                  progress_.count_committed_units(progress_.get_min_clock()),
                  progress_.get_clock_units(progress_.get_min_clock()).size());
  for (const pb::BlockingUnit& unit : list_blocking_units(1)) {
    if (unit.worker_name().empty()) {
      reason += fmt::format("; partition {} is waiting for a worker", unit.partition());
    } else if (leases_.get_runs().find(progress_.get_oldest_index()) == nullptr) {
      reason += fmt::format("; {} is reading partition {}", unit.worker_name(), unit.partition());
    } else {
      reason += fmt::format("; partition {} has been on {} for {:.1f} s", unit.partition(),
                            unit.worker_name(), unit.leased_seconds());
    }
  }
  const auto blocked_count = std::ranges::count_if(fleet_.get_workers(), [this](const auto& entry) {
    return std::ranges::any_of(entry.second.attempts, [this](const AttemptState& attempt) {
      return attempt.is_blocked() && context_.now - attempt.blocked_since > kSuspicionTimeout;
    });
  });
  if (blocked_count > 0) {
    reason += fmt::format("; {} of {} workers are waiting for servers", blocked_count,
                          fleet_.get_workers().size());
  }
  return reason;
}

std::string SchedulerStatus::describe_state(const WorkerState& worker) const {
  if (worker.is_draining) return "draining";
  if (is_excluded(worker)) return "excluded";
  if (worker.is_silent || worker.is_stalled || worker.has_aborted_attempt ||
      worker.has_hung_reader()) {
    return "stalled";
  }
  if (context_.timing.is_slow(worker)) return "slow";
  return worker.attempts.empty() && worker.reads.empty() ? "idle" : "running";
}

std::vector<pb::BlockingUnit> SchedulerStatus::list_blocking_units(size_t max_count) const {
  std::vector<pb::BlockingUnit> blocking_units;
  for (UnitRange rest = progress_.get_clock_units(progress_.get_min_clock());
       progress_.get_uncommitted_units().overlaps(rest) && blocking_units.size() < max_count;) {
    const UnitIndex index =
        progress_.get_uncommitted_units().find_next(rest.begin)->units.intersect(rest).begin;
    pb::BlockingUnit& blocking_unit = blocking_units.emplace_back();
    blocking_unit.set_partition(progress_.get_numbering().get_unit(index).partition);
    blocking_unit.set_clock(progress_.get_min_clock());
    if (const auto* run = leases_.get_runs().find(index)) {
      const protocol::AttemptId attempt_id = run->value.attempt_ids.front();
      const WorkerState& worker = leases_.get_owner(attempt_id);
      const auto attempt = std::ranges::find(worker.attempts, attempt_id, &AttemptState::id);
      blocking_unit.set_worker_name(worker.name);
      blocking_unit.set_leased_seconds(base::to_seconds(context_.now - attempt->granted_at));
      rest.begin = run->units.end;
    } else {
      const auto& [units, assignee] = *leases_.get_open_units().get_assignees().find(index);
      if (assignee != kNoWorker)
        blocking_unit.set_worker_name(fleet_.get_workers().at(assignee).name);
      rest.begin = units.end;
    }
  }
  return blocking_units;
}

void SchedulerStatus::add_open_clocks(pb::JobStatus& status) const {
  const protocol::Clock end_clock = std::min(
      progress_.get_clock_count(),
      progress_.get_min_clock() +
          std::min(protocol::Clock{progress_.get_staleness_bound()} + 1, kMaxOpenClockCount));
  for (protocol::Clock clock = progress_.get_min_clock(); clock < end_clock; ++clock) {
    const uint32_t committed_count = progress_.count_committed_units(clock);
    const uint32_t leased_count =
        count_units(leases_.get_runs().list_overlaps(progress_.get_clock_units(clock)));
    if (clock > progress_.get_min_clock() && committed_count + leased_count == 0) continue;
    pb::ClockStatus& clock_status = *status.add_open_clocks();
    clock_status.set_clock(clock);
    clock_status.set_committed_unit_count(committed_count);
    clock_status.set_leased_unit_count(leased_count);
  }
}

}  // namespace spotps::coordinator
