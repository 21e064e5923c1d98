// Scheduler: its part of JobStatus.

#include <cmath>

#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxBlockingUnitCount = 16;
constexpr protocol::Clock kMaxOpenClockCount = 64;
// A shorter wait for the staleness bound is part of normal progress.
constexpr base::Duration kMinReportedStall = rpc::kReassignmentDeadline / 5;

bool is_excluded(const WorkerState& worker) {
  return worker.failures && worker.failures->is_excluded;
}

uint32_t count_units(const std::vector<protocol::UnitRange>& ranges) {
  uint32_t unit_count = 0;
  for (const protocol::UnitRange units : ranges) unit_count += units.size();
  return unit_count;
}

bool can_load(const std::pair<const WorkerId, WorkerState>& entry) { return entry.second.can_load; }

}  // namespace

void Scheduler::fill_status(bool detailed, pb::JobStatus& status) const {
  status.set_worker_count(trainer_count_);
  status.set_useful_worker_count(estimate_useful_worker_count());
  if (is_loading()) status.set_loader_count(std::ranges::count_if(workers_, can_load));
  status.set_wait_reason(describe_wait());
  failure_policy_.fill_status(workers_, now_, status);
  if (!detailed) return;
  absl::flat_hash_map<WorkerId, uint32_t> partition_counts;
  for (const auto& [worker_id, worker] : workers_) partition_counts[worker_id] = 0;
  for (const WorkerId owner : partition_owners_) {
    const auto entry = partition_counts.find(owner);
    if (entry != partition_counts.end()) ++entry->second;
    status.add_partition_owners(entry == partition_counts.end() ? kNoWorker : owner);
  }
  for (const auto& [worker_id, worker] : workers_) {
    pb::WorkerStatus& worker_status = *status.add_workers();
    worker_status.set_worker_id(worker_id);
    worker_status.set_name(worker.name);
    worker_status.set_state(describe_state(worker));
    if (worker.failures) worker_status.set_failure_reason(worker.failures->reason);
    worker_status.set_clock(worker.clock);
    worker_status.set_partition_count(partition_counts.at(worker_id));
    worker_status.set_committed_unit_count(worker.committed_unit_count);
    worker_status.set_unit_seconds(base::to_seconds(timing_.get_expected_time(worker)));
  }
  add_open_clocks(status);
  for (pb::BlockingUnit& unit : list_blocking_units(kMaxBlockingUnitCount)) {
    *status.add_blocking_units() = std::move(unit);
  }
}

Constraint Scheduler::find_current_constraint() const {
  const auto* entry = open_units_.get_assignees().find_next(0);
  if (!requires_preparation() || entry == nullptr || grant_constraint_ == Constraint::kServers) {
    return grant_constraint_;
  }
  const UnitIndex index = entry->units.begin;
  const auto worker = workers_.find(entry->value);
  if (worker != workers_.end() && worker->second.ready_runs.find(index) != nullptr) {
    return grant_constraint_;
  }
  if (const auto constraint = find_constraint({index, index + 1})) return *constraint;
  const bool is_limited =
      grant_constraint_ == Constraint::kInFlightLimit || runs_.size() >= slot_count_;
  return is_limited ? grant_constraint_ : Constraint::kInput;
}

base::Duration Scheduler::get_attempt_time(int64_t unit_count) const {
  return timing_.get_attempt_time(unit_count) - timing_.get_typical_server_wait() +
         utilization_.get_server_wait();
}

// Returns the most units that the rest of the job can have in flight. Once only validation units
// remain, those count.
uint64_t Scheduler::get_peak_in_flight_limit() const {
  const UnitIndex training_end = numbering_.get_clock_begin(training_clock_count_);
  const auto committed_count = static_cast<UnitIndex>(committed_unit_count_);
  // The ramp meets the taper there.
  const double peak_fraction =
      spec_.taper_fraction() > 0
          ? spec_.taper_fraction() / (spec_.ramp_fraction() + spec_.taper_fraction())
          : 1;
  const UnitIndex peak_index = std::min(
      static_cast<UnitIndex>(peak_fraction * static_cast<double>(training_end)), training_end - 1);
  const UnitIndex end =
      committed_count < training_end ? training_end : numbering_.get_clock_begin(clock_count_);
  const auto window_size =
      static_cast<UnitIndex>((staleness_bound_ + uint64_t{1}) * partition_owners_.size());
  return std::min<uint64_t>(get_in_flight_limit(std::max(committed_count, peak_index)),
                            std::clamp<UnitIndex>(end - committed_count, 0, window_size));
}

// By Little's law, the job commits at most the units in flight once in each attempt's time. That
// rate needs a number of workers, of which the servers and the input may support fewer. Until a
// unit has been measured, each run in flight is assumed to occupy one worker.
uint32_t Scheduler::estimate_useful_worker_count() const {
  const auto unit_count = static_cast<double>(get_peak_in_flight_limit());
  const double run_length = get_min_run_length(
      unit_count, is_loading() ? emulated_time_ : timing_.get_typical_compute_time(),
      std::max(spec_.max_run_length(), 1U));
  double count = unit_count / run_length;
  if (const std::optional<double> unit_seconds = utilization_.get_worker_seconds_per_unit()) {
    count =
        unit_count * *unit_seconds / base::to_seconds(get_attempt_time(std::llround(run_length)));
  }
  return static_cast<uint32_t>(
      std::ceil(std::min({count, utilization_.get_supported_worker_count(), double{UINT32_MAX}})));
}

