#include "fleet_simulation.h"

#include <utility>

#include "client/runtime/compute_emulator.h"

namespace spotps::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr base::Duration kUnitTime = 250ms;
constexpr base::Duration kNetworkDelay = 250us;
constexpr base::Duration kPullTime = 2ms;
constexpr base::Duration kStageTime = 10ms;
constexpr base::Duration kAppendTime = 5ms;
constexpr base::Duration kRetryInterval = 50ms;
constexpr base::Duration kHeartbeatInterval = 500ms;
constexpr double kPullByteFraction = 0.2;

pb::JobSpec make_spec(const FleetOptions& options) {
  pb::JobSpec spec;
  spec.set_job_id(1);
  spec.set_partition_count(options.partition_count);
  spec.set_clock_count(options.clock_count);
  spec.set_staleness_bound(options.staleness_bound);
  spec.set_compute_time_ms(options.compute_time_ms);
  *spec.mutable_scheduling() = options.scheduling;
  for (int index = 0; index < options.scheduling.split_unit_counts_size(); ++index) {
    spec.mutable_scheduling()->add_split_host_ids((index + 1) % options.store_host_shares.size());
  }
  if (options.store_host_shares.size() == 1) spec.mutable_scheduling()->clear_split_host_ids();
  return spec;
}

FleetSimulation::Worker::Attempt* find_attempt(FleetSimulation::Worker& worker,
                                               protocol::AttemptId id) {
  const auto attempt =
      std::ranges::find(worker.attempts, id, &FleetSimulation::Worker::Attempt::id);
  return attempt == worker.attempts.end() ? nullptr : &*attempt;
}

std::vector<protocol::UnitId> list_units(protocol::UnitId first_unit, uint32_t unit_count) {
  std::vector<protocol::UnitId> units(unit_count, first_unit);
  for (uint32_t index = 0; index < unit_count; ++index) units[index].partition += index;
  return units;
}

}  // namespace

protocol::JobState make_running_job(const pb::JobSpec& spec) {
  protocol::JobState state;
  pb::LogRecord record;
  record.mutable_term_started()->set_term(1);
  state.apply_record(record);
  *record.mutable_job_created() = spec;
  state.apply_record(record);
  return state;
}

std::function<base::Duration(protocol::UnitId)> make_log_normal_times(double sigma) {
  return [sigma](protocol::UnitId unit) {
    return base::scale_duration(kUnitTime, client::compute_unit_time_factor(unit, sigma));
  };
}

FleetSimulation::FleetSimulation(FleetOptions options)
    : options_(std::move(options)),
      generator_(options_.seed),
      state_(make_running_job(make_spec(options_))),
      scheduler_(state_, options_.scheduler, now_) {
  for (uint32_t index = 0; index < options_.worker_count; ++index) add_worker();
  tick();
  for (const uint64_t unit_count : options_.scheduling.split_unit_counts()) {
    split_bounds_.push_back(split_bounds_.back() + static_cast<int64_t>(unit_count));
  }
  if (options_.scheduling.prepares_runs()) advance_reads();
}

FleetSimulation::Worker& FleetSimulation::add_worker() {
  Worker& worker = workers_.emplace_back();
  worker.id = workers_.size();
  worker.reported_at = now_;
  worker.host_name = fmt::format("host-{}", worker.id - 1);
  if (options_.scheduling.prepares_runs()) start_reader(worker);
  schedule(base::Duration(generator_() % kUnitTime.count()), [this, &worker] {
    if (!worker.is_alive) return;
    send_to_coordinator([this, &worker] {
      pb::WorkerHello hello;
      hello.set_name(fmt::format("{}:{}", worker.host_name, worker.id));
      hello.set_pipeline_depth(options_.thread_count);
      hello.set_core_count(options_.thread_count);
      hello.set_max_run_length(UINT32_MAX);
      scheduler_.add_worker(worker.id, hello, get_running_time());
    });
    send_heartbeat(worker);
  });
  return worker;
}

FleetSimulation::Worker& FleetSimulation::choose_live_worker() {
  while (true) {
    Worker& worker = workers_[generator_() % workers_.size()];
    if (worker.is_alive && !worker.is_silent && !worker.is_draining) return worker;
  }
}

void FleetSimulation::kill_worker(Worker& worker) {
  worker.is_alive = false;
  while (!worker.attempts.empty()) drop_attempt(worker, worker.attempts.back().id);
  send_to_coordinator([this, &worker] { scheduler_.remove_worker(worker.id, get_running_time()); });
}

