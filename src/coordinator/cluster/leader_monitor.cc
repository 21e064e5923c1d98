#include "coordinator/cluster/leader_monitor.h"

#include "coordinator/cluster/standby_sessions.h"
#include "protocol/messaging.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxRedirectCount = 65536;

}  // namespace

LeaderMonitor::LeaderMonitor(CoordinatorContext& context, const LogCache& cache)
    : context_(context),
      cache_(cache),
      detector_(rpc::kHeartbeatInterval, context.get_running_time()) {}

std::string LeaderMonitor::check_leader(base::TimePoint read_time) {
  const pb::TermStarted& term = cache_.get_state().get_term();
  if (term.term() != term_.term()) watch_term(term);
  // What has kept this coordinator from the store may have kept the leader from it too.
  if (last_read_time_ && read_time - *last_read_time_ >= rpc::kReplyTimeout) {
    detector_ = {rpc::kHeartbeatInterval, context_.get_running_time()};
  }
  const uint64_t write_count = cache_.get_tail().write_count();
  const bool has_written = std::exchange(write_count_, write_count) != write_count;
  if (has_written || !has_recent_read()) write_time_ = context_.get_running_time();
  // The write may be as old as the previous read, with an election of etcd in between.
  const base::TimePoint previous_read_time =
      std::exchange(last_read_time_, read_time).value_or(read_time);
  if (has_written && detector_.get_silence_duration(previous_read_time) > base::Duration::zero()) {
    detector_.record_heartbeat(previous_read_time);
  }
  const std::string& leader = term_.coordinator_address();
  if (term_.term() == 0) return "the log is empty";
  if (leader == context_.options.address) {
    // This coordinator may be in a crash loop, so the others go first.
    const bool is_alone =
        context_.options.coordinator_addresses.size() == 1 || detector_.has_failed(read_time);
    return is_alone ? "the last term was this coordinator's" : "";
  }
  if (has_resigned_) {
    if (context_.get_running_time() < earliest_succession_time_) return {};
    return fmt::format("{} is no longer active", leader);
  }
  // Only a leader that has answered in this term is deposed without a silence in the store.
  // Otherwise two coordinators that cannot reach each other would depose each other in turn.
  const bool has_just_refused =
      refusal_time_ && context_.get_time_since(*refusal_time_) < rpc::kLateHeartbeatDelay;
  if (has_just_refused && has_leader_replied_ && !has_written)
    return fmt::format("{} has gone", leader);
  // If the store is slow for everyone, the leader's pending write precedes the takeover, which
  // fails.
  if (read_time - write_time_ >= rpc::kReplyTimeout) {
    return fmt::format("{} has not written to etcd for {:.1f} s", leader,
                       base::to_seconds(read_time - write_time_));
  }
  if (read_time - write_time_ < rpc::kLateHeartbeatDelay) return {};
  const bool is_doubted = has_just_refused || late_duration_ >= rpc::kNodeTimeout;
  if (is_doubted ? !detector_.is_suspected(read_time) : !detector_.has_failed(read_time)) return {};
  return fmt::format("{} has been silent for {:.1f} s", leader,
                     base::to_seconds(detector_.get_silence_duration(read_time)));
}

pb::NotLeader LeaderMonitor::make_redirect() const {
  pb::NotLeader redirect;
  if (term_.coordinator_address() != context_.options.address && !has_resigned_ && !refusal_time_) {
    redirect.set_leader_address(term_.coordinator_address());
  }
  return redirect;
}

void LeaderMonitor::record_redirect(const pb::Message& hello) {
  if (redirects_by_nonce_.size() >= kMaxRedirectCount) return;
  const bool is_server = hello.has_server_hello();
  const uint64_t nonce =
      is_server ? hello.server_hello().process_nonce() : hello.worker_hello().process_nonce();
  const base::TimePoint now = context_.get_running_time();
  Redirect& redirect =
      redirects_by_nonce_.try_emplace(nonce, Redirect{is_server, now}).first->second;
  redirect.last_time = now;
  redirect.worker_term = hello.worker_hello().term();
}

void LeaderMonitor::record_submitter_redirect() {
  const base::TimePoint now = context_.get_running_time();
  if (now - std::exchange(last_submitter_time_, now) > rpc::kReplyTimeout) {
    first_submitter_time_ = now;
  }
}

std::set<uint64_t> LeaderMonitor::list_searching_servers() const {
  std::set<uint64_t> nonces;
  if (!detector_.is_suspected(context_.get_running_time())) return nonces;
  for (const auto& [nonce, redirect] : redirects_by_nonce_) {
    if (redirect.is_server && context_.get_time_since(redirect.last_time) < rpc::kNodeTimeout) {
      nonces.insert(nonce);
    }
  }
  return nonces;
}

