// FleetSimulation: the workers' readers and the store that they share.

#include "fleet_simulation.h"

namespace spotps::coordinator {
namespace {

constexpr base::Duration kReadStep = std::chrono::milliseconds(5);

}  // namespace

void FleetSimulation::start_reader(Worker& worker) {
  const auto get_progress = [&worker] {
    client::InputProgress progress{worker.read_progress};
    for (const auto& [end, read] : worker.reads) {
      if (read.value.host_index && read.value.unfetched_count <= 0) {
        progress.fetched_ranges.push_back(read.units);
      }
    }
    return progress;
  };
  worker.input.start(
      {.read_depth = options_.thread_count + 1,
       .on_assigned = std::bind_front(&FleetSimulation::start_read, this, std::ref(worker)),
       .on_revoked = [&worker](protocol::UnitRange units) { worker.reads.erase(units); },
       .get_progress = get_progress});
}

void FleetSimulation::start_read(Worker& worker, const client::Assignment& assignment) {
  SimulatedRead read{.run_length = assignment.run_length,
                     .first_byte_at = now_ + options_.store_latency};
  int64_t fetch_count = assignment.units.size();
  const auto split_end = std::ranges::upper_bound(split_bounds_, assignment.units.begin);
  if (split_end != split_bounds_.end()) {
    // Any part of a split needs all of its bytes.
    fetch_count = *split_end - *std::prev(split_end);
    const size_t host_index =
        (split_end - split_bounds_.begin()) % options_.store_host_shares.size();
    read.host_index = host_index;
    if (options_.first_packet_delay > base::Duration{0} &&
        worker.contacted_host_indexes.insert(host_index).second) {
      read.first_byte_at += base::scale_duration(options_.first_packet_delay,
                                                 std::exponential_distribution()(generator_));
    }
  }
  read.unfetched_count = static_cast<double>(fetch_count);
  measurements_.fetched_unit_count += fetch_count;
  worker.reads.insert(assignment.units, read);
  if (on_read) on_read(worker, assignment.units);
}

void FleetSimulation::advance_reads() {
  std::vector<double> fetch_rates;
  fetch_counts_.resize(options_.store_host_shares.size());
  for (const double share : options_.store_host_shares) {
    const uint32_t fetch_count = std::max(std::exchange(fetch_counts_[fetch_rates.size()], 0), 1U);
    fetch_rates.push_back(std::min(options_.connection_units_per_second,
                                   share * options_.store_units_per_second / fetch_count));
  }
  for (Worker& worker : workers_) {
    if (worker.reads.empty() || !worker.is_alive || worker.is_silent) continue;
    advance_reads(worker, fetch_rates);
  }
  schedule(kReadStep, [this] { advance_reads(); });
}

// All assignments are fetched at once. The oldest are prepared on the cores that are then free.
void FleetSimulation::advance_reads(Worker& worker, const std::vector<double>& fetch_rates) {
  double free_core_count = now_ < worker.exchanges_end_at ? 0 : options_.thread_count;
  if (options_.uses_cpu) {
    free_core_count -= static_cast<double>(
        std::ranges::count(worker.attempts, pb::ATTEMPT_COMPUTING, &Worker::Attempt::phase));
  }
  // Returns the share of a core that is granted.
  const auto use_core = [&](double max_share) {
    const double share = std::clamp(free_core_count, 0.0, max_share);
    free_core_count -= share;
    worker.unreported_cpu_time += base::scale_duration(kReadStep, share);
    return share;
  };
  std::vector<protocol::UnitRange> fetched_ranges;
  for (const protocol::UnitRange units : worker.reads.list_overlaps(protocol::kAllUnits)) {
    SimulatedRead& read = worker.reads.at(units.begin);
    if (now_ < read.first_byte_at || (worker.hangs_read && worker.hangs_read(units))) continue;
    ++worker.read_progress;
    if (read.unfetched_count <= 0) {
      fetched_ranges.push_back(units);
      continue;
    }
    ++fetch_counts_[read.host_index.value_or(0)];
    double rate = worker.fetch_speed * fetch_rates[read.host_index.value_or(0)];
    if (const double cpu_seconds = base::to_seconds(options_.fetch_cpu_time); cpu_seconds > 0) {
      rate = use_core(rate * cpu_seconds / worker.speed) * worker.speed / cpu_seconds;
    }
    read.unfetched_count -= rate * base::to_seconds(kReadStep);
  }
  for (const protocol::UnitRange units : fetched_ranges) {
    // A failure releases the other ranges of its assignment.
    if (free_core_count <= 0 || !worker.reads.covers(units)) continue;
    worker.reads.at(units.begin).cpu_time +=
        base::scale_duration(kReadStep, use_core(1) * worker.speed);
    finish_prepared_runs(worker, units);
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
