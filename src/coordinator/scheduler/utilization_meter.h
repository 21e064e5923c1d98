#pragma once

#include <array>
#include <cmath>
#include <deque>
#include <optional>
#include <vector>

#include "base/executor.h"
#include "protocol/identifiers.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

// What prevents the next grant.
enum class Constraint {
  kWorkers,        // None has a free slot.
  kInput,          // The oldest open units are not ready.
  kServers,        // Requests are queueing at the servers.
  kClockWindow,    // The staleness bound.
  kInFlightLimit,  // The limit on units in flight.
  kRamp,  // That limit or the clock window, while the start or the end of the job reduces it.
};

// What has limited the job in the last few seconds.
struct FleetLoad {
  Constraint constraint = Constraint::kWorkers;
  // The workers that would do the recent work without queueing; 0 before the first usage.
  uint32_t needed_worker_count = 0;
};

// Measures how busy the workers and the servers are, and what a unit costs a worker. See
// journal/status-figures.md.
class UtilizationMeter {
 public:
  struct Conditions {
    Constraint constraint = Constraint::kWorkers;
    uint32_t worker_count = 0;
    base::Duration server_wait{0};  // Of recent attempts.
    bool are_servers_queueing = false;
  };

  // Call at every tick.
  void add_interval(const Conditions& conditions, base::Duration duration);
  // Returns the time for which the worker could not have taken other work.
  double add_usage(const pb::WorkerUsage& usage, uint32_t core_count);
  // busy_seconds is the server's total since it started.
  void add_server_load(protocol::ServerId server_id, double busy_seconds);
  void add_read_units(int64_t count) { read_unit_count_ += static_cast<double>(count); }
  // worker_seconds is the sum of add_usage's results for that worker since its previous commit.
  void add_commit(int64_t unit_count, double worker_seconds);

  FleetLoad get_load(uint32_t worker_count) const;

  // The next three results change only while units commit, so they outlast a stall or the fleet.
  // Returns the time for which a unit occupies a worker, or nullopt if that is unknown.
  std::optional<double> get_worker_seconds_per_unit() const;
  // Returns how many workers the servers and the input can keep busy; infinite if unknown.
  double get_supported_worker_count() const;
  // Returns the time for which an attempt usually waits for servers; 0 if unknown.
  base::Duration get_server_wait() const;

 private:
  struct ServerLoad {
    std::optional<double> total_busy_seconds;
    double busy_seconds = 0;
  };

  struct Estimate {
    double supported_worker_count = INFINITY;
    base::Duration server_wait{0};
  };

  template <typename Value>
  Value get_median(Value Estimate::*field) const;
  Constraint get_constraint() const;
  double get_server_utilization() const;
  double estimate_supported_worker_count(const Conditions& conditions) const;

  // Sums that decay within seconds.
  std::array<double, static_cast<size_t>(Constraint::kRamp) + 1> constraint_seconds_{};
  std::vector<ServerLoad> server_loads_;  // By server ID.
  double busy_seconds_ = 0;
  double compute_seconds_ = 0;   // Part of busy_seconds_.
  double occupied_seconds_ = 0;  // Includes busy_seconds_.
  double worker_seconds_ = 0;
  double read_unit_count_ = 0;
  double committed_unit_count_ = 0;

  // Sums over commits, which decay with each estimate.
  double costed_unit_count_ = 0;
  double costed_seconds_ = 0;

  std::deque<Estimate> estimates_;  // The latest.
  base::Duration estimate_age_{0};
  bool has_new_commit_ = false;  // Since the last add_interval.
};

}  // namespace spotps::coordinator
