#pragma once

#include "fleet_simulation.h"

namespace spotps::coordinator {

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
