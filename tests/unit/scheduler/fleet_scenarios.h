#pragma once

#include "fleet_simulation.h"

namespace spotps::coordinator {

// Split lengths are log-normal, with a mean of 305 units.
inline void draw_splits(double sigma, FleetOptions& options) {
  options.scheduling.clear_split_unit_counts();
  std::mt19937_64 generator(options.seed);
  for (int64_t remaining_count = options.partition_count * options.clock_count;
       remaining_count > 0;) {
    const double factor = std::exp(sigma * (std::normal_distribution()(generator) - sigma / 2));
    const int64_t unit_count = std::clamp<int64_t>(std::llround(305 * factor), 1, remaining_count);
    options.scheduling.add_split_unit_counts(unit_count);
    remaining_count -= unit_count;
  }
}

// 3e9 rows in units of 4,096 and in splits of 1.25M, times scale. The store sends
// 4 GB/s. Server times are fitted to 77M rows/s at 131,072 rows in a run, and 19M at 12,000.
inline FleetOptions make_night_options(uint32_t worker_count, uint32_t thread_count,
                                       uint64_t seed = 1, double scale = 1) {
  using std::chrono::nanoseconds;
  constexpr int kUnitRowCount = 4096;
  constexpr double kUnitBytes = 48 * kUnitRowCount;
  FleetOptions options{
      .worker_count = worker_count,
      .thread_count = thread_count,
      .partition_count = static_cast<uint32_t>(29'297 * scale),
      .clock_count = 25,
      .get_unit_time = [](protocol::UnitId) { return nanoseconds(300 * kUnitRowCount); },
      .server_delay = std::chrono::milliseconds(10),
      .get_server_time =
          [](uint32_t unit_count) {
            const double row_count = unit_count * kUnitRowCount;
            const double key_count = 6.4 * row_count * std::pow(row_count / 16384, -0.215);
            return base::from_seconds((0.43e-3 + 2.42e-9 * key_count) / 2);
          },
      .store_latency = std::chrono::milliseconds(50),
      .store_units_per_second = 4e9 / kUnitBytes,
      .connection_units_per_second = 100e6 / kUnitBytes,
      .prepare_time = nanoseconds(900 * kUnitRowCount),
      .seed = seed};
  pb::SchedulingSpec& scheduling = options.scheduling;
  const int64_t unit_count = options.partition_count * options.clock_count;
  scheduling.set_prepares_runs(true);
  scheduling.set_max_run_length(64);
  scheduling.set_max_units_in_flight(unit_count * 8 / 100);
  scheduling.set_ramp_fraction(1);
  scheduling.set_taper_fraction(0.5);
  draw_splits(/*sigma=*/0, options);
  return options;
}

// Fits options to the fleet of docs/benchmarks.md, whose network takes 9 ns of CPU time for each
// byte, and whose 15 file servers send 350 to 550 MB/s. The limits are those of the planner.
inline void use_measured_fleet(FleetOptions& options) {
  using std::chrono::nanoseconds;
  constexpr int kUnitRowCount = 4096;
  constexpr int kHostCount = 15;
  const int64_t unit_count = options.partition_count * options.clock_count;
  options.clock_count = 12;
  options.partition_count = unit_count / options.clock_count;
  options.get_unit_time = [](protocol::UnitId) { return nanoseconds(200 * kUnitRowCount); };
  options.get_server_time = [get_time = options.get_server_time](uint32_t run_length) {
    return get_time(run_length) * 5 / 6;
  };
  options.server_delay = std::chrono::milliseconds(40);
  options.prepare_time = nanoseconds(800 * kUnitRowCount);
  options.fetch_cpu_time = nanoseconds(530 * kUnitRowCount);
  options.exchange_cpu_time = nanoseconds(400 * kUnitRowCount);
  options.store_units_per_second = kHostCount * 450e6 / (59 * kUnitRowCount);
  options.store_host_shares.clear();
  for (int index = 0; index < kHostCount; ++index) {
    options.store_host_shares.push_back((350 + 200.0 * index / (kHostCount - 1)) / 450 /
                                        kHostCount);
  }
  options.scheduling.set_max_run_length(110);
  options.scheduling.set_taper_fraction(0.25);
  options.scheduling.set_min_units_in_flight(options.scheduling.max_units_in_flight() / 32);
  draw_splits(/*sigma=*/0, options);
}

// Fits options to dcn, whose worker computes one run at a time on four cores, at 39 us of CPU time
// for each row. Requires a thread_count of 1. The limits are those of the planner.
inline void use_deep_model(FleetOptions& options) {
  using std::chrono::nanoseconds;
  constexpr int kUnitRowCount = 4096;
  options.get_unit_time = [](protocol::UnitId) { return nanoseconds(39'000 / 4 * kUnitRowCount); };
  options.uses_cpu = false;  // The reader shares the cores.
  options.get_server_time = nullptr;
  options.server_delay = std::chrono::milliseconds(30);
  pb::SchedulingSpec& scheduling = options.scheduling;
  scheduling.set_max_run_length(4);
  scheduling.set_max_units_in_flight(options.partition_count * options.clock_count / 1000);
  scheduling.set_min_units_in_flight(scheduling.max_units_in_flight() / 32);
  scheduling.set_ramp_fraction(1.0 / 32);
  scheduling.set_taper_fraction(0.25);
}

// Multiplies the speeds of the first worker_count workers by factors between 0.6 and 1.3.
inline void vary_speeds(FleetSimulation& fleet, size_t worker_count) {
  for (size_t index = 0; index < worker_count; ++index) {
    fleet.get_worker(index).speed *=
        std::uniform_real_distribution(0.6, 1.3)(fleet.get_generator());
  }
}

// Revokes a random worker every interval and starts its replacement after boot_time. A share of
// silent_fraction goes silent; the others are warned.
inline void schedule_revocations(FleetSimulation& fleet, base::Duration interval,
                                 double silent_fraction, base::Duration boot_time,
                                 double silent_credit = 0.5) {
  fleet.schedule(interval, [=, &fleet] {
    FleetSimulation::Worker& worker = fleet.choose_live_worker();
    const bool is_silent = silent_credit + silent_fraction >= 1;
    if (is_silent) {
      worker.is_silent = true;
    } else {
      fleet.warn_worker(worker);
    }
    fleet.schedule(boot_time, [&fleet, speed = worker.speed] { fleet.add_worker().speed = speed; });
    schedule_revocations(fleet, interval, silent_fraction, boot_time,
                         silent_credit + silent_fraction - (is_silent ? 1 : 0));
  });
}

// Every interval, gives each of the first worker_count workers the speed with that probability.
inline void schedule_slow_sets(FleetSimulation& fleet, size_t worker_count, double probability,
                               double speed, base::Duration interval) {
  for (size_t index = 0; index < worker_count; ++index) {
    const bool is_slow = std::bernoulli_distribution(probability)(fleet.get_generator());
    fleet.get_worker(index).speed = is_slow ? speed : 1;
  }
  fleet.schedule(interval, [=, &fleet] {
    schedule_slow_sets(fleet, worker_count, probability, speed, interval);
  });
}

}  // namespace spotps::coordinator
