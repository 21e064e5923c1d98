#include "coordinator/scheduler/hang_detector.h"

namespace spotps::coordinator {
namespace {

std::optional<base::Duration> get_logged_unit_time(const protocol::JobState& state) {
  if (state.get_committed_unit_count() == 0) return std::nullopt;
  return base::scale_duration(std::chrono::seconds(1),
                              state.get_counters().worker_seconds() /
                                  static_cast<double>(state.get_committed_unit_count()));
}

}  // namespace

HangDetector::HangDetector(SchedulerContext& context, const JobProgress& progress,
                           WorkerFleet& fleet, LeaseTable& leases, Failover& failover,
                           const protocol::JobState& state)
    : context_(context),
      progress_(progress),
      fleet_(fleet),
      leases_(leases),
      failover_(failover),
      logged_unit_time_(get_logged_unit_time(state)) {}

void HangDetector::check_for_hangs() {
  if (std::ranges::any_of(fleet_.get_workers(), [this](const auto& entry) {
        return is_waiting_for_outage(entry.second);
      }))
    context_.outage_seen_at = context_.now;
  if (!is_outage_partial()) partial_outage_since_ = context_.now;
  check_for_hung_attempts();
  check_for_hung_reads();
  request_server_probes();
}

// An idle or hung worker contacts no server, and so seems to reach them. When an attempt cannot,
// probes show which workers could take it, and whether the servers are the cause.
void HangDetector::request_server_probes() {
  if (context_.now < next_server_probe_at_ || !context_.pause_reason.empty() ||
      !fleet_.has_cut_off_attempt())
    return;
  next_server_probe_at_ = context_.now + rpc::kReassignmentDeadline / 2;
  for (const auto& [worker_id, worker] : fleet_.get_workers()) {
    if ((worker.attempts.empty() ||
         context_.now - worker.progressed_at > rpc::kReassignmentDeadline) &&
        !worker.has_unresponsive_server)
      context_.effects.updates[worker_id].set_probes_servers(true);
  }
}

// Returns whether the worker might take a hung unit if the servers and the network were available.
bool HangDetector::is_waiting_for_outage(const WorkerState& worker) const {
  const bool may_be_hung =
      worker.has_aborted_attempt ? !worker.aborted_computations.empty() : worker.is_computing();
  if (may_be_hung || worker.has_hung_reader() || !fleet_.is_eligible(worker)) return false;
  if (!context_.pause_reason.empty()) return true;
  // Without a commit, it may never have reached the servers. But a failover resets every worker's
  // count, which then shows nothing until some worker has committed again.
  const bool is_count_unknown =
      failover_.get_rejoin_deadline() && context_.servers_verified_at == context_.started_at;
  if (worker.committed_unit_count == 0 && !is_count_unknown) return false;
  return worker.is_silent || worker.has_unresponsive_server ||
         std::ranges::any_of(worker.attempts, [this](const AttemptState& attempt) {
           return attempt.is_blocked() && context_.now - attempt.blocked_since > kSuspicionTimeout;
         });
}

// Returns whether the servers run, and only some of the workers cannot reach them.
bool HangDetector::is_outage_partial() const {
  const auto reaches_servers = [](const auto& entry) {
    return !entry.second.is_silent && !entry.second.has_unresponsive_server;
  };
  return context_.pause_reason.empty() && fleet_.has_cut_off_attempt() &&
         std::ranges::any_of(fleet_.get_workers(), reaches_servers);
}

// Examines the run with the most attempts. Others may only be queued behind it in a pipeline. An
// attempt that a failover has aborted counts for as long as its worker computes it.
void HangDetector::check_for_hung_attempts() {
  std::map<UnitIndex, std::vector<UnitTask>> tasks_by_index;
  const bool has_outage = context_.outage_seen_at &&
                          context_.now - *context_.outage_seen_at < rpc::kReassignmentDeadline;
  for (const auto& [worker_id, worker] : fleet_.get_workers()) {
    const bool is_isolated = worker.has_unresponsive_server &&
                             context_.now - partial_outage_since_ > rpc::kReassignmentDeadline;
    for (const UnitTask& task : worker.aborted_computations) {
      if (progress_.get_uncommitted_units().covers(task.units))
        tasks_by_index[task.units.begin].push_back(task);
    }
    for (const AttemptState& attempt : worker.attempts) {
      const bool is_behind_aborted =
          attempt.phase == pb::ATTEMPT_QUEUED && !worker.aborted_computations.empty();
      // It shows nothing about the unit. is_waiting_for_outage decides whether to wait for it.
      const bool is_partitioned =
          (!has_outage || is_isolated) && attempt.is_blocked() &&
          context_.now - attempt.blocked_since > context_.options.outage_timeout;
      if (attempt.is_start_overdue || is_behind_aborted || is_partitioned) continue;
      const bool is_computing = attempt.phase == pb::ATTEMPT_COMPUTING;
      tasks_by_index[attempt.units.begin].push_back(
          {.units = attempt.units,
           .started_at = attempt.granted_at,
           .compute_time =
               is_computing ? attempt.get_compute_time(context_.now) : base::Duration{0},
           .inactive_time = attempt.inactive_time});
    }
  }
  if (tasks_by_index.empty()) return;
  std::vector<UnitTask>& tasks =
      std::ranges::max_element(tasks_by_index, {}, [](const auto& entry) {
        return entry.second.size();
      })->second;
  std::ranges::sort(tasks, {}, &UnitTask::started_at);
  const base::Duration typical_time = context_.timing.get_typical_compute_time();
  context_.failure_policy.check_for_hang(
      tasks, typical_time > base::Duration{0} ? typical_time : logged_unit_time_,
      context_.outage_seen_at, context_.now);
}

// Examines the oldest unit, which any unit that hangs its readers becomes.
void HangDetector::check_for_hung_reads() {
  const UnitIndex index = progress_.get_oldest_index();
  if (!progress_.requires_preparation() || leases_.get_runs().find(index) != nullptr) return;
  std::vector<UnitTask> tasks;
  for (const auto& [worker_id, worker] : fleet_.get_workers()) {
    if (worker.ready_runs.find(index) != nullptr) return;
    if (const ReadState* read = worker.find_read({index, index + 1})) {
      tasks.push_back({.units = {index, read->units.end},
                       .started_at = read->assigned_at,
                       .inactive_time = worker.reader_inactive_time});
    }
  }
  std::ranges::sort(tasks, {}, &UnitTask::started_at);
  context_.failure_policy.check_for_hang(tasks, base::Duration{0}, context_.outage_seen_at,
                                         context_.now);
}

}  // namespace spotps::coordinator
