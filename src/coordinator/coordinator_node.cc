#include "coordinator/coordinator_node.h"

#include <spdlog/spdlog.h>

#include "coordinator/active_coordinator.h"
#include "coordinator/cluster/leader_monitor.h"
#include "coordinator/job/job_phase.h"
#include "coordinator/log/log_follower.h"
#include "protocol/messaging.h"

namespace spotps::coordinator {

// The roles, and the members that are set in each:
//   standby    follower_, monitor_
//   candidate  writer_, monitor_, until the term's first batch is durable
//   active     writer_, active_
class CoordinatorNode::Implementation final : public net::TransportHandler {
 public:
  Implementation(CoordinatorOptions options, base::Executor& executor,
                 net::MeteredTransport& transport, etcd::KeyValueStore& store,
                 absl::AnyInvocable<void(Status)> on_exit)
      : context_(std::move(options), executor, transport, store), on_exit_(std::move(on_exit)) {}

  void start() {
    context_.transport.set_handler(this);
    become_standby();
    tick();
  }

  bool is_active() const { return active_ != nullptr; }

  pb::JobStatus get_status(bool detailed) const {
    return active_ ? active_->get_status(detailed) : make_job_status(cache_.get_state());
  }

  void handle_frame(net::ConnectionId connection, net::PeerRole role, net::Frame frame) override;
  void handle_close(net::ConnectionId connection, const Status& reason) override;

 private:
  bool confirm_cluster(net::ConnectionId connection, const pb::Message& request);
  void tick();
  void become_standby();
  void handle_caught_up(base::TimePoint read_time);
  void handle_batch_durable();
  void handle_standby_message(net::ConnectionId connection, const pb::Message& message);
  void resign_if_store_fails();
  void resign_if_isolated();
  void resign(std::string_view reason);
  void exit(Status status);
  void leave_role();

  CoordinatorContext context_;
  absl::AnyInvocable<void(Status)> on_exit_;
  LogCache cache_;
  std::unique_ptr<LogFollower> follower_;
  std::unique_ptr<LeaderMonitor> monitor_;
  std::unique_ptr<LogWriter> writer_;
  std::unique_ptr<ActiveCoordinator> active_;

