#include "coordinator/job/event_log.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "rpc/timing.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxEventCount = 32;
constexpr size_t kMaxNamedWorkerCount = 3;

std::string describe_departures(const std::set<std::string>& previous_names,
                                const std::set<std::string>& names) {
  std::vector<std::string> departed_names;
  std::ranges::set_difference(previous_names, names, std::back_inserter(departed_names));
  if (departed_names.empty()) return "";
  std::string remainder;
  if (departed_names.size() > kMaxNamedWorkerCount) {
    remainder = fmt::format(" and {} more", departed_names.size() - kMaxNamedWorkerCount);
    departed_names.resize(kMaxNamedWorkerCount);
  }
  return fmt::format("; {}{} left", fmt::join(departed_names, ", "), remainder);
}

}  // namespace

bool EventLog::needs_update(pb::JobPhase phase, base::TimePoint now) const {
  return !previous_status_ || previous_status_->phase() != phase ||
         now - update_time_ >= rpc::kPollInterval;
}

void EventLog::update(pb::JobStatus status, const pb::ShardMap& map, base::TimePoint now) {
  update_time_ = now;
  if (previous_status_) {
    const pb::JobStatus& previous = *previous_status_;
    if (status.phase() != previous.phase()) {
      if (status.phase() == pb::PHASE_PAUSED) add_event("the job was paused");
      if (status.phase() == pb::PHASE_RUNNING) add_event("the job was resumed");
      if (status.phase() == pb::PHASE_SEALED) add_event("training ended");
    }
    if (status.live_coordinator_count() != previous.live_coordinator_count()) {
      add_event(fmt::format("{} of {} coordinators are live", status.live_coordinator_count(),
                            status.coordinator_count()));
    }
    compare_servers(previous, status, map);
    if (is_worker_event_due(status, now)) compare_workers(status);
  } else {
    add_event(fmt::format("coordinator {} is active in term {}", status.active_coordinator(),
                          status.term()));
    revocation_count_ = status.counters().revocation_count();
  }
  incarnations_.clear();
  for (const auto& server : map.servers()) incarnations_.push_back(server.incarnation());
  previous_status_ = std::move(status);
}

void EventLog::fill_status(base::TimePoint now, pb::JobStatus& status) const {
  uint64_t sequence = dropped_event_count_;
  for (const Event& event : events_) {
    pb::JobEvent& entry = *status.add_events();
    entry.set_sequence(++sequence);
    entry.set_age_seconds(base::to_seconds(now - event.time));
    entry.set_description(event.description);
  }
}

void EventLog::add_event(std::string description) {
  events_.push_back({update_time_, std::move(description)});
  if (events_.size() <= kMaxEventCount) return;
  events_.pop_front();
  ++dropped_event_count_;
}

void EventLog::compare_servers(const pb::JobStatus& previous, const pb::JobStatus& status,
                               const pb::ShardMap& map) {
  for (int server_id = 0; server_id < map.servers_size(); ++server_id) {
    const pb::ServerStatus& server = status.servers(server_id);
    if (server_id >= std::ssize(incarnations_)) {
      add_event(fmt::format("server {} joined", server.name()));
    } else if (map.servers(server_id).incarnation() != incarnations_[server_id]) {
      add_event(fmt::format("server {} restarted", server.name()));
    } else if (server.state() != previous.servers(server_id).state()) {
      add_event(fmt::format("server {} is {}", server.name(), server.state()));
    }
  }
  const uint32_t shard_count = status.under_replicated_shard_count();
  if (status.phase() == pb::PHASE_RUNNING &&
      (shard_count == 0) != (previous.under_replicated_shard_count() == 0)) {
    add_event(shard_count == 0 ? "no shard is under-replicated"
                               : fmt::format("{} shards are under-replicated", shard_count));
  }
}

bool EventLog::is_worker_event_due(const pb::JobStatus& status, base::TimePoint now) const {
  // Changes of the fleet are combined, so that they do not displace the other events.
  return status.phase() == pb::PHASE_RUNNING && now - worker_event_time_ >= rpc::kWarningInterval &&
         (status.worker_count() != worker_count_ ||
          status.counters().revocation_count() != revocation_count_);
}

void EventLog::compare_workers(const pb::JobStatus& status) {
  const uint64_t revocation_count = status.counters().revocation_count();
  std::set<std::string> names;
  for (const pb::WorkerStatus& worker : status.workers()) names.insert(worker.name());
  add_event(fmt::format("workers: {} (was {}), {} revoked{}", status.worker_count(), worker_count_,
                        revocation_count - revocation_count_,
                        describe_departures(worker_names_, names)));
  worker_names_ = std::move(names);
  worker_event_time_ = update_time_;
  worker_count_ = status.worker_count();
  revocation_count_ = revocation_count;
}

}  // namespace spotps::coordinator
