#include "client/coordinator_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/messaging.h"

namespace spotps::client {
namespace {

// Spreads a fleet's first connections over the coordinators.
std::vector<std::string> rotate_randomly(std::vector<std::string> addresses,
                                         base::Executor& executor) {
  const auto offset = static_cast<ptrdiff_t>(executor.generate_random() % addresses.size());
  std::rotate(addresses.begin(), addresses.begin() + offset, addresses.end());
  return addresses;
}

}  // namespace

CoordinatorLink::CoordinatorLink(const WorkerSessionOptions& options, base::Executor& executor,
                                 const rpc::RunningClock& clock, net::Transport& transport,
                                 Listener& listener)
    : options_(options),
      executor_(executor),
      clock_(clock),
      listener_(listener),
      link_(rotate_randomly(options.coordinators, executor), rpc::kWorkerHeartbeatInterval,
            executor, clock, transport, *this) {}

void CoordinatorLink::start() {
  process_nonce_ = executor_.generate_random();
  link_.start();
}

void CoordinatorLink::stop() {
  is_welcomed_ = false;
  admission_retry_time_.reset();
  link_.stop();
}

void CoordinatorLink::send(pb::Message message) {
  message.set_job_id(job_id_);
  link_.send(message);
}

void CoordinatorLink::send_hello() { send(make_hello(/*has_silent_session=*/false)); }

void CoordinatorLink::handle_message(net::ConnectionId connection, const pb::Message& message) {
  if (message.has_refusal()) {
    if (message.refusal().is_job_exported()) return listener_.handle_missed_export();
    const Status refusal = protocol::convert_refusal(message.refusal());
    if (refusal.code() == ErrorCode::kUnavailable) return wait_for_admission(refusal);
    return listener_.handle_link_failure(refusal);
  }
  if (job_id_ != 0 && message.job_id() != 0 && message.job_id() != job_id_) {
    return listener_.handle_link_failure(make_error(
        ErrorCode::kFailedPrecondition, "the coordinator runs job {:#x}; expected job {:#x}",
        message.job_id(), job_id_));
  }
  if (message.has_worker_welcome() && message.worker_welcome().term() < term_) {
    return link_.close_connection(connection, "is in a term that has ended");
  }
  if (!link_.handle_message(connection, message)) return;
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

void CoordinatorLink::check_timeouts() {
  if (admission_retry_time_) {
    if (clock_.now() < *admission_retry_time_) return;
    admission_retry_time_.reset();
    link_.start();
  }
  if (get_silence_duration() >= options_.coordinator_timeout) {
    return listener_.handle_link_failure(
        make_error(ErrorCode::kUnavailable, "no active coordinator at {} for {:.1f} s: {}",
                   fmt::join(options_.coordinators, ","), base::to_seconds(get_silence_duration()),
                   link_.describe_errors()));
  }
  connect_to_standbys();
  link_.check_timeouts();
}

void CoordinatorLink::handle_session_loss() {
  is_welcomed_ = false;
  listener_.handle_session_loss();
}

// The cluster lacks file descriptors, so this worker holds no connection while it waits.
void CoordinatorLink::wait_for_admission(const Status& refusal) {
  if (!std::exchange(has_logged_refusal_, true)) {
    spdlog::warn("{} is not admitted yet: {}", options_.name, refusal.message());
  }
  link_.stop();
  admission_retry_time_ = draw_retry_time();
  handle_session_loss();
}

// A fleet's TLS handshakes would delay a failover by seconds.
void CoordinatorLink::connect_to_standbys() {
  if (!is_welcomed_) return;
  if (!standby_connect_time_) standby_connect_time_ = draw_retry_time();
  if (clock_.now() < standby_connect_time_) return;
  standby_connect_time_.reset();
  pb::Message message;
  message.mutable_worker_report();  // Without a session it has no effect.
  link_.connect_to_standbys(message);
}

base::TimePoint CoordinatorLink::draw_retry_time() {
  constexpr base::Duration kInterval = rpc::kReassignmentDeadline / 2;
  return clock_.now() + kInterval + base::Duration(executor_.generate_random() % kInterval.count());
}

pb::Message CoordinatorLink::make_hello(bool has_silent_session) const {
  pb::Message message;
  message.set_job_id(job_id_);
  pb::WorkerHello& hello = *message.mutable_worker_hello();
  hello.set_name(options_.name);
  hello.set_process_nonce(process_nonce_);
  hello.set_is_loader(options_.is_loader);
  hello.set_pipeline_depth(options_.pipeline_depth);
  hello.set_max_run_length(options_.max_run_length);
  hello.set_core_count(options_.core_count);
  hello.set_term(term_);
  hello.set_term_nonce(term_nonce_);
  hello.set_log_index(log_index_);
  hello.set_has_silent_session(has_silent_session);
  hello.set_coordinator_silence_ms(get_silence_duration() / std::chrono::milliseconds(1));
  return message;
}

}  // namespace spotps::client
