#include "coordinator/cluster/standby_sessions.h"

#include "protocol/messaging.h"

namespace spotps::coordinator {

void StandbySessions::handle_ping(net::ConnectionId connection, const pb::CoordinatorPing& ping) {
  // A PingComparison's. Its sender follows another leader, so this one has been deposed.
  if (ping.term() == 0) return;
  standbys_[connection] = {.ping = ping, .ping_time = context_.get_running_time()};
  if (ping.disk_error().empty()) {
    disk_errors_by_address_.erase(ping.address());
  } else {
    disk_errors_by_address_[ping.address()] = ping.disk_error();
  }
  pb::Message reply;
  reply.mutable_coordinator_ping()->set_term(term_);
  reply.mutable_coordinator_ping()->set_is_active(true);
  reply.mutable_coordinator_ping()->set_is_busy(is_busy_);
  reply.mutable_coordinator_ping()->set_late_ms(stall_time_ / std::chrono::milliseconds(1));
  // The reply has the counts of the best other standby, which then succeeds this coordinator.
  std::pair<uint32_t, uint32_t> peer_counts;
  for (const auto& [other_connection, other] : standbys_) {
    if (other.ping.address() != ping.address() && other.ping.term() == term_)
      peer_counts = std::max(peer_counts, count_redirected_peers(other.ping));
  }
  reply.mutable_coordinator_ping()->set_redirected_server_count(peer_counts.first);
  reply.mutable_coordinator_ping()->set_redirected_worker_count(peer_counts.second);
  protocol::send_message(context_.transport, connection, reply);
}

// Another coordinator would have the same work, and a failover adds to it.
void StandbySessions::measure_load() {
  constexpr double kMinBusyCpuFraction = 0.3;
  const base::Duration interval = context_.executor.now() - load_sample_time_;
  if (interval < rpc::kNodeTimeout / 2) return;
  load_sample_time_ += interval;
  const base::Duration running_time = context_.get_time_since(running_sample_time_);
  running_sample_time_ += running_time;
  stall_time_ = std::max(interval - running_time, base::Duration::zero());
  const base::Duration previous_cpu_time =
      std::exchange(cpu_time_, context_.options.get_cpu_time());
  is_busy_ = cpu_time_ - previous_cpu_time >= base::scale_duration(interval, kMinBusyCpuFraction);
}

void StandbySessions::tick() {
  measure_load();
  std::erase_if(standbys_, [&](const auto& entry) {
    return context_.get_time_since(entry.second.ping_time) > 2 * rpc::kNodeTimeout;
  });
}

size_t StandbySessions::count_live_coordinators() const {
  return (context_.options.is_member_voting() ? 1 : 0) +
         std::ranges::count_if(standbys_,
                               [](const auto& entry) { return !entry.second.ping.lacks_voter(); });
}

bool StandbySessions::is_standby_better_connected(size_t server_count, size_t worker_count) const {
  return std::ranges::any_of(standbys_, [&](const auto& entry) {
    const pb::CoordinatorPing& ping = entry.second.ping;
    return ping.term() == term_ && (ping.redirected_server_count() > server_count ||
                                    ping.redirected_worker_count() > worker_count);
  });
}

bool StandbySessions::has_redirected_server(const std::set<uint64_t>& process_nonces) const {
  return std::ranges::any_of(standbys_, [&](const auto& entry) {
    const pb::CoordinatorPing& ping = entry.second.ping;
    return ping.term() == term_ &&
           std::ranges::any_of(ping.redirected_server_nonces(),
                               [&](uint64_t nonce) { return process_nonces.contains(nonce); });
  });
}

// A submitter that only waits for a slow reply repeats its request to this coordinator too.
bool StandbySessions::is_submitter_partitioned() const {
  return context_.get_time_since(submitter_contact_time_) >= rpc::kReassignmentDeadline &&
         std::ranges::any_of(standbys_, [&](const auto& entry) {
           return entry.second.ping.term() == term_ && entry.second.ping.has_redirected_submitter();
         });
}

size_t StandbySessions::get_departed_worker_count() const {
  uint32_t worker_count = 0;
  for (const auto& [connection, standby] : standbys_) {
    if (standby.ping.term() != term_) continue;
    worker_count = std::max(worker_count, standby.ping.departed_worker_count());
  }
  return worker_count;
}

size_t StandbySessions::count_late_reports(base::Duration min_duration) const {
  return std::ranges::count_if(standbys_, [&](const auto& entry) {
    const pb::CoordinatorPing& ping = entry.second.ping;
    return ping.term() == term_ && std::chrono::milliseconds(ping.late_ms()) >= min_duration;
  });
}

void StandbySessions::fill_status(pb::JobStatus& status) const {
  auto& errors = *status.mutable_coordinator_disk_errors();
  errors.insert(disk_errors_by_address_.begin(), disk_errors_by_address_.end());
  if (std::string error = context_.options.get_disk_error(); !error.empty()) {
    errors[context_.options.address] = std::move(error);
  }
}

}  // namespace spotps::coordinator
