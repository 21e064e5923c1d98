#include "rpc/leader_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/messaging.h"

namespace spotps::rpc {

LeaderLink::LeaderLink(std::vector<std::string> addresses, base::Duration heartbeat_interval,
                       base::Executor& executor, const RunningClock& clock,
                       net::Transport& transport, Listener& listener)
    : addresses_(std::move(addresses)),
      heartbeat_interval_(heartbeat_interval),
      executor_(executor),
      clock_(clock),
      transport_(transport),
      listener_(listener),
      detector_(heartbeat_interval, clock.now()) {
  SPOTPS_CHECK(!addresses_.empty());
}

void LeaderLink::start() {
  is_started_ = true;
  denial_count_ = 0;
  detector_ = {heartbeat_interval_, clock_.now()};
  if (session_.connection == 0) return send_candidate_hello();
  send(make_hello(/*has_silent_session=*/false));
}

void LeaderLink::suspend() {
  is_started_ = false;
  cancel_hellos();
}

void LeaderLink::stop() {
  is_started_ = false;
  if (session_.connection != 0) transport_.close(std::exchange(session_, {}).connection);
  for (const Peer& candidate : std::exchange(candidates_, {})) {
    transport_.close(candidate.connection);
  }
}

void LeaderLink::check_timeouts() {
  expire_hellos();
  schedule_hello();
}

void LeaderLink::send(const pb::Message& message) {
  if (session_.connection != 0) protocol::send_message(transport_, session_.connection, message);
}

bool LeaderLink::owns_connection(net::ConnectionId connection) const {
  return connection == session_.connection ||
         std::ranges::count(candidates_, connection, &Peer::connection) != 0;
}

bool LeaderLink::handle_message(net::ConnectionId connection, const pb::Message& message) {
  denial_count_ = 0;
  if (message.has_cluster_id()) {
    get_peer(connection).cluster_id = message.cluster_id();
    get_peer(connection).address_hash = message.expected_cluster().address_hash();
    return false;
  }
  if (message.not_leader().is_other_cluster()) {
    constexpr std::string_view kReason = "belongs to another cluster";
    record_foreign_address(get_peer(connection).address, kReason);
    close_connection(connection, kReason);
    return false;
  }
  if (message.has_not_leader()) {
    foreign_addresses_.erase(get_peer(connection).address);
    member_errors_by_address_[get_peer(connection).address] =
        message.not_leader().member_start_error();
    handle_not_leader(connection, message.not_leader().leader_address());
    return false;
  }
  if (connection != session_.connection) accept_candidate(connection);
  if (session_.cluster_id != 0) {
    cluster_id_ = session_.cluster_id;
    session_address_hash_ = session_.address_hash;
  }
  detector_.record_heartbeat(clock_.now());
  return true;
}

void LeaderLink::handle_close(net::ConnectionId connection, const Status& reason) {
  const Peer& peer = get_peer(connection);
  const bool is_session = &peer == &session_;
  if (!is_session && peer.hello_time && peer.is_reused &&
      reason.code() == ErrorCode::kDeadlineExceeded) {
    // The hello keeps its time, so that it does not delay the one to the next coordinator again.
    const base::TimePoint hello_time = *peer.hello_time;
    return send_hello(take_peer(connection).address, hello_time);
  }
  if (is_session || peer.hello_time) last_failed_address_ = peer.address;
  const bool is_undecodable = reason.code() == ErrorCode::kInvalidArgument;
  // The peer of a session has the same protocol, so its frame was corrupt.
  if (is_session && is_undecodable)
    spdlog::warn("reconnecting to coordinator {}: {}", peer.address, reason.message());
  const bool is_denial =
      reason.code() == ErrorCode::kPermissionDenied || (is_undecodable && !is_session);
  if (is_denial) {
    record_foreign_address(get_peer(connection).address,
                           fmt::format("refuses the connection ({})", reason.message()));
  }
  const std::string address = peer.address;
  drop_connection(connection, reason.message());
  if (is_denial && ++denial_count_ >= addresses_.size() && cluster_id_ == 0) {
    listener_.handle_link_failure(
        reason.message().find(address) != std::string::npos
            ? reason
            : make_error(reason.code(), "coordinator {}: {}", address, reason.message()));
  }
}

void LeaderLink::close_connection(net::ConnectionId connection, std::string_view reason) {
  transport_.close(connection);
  drop_connection(connection, fmt::format("{} {}", get_peer(connection).address, reason));
}

void LeaderLink::restart_session() {
  if (session_.connection == 0) return;
  hinted_address_ = session_.address;
  close_connection(session_.connection, "has not accepted a new session");
}

void LeaderLink::connect_to_standbys(const pb::Message& first_message) {
  if (session_.connection == 0 || clock_.now() < next_standby_connect_time_) return;
  next_standby_connect_time_ = clock_.now() + kMaxTimeoutExtension;
  for (const std::string& address : addresses_) {
    if (address != session_.address &&
        std::ranges::count(candidates_, address, &Peer::address) == 0) {
      protocol::send_message(transport_, connect_candidate(address).connection, first_message);
    }
  }
}

std::string LeaderLink::describe_errors() const {
  std::map<std::string, std::string> errors = errors_by_address_;
  for (const Peer& candidate : candidates_) {
    if (candidate.hello_time)
      errors.try_emplace(candidate.address, candidate.address + " did not answer");
  }
  if (session_.connection != 0) errors[session_.address] = session_.address + " did not answer";
  std::string text;
  for (const auto& [address, error] : errors) text += (text.empty() ? "" : "; ") + error;
  for (const auto& [address, error] : member_errors_by_address_) {
    if (text.find(error) == std::string::npos) text += "; etcd cannot start: " + error;
  }
  return text;
}

pb::Message LeaderLink::make_hello(bool has_silent_session) const {
  pb::Message hello = listener_.make_hello(has_silent_session);
  hello.mutable_expected_cluster()->set_id(cluster_id_);
  hello.mutable_expected_cluster()->set_address_hash(protocol::hash_addresses(addresses_));
  hello.mutable_expected_cluster()->set_session_address_hash(session_address_hash_);
  return hello;
}

// If no address leads to the link's cluster, it has been replaced, or the credentials have.
void LeaderLink::record_foreign_address(const std::string& address, std::string_view reason) {
  if (cluster_id_ == 0) return;
  if (foreign_addresses_.insert(address).second) spdlog::warn("coordinator {} {}", address, reason);
  // addresses_ may also have addresses that the last session's coordinator does not list.
  const uint64_t foreign_address_hash =
      protocol::hash_addresses({foreign_addresses_.begin(), foreign_addresses_.end()});
  if (foreign_address_hash == session_address_hash_ ||
      std::ranges::all_of(addresses_, [this](const std::string& configured_address) {
        return foreign_addresses_.contains(configured_address);
      })) {
    cluster_id_ = 0;
  }
}

void LeaderLink::accept_candidate(net::ConnectionId connection) {
  const Peer previous_session = std::exchange(session_, take_peer(connection));
  cancel_hellos();  // Each could start a second session.
  detector_ = {heartbeat_interval_, clock_.now()};
  next_standby_connect_time_ = clock_.now() + kNodeTimeout;
  errors_by_address_.clear();
  member_errors_by_address_.clear();
  foreign_addresses_.clear();
  if (previous_session.connection == 0) return;
  transport_.close(previous_session.connection);
  listener_.handle_session_loss();
}

void LeaderLink::cancel_hellos() {
  std::erase_if(candidates_, [this](const Peer& candidate) {
    if (candidate.hello_time) transport_.close(candidate.connection);
    return candidate.hello_time.has_value();
  });
}

// The timeout grows with the outage, so that a slow coordinator is heard in the end.
void LeaderLink::expire_hellos() {
  const base::Duration acknowledgement_timeout = get_suspicion_timeout(heartbeat_interval_);
  for (const Peer& candidate : candidates_) {
    if (candidate.is_reused && candidate.hello_time &&
        clock_.get_time_since(*candidate.hello_time) >= acknowledgement_timeout) {
      transport_.abort_if_unacknowledged(candidate.connection, acknowledgement_timeout);
    }
  }
  const base::Duration timeout = 2 * get_failure_timeout(heartbeat_interval_) +
                                 std::min(get_silence_duration() / 4, kMaxTimeoutExtension);
  const auto expired = std::ranges::find_if(candidates_, [&](const Peer& candidate) {
    return candidate.hello_time && clock_.get_time_since(*candidate.hello_time) >= timeout;
  });
  if (expired == candidates_.end()) return;
  last_failed_address_ = expired->address;
  close_connection(expired->connection, "did not answer");
}

bool LeaderLink::needs_hello() const {
  const bool has_recent_hello = std::ranges::any_of(candidates_, [this](const Peer& candidate) {
    // The coordinator that has just failed is unlikely to answer, and must not delay a failover.
    return candidate.hello_time && candidate.address != session_.address &&
           candidate.address != last_failed_address_ &&
           clock_.get_time_since(*candidate.hello_time) <
               get_suspicion_timeout(heartbeat_interval_);
  });
  return is_started_ && !has_recent_hello && (session_.connection == 0 || is_leader_suspected());
}

void LeaderLink::schedule_hello() {
  if (is_hello_scheduled_ || !needs_hello()) return;
  is_hello_scheduled_ = true;
  const base::Duration outage_duration =
      hinted_address_.empty() ? get_silence_duration() : base::Duration(0);
  executor_.post_after(compute_retry_delay(heartbeat_interval_, outage_duration, executor_),
                       [this] {
                         is_hello_scheduled_ = false;
                         if (needs_hello()) send_candidate_hello();
                       });
}

void LeaderLink::send_candidate_hello() {
  const std::string address = choose_address();
  if (!address.empty()) send_hello(address, clock_.now());
}

void LeaderLink::send_hello(const std::string& address, base::TimePoint hello_time) {
  const auto entry = std::ranges::find(candidates_, address, &Peer::address);
  const bool is_reused = entry != candidates_.end();
  Peer& candidate = is_reused ? *entry : connect_candidate(address);
  candidate.is_reused = is_reused;
  candidate.hello_time = hello_time;
  protocol::send_message(transport_, candidate.connection, make_hello(address == session_.address));
  schedule_hello();
}

LeaderLink::Peer& LeaderLink::connect_candidate(const std::string& address) {
  return candidates_.emplace_back(
      Peer{transport_.connect(address, net::PeerRole::kCoordinator), address});
}

bool LeaderLink::is_eligible(const std::string& address) const {
  const auto candidate = std::ranges::find(candidates_, address, &Peer::address);
  if (candidate != candidates_.end() && candidate->hello_time) return false;
  return address != session_.address || has_leader_failed();
}

// Returns an empty address if no coordinator is eligible.
std::string LeaderLink::choose_address() {
  std::string hint = std::exchange(hinted_address_, {});
  is_following_hint_ = !hint.empty() && is_eligible(hint);
  if (is_following_hint_) return hint;
  for (size_t count = 0; count < addresses_.size(); ++count) {
    const std::string& address = addresses_[next_address_index_++ % addresses_.size()];
    if (is_eligible(address)) return address;
  }
  return {};
}

LeaderLink::Peer& LeaderLink::get_peer(net::ConnectionId connection) {
  if (connection == session_.connection) return session_;
  return *std::ranges::find(candidates_, connection, &Peer::connection);
}

LeaderLink::Peer LeaderLink::take_peer(net::ConnectionId connection) {
  Peer peer = std::exchange(get_peer(connection), {});
  std::erase_if(candidates_, [](const Peer& candidate) { return candidate.connection == 0; });
  return peer;
}

void LeaderLink::drop_connection(net::ConnectionId connection, std::string error) {
  const bool is_session = connection == session_.connection;
  spdlog::debug("left a coordinator: {}", error);
  member_errors_by_address_.erase(get_peer(connection).address);
  errors_by_address_[take_peer(connection).address] = std::move(error);
  if (is_session) listener_.handle_session_loss();
  schedule_hello();
}

void LeaderLink::handle_not_leader(net::ConnectionId connection, const std::string& hint) {
  // A standby's hint names the old coordinator until the takeover, and following it would waste a
  // timeout. The rotation still reaches every configured address.
  const bool is_configured = std::ranges::count(addresses_, hint) != 0;
  const bool has_failed = hint == last_failed_address_ || hint == session_.address;
  // Stale hints can form a cycle, so the answer of a hinted coordinator is not followed in turn.
  const bool may_follow = !is_following_hint_ && (!has_failed || !is_configured);
  if (may_follow && is_eligible(hint)) hinted_address_ = hint;
  if (connection == session_.connection) return close_connection(connection, "is a standby");
  Peer& candidate = get_peer(connection);
  candidate.hello_time.reset();
  errors_by_address_[candidate.address] = candidate.address + " is a standby";
  schedule_hello();
}

}  // namespace spotps::rpc