void FleetSimulation::block_worker(Worker& worker) const {
  worker.speed = 0;
  worker.blocked_at = now_;
}

void FleetSimulation::warn_worker(Worker& worker) {
  worker.is_draining = true;
  worker.input.stop();
  receive_update(worker, {});
}

void FleetSimulation::pause_coordinator(base::Duration duration) {
  const base::TimePoint start_time = std::max(now_, coordinator_resumes_at_);
  coordinator_resumes_at_ = std::max(start_time, now_ + duration);
  paused_time_ += coordinator_resumes_at_ - start_time;
}

base::TimePoint FleetSimulation::get_running_time() const {
  return std::max(now_, coordinator_resumes_at_) - paused_time_;
}

void FleetSimulation::schedule(base::Duration delay, std::function<void()> action) {
  events_.emplace(now_ + delay, std::move(action));
}

void FleetSimulation::run_for(base::Duration duration) {
  const base::TimePoint end_time = now_ + duration;
  while (events_.begin()->first <= end_time && !is_complete() && !failure_reason_) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = std::min(end_time, events_.begin()->first);
}

FleetSimulation::Measurements FleetSimulation::take_measurements() {
  measurements_.efficiency =
      std::exchange(acknowledged_seconds_, 0) / std::exchange(capacity_seconds_, 0);
  measurements_.repeated_fraction =
      std::exchange(repeated_seconds_, 0) / std::exchange(useful_seconds_, 0);
  measurements_.counters = scheduler_.take_counters(get_running_time());
  return std::exchange(measurements_, {});
}

pb::JobStatus FleetSimulation::get_status() const {
  pb::JobStatus status;
  scheduler_.fill_status(true, status);
  status.set_min_clock(state_.get_min_clock());
  status.set_committed_unit_count(state_.get_committed_unit_count());
  return status;
}

void FleetSimulation::send_to_coordinator(std::function<void()> handler) {
  schedule(kNetworkDelay, [this, handler = std::move(handler)] { run_on_coordinator(handler); });
}

void FleetSimulation::run_on_coordinator(const std::function<void()>& handler) {
  if (now_ < coordinator_resumes_at_) {
    // The tick, which has no network delay, sees the gap before any delayed report.
    return schedule(coordinator_resumes_at_ - now_,
                    [this, handler] { send_to_coordinator(handler); });
  }
  handler();
  apply_effects();
}

void FleetSimulation::tick() {
  const base::Duration interval = options_.scheduler.tick_interval;
  for (const Worker& worker : workers_) {
    if (!worker.is_alive || worker.is_silent || !worker.reaches_servers) continue;
    capacity_seconds_ += worker.speed * base::to_seconds(interval);
  }
  if (now_ >= coordinator_resumes_at_)
    run_on_coordinator([this] { scheduler_.tick(get_running_time()); });
  schedule(now_ < coordinator_resumes_at_ ? std::min(interval, coordinator_resumes_at_ - now_)
                                          : interval,
           [this] { tick(); });
}

void FleetSimulation::apply_effects() {
  SchedulerEffects effects = scheduler_.take_effects(get_running_time());
  for (auto& [worker_id, update] : effects.updates) {
    for (const auto& grant : update.grants()) {
      SPOTPS_CHECK(grant.clock() <= state_.get_min_clock() + options_.staleness_bound);
      SPOTPS_CHECK(undecided_attempts_.insert(grant.attempt_id()).second);
    }
    if (is_message_lost()) continue;
    schedule(kNetworkDelay, [this, &worker = workers_[worker_id - 1], update = std::move(update)] {
      receive_update(worker, update);
    });
  }
  for (const protocol::AttemptId attempt_id : effects.aborted_attempt_ids) {
    SPOTPS_CHECK(undecided_attempts_.erase(attempt_id) == 1);
  }
  for (const WorkerId worker_id : effects.timed_out_worker_ids) {
    kill_worker(workers_[worker_id - 1]);
  }
  if (effects.job_pause) failure_reason_ = effects.job_pause->reason;
  measurements_.max_leased_count =
      std::max(measurements_.max_leased_count, undecided_attempts_.size());
}

