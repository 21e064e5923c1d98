#include "coordinator/cluster/leader_monitor.h"

#include "protocol/messaging.h"

namespace spotps::coordinator {
namespace {

constexpr size_t kMaxRedirectCount = 65536;

}  // namespace

LeaderMonitor::LeaderMonitor(CoordinatorContext& context, const LogCache& cache)
    : context_(context), cache_(cache) {}

std::string LeaderMonitor::check_leader(base::TimePoint read_time) {
  const pb::TermStarted& term = cache_.get_state().get_term();
  if (term.term() != term_.term()) watch_term(term);
  if (!has_recent_read()) first_read_time_ = read_time;
  last_read_time_ = read_time;
  if (cache_.get_tail().write_count() != write_count_) {
    write_count_ = cache_.get_tail().write_count();
    last_write_time_ = context_.get_running_time();
  }
  const std::string& leader = term_.coordinator_address();
  if (term_.term() == 0) return "the log is empty";
  if (leader == context_.options.address) return "the last term was this coordinator's";
  if (has_resigned_) return fmt::format("{} is no longer active", leader);
  // Only a leader that has answered in this term is deposed without a silence in the store.
  // Otherwise two coordinators that cannot reach each other would depose each other in turn.
  if (is_unreachable_ && has_leader_replied_) return fmt::format("{} has gone", leader);
  const ElectionOptions& options = context_.options.election;
  const base::Duration silence = read_time - std::max(last_write_time_, last_reply_time_);
  if (silence <
      (is_unreachable_ ? options.unreachable_takeover_timeout : options.takeover_timeout)) {
    return {};
  }
  return fmt::format("{} has been silent for {:.1f} s", leader, base::to_seconds(silence));
}

pb::NotLeader LeaderMonitor::make_redirect() const {
  pb::NotLeader redirect;
  if (term_.coordinator_address() == context_.options.address || has_resigned_ || is_unreachable_) {
    return redirect;
  }
  redirect.set_leader_address(term_.coordinator_address());
  redirect.set_is_leader_responsive(has_leader_replied_ &&
                                    context_.get_time_since(last_reply_time_) <
                                        3 * context_.options.election.ping_interval);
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

void LeaderMonitor::handle_ping_reply(const pb::CoordinatorPing& reply) {
  has_connection_replied_ = true;
  is_unreachable_ = false;
  if (reply.is_active()) {
    has_leader_replied_ = true;
    last_reply_time_ = context_.get_running_time();
  } else if (reply.term() == term_.term()) {
    // A lower term would mean that the leader has not yet learned that its first batch is durable.
    has_resigned_ = true;
  }
}

void LeaderMonitor::handle_close() {
  connection_ = 0;
  if (has_connection_replied_) {
    connect();
  } else {
    is_unreachable_ = true;
  }
}

void LeaderMonitor::tick() {
  const ElectionOptions& options = context_.options.election;
  if (term_.term() == 0 || term_.coordinator_address() == context_.options.address ||
      context_.get_time_since(ping_time_) < options.ping_interval) {
    return;
  }
  if (connection_ == 0 || context_.get_time_since(std::max(connect_time_, last_reply_time_)) >=
                              options.takeover_timeout) {
    connect();
  }
  ping_time_ = context_.get_running_time();
  pb::Message message;
  auto& ping = *message.mutable_coordinator_ping();
  ping.set_term(term_.term());
  ping.set_can_read_store(has_recent_read() &&
                          last_read_time_ - first_read_time_ >= options.takeover_timeout);
  count_redirects(ping);
  protocol::send_message(context_.transport, connection_, message);
}

void LeaderMonitor::watch_term(const pb::TermStarted& term) {
  disconnect();
  term_ = term;
  has_leader_replied_ = is_unreachable_ = has_resigned_ = false;
  ping_time_ = context_.get_running_time() - context_.options.election.ping_interval;
  redirects_by_nonce_.clear();
}

bool LeaderMonitor::has_recent_read() const {
  return context_.get_time_since(last_read_time_) < context_.options.election.takeover_timeout;
}

void LeaderMonitor::connect() {
  disconnect();
  connection_ =
      context_.transport.connect(term_.coordinator_address(), net::PeerRole::kCoordinator);
  connect_time_ = context_.get_running_time();
  has_connection_replied_ = false;
}

void LeaderMonitor::disconnect() {
  if (connection_ != 0) context_.transport.close(std::exchange(connection_, 0));
}

// A peer that reaches the leader comes here once; one that cannot keeps returning.
void LeaderMonitor::count_redirects(pb::CoordinatorPing& ping) {
  const ElectionOptions& options = context_.options.election;
  std::erase_if(redirects_by_nonce_, [&](const auto& entry) {
    return context_.get_time_since(entry.second.last_time) > 3 * options.isolation_timeout;
  });
  for (const auto& [nonce, redirect] : redirects_by_nonce_) {
    if (redirect.worker_term == term_.term()) {
      ping.set_departed_worker_count(ping.departed_worker_count() + 1);
    }
    if (redirect.last_time - redirect.first_time < options.takeover_timeout) continue;
    if (redirect.is_server) {
      ping.set_redirected_server_count(ping.redirected_server_count() + 1);
    } else {
      ping.set_redirected_worker_count(ping.redirected_worker_count() + 1);
    }
  }
}

}  // namespace spotps::coordinator
