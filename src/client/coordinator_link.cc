#include "client/coordinator_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/messaging.h"

namespace spotps::client {

CoordinatorLink::CoordinatorLink(const WorkerSessionOptions& options, base::Executor& executor,
                                 net::Transport& transport, Listener& listener)
    : options_(options), executor_(executor), transport_(transport), listener_(listener) {}

void CoordinatorLink::start() {
  process_nonce_ = executor_.generate_random();
  next_address_index_ = executor_.generate_random() % options_.coordinators.size();
  last_contact_time_ = executor_.now();
  send_candidate_hello();
}

void CoordinatorLink::stop() {
  is_stopped_ = true;
  is_welcomed_ = false;
  if (session_.connection != 0) transport_.close(std::exchange(session_.connection, 0));
  for (const Peer& candidate : std::exchange(candidates_, {}))
    transport_.close(candidate.connection);
}

void CoordinatorLink::send(pb::Message message) {
  if (session_.connection == 0) return;
  message.set_job_id(job_id_);
  protocol::send_message(transport_, session_.connection, message);
}

void CoordinatorLink::send_hello() { send(make_hello()); }

bool CoordinatorLink::owns_connection(net::ConnectionId connection) const {
  return connection == session_.connection ||
         std::ranges::count(candidates_, connection, &Peer::connection) != 0;
}

void CoordinatorLink::handle_message(net::ConnectionId connection, const pb::Message& message) {
  denial_count_ = 0;
  if (message.has_not_leader()) return handle_not_leader(connection, message.not_leader());
  if (message.has_refusal()) {
    return listener_.handle_link_failure(protocol::convert_refusal(message.refusal()));
  }
  if (job_id_ != 0 && message.job_id() != 0 && message.job_id() != job_id_) {
    return listener_.handle_link_failure(make_error(
        ErrorCode::kFailedPrecondition, "the coordinator runs job {:#x}; expected job {:#x}",
        message.job_id(), job_id_));
  }
  if (message.has_worker_welcome() && message.worker_welcome().term() < term_) {
    transport_.close(connection);
    return drop_connection(connection, "its term has ended");
  }
  if (connection != session_.connection) accept_candidate(connection);
  last_contact_time_ = executor_.now();
  if (message.has_worker_welcome()) {
    is_welcomed_ = true;
    term_ = message.worker_welcome().term();
    term_nonce_ = message.worker_welcome().term_nonce();
    job_id_ = message.worker_welcome().spec().job_id();
  }
  if (job_id_ != 0) {
    log_index_ = std::max(
        {log_index_, message.worker_update().log_index(), message.commit_reply().log_index()});
  }
  listener_.handle_coordinator_message(message);
}

void CoordinatorLink::handle_close(net::ConnectionId connection, const Status& reason) {
  const bool is_denial =
      reason.code() == ErrorCode::kPermissionDenied || reason.code() == ErrorCode::kInvalidArgument;
  if (is_denial && ++denial_count_ >= options_.coordinators.size()) {
    return listener_.handle_link_failure(reason);
  }
  if (const Peer& peer = get_peer(connection); &peer == &session_ || peer.hello_time) {
    last_failed_address_ = peer.address;
  }
  drop_connection(connection, reason.message());
}

void CoordinatorLink::check_timeouts() {
  if (get_silence_duration() >= options_.coordinator_timeout) {
    return listener_.handle_link_failure(make_error(
        ErrorCode::kUnavailable, "no active coordinator at {} for {:.1f} s; last error: {}",
        fmt::join(options_.coordinators, ","), base::to_seconds(get_silence_duration()),
        last_failure_reason_));
  }
  expire_hellos();
  connect_to_standbys();
  schedule_hello();
}

void CoordinatorLink::skip_pause(base::Duration pause_duration) {
  last_contact_time_ = std::min(executor_.now(), last_contact_time_ + pause_duration);
  for (Peer& candidate : candidates_) {
    if (candidate.hello_time) candidate.hello_time = executor_.now();
  }
}

void CoordinatorLink::accept_candidate(net::ConnectionId connection) {
  const Peer previous_session = std::exchange(session_, take_peer(connection));
  // Another unanswered hello could start a second session.
  std::erase_if(candidates_, [this](const Peer& candidate) {
    if (candidate.hello_time) transport_.close(candidate.connection);
    return candidate.hello_time.has_value();
  });
  is_welcomed_ = false;
  if (previous_session.connection == 0) return;
  transport_.close(previous_session.connection);
  listener_.handle_session_loss();
}

void CoordinatorLink::expire_hellos() {
  const auto expired = std::ranges::find_if(candidates_, [this](const Peer& candidate) {
    return candidate.hello_time &&
           executor_.now() - *candidate.hello_time >= options_.candidate_timeout;
  });
  if (expired == candidates_.end()) return;
  transport_.close(expired->connection);
  handle_close(expired->connection, {ErrorCode::kDeadlineExceeded, "no answer"});
}

void CoordinatorLink::connect_to_standbys() {
  if (!is_welcomed_) return;
  if (!standby_connect_time_) {
    const base::Duration interval = options_.standby_connect_interval;
    standby_connect_time_ = executor_.now() + interval / 2 +
                            base::Duration(executor_.generate_random() % interval.count());
  }
  if (executor_.now() < standby_connect_time_) return;
  standby_connect_time_.reset();
  // A connection needs a first frame to stay open, and a report without a session has no effect.
  pb::Message message;
  message.mutable_worker_report();
  for (const std::string& address : options_.coordinators) {
    if (address != session_.address &&
        std::ranges::count(candidates_, address, &Peer::address) == 0) {
      protocol::send_message(transport_, connect_candidate(address).connection, message);
    }
  }
}

bool CoordinatorLink::needs_hello() const {
  const bool has_recent_hello = std::ranges::any_of(candidates_, [this](const Peer& candidate) {
    return candidate.hello_time && executor_.now() - *candidate.hello_time < options_.hello_timeout;
  });
  if (is_stopped_ || has_recent_hello) return false;
  return session_.connection == 0 || get_silence_duration() >= options_.failover_timeout;
}

void CoordinatorLink::schedule_hello() {
  if (is_hello_scheduled_ || !needs_hello()) return;
  is_hello_scheduled_ = true;
  const base::Duration outage_duration =
      hinted_address_.empty() ? get_silence_duration() : base::Duration(0);
  executor_.post_after(compute_reconnect_delay(options_, outage_duration, executor_), [this] {
    is_hello_scheduled_ = false;
    if (needs_hello()) send_candidate_hello();
  });
}

void CoordinatorLink::send_candidate_hello() {
  const std::string address = choose_address();
  if (address.empty()) return;
  const auto entry = std::ranges::find(candidates_, address, &Peer::address);
  Peer& candidate = entry == candidates_.end() ? connect_candidate(address) : *entry;
  candidate.hello_time = executor_.now();
  pb::Message hello = make_hello();
  hello.mutable_worker_hello()->set_has_silent_session(address == session_.address);
  protocol::send_message(transport_, candidate.connection, hello);
}

CoordinatorLink::Peer& CoordinatorLink::connect_candidate(const std::string& address) {
  return candidates_.emplace_back(
      Peer{transport_.connect(address, net::PeerRole::kCoordinator), address});
}

bool CoordinatorLink::is_eligible(const std::string& address) const {
  const auto candidate = std::ranges::find(candidates_, address, &Peer::address);
  if (candidate != candidates_.end() && candidate->hello_time) return false;
  return address != session_.address || has_session_timed_out();
}

// Returns an empty address if no coordinator is eligible.
std::string CoordinatorLink::choose_address() {
  if (std::string hint = std::exchange(hinted_address_, {}); !hint.empty() && is_eligible(hint)) {
    return hint;
  }
  for (size_t count = 0; count < options_.coordinators.size(); ++count) {
    const std::string& address =
        options_.coordinators[next_address_index_++ % options_.coordinators.size()];
    if (is_eligible(address)) return address;
  }
  return {};
}

// Requires owns_connection(connection).
CoordinatorLink::Peer& CoordinatorLink::get_peer(net::ConnectionId connection) {
  if (connection == session_.connection) return session_;
  return *std::ranges::find(candidates_, connection, &Peer::connection);
}

CoordinatorLink::Peer CoordinatorLink::take_peer(net::ConnectionId connection) {
  Peer peer = std::exchange(get_peer(connection), {});
  std::erase_if(candidates_, [](const Peer& candidate) { return candidate.connection == 0; });
  return peer;
}

void CoordinatorLink::drop_connection(net::ConnectionId connection, const std::string& reason) {
  const bool is_session = connection == session_.connection;
  last_failure_reason_ = take_peer(connection).address + ": " + reason;
  spdlog::debug("{} left coordinator {}", options_.name, last_failure_reason_);
  if (is_session) {
    is_welcomed_ = false;
    listener_.handle_session_loss();
  }
  schedule_hello();
}

void CoordinatorLink::handle_not_leader(net::ConnectionId connection,
                                        const pb::NotLeader& not_leader) {
  constexpr const char* kReason = "not the active coordinator";
  // A standby's hint names the old coordinator until the takeover, and following it would waste a
  // hello_timeout. The rotation still reaches every configured address.
  const std::string& hint = not_leader.leader_address();
  const bool is_configured = std::ranges::count(options_.coordinators, hint) != 0;
  const bool has_failed = hint == last_failed_address_ || hint == session_.address;
  if (is_eligible(hint) && (!has_failed || !is_configured)) hinted_address_ = hint;
  if (connection == session_.connection) {
    transport_.close(connection);
    return drop_connection(connection, kReason);
  }
  Peer& candidate = get_peer(connection);
  candidate.hello_time.reset();
  last_failure_reason_ = candidate.address + ": " + kReason;
  schedule_hello();
}

pb::Message CoordinatorLink::make_hello() const {
  pb::Message message;
  message.set_job_id(job_id_);
  pb::WorkerHello& hello = *message.mutable_worker_hello();
  hello.set_name(options_.name);
  hello.set_process_nonce(process_nonce_);
  hello.set_is_loader(options_.is_loader);
  hello.set_pipeline_depth(options_.pipeline_depth);
  hello.set_term(term_);
  hello.set_term_nonce(term_nonce_);
  hello.set_log_index(log_index_);
  return message;
}

}  // namespace spotps::client