void FleetSimulation::handle_commit(Worker& worker, protocol::AttemptId attempt_id,
                                    base::Duration compute_time) {
  const std::optional<Lease> lease = scheduler_.find_lease(attempt_id);
  if (!lease) return drop_attempt(worker, attempt_id);
  scheduler_.accept_commit(attempt_id, get_running_time());
  SPOTPS_CHECK(undecided_attempts_.erase(attempt_id) == 1);
  schedule(kAppendTime, [=, this, &worker, unit = lease->unit, unit_count = lease->unit_count] {
    run_on_coordinator([=, this, &worker] {
      SPOTPS_CHECK(!state_.is_committed(unit));
      pb::LogRecord record;
      record.mutable_unit_committed()->set_attempt_id(attempt_id);
      record.mutable_unit_committed()->set_partition(unit.partition);
      record.mutable_unit_committed()->set_clock(unit.clock);
      record.mutable_unit_committed()->set_further_unit_count(unit_count - 1);
      state_.apply_record(record);
      scheduler_.handle_durable_state(state_, get_running_time());
      worker.committed_unit_count += unit_count;
      acknowledged_seconds_ += base::to_seconds(get_run_time(unit, unit_count));
      useful_seconds_ += base::to_seconds(compute_time);
      ++measurements_.committed_run_count;
      erase_attempt(worker, attempt_id);
      if (worker.is_draining && worker.attempts.empty()) kill_worker(worker);
    });
  });
}

void FleetSimulation::send_heartbeat(Worker& worker) {
  if (!worker.is_alive) return;
  if (!worker.is_silent) start_next_attempt(worker);  // A test may have set starts_attempts.
  send_report(worker);
  schedule(kHeartbeatInterval, [this, &worker] { send_heartbeat(worker); });
}

void FleetSimulation::send_report(Worker& worker) {
  pb::WorkerReport report = std::exchange(worker.next_report, {});
  worker.next_report.set_sequence(report.sequence() + 1);
  if (worker.is_silent || is_message_lost()) return;
  report.set_draining(worker.is_draining);
  worker.requests.fill_report(report);
  if (worker.reaches_servers) worker.unanswered_since.reset();
  if (options_.reports_unresponsive_servers && worker.unanswered_since &&
      now_ - *worker.unanswered_since >= rpc::kReplyTimeout) {
    report.add_unresponsive_server_ids(0);
  }
  worker.input.fill_report(report, now_);
  const base::Duration elapsed_time = now_ - std::exchange(worker.reported_at, now_);
  const base::Duration cpu_time =
      std::min(worker.unreported_cpu_time, options_.thread_count * elapsed_time);
  worker.unreported_cpu_time -= cpu_time;
  report.mutable_usage()->set_waiting_seconds(base::to_seconds(elapsed_time));
  report.mutable_usage()->set_cpu_seconds(base::to_seconds(cpu_time));
  for (const Worker::Attempt& attempt : worker.attempts) {
    const base::Duration phase_time = now_ - attempt.phase_started_at;
    const bool is_computing = attempt.phase == pb::ATTEMPT_COMPUTING;
    auto& reported_attempt = *report.add_attempts();
    reported_attempt.set_attempt_id(attempt.id);
    reported_attempt.set_phase(attempt.phase);
    reported_attempt.set_compute_us((attempt.compute_time + (is_computing ? phase_time : 0s)) /
                                    1us);
    reported_attempt.set_pulled_us(attempt.pull_time / 1us);
    if (!is_computing && attempt.phase != pb::ATTEMPT_QUEUED) {
      reported_attempt.set_blocked_us(phase_time / 1us);
    } else if (is_computing && !options_.uses_cpu) {
      reported_attempt.set_inactive_us(phase_time / 1us);
    } else if (is_computing && worker.blocked_at) {
      reported_attempt.set_inactive_us((now_ - *worker.blocked_at) / 1us);
    }
  }
  send_to_coordinator([this, &worker, report = std::move(report)] {
    scheduler_.handle_report(worker.id, report, get_running_time());
  });
}

