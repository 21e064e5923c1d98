#pragma once

#include <deque>
#include <functional>
#include <random>

#include "client/held_input.h"
#include "client/unit_requests.h"
#include "coordinator/scheduler/scheduler.h"

namespace spotps::coordinator {

struct FleetOptions {
  uint32_t worker_count = 32;
  uint32_t thread_count = 1;
  uint32_t partition_count = 64;
  protocol::Clock clock_count = 1'000'000;
  uint32_t staleness_bound = 3;
  pb::SchedulingSpec scheduling;
  SchedulerOptions scheduler;
  // A unit's compute time at speed 1, the same on every worker. Unset means 250 ms.
  std::function<base::Duration(protocol::UnitId)> get_unit_time;
  // What the JobSpec announces of that time.
  uint32_t compute_time_ms = 0;
  // Otherwise units sleep, or wait for another process.
  bool uses_cpu = true;
  // An attempt alternates this many times between a pull and an equal share of its computation.
  uint32_t pull_count = 1;
  // The mean of an exponential delay that each pull and each stage takes in addition.
  base::Duration server_delay{0};
  // The time for which a pull or a stage of that many units occupies all servers. Unset means 0.
  std::function<base::Duration(uint32_t)> get_server_time;
  // With scheduling.prepares_runs.
  base::Duration store_latency{0};
  double store_units_per_second = 1e12;
  // The store's hosts share that rate in these proportions, and hold the splits in turn.
  std::vector<double> store_host_shares = {1};
  double connection_units_per_second = 1e12;
  base::Duration prepare_time{0};  // Of a unit, at speed 1.
  // The CPU time in which the network receives a unit's input, and transfers its pull and push.
  base::Duration fetch_cpu_time{0};
  base::Duration exchange_cpu_time{0};
  // The mean of an exponential delay of a worker's first request to each of the store's hosts.
  base::Duration first_packet_delay{0};
  // A worker that does not reach the servers reports them, as WorkerSession does.
  bool reports_unresponsive_servers = false;
  // Of grants and reports.
  double loss_probability = 0;
  pb::FailureKind failure_kind = pb::FAILURE_RETRYABLE;
  uint64_t seed = 1;
};

struct SimulatedRead {
  uint32_t run_length = 1;
  std::optional<size_t> host_index;  // Unset for local input.
  base::TimePoint first_byte_at;
  double unfetched_count = 0;
  base::Duration cpu_time{0};  // Spent on its next run.
};

// Transfers the pulls and pushes of its workers in turn, also those of revoked attempts.
struct SimulatedLink {
  base::Duration unit_transfer_time{0};
  base::TimePoint free_at;
};

// An event simulation of the production Scheduler and JobState, with modelled workers, servers and
// log. Aborts if a grant breaks the staleness bound, a unit commits twice or an attempt is decided
// twice.
class FleetSimulation {
 public:
  // A worker process. Tests inject faults by setting the first group of fields.
  struct Worker {
    double speed = 1;                           // 0 hangs the compute thread.
    std::optional<protocol::UnitId> hung_unit;  // Hangs only the thread that computes it.
    bool starts_attempts = true;                // false stalls it between two units.
    bool is_silent = false;
    bool reaches_servers = true;
    bool answers_probes = false;  // Although it does not reach the servers otherwise.
    base::Duration pull_delay{0};
    base::Duration push_delay{0};
    std::shared_ptr<SimulatedLink> link;  // Null is unlimited.
    std::function<bool(protocol::UnitId)> fails_unit;
    double fetch_speed = 1;
    std::function<bool(protocol::UnitRange)> fails_read;
    std::function<bool(protocol::UnitRange)> hangs_read;

    std::string host_name;
    bool is_alive = true;
    bool is_draining = false;
    std::optional<base::TimePoint> blocked_at;
    uint64_t committed_unit_count = 0;
    uint32_t max_granted_run_length = 0;

    struct Attempt {
      protocol::AttemptId id = 0;
      protocol::UnitId unit;
      uint32_t unit_count = 1;
      pb::AttemptPhase phase = pb::ATTEMPT_QUEUED;
      base::TimePoint phase_started_at;
      base::Duration compute_time{0};  // Before the current phase.
      base::Duration pull_time{0};
      uint32_t finished_pull_count = 0;
      bool is_revoked = false;
    };
    WorkerId id = kNoWorker;
    std::vector<Attempt> attempts;
    client::UnitRequests requests;
    pb::WorkerReport next_report;
    client::HeldInput input;
    protocol::RangeMap<SimulatedRead> reads;
    uint64_t read_progress = 0;
    std::set<size_t> contacted_host_indexes;
    base::TimePoint exchanges_end_at;  // Until then, pulls and pushes occupy all its cores.
    base::Duration unreported_cpu_time{0};
    base::TimePoint reported_at;
    std::optional<base::TimePoint> unanswered_since;  // With reports_unresponsive_servers.
  };