protocol::UnitRange Scheduler::get_clock_units(protocol::Clock clock) const {
  return {numbering_.get_clock_begin(clock), numbering_.get_clock_begin(clock + 1)};
}

uint32_t Scheduler::count_committed_units(protocol::Clock clock) const {
  return count_units(uncommitted_units_.list_gaps(get_clock_units(clock)));
}

std::string Scheduler::describe_wait() const {
  if (min_clock_ >= clock_count_ || has_failed_) return "";
  if (!pause_reason_.empty()) return pause_reason_;
  if (is_loading() ? std::ranges::none_of(workers_, can_load) : trainer_count_ == 0) {
    return fmt::format("waiting for {}: 0 connected, 1 required",
                       is_loading() ? "a loader of the initial model" : "workers");
  }
  if (std::ranges::all_of(workers_, [](const auto& entry) { return is_excluded(entry.second); })) {
    return fmt::format("waiting for workers: all {} connected are excluded", workers_.size());
  }
  if (std::string retries = failure_policy_.describe_retries(); !retries.empty()) return retries;
  if (now_ - clock_advanced_at_.value_or(started_at_) < kMinReportedStall) return "";
  const bool is_granting = open_units_.get_assignees().overlaps(
      {protocol::kAllUnits.begin, get_window_end(get_oldest_index())});
  if (is_granting &&
      now_ - servers_verified_at_ < kMinReportedStall + 3 * (timing_.get_typical_compute_time() +
                                                             timing_.get_typical_server_wait())) {
    return "";
  }
  std::string reason =
      fmt::format("clock {} has {} of {} units committed", min_clock_,
                  count_committed_units(min_clock_), get_clock_units(min_clock_).size());
  for (const pb::BlockingUnit& unit : list_blocking_units(1)) {
    if (unit.worker_name().empty()) {
      reason += fmt::format("; partition {} is waiting for a worker", unit.partition());
    } else if (runs_.find(get_oldest_index()) == nullptr) {
      reason += fmt::format("; {} is reading partition {}", unit.worker_name(), unit.partition());
    } else {
      reason += fmt::format("; partition {} has been on {} for {:.1f} s", unit.partition(),
                            unit.worker_name(), unit.leased_seconds());
    }
  }
  const auto blocked_count = std::ranges::count_if(workers_, [this](const auto& entry) {
    return std::ranges::any_of(entry.second.attempts, [this](const AttemptState& attempt) {
      return attempt.is_blocked() && now_ - attempt.blocked_since > kSuspicionTimeout;
    });
  });
  if (blocked_count > 0) {
    reason +=
        fmt::format("; {} of {} workers are waiting for servers", blocked_count, workers_.size());
  }
  return reason;
}

std::string Scheduler::describe_state(const WorkerState& worker) const {
  if (worker.is_draining) return "draining";
  if (is_excluded(worker)) return "excluded";
  if (worker.is_silent || worker.is_stalled || worker.has_aborted_attempt ||
      worker.has_hung_reader()) {
    return "stalled";
  }
  if (timing_.is_slow(worker)) return "slow";
  return worker.attempts.empty() && worker.reads.empty() ? "idle" : "running";
}

std::vector<pb::BlockingUnit> Scheduler::list_blocking_units(size_t max_count) const {
  std::vector<pb::BlockingUnit> blocking_units;
  for (UnitRange rest = get_clock_units(min_clock_);
       uncommitted_units_.overlaps(rest) && blocking_units.size() < max_count;) {
    const UnitIndex index = uncommitted_units_.find_next(rest.begin)->units.intersect(rest).begin;
    pb::BlockingUnit& blocking_unit = blocking_units.emplace_back();
    blocking_unit.set_partition(numbering_.get_unit(index).partition);
    blocking_unit.set_clock(min_clock_);
    if (const auto* run = runs_.find(index)) {
      const protocol::AttemptId attempt_id = run->value.attempt_ids.front();
      const WorkerState& worker = workers_.at(leases_.at(attempt_id).worker_id);
      const auto attempt = std::ranges::find(worker.attempts, attempt_id, &AttemptState::id);
      blocking_unit.set_worker_name(worker.name);
      blocking_unit.set_leased_seconds(base::to_seconds(now_ - attempt->granted_at));
      rest.begin = run->units.end;
    } else {
      const auto& [units, assignee] = *open_units_.get_assignees().find(index);
      if (assignee != kNoWorker) blocking_unit.set_worker_name(workers_.at(assignee).name);
      rest.begin = units.end;
    }
  }
  return blocking_units;
}

void Scheduler::add_open_clocks(pb::JobStatus& status) const {
  const protocol::Clock end_clock =
      std::min(clock_count_,
               min_clock_ + std::min(protocol::Clock{staleness_bound_} + 1, kMaxOpenClockCount));
  for (protocol::Clock clock = min_clock_; clock < end_clock; ++clock) {
    const uint32_t committed_count = count_committed_units(clock);
    const uint32_t leased_count = count_units(runs_.list_overlaps(get_clock_units(clock)));
    if (clock > min_clock_ && committed_count + leased_count == 0) continue;
    pb::ClockStatus& clock_status = *status.add_open_clocks();
    clock_status.set_clock(clock);
    clock_status.set_committed_unit_count(committed_count);
    clock_status.set_leased_unit_count(leased_count);
  }
}

}  // namespace spotps::coordinator