void LeaderMonitor::handle_ping_reply(net::ConnectionId connection,
                                      const pb::CoordinatorPing& reply) {
  if (connection != connection_) return comparison_.handle_reply();
  has_connection_replied_ = true;
  refusal_time_.reset();
  if (reply.is_active()) {
    has_leader_replied_ = true;
    if (reply.is_busy()) late_duration_ = {};
    // On overloaded machines any leader waits longer for a CPU than an idle standby does.
    if (reply.is_busy() || reply.late_ms() > 0) comparison_.forget_leader_delays();
    last_reply_time_ = context_.get_running_time();
    detector_.record_heartbeat(last_reply_time_);
    const bool is_other_standby_better = count_redirected_peers(reply) > redirected_peer_counts_;
    earliest_succession_time_ =
        last_reply_time_ + (is_other_standby_better ? rpc::kNodeTimeout : base::Duration::zero());
  } else if (reply.term() == term_.term()) {
    // A lower term would mean that the leader has not yet learned that its first batch is durable.
    has_resigned_ = true;
  }
}

void LeaderMonitor::handle_close(net::ConnectionId connection) {
  if (connection != connection_) return comparison_.handle_close();
  connection_ = 0;
  if (has_connection_replied_) {
    connect();
  } else {
    refusal_time_ = connect_time_;
  }
}

void LeaderMonitor::tick() {
  const base::Duration interval = context_.get_time_since(ping_time_);
  if (term_.term() == 0 || term_.coordinator_address() == context_.options.address ||
      interval < rpc::kHeartbeatInterval) {
    return;
  }
  if (connection_ == 0 ||
      context_.get_time_since(std::max(connect_time_, last_reply_time_)) >= net::kConnectTimeout) {
    connect();
  }
  const bool is_late = has_leader_replied_ && last_reply_time_ < ping_time_;
  late_duration_ = std::clamp<base::Duration>(late_duration_ + (is_late ? interval : -interval / 4),
                                              {}, 2 * rpc::kNodeTimeout);
  if (!has_recent_read()) late_duration_ = {};  // This coordinator may be the one that is cut off.
  comparison_.send_ping(term_.coordinator_address(), is_late);
  ping_time_ = context_.get_running_time();
  pb::Message message;
  auto& ping = *message.mutable_coordinator_ping();
  ping.set_term(term_.term());
  ping.set_address(context_.options.address);
  ping.set_disk_error(context_.options.get_disk_error());
  ping.set_lacks_voter(!context_.options.is_member_voting());
  const base::Duration min_late_duration =
      comparison_.is_leader_worse() ? rpc::kNodeTimeout : base::Duration::zero();
  ping.set_late_ms(std::max(late_duration_, min_late_duration) / std::chrono::milliseconds(1));
  count_redirects(ping);
  redirected_peer_counts_ = count_redirected_peers(ping);
  protocol::send_message(context_.transport, connection_, message);
}

void LeaderMonitor::watch_term(const pb::TermStarted& term) {
  disconnect();
  term_ = term;
  has_leader_replied_ = has_resigned_ = false;
  refusal_time_.reset();
  late_duration_ = {};
  detector_ = {rpc::kHeartbeatInterval, context_.get_running_time()};
  ping_time_ = context_.get_running_time() - rpc::kHeartbeatInterval;
  redirects_by_nonce_.clear();
  first_submitter_time_ = context_.get_running_time();
}

bool LeaderMonitor::has_recent_read() const {
  return last_read_time_ && context_.get_time_since(*last_read_time_) < rpc::kNodeTimeout;
}

void LeaderMonitor::connect() {
  if (connection_ != 0) context_.transport.close(connection_);
  connection_ =
      context_.transport.connect(term_.coordinator_address(), net::PeerRole::kCoordinator);
  connect_time_ = context_.get_running_time();
  has_connection_replied_ = false;
}

void LeaderMonitor::disconnect() {
  if (connection_ != 0) context_.transport.close(std::exchange(connection_, 0));
  comparison_.reset();
}

// A peer that reaches the leader comes here once; one that cannot keeps returning.
void LeaderMonitor::count_redirects(pb::CoordinatorPing& ping) {
  ping.set_has_redirected_submitter(
      last_submitter_time_ - first_submitter_time_ >= rpc::kReassignmentDeadline &&
      context_.get_time_since(last_submitter_time_) < rpc::kReplyTimeout);
  std::erase_if(redirects_by_nonce_, [&](const auto& entry) {
    return context_.get_time_since(entry.second.last_time) > rpc::kReassignmentDeadline;
  });
  for (const auto& [nonce, redirect] : redirects_by_nonce_) {
    if (redirect.worker_term == term_.term()) {
      ping.set_departed_worker_count(ping.departed_worker_count() + 1);
    }
    if (redirect.last_time - redirect.first_time < rpc::kNodeTimeout) continue;
    if (redirect.is_server) {
      ping.set_redirected_server_count(ping.redirected_server_count() + 1);
      ping.add_redirected_server_nonces(nonce);
    } else {
      ping.set_redirected_worker_count(ping.redirected_worker_count() + 1);
    }
  }
}

}  // namespace spotps::coordinator