  struct Measurements {
    // Acknowledged compute time over the capacity of the live workers.
    double efficiency = 0;
    // Compute time of live workers in attempts that did not commit, over that in attempts that did.
    double repeated_fraction = 0;
    size_t max_leased_count = 0;
    uint64_t fetched_unit_count = 0;
    uint64_t committed_run_count = 0;
    pb::JobCounters counters;
  };

  explicit FleetSimulation(FleetOptions options);

  Worker& add_worker();
  Worker& get_worker(size_t index) { return workers_[index]; }
  Worker& choose_live_worker();
  void kill_worker(Worker& worker);
  // Hangs the compute thread without using CPU time.
  void block_worker(Worker& worker) const;
  void warn_worker(Worker& worker);
  void start_next_attempt(Worker& worker);
  void pause_servers(base::Duration duration) { servers_resume_at_ = now_ + duration; }
  void pause_coordinator(base::Duration duration);

  void schedule(base::Duration delay, std::function<void()> action);
  // Stops early when the job is complete or has failed.
  void run_for(base::Duration duration);
  // Returns the measurements since the last call.
  Measurements take_measurements();

  double get_elapsed_seconds() const { return base::to_seconds(now_.time_since_epoch()); }
  Constraint get_constraint() const { return scheduler_.get_fleet_load().constraint; }
  bool is_complete() const { return state_.get_min_clock() == options_.clock_count; }
  const std::optional<std::string>& get_failure_reason() const { return failure_reason_; }
  size_t count_undecided_attempts() const { return undecided_attempts_.size(); }
  pb::JobStatus get_status() const;
  std::mt19937_64& get_generator() { return generator_; }

  // Called when a worker starts to compute a unit.
  std::function<void(Worker&, protocol::UnitId)> on_computation;
  // Called when a worker is assigned units.
  std::function<void(Worker&, protocol::UnitRange)> on_read;

 private:
  // The coordinator.
  base::TimePoint get_running_time() const;
  void send_to_coordinator(std::function<void()> handler);
  void run_on_coordinator(const std::function<void()>& handler);
  void tick();
  void apply_effects();
  void handle_commit(Worker& worker, protocol::AttemptId attempt_id, base::Duration compute_time);

  // The workers.
  void send_heartbeat(Worker& worker);
  void send_report(Worker& worker);
  void receive_update(Worker& worker, const pb::WorkerUpdate& update);
  void start_pull(Worker& worker, Worker::Attempt& attempt);
  void advance_attempt(Worker& worker, protocol::AttemptId attempt_id);
  void enter_phase(Worker& worker, Worker::Attempt& attempt, pb::AttemptPhase phase,
                   base::Duration duration);
  void drop_attempt(Worker& worker, protocol::AttemptId attempt_id);
  void erase_attempt(Worker& worker, protocol::AttemptId attempt_id);
  pb::WorkerReport::Failure& add_failure(Worker& worker) const;

  // fleet_reads.cc.
  void start_reader(Worker& worker);
  void start_read(Worker& worker, const client::Assignment& assignment);
  void advance_reads();
  void advance_reads(Worker& worker, const std::vector<double>& fetch_rates);
  void finish_prepared_runs(Worker& worker, protocol::UnitRange units);

  base::Duration get_run_time(protocol::UnitId first_unit, uint32_t unit_count) const;
  base::Duration draw_server_delay(uint32_t unit_count);
  // Returns the time until the worker has transferred fraction of the attempt's bytes.
  base::Duration queue_exchange(Worker& worker, const Worker::Attempt& attempt, double fraction);
  protocol::UnitRange get_units(const Worker::Attempt& attempt) const;
  bool is_message_lost();

  FleetOptions options_;
  std::mt19937_64 generator_;
  base::TimePoint now_;
  std::multimap<base::TimePoint, std::function<void()>> events_;
  base::TimePoint servers_resume_at_;
  base::TimePoint servers_free_at_;
  base::TimePoint coordinator_resumes_at_;
  base::Duration paused_time_{0};

  protocol::JobState state_;
  protocol::UnitNumbering numbering_{state_.get_spec()};
  std::vector<protocol::UnitIndex> split_bounds_ = {0};
  std::vector<uint32_t> fetch_counts_;  // In progress, for each of the store's hosts.
  Scheduler scheduler_;
  std::deque<Worker> workers_;  // Worker ID i is at index i - 1.
  std::set<protocol::AttemptId> undecided_attempts_;
  std::optional<std::string> failure_reason_;

  Measurements measurements_;
  double capacity_seconds_ = 0;
  double acknowledged_seconds_ = 0;
  double useful_seconds_ = 0;
  double repeated_seconds_ = 0;
};

// Returns the state of a job that has just been created in term 1.
protocol::JobState make_running_job(const pb::JobSpec& spec);

// Returns a get_unit_time with a log-normal distribution whose mean is 250 ms.
std::function<base::Duration(protocol::UnitId)> make_log_normal_times(double sigma);

}  // namespace spotps::coordinator