  base::TimePoint undisputed_time_;  // The last time without a sign of a successor.
  base::TimePoint earliest_takeover_time_;
  base::TimePoint earliest_slow_resignation_time_;
  uint64_t isolated_term_ = 0;  // The last term that ended because of isolation.
  bool has_exited_ = false;
};

void CoordinatorNode::Implementation::handle_frame(net::ConnectionId connection, net::PeerRole role,
                                                   net::Frame frame) {
  if (has_exited_) return;
  const Result<pb::Message> message = protocol::decode_message(frame, role);
  if (!message.ok()) {
    protocol::send_message(context_.transport, connection,
                           protocol::make_refusal({}, message.status()));
    context_.transport.close(connection);
    return handle_close(connection, message.status());
  }
  if (message->has_expected_cluster() && !confirm_cluster(connection, *message)) return;
  if (!active_) return handle_standby_message(connection, *message);
  active_->handle_message(connection, *message);
}

// Returns false, after replying, if the request is meant for another cluster.
bool CoordinatorNode::Implementation::confirm_cluster(net::ConnectionId connection,
                                                      const pb::Message& request) {
  const pb::ExpectedCluster& expected = request.expected_cluster();
  const uint64_t cluster_id = cache_.get_state().get_term().cluster_id();
  if (cluster_id == 0 || expected.id() == cluster_id) return true;
  const uint64_t address_hash = protocol::hash_addresses(context_.options.coordinator_addresses);
  const bool is_other_cluster = expected.id() != 0 && expected.address_hash() != address_hash &&
                                expected.session_address_hash() != address_hash;
  pb::Message reply;
  if (is_other_cluster) {
    reply.mutable_not_leader()->set_is_other_cluster(true);
  } else {
    reply.set_cluster_id(cluster_id);
    reply.mutable_expected_cluster()->set_address_hash(address_hash);
  }
  if (is_other_cluster || active_) protocol::send_message(context_.transport, connection, reply);
  return !is_other_cluster;
}

void CoordinatorNode::Implementation::handle_close(net::ConnectionId connection,
                                                   const Status& /*reason*/) {
  if (active_) active_->handle_close(connection);
  if (monitor_ && monitor_->owns_connection(connection)) monitor_->handle_close(connection);
}

void CoordinatorNode::Implementation::tick() {
  if (has_exited_) return;
  context_.executor.post_after(context_.options.scheduler.tick_interval, [this] { tick(); });
  context_.tick();
  if (follower_) follower_->tick();
  if (monitor_) monitor_->tick();
  if (writer_) writer_->tick();
  if (active_) active_->tick();
  if (writer_) resign_if_store_fails();
  if (active_) resign_if_isolated();
}

void CoordinatorNode::Implementation::become_standby() {
  std::unique_ptr<LeaderMonitor> monitor = std::move(monitor_);  // A candidate's.
  leave_role();
  monitor_ = monitor ? std::move(monitor) : std::make_unique<LeaderMonitor>(context_, cache_);
  follower_ = std::make_unique<LogFollower>(
      context_, cache_,
      LogFollower::Callbacks{
          .on_caught_up = [this](base::TimePoint read_time) { handle_caught_up(read_time); },
          .on_corruption = [this](Status error) { exit(std::move(error)); }});
}

void CoordinatorNode::Implementation::handle_caught_up(base::TimePoint read_time) {
  const std::string reason = monitor_->check_leader(read_time);
  if (reason.empty() || context_.get_running_time() < earliest_takeover_time_) return;
  spdlog::info("starting term {}: {}", cache_.get_state().get_term().term() + 1, reason);
  follower_.reset();
  writer_ = std::make_unique<LogWriter>(
      context_, cache_,
      LogWriter::Callbacks{
          .on_batch_durable = [this] { handle_batch_durable(); },
          .on_conflict =
              [this] {
                resign("another coordinator has written to the log, or etcd refuses a write");
              }});
}

void CoordinatorNode::Implementation::handle_batch_durable() {
  if (!active_) {
    spdlog::info("active in term {}", cache_.get_state().get_term().term());
    monitor_->disconnect();
    active_ = std::make_unique<ActiveCoordinator>(
        context_, *writer_, std::exchange(monitor_, nullptr)->list_searching_servers());
  }
  active_->handle_durable_state();
}

void CoordinatorNode::Implementation::handle_standby_message(net::ConnectionId connection,
                                                             const pb::Message& message) {
  if (monitor_ && monitor_->owns_connection(connection)) {
    if (message.has_coordinator_ping())
      monitor_->handle_ping_reply(connection, message.coordinator_ping());
    return;
  }
  if (context_.transport.get_queued_bytes(connection) > context_.options.max_queued_bytes) {
    return context_.transport.close(connection);
  }
  pb::Message reply = protocol::make_reply(message);
  if (message.has_coordinator_ping()) {
    reply.mutable_coordinator_ping()->set_term(cache_.get_state().get_term().term());
  } else {
    *reply.mutable_not_leader() = follower_ ? monitor_->make_redirect() : pb::NotLeader();
    reply.mutable_not_leader()->set_member_start_error(context_.options.get_member_start_error());
    if (monitor_ && (message.has_server_hello() || message.has_worker_hello())) {
      monitor_->record_redirect(message);
    } else if (monitor_ && is_submitter_request(message)) {
      monitor_->record_submitter_redirect();
    }
  }
  protocol::send_message(context_.transport, connection, reply);
}

// A slow or unavailable store is no reason to revoke every attempt. If only this coordinator cannot
// write, a standby takes over, and the standbys stop pinging. Its peers must then be released.
void CoordinatorNode::Implementation::resign_if_store_fails() {
  if (!active_ || active_->has_standby() || context_.options.coordinator_addresses.size() == 1 ||
      (writer_->is_job_open() && !active_->has_reporting_peer())) {
    undisputed_time_ = context_.get_running_time();
  }
  const bool may_be_deposed = context_.get_time_since(undisputed_time_) >=
                              rpc::get_suspicion_timeout(rpc::kHeartbeatInterval);
  const Status status =
      writer_->check_progress(may_be_deposed ? rpc::kReplyTimeout : rpc::kRecoveryTimeout);
  if (!status.ok()) resign(status.message());
}

void CoordinatorNode::Implementation::resign_if_isolated() {
  const uint64_t term = cache_.get_state().get_term().term();
  // Unlike workers that have yet to join, those that have left cannot be waiting in a queue.
  base::Duration timeout = active_->has_lost_workers_to_standby()
                               ? rpc::get_suspicion_timeout(rpc::kWorkerHeartbeatInterval)
                               : rpc::get_failure_timeout(rpc::kWorkerHeartbeatInterval);
  // If no other coordinator took over after the last such resignation, there is probably none.
  const bool is_repeated = isolated_term_ != 0 && term == isolated_term_ + 1;
  if (is_repeated) timeout = 3 * rpc::kReassignmentDeadline;
  const bool is_isolated = active_->get_isolation_duration() >= timeout;
  // If all coordinators are slow, passing the role around only adds to the load.
  const bool may_resign = context_.get_running_time() >= earliest_slow_resignation_time_;
  const bool is_slow = may_resign && active_->is_late_for_standbys();
  if (!is_isolated && !is_slow && !(may_resign && active_->is_submitter_partitioned())) return;
  isolated_term_ = term;
  earliest_takeover_time_ = context_.get_running_time() + 2 * rpc::kNodeTimeout;
  earliest_slow_resignation_time_ = context_.get_running_time() + rpc::kRecoveryTimeout;
  resign(is_isolated ? "servers or workers that the job needs cannot reach this coordinator"
         : is_slow   ? "this coordinator's machine or link is slow"
                     : "the submitter reaches a standby, but not this coordinator");
}

void CoordinatorNode::Implementation::resign(std::string_view reason) {
  spdlog::log(active_ ? spdlog::level::warn : spdlog::level::info, "now a standby: {}", reason);
  become_standby();
}

// The delay lets the transport send what is queued.
void CoordinatorNode::Implementation::exit(Status status) {
  has_exited_ = true;
  leave_role();
  context_.executor.post_after(context_.options.scheduler.tick_interval,
                               [this, status = std::move(status)] { on_exit_(status); });
}

void CoordinatorNode::Implementation::leave_role() {
  if (active_) active_->close_sessions();
  if (monitor_) monitor_->disconnect();
  active_.reset();
  writer_.reset();
  monitor_.reset();
  follower_.reset();
}

CoordinatorNode::CoordinatorNode(CoordinatorOptions options, base::Executor& executor,
                                 net::MeteredTransport& transport, etcd::KeyValueStore& store,
                                 absl::AnyInvocable<void(Status)> on_exit)
    : implementation_(std::make_unique<Implementation>(std::move(options), executor, transport,
                                                       store, std::move(on_exit))) {}

CoordinatorNode::~CoordinatorNode() = default;

void CoordinatorNode::start() { implementation_->start(); }

bool CoordinatorNode::is_active() const { return implementation_->is_active(); }

pb::JobStatus CoordinatorNode::get_status(bool detailed) const {
  return implementation_->get_status(detailed);
}

}  // namespace spotps::coordinator