void FleetSimulation::receive_update(Worker& worker, const pb::WorkerUpdate& update) {
  if (!worker.is_alive || worker.is_silent) return;
  bool has_changed = worker.is_draining;
  if (!worker.reaches_servers && !worker.unanswered_since &&
      ((update.probes_servers() && !worker.answers_probes) || !update.grants().empty())) {
    worker.unanswered_since = now_;
  }
  for (const auto& grant : update.grants()) {
    worker.attempts.push_back({.id = grant.attempt_id(),
                               .unit = {grant.clock(), grant.partition()},
                               .unit_count = 1 + grant.further_unit_count()});
    worker.max_granted_run_length =
        std::max(worker.max_granted_run_length, worker.attempts.back().unit_count);
    if (options_.scheduling.prepares_runs() &&
        !worker.input.start_attempt(get_units(worker.attempts.back()), grant.attempt_id())) {
      worker.next_report.add_released_attempt_ids(grant.attempt_id());
      worker.attempts.pop_back();
      has_changed = true;
    }
  }
  has_changed |= worker.input.handle_update(update, now_);
  for (const Worker::Attempt& attempt : std::vector(worker.attempts)) {
    const bool is_revoked = std::ranges::count(update.revoked_attempt_ids(), attempt.id) > 0;
    const bool is_recalled = std::ranges::count(update.recalled_attempt_ids(), attempt.id) > 0;
    const bool is_between_computations =
        attempt.phase == pb::ATTEMPT_PULLING && attempt.finished_pull_count > 0;
    if (attempt.phase == pb::ATTEMPT_COMPUTING || is_between_computations) {
      find_attempt(worker, attempt.id)->is_revoked |= is_revoked;
    } else if (is_revoked ||
               (attempt.phase == pb::ATTEMPT_QUEUED && (is_recalled || worker.is_draining))) {
      if (is_revoked && attempt.phase == pb::ATTEMPT_QUEUED) worker.requests.record_missed_grant();
      worker.next_report.add_released_attempt_ids(attempt.id);
      drop_attempt(worker, attempt.id);
      has_changed = true;
    }
  }
  if (has_changed) send_report(worker);
  if (worker.is_draining && worker.attempts.empty()) return kill_worker(worker);
  start_next_attempt(worker);
}

void FleetSimulation::start_next_attempt(Worker& worker) {
  if (!worker.starts_attempts) return;
  Worker::Attempt* next_attempt = nullptr;
  uint32_t busy_count = 0;
  for (Worker::Attempt& attempt : worker.attempts) {
    if (attempt.phase == pb::ATTEMPT_PULLING || attempt.phase == pb::ATTEMPT_COMPUTING)
      ++busy_count;
    if (attempt.phase != pb::ATTEMPT_QUEUED) continue;
    if (next_attempt == nullptr || attempt.unit < next_attempt->unit) next_attempt = &attempt;
  }
  if (busy_count == options_.thread_count) return;
  const bool is_idle = std::ranges::all_of(worker.attempts, [](const Worker::Attempt& attempt) {
    return attempt.phase == pb::ATTEMPT_QUEUED;
  });
  const bool is_report_due = worker.requests.record_request(next_attempt != nullptr, is_idle, now_);
  if (next_attempt == nullptr) {
    if (is_report_due) send_report(worker);
    return;
  }
  start_pull(worker, *next_attempt);
  start_next_attempt(worker);
}

void FleetSimulation::start_pull(Worker& worker, Worker::Attempt& attempt) {
  enter_phase(worker, attempt, pb::ATTEMPT_PULLING,
              kPullTime + worker.pull_delay +
                  std::max(draw_server_delay(attempt.unit_count),
                           queue_exchange(worker, attempt, kPullByteFraction)));
}

// Ends the attempt's current phase, or tries again later if a fault prevents that.
void FleetSimulation::advance_attempt(Worker& worker, protocol::AttemptId attempt_id) {
  Worker::Attempt* attempt = find_attempt(worker, attempt_id);
  if (attempt == nullptr) return;
  const bool is_computing = attempt->phase == pb::ATTEMPT_COMPUTING;
  const bool can_advance = is_computing ? worker.speed > 0 && attempt->unit != worker.hung_unit
                                        : worker.reaches_servers && now_ >= servers_resume_at_;
  if (worker.is_silent || !can_advance) {
    return schedule(kRetryInterval, [=, this, &worker] { advance_attempt(worker, attempt_id); });
  }
  const std::vector<protocol::UnitId> units = list_units(attempt->unit, attempt->unit_count);
  if (attempt->phase == pb::ATTEMPT_PULLING) {
    for (const protocol::UnitId unit : units) {
      if (on_computation && attempt->finished_pull_count == 0) on_computation(worker, unit);
    }
    ++attempt->finished_pull_count;
    attempt->pull_time += std::min(now_ - attempt->phase_started_at, rpc::kNodeTimeout);
    const double slowdown = (worker.speed > 0 ? 1 / worker.speed : 1) / options_.pull_count;
    return enter_phase(
        worker, *attempt, pb::ATTEMPT_COMPUTING,
        base::scale_duration(get_run_time(attempt->unit, attempt->unit_count), slowdown));
  }
  if (!is_computing) {
    return send_to_coordinator([=, this, &worker, compute_time = attempt->compute_time] {
      handle_commit(worker, attempt_id, compute_time);
    });
  }
  if (attempt->finished_pull_count < options_.pull_count) {
    attempt->compute_time += now_ - attempt->phase_started_at;
    return start_pull(worker, *attempt);
  }
  const bool has_failed = worker.fails_unit && std::ranges::any_of(units, worker.fails_unit);
  if (has_failed) add_failure(worker).set_attempt_id(attempt_id);
  if (has_failed || attempt->is_revoked) {
    drop_attempt(worker, attempt_id);
    send_report(worker);
  } else {
    attempt->compute_time += now_ - attempt->phase_started_at;
    worker.unreported_cpu_time += attempt->compute_time;
    enter_phase(worker, *attempt, pb::ATTEMPT_PUSHING,
                kStageTime + worker.push_delay +
                    std::max(draw_server_delay(attempt->unit_count),
                             queue_exchange(worker, *attempt, 1 - kPullByteFraction)));
  }
  start_next_attempt(worker);
}

