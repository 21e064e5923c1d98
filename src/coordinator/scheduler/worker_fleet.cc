#include "coordinator/scheduler/worker_fleet.h"

#include <utility>

namespace spotps::coordinator {
namespace {

constexpr uint32_t kMaxPipelineDepth = 1024;

}  // namespace

WorkerState* WorkerFleet::insert_worker(WorkerId worker_id, const pb::WorkerHello& hello) {
  const auto [entry, is_new] =
      workers_.try_emplace(worker_id, WorkerState{.reported_at = context_.now});
  if (!is_new) return nullptr;
  WorkerState& worker = entry->second;
  worker.id = worker_id;
  worker.check_index = worker_checks_.size();
  worker_checks_.push_back({context_.now, &worker});
  worker.name = hello.name();
  worker.process_nonce = hello.process_nonce();
  worker.is_loader = worker.can_load = hello.is_loader();
  worker.core_count = std::max(hello.core_count(), 1U);
  worker.pipeline_depth = std::clamp(hello.pipeline_depth(), 1U, kMaxPipelineDepth);
  worker.clock = progress_.get_min_clock();
  worker.progressed_at = worker.suspended_until = context_.now;
  if (!worker.is_loader) {
    // Emulated compute takes one run at a time, whatever a worker says before it knows the job.
    if (progress_.get_emulated_time() > base::Duration{0}) worker.pipeline_depth = 1;
    if (progress_.get_spec().max_pipeline_depth() > 0) {
      worker.pipeline_depth =
          std::min(worker.pipeline_depth, progress_.get_spec().max_pipeline_depth());
    }
    ++trainer_count_;
    slot_count_ += worker.pipeline_depth;
    if (context_.fixed_assignment) {
      context_.fixed_assignment->add_worker(worker.id, context_.now);
    } else {
      worker.max_run_length =
          std::max(std::min(hello.max_run_length(), progress_.get_spec().max_run_length()), 1U);
    }
  }
  context_.timing.set_worker_count(workers_.size());
  context_.failure_policy.add_worker(worker, context_.now);
  return &worker;
}

void WorkerFleet::erase_worker(WorkerState& worker) {
  if (context_.fixed_assignment) context_.fixed_assignment->remove_worker(worker);
  if (!worker.is_loader) {
    --trainer_count_;
    slot_count_ -= worker.pipeline_depth;
  }
  worker_checks_.back().worker->check_index = worker.check_index;
  worker_checks_[worker.check_index] = worker_checks_.back();
  worker_checks_.pop_back();
  const WorkerId worker_id = worker.id;
  context_.effects.updates.erase(worker_id);
  workers_.erase(worker_id);
  context_.timing.set_worker_count(workers_.size());
}

WorkerState* WorkerFleet::find_worker(WorkerId worker_id) {
  const auto entry = workers_.find(worker_id);
  return entry == workers_.end() ? nullptr : &entry->second;
}

void WorkerFleet::schedule_check(const WorkerState& worker, base::TimePoint due_at) {
  worker_checks_[worker.check_index].due_at = due_at;
}

void WorkerFleet::visit_due_workers(absl::FunctionRef<void(WorkerState&)> visit) {
  // Backwards, because erase_worker moves the last entry.
  for (size_t index = worker_checks_.size(); index-- > 0;) {
    if (context_.now >= worker_checks_[index].due_at) visit(*worker_checks_[index].worker);
  }
}

bool WorkerFleet::is_eligible(const WorkerState& worker) const {
  return progress_.is_loading() ? worker.can_load : !worker.is_loader;
}

bool WorkerFleet::is_available(const WorkerState& worker) const {
  return !worker.is_draining && !worker.is_silent && !worker.is_stalled &&
         !worker.has_aborted_attempt && context_.now >= worker.suspended_until;
}

bool WorkerFleet::can_read(const WorkerState& worker) const {
  return worker.read_depth > 0 && is_available(worker) && !worker.has_hung_reader();
}

bool WorkerFleet::has_late_read(const WorkerState& worker) const {
  return std::ranges::any_of(worker.reads, [&](const ReadState& read) {
    return context_.timing.predict_finish(worker, read, /*move_count=*/0, context_.now)
        .misses_deadline;
  });
}

bool WorkerFleet::is_preferred(const WorkerState& worker) const {
  return worker.fault_count == 0 && !worker.failures && !worker.has_lost_units &&
         !worker.has_lost_pull && !worker.has_unresponsive_server &&
         !context_.timing.is_slow(worker) && !worker.has_late_attempt() && !has_late_read(worker);
}

bool WorkerFleet::has_healthier_worker(const WorkerState& worker,
                                       std::span<const UnitTask> lost_tasks) const {
  if (lost_tasks.empty() || context_.fixed_assignment) return false;
  const base::TimePoint started_at =
      std::ranges::min(lost_tasks, {}, &UnitTask::started_at).started_at;
  return std::ranges::any_of(workers_, [&](const auto& entry) {
    const WorkerState& other = entry.second;
    if (other.id == worker.id || other.failures || !is_available(other)) return false;
    return (!other.attempts.empty() && other.attempts.front().granted_at < started_at) ||
           (other.committed_unit_count > 0 &&
            std::ranges::binary_search(preferred_worker_ids_, other.id));
  });
}

bool WorkerFleet::has_cut_off_attempt() const {
  return std::ranges::any_of(workers_, [](const auto& entry) {
    return entry.second.has_unresponsive_server && !entry.second.attempts.empty();
  });
}

void WorkerFleet::update_preferred_workers() {
  preferred_worker_ids_.clear();
  for (const auto& [worker_id, worker] : workers_) {
    if (is_eligible(worker) && is_available(worker) && is_preferred(worker) &&
        (can_read(worker) || !progress_.requires_preparation())) {
      preferred_worker_ids_.push_back(worker_id);
      if (preferred_worker_ids_.size() == kMaxCandidateCount) break;
    }
  }
}

void WorkerFleet::record_commit(const WorkerState& worker) {
  recent_committer_ids_.push_front(worker.id);
  if (recent_committer_ids_.size() > kMaxCandidateCount) recent_committer_ids_.pop_back();
}

void WorkerFleet::record_silence(WorkerState& worker) {
  const bool is_recent =
      context_.now - std::exchange(silence_seen_at_, context_.now) < rpc::kWorkerHeartbeatInterval;
  if (std::exchange(last_silent_worker_id_, worker.id) != worker.id && is_recent) {
    worker.failure_detector.record_shared_silence(context_.now);
  }
}

void WorkerFleet::update_stall(WorkerState& worker, bool has_missed_deadline) {
  if (has_missed_deadline && !worker.is_stalled) suspend_worker(worker);
  const bool is_hung = worker.has_aborted_attempt && context_.now - worker.progressed_at >
                                                         context_.timing.get_expected_time(worker) +
                                                             rpc::kReassignmentDeadline / 2;
  const bool is_disconnected = worker.fault_count > 0 && worker.has_unresponsive_server;
  const bool ignores_grants = worker.fault_count > 0 && worker.has_missed_grant &&
                              worker.attempts.empty() && !progress_.is_loading();
  worker.is_stalled = has_missed_deadline || is_hung || is_disconnected || ignores_grants;
}

void WorkerFleet::suspend_worker(WorkerState& worker) {
  worker.suspended_until = context_.now + compute_backoff(++worker.fault_count);
}

}  // namespace spotps::coordinator
