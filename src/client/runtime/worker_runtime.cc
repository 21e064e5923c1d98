#include "client/runtime/worker_runtime.h"

#include <pthread.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <ctime>
#include <utility>

#include "base/background_threads.h"
#include "base/environment.h"
#include "client/heap_thresholds.h"
#include "client/spot_notice/notice_poller.h"
#include "net/address.h"
#include "net/threaded_transport.h"

namespace spotps::client {
namespace {

std::string make_default_name() {
  std::array<char, HOST_NAME_MAX + 1> host_name = {};
  gethostname(host_name.data(), host_name.size() - 1);
  return fmt::format("{}:{}", host_name.data(), getpid());
}

base::Duration read_clock(clockid_t clock) {
  timespec time = {};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void apply_defaults(WorkerOptions& options) {
  // A loader is part of the submitter, whose environment may describe another cluster or a worker.
  if (options.is_loader) return;
  for (const auto& [value, variable_name] :
       {std::pair(&options.coordinators, "SPOTPS_COORDINATORS"),
        std::pair(&options.credentials_directory, "SPOTPS_CREDENTIALS"),
        std::pair(&options.spot_notice, "SPOTPS_SPOT_NOTICE"),
        std::pair(&options.spot_notice_address, "SPOTPS_SPOT_NOTICE_ADDRESS"),
        std::pair(&options.zone, "SPOTPS_ZONE"), std::pair(&options.name, "SPOTPS_WORKER_NAME")}) {
    if (value->empty()) *value = base::get_environment_value({variable_name});
  }
  if (options.name.empty()) options.name = make_default_name();
}

Result<WorkerSessionOptions> make_session_options(const WorkerOptions& options) {
  if (options.coordinators.empty()) {
    return Status(ErrorCode::kInvalidArgument,
                  "coordinators is empty and SPOTPS_COORDINATORS is not set; expected "
                  "\"host:port,...\"");
  }
  if (options.pipeline_depth == 0) {
    return Status(ErrorCode::kInvalidArgument, "pipeline_depth is 0; expected at least 1");
  }
  // The emulator computes on one run at a time, whatever the caller's pipeline does.
  const bool is_emulated = options.compute_time > std::chrono::milliseconds(0);
  WorkerSessionOptions session_options{.name = options.name,
                                       .zone = options.zone,
                                       .is_loader = options.is_loader,
                                       .pipeline_depth = is_emulated ? 1 : options.pipeline_depth,
                                       .max_run_length = options.max_run_length,
                                       .core_count = options.core_count,
                                       .coordinator_timeout = options.coordinator_timeout};
  // The coordinator chooses a worker's first runs before it has measured this time.
  if (is_emulated) {
    session_options.max_run_length =
        std::clamp<int64_t>(std::chrono::seconds(1) / options.compute_time.value(), 1,
                            std::max(options.max_run_length, 1U));
  }
  ASSIGN_OR_RETURN(session_options.coordinators, net::parse_address_list(options.coordinators));
  return session_options;
}

}  // namespace

Result<std::shared_ptr<WorkerRuntime>> WorkerRuntime::connect(WorkerOptions options) {
  raise_heap_thresholds();
  apply_defaults(options);
  std::shared_ptr<WorkerRuntime> runtime(new WorkerRuntime(std::move(options)),
                                         [](WorkerRuntime* pointer) {
                                           if (!pointer->is_inherited()) delete pointer;
                                         });
  RETURN_IF_ERROR(runtime->start_thread());
  RETURN_IF_ERROR(runtime->joined_.wait(runtime->get_interrupt_check()));
  RETURN_IF_ERROR(runtime->joined_.get_value());
  return runtime;
}

WorkerRuntime::~WorkerRuntime() {
  notice_poller_ = {};
  if (!thread_.joinable()) return;
  stop();
  loop_.stop();
  thread_.join();
  loop_.shut_down();
}

Status WorkerRuntime::check_process() const {
  if (!is_inherited()) return {};
  return make_error(ErrorCode::kAborted,
                    "the worker belongs to process {}; a forked child needs its own", process_id_);
}

void WorkerRuntime::start_input(InputCallbacks callbacks) {
  loop_.post([this, callbacks = std::move(callbacks)] { session_->start_input(callbacks); });
}

void WorkerRuntime::add_ready_run(protocol::UnitRange units, PreparedRun prepared) {
  loop_.post([this, units, prepared = std::move(prepared)]() mutable {
    session_->add_ready_run(units, std::move(prepared));
  });
}

void WorkerRuntime::add_seek_hint(protocol::UnitIndex index, std::vector<uint64_t> hint) {
  loop_.post([this, index, hint = std::move(hint)] { session_->add_seek_hint(index, hint); });
}

void WorkerRuntime::fail_read(protocol::UnitIndex index, const Status& error) {
  loop_.post([=, this] { session_->fail_read(index, error.message(), classify_failure(error)); });
}

void WorkerRuntime::release_units(protocol::UnitRange units) {
  loop_.post([this, units] { session_->release_units(units); });
}

void WorkerRuntime::stop_input() {
  const auto completion = std::make_shared<Completion<Status>>();
  loop_.post([this, completion] {
    session_->stop_input();
    completion->set_value({});
  });
  SPOTPS_CHECK(completion->wait().ok());
}

void WorkerRuntime::set_load_handler(LoadHandler handler) {
  const auto completion = std::make_shared<Completion<Status>>();
  loop_.post([this, completion, handler = std::move(handler)] {
    load_handler_ = handler;
    session_->set_can_load(handler != nullptr);
    dispatch_load_units();
    completion->set_value({});
  });
  SPOTPS_CHECK(completion->wait().ok());
}

std::shared_ptr<OpenAttempt> WorkerRuntime::take_attempt(bool is_blocking) {
  if (is_inherited()) return nullptr;
  const auto completion = std::make_shared<AttemptCompletion>();
  if (is_blocking) activity_meter_.set_activity(Activity::kWaiting);
  loop_.post([this, completion, is_blocking] {
    if (is_blocking) {
      waiters_.push_back(completion);
      return serve_waiters();
    }
    // The emulator does its own prefetching.
    const bool is_allowed = !emulator_ || open_attempts_.empty();
    completion->set_value(is_allowed ? open_next_attempt() : nullptr);
  });
  const Status status = is_blocking ? completion->wait(get_interrupt_check()) : completion->wait();
  if (status.ok() && completion->get_value()) {
    const OpenAttempt& attempt = *completion->get_value();
    activity_meter_.set_activity(attempt.prepared ? Activity::kCompute : Activity::kInput,
                                 attempt.grant.attempt_id);
  } else if (is_blocking) {
    activity_meter_.remove_thread();
  }
  if (status.ok()) return completion->get_value();
  loop_.post([this, status] {
    interrupt_status_ = status;
    begin_drain();
  });
  return nullptr;
}

std::shared_ptr<PullCompletion> WorkerRuntime::start_pull(protocol::AttemptId attempt_id,
                                                          std::vector<ShardRead> reads) {
  activity_meter_.set_activity(Activity::kCompute, attempt_id);
  auto completion = std::make_shared<PullCompletion>();
  loop_.post([this, attempt_id, reads = std::move(reads), completion]() mutable {
    session_->pull(attempt_id, std::move(reads),
                   std::bind_front(&PullCompletion::set_value, completion));
  });
  return completion;
}

void WorkerRuntime::require_observed_commits() {
  loop_.post([this] { session_->require_observed_commits(); });
}

std::shared_ptr<PushCompletion> WorkerRuntime::start_push(protocol::AttemptId attempt_id,
                                                          std::vector<base::Buffer> slices,
                                                          const UnitMetrics& metrics) {
  auto completion = std::make_shared<PushCompletion>();
  auto push = [this, attempt_id, slices = std::move(slices), metrics, completion]() mutable {
    session_->push(attempt_id, std::move(slices), metrics,
                   std::bind_front(&PushCompletion::set_value, completion));
  };
  loop_.post([this, attempt_id, push = std::move(push)]() mutable {
    const auto node = open_attempts_.extract(attempt_id);
    if (!emulator_ || node.empty() || node.mapped()->grant.unit.clock == protocol::kLoadClock) {
      return push();
    }
    activity_meter_.add_emulated_computations(1);
    auto finish_computation = [this, push = std::move(push)]() mutable {
      activity_meter_.add_emulated_computations(-1);
      push();
    };
    const Grant& grant = node.mapped()->grant;
    double time_factor = 0;
    for (uint32_t index = 0; index < grant.unit_count; ++index) {
      time_factor += compute_unit_time_factor(grant.get_unit(index), compute_time_sigma_);
    }
    emulator_->add_computation({.on_started = std::bind_front(&WorkerSession::deduct_compute_time,
                                                              session_.get(), attempt_id),
                                .on_finished = std::move(finish_computation),
                                .time_factor = time_factor});
  });
  return completion;
}

void WorkerRuntime::fail_attempt(protocol::AttemptId attempt_id, std::string reason,
                                 pb::FailureKind kind) {
  if (is_inherited()) return;
  loop_.post([this, attempt_id, reason = std::move(reason), kind]() mutable {
    open_attempts_.erase(attempt_id);
    session_->fail_attempt(attempt_id, std::move(reason), kind);
  });
}

void WorkerRuntime::release_attempt(protocol::AttemptId attempt_id) {
  if (is_inherited()) return;
  loop_.post([this, attempt_id] {
    open_attempts_.erase(attempt_id);
    session_->release_attempt(attempt_id);
  });
}

void WorkerRuntime::abandon_attempt(protocol::AttemptId attempt_id) {
  loop_.post([this, attempt_id] {
    const auto node = open_attempts_.extract(attempt_id);
    if (node.empty()) return;
    if (is_draining_ || node.mapped()->is_revoked) return session_->release_attempt(attempt_id);
    session_->fail_attempt(attempt_id, "the worker dropped the unit without a push",
                           pb::FAILURE_RETRYABLE);
  });
}

void WorkerRuntime::drain() {
  if (!is_inherited()) loop_.post([this] { begin_timed_drain(); });
}

Status WorkerRuntime::finish() {
  RETURN_IF_ERROR(check_process());
  const auto interruption = std::make_shared<Completion<Status>>();
  loop_.post([this, interruption] {
    begin_drain();
    for (const auto& [attempt_id, attempt] : std::exchange(open_attempts_, {})) {
      attempt->is_revoked = true;
      session_->release_attempt(attempt_id);
    }
    interruption->set_value(interrupt_status_);
  });
  RETURN_IF_ERROR(interruption->wait());
  RETURN_IF_ERROR(ended_.wait(get_interrupt_check()));
  RETURN_IF_ERROR(ended_.get_value());
  return interruption->get_value();
}

void WorkerRuntime::stop() {
  loop_.post([this] { session_->stop({}); });
  SPOTPS_CHECK(ended_.wait().ok());
}

void WorkerRuntime::stop_watchers() {
  notice_poller_ = {};
  const auto completion = std::make_shared<Completion<Status>>();
  loop_.post([this, completion] {
    sigterm_watcher_.reset();
    completion->set_value({});
  });
  SPOTPS_CHECK(completion->wait().ok());
}

Status WorkerRuntime::create_transport() {
  if (options_.network_thread_count <= 1) {
    ASSIGN_OR_RETURN(transport_, net::TcpTransport::create(loop_, options_.credentials_directory));
    return {};
  }
  ASSIGN_OR_RETURN(auto transport,
                   net::ThreadedTransport::create_for_worker(loop_, options_.credentials_directory,
                                                             options_.network_thread_count));
  transport_cpu_clocks_ = transport->list_cpu_clocks();
  transport_ = std::move(transport);
  return {};
}

Status WorkerRuntime::start_thread() {
  ASSIGN_OR_RETURN(WorkerSessionOptions session_options, make_session_options(options_));
  RETURN_IF_ERROR(create_transport());
  session_ = std::make_unique<WorkerSession>(std::move(session_options), loop_, *transport_);
  const std::string trace_directory = base::get_environment_value({"SPOTPS_TRACE_DIRECTORY"});
  if (!trace_directory.empty()) {
    ASSIGN_OR_RETURN(trace_, TraceWriter::open(trace_directory, options_.name));
  }
  if (options_.drain_on_sigterm) {
    ASSIGN_OR_RETURN(sigterm_watcher_,
                     SigtermWatcher::create(loop_, [this] { begin_timed_drain(); }));
  }
  if (!options_.spot_notice.empty()) {
    const auto handle_notice = [this] {
      if (options_.on_spot_notice) options_.on_spot_notice();
      drain();
    };
    ASSIGN_OR_RETURN(
        notice_poller_,
        start_notice_poller({options_.spot_notice, options_.spot_notice_address}, handle_notice));
  }
  session_->start({.on_joined = [this] { handle_joined(); },
                   .on_granted = [this] { serve_waiters(); },
                   .on_push_phase = [this](auto phase) { activity_meter_.set_push_phase(phase); },
                   .take_usage = std::bind_front(&WorkerRuntime::take_usage, this),
                   .on_ended = std::bind_front(&WorkerRuntime::handle_ended, this),
                   .on_attempt_event = std::bind_front(&WorkerRuntime::handle_attempt_event, this),
                   .get_compute_cpu_time = [this] { return get_compute_cpu_time(); }});
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "spotps-network");
    loop_.run();
  });
  return {};
}