void FleetSimulation::enter_phase(Worker& worker, Worker::Attempt& attempt, pb::AttemptPhase phase,
                                  base::Duration duration) {
  attempt.phase = phase;
  attempt.phase_started_at = now_;
  schedule(duration, [this, &worker, id = attempt.id] { advance_attempt(worker, id); });
  send_report(worker);
}

void FleetSimulation::drop_attempt(Worker& worker, protocol::AttemptId attempt_id) {
  const Worker::Attempt* attempt = find_attempt(worker, attempt_id);
  if (attempt == nullptr) return;
  const bool is_computing = attempt->phase == pb::ATTEMPT_COMPUTING;
  if (!worker.is_silent && worker.speed > 0) {
    repeated_seconds_ += base::to_seconds(attempt->compute_time +
                                          (is_computing ? now_ - attempt->phase_started_at : 0s));
  }
  erase_attempt(worker, attempt_id);
}

void FleetSimulation::erase_attempt(Worker& worker, protocol::AttemptId attempt_id) {
  const Worker::Attempt* attempt = find_attempt(worker, attempt_id);
  if (attempt == nullptr) return;
  if (attempt->phase != pb::ATTEMPT_QUEUED) worker.requests.record_attempt_end(now_);
  worker.input.end_attempt(get_units(*attempt), attempt_id, /*keeps_run=*/attempt->is_revoked);
  std::erase_if(worker.attempts, [&](const auto& other) { return other.id == attempt_id; });
}

pb::WorkerReport::Failure& FleetSimulation::add_failure(Worker& worker) const {
  pb::WorkerReport::Failure& failure = *worker.next_report.add_failures();
  failure.set_reason("clicks.tsv:7: injected failure");
  failure.set_kind(options_.failure_kind);
  return failure;
}

protocol::UnitRange FleetSimulation::get_units(const Worker::Attempt& attempt) const {
  const protocol::UnitIndex begin = numbering_.get_index(attempt.unit);
  return {begin, begin + attempt.unit_count};
}

base::Duration FleetSimulation::get_run_time(protocol::UnitId first_unit,
                                             uint32_t unit_count) const {
  base::Duration run_time{0};
  for (const protocol::UnitId unit : list_units(first_unit, unit_count)) {
    run_time += options_.get_unit_time ? options_.get_unit_time(unit) : kUnitTime;
  }
  return run_time;
}

base::Duration FleetSimulation::draw_server_delay(uint32_t unit_count) {
  servers_free_at_ = std::max(servers_free_at_, now_);
  if (options_.get_server_time) servers_free_at_ += options_.get_server_time(unit_count);
  const base::Duration queue_time = servers_free_at_ - now_;
  if (options_.server_delay == base::Duration{0}) return queue_time;
  return queue_time +
         base::scale_duration(options_.server_delay, std::exponential_distribution()(generator_));
}

base::Duration FleetSimulation::queue_exchange(Worker& worker, const Worker::Attempt& attempt,
                                               double fraction) {
  if (SimulatedLink* link = worker.link.get()) {
    link->free_at = std::max(link->free_at, now_) +
                    base::scale_duration(link->unit_transfer_time, fraction * attempt.unit_count);
    return link->free_at - now_;
  }
  if (options_.exchange_cpu_time == base::Duration{0}) return {};
  const base::Duration cpu_time = base::scale_duration(
      options_.exchange_cpu_time, fraction * attempt.unit_count / worker.speed);
  worker.unreported_cpu_time += cpu_time;
  worker.exchanges_end_at =
      std::max(worker.exchanges_end_at, now_) + cpu_time / options_.thread_count;
  return worker.exchanges_end_at - now_;
}

bool FleetSimulation::is_message_lost() {
  return options_.loss_probability > 0 &&
         std::bernoulli_distribution(options_.loss_probability)(generator_);
}

}  // namespace spotps::coordinator
