// FleetSimulation: the workers' readers and the store that they share.

#include "fleet_simulation.h"

namespace spotps::coordinator {
namespace {

constexpr base::Duration kReadStep = std::chrono::milliseconds(5);

}  // namespace

void FleetSimulation::start_reader(Worker& worker) {
  const auto add_read = [this, &worker](const client::Assignment& assignment) {
    // Any part of a split needs all of its bytes.
    int64_t fetch_count = assignment.units.size();
    const auto split_end = std::ranges::upper_bound(split_bounds_, assignment.units.begin);
    if (split_end != split_bounds_.end()) fetch_count = *split_end - *std::prev(split_end);
    measurements_.fetched_unit_count += fetch_count;
    worker.reads.insert(assignment.units, {.run_length = assignment.run_length,
                                           .first_byte_at = now_ + options_.store_latency,
                                           .unfetched_count = static_cast<double>(fetch_count)});
    if (on_read) on_read(worker, assignment.units);
  };
  worker.input.start(
      {.read_depth = options_.thread_count + 1,
       .on_assigned = add_read,
       .on_revoked = [&worker](protocol::UnitRange units) { worker.reads.erase(units); },
       .get_progress = [&worker] { return client::InputProgress{worker.read_progress}; }});
}

void FleetSimulation::advance_reads() {
  const double fetch_rate =
      std::min(options_.connection_units_per_second,
               options_.store_units_per_second / std::max(std::exchange(fetch_count_, 0), 1U));
  for (Worker& worker : workers_) {
    if (worker.reads.empty() || !worker.is_alive || worker.is_silent) continue;
    advance_reads(worker, fetch_rate);
  }
  schedule(kReadStep, [this] { advance_reads(); });
}

// All assignments are fetched at once. The oldest are prepared on the cores that do not compute.
void FleetSimulation::advance_reads(Worker& worker, double fetch_rate) {
  int64_t free_core_count = options_.thread_count;
  if (options_.uses_cpu) {
    free_core_count -=
        std::ranges::count(worker.attempts, pb::ATTEMPT_COMPUTING, &Worker::Attempt::phase);
  }
  for (const protocol::UnitRange units : worker.reads.list_overlaps(protocol::kAllUnits)) {
    SimulatedRead& read = worker.reads.at(units.begin);
    if (now_ < read.first_byte_at || (worker.hangs_read && worker.hangs_read(units))) continue;
    ++worker.read_progress;
    if (read.unfetched_count > 0) {
      ++fetch_count_;
      read.unfetched_count -= worker.fetch_speed * fetch_rate * base::to_seconds(kReadStep);
    } else if (free_core_count-- > 0) {
      read.cpu_time += base::scale_duration(kReadStep, worker.speed);
      finish_prepared_runs(worker, units);
    }
  }
}

void FleetSimulation::finish_prepared_runs(Worker& worker, protocol::UnitRange units) {
  const protocol::UnitIndex first_index = units.begin;
  while (!units.empty()) {
    SimulatedRead& read = worker.reads.at(units.begin);
    const protocol::UnitRange run = numbering_.get_first_run(units, read.run_length);
    if (read.cpu_time < run.size() * options_.prepare_time) break;
    read.cpu_time -= run.size() * options_.prepare_time;
    units.begin = run.end;
    if (worker.fails_read && worker.fails_read(run)) {
      SPOTPS_CHECK(worker.input.fail_read(run.begin));
      add_failure(worker).set_unit_index(run.begin);
      break;
    }
    worker.reads.erase(run);
    worker.input.add_ready_run(run, nullptr);
  }
  if (units.begin != first_index) send_report(worker);
}

}  // namespace spotps::coordinator