base::Duration WorkerRuntime::get_compute_cpu_time() const {
  base::Duration time = read_clock(CLOCK_PROCESS_CPUTIME_ID) - read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (const clockid_t clock : transport_cpu_clocks_) time -= read_clock(clock);
  return time;
}

void WorkerRuntime::handle_joined() {
  const pb::JobSpec& spec = session_->get_spec();
  layout_ = std::make_unique<JobLayout>(spec);
  const base::Duration compute_time =
      options_.compute_time.value_or(std::chrono::milliseconds(spec.compute_time_ms()));
  if (compute_time > base::Duration(0) && !options_.is_loader) {
    const std::string speed_directory = base::get_environment_value({"SPOTPS_SPEED_DIRECTORY"});
    compute_time_sigma_ =
        std::strtod(base::get_environment_value({"SPOTPS_COMPUTE_TIME_SIGMA"}).c_str(), nullptr);
    emulator_ = std::make_unique<ComputeEmulator>(
        loop_, compute_time, speed_directory.empty() ? "" : speed_directory + "/" + options_.name,
        [this] { serve_waiters(); });
  }
  if (std::cmp_greater_equal(options_.core_count, base::get_cpu_count())) {
    load_meter_.emplace(base::get_cpu_count());
  }
  // The time before the join is not the job's.
  pb::WorkerUsage discarded_usage;
  take_usage(discarded_usage);
  trace_.write_event("joined");
  joined_.set_value({});
}

void WorkerRuntime::handle_ended(const Status& status) {
  trace_.write_event("ended");
  is_draining_ = true;
  drain_source_.request_stop();
  serve_waiters();
  if (emulator_) emulator_->stop();
  if (!joined_.is_ready()) {
    joined_.set_value(status.ok() ? Status(ErrorCode::kAborted,
                                           "the job ended, or the worker was drained, before the "
                                           "worker joined")
                                  : status);
  }
  ended_.set_value(status);
}

void WorkerRuntime::handle_attempt_event(const Grant& grant, AttemptEvent event) {
  trace_.write_attempt_event(grant, event);
  if (event == AttemptEvent::kPushStarted || event >= AttemptEvent::kSaved) {
    activity_meter_.remove_attempt(grant.attempt_id);
  }
  if (event != AttemptEvent::kRevoked && event != AttemptEvent::kReleased) return;
  const auto entry = open_attempts_.find(grant.attempt_id);
  if (entry != open_attempts_.end()) entry->second->is_revoked = true;
}

void WorkerRuntime::begin_drain() {
  if (std::exchange(is_draining_, true)) return;
  trace_.write_event("draining");
  drain_source_.request_stop();
  session_->drain();
  serve_waiters();
}

void WorkerRuntime::begin_timed_drain() {
  session_->start_drain_timeout();
  begin_drain();
}

std::shared_ptr<OpenAttempt> WorkerRuntime::open_next_attempt() {
  if (emulator_ && !emulator_->has_capacity()) return nullptr;
  const std::optional<Grant> grant = session_->start_next_attempt(/*min_clock=*/0);
  if (!grant) return nullptr;
  return open_attempts_[grant->attempt_id] =
             std::make_shared<OpenAttempt>(*grant, session_->get_prepared_run(grant->attempt_id));
}

void WorkerRuntime::dispatch_load_units() {
  // A loader is granted units before it has set its handler.
  if (options_.is_loader && !load_handler_) return;
  while (const auto grant =
             session_->start_next_attempt(protocol::kLoadClock, protocol::kLoadClock)) {
    if (load_handler_) {
      load_handler_(*grant);
    } else {
      session_->release_attempt(grant->attempt_id);
    }
  }
}

void WorkerRuntime::serve_waiters() {
  dispatch_load_units();
  while (!waiters_.empty()) {
    std::shared_ptr<OpenAttempt> attempt = open_next_attempt();
    if (!attempt && !is_draining_) return;
    // The thread that waited last has the most recently used buffers.
    waiters_.back()->set_value(std::move(attempt));
    waiters_.pop_back();
  }
}

void WorkerRuntime::take_usage(pb::WorkerUsage& usage) {
  if (!layout_) return;  // A report can precede handle_joined.
  activity_meter_.take_seconds(usage);
  const base::Duration cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  usage.set_cpu_seconds(base::to_seconds(cpu_time - std::exchange(reported_cpu_time_, cpu_time)));
  if (!load_meter_) {
    return usage.set_busy_seconds(usage.cpu_seconds() / std::max(options_.core_count, 1U));
  }
  const double busy_seconds = load_meter_->measure_busy_seconds();
  usage.set_busy_seconds(busy_seconds - std::exchange(reported_busy_seconds_, busy_seconds));
}

}  // namespace spotps::client
