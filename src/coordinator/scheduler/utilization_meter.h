#pragma once

#include <array>

#include "base/executor.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

// What prevents the next grant.
enum class Constraint {
  kWorkers,        // None has a free slot.
  kInput,          // The oldest open units are not ready.
  kServers,        // Requests are queueing at the servers.
  kWindow,         // The staleness bound.
  kInFlightLimit,  // The limit on units in flight.
  kRamp,           // That limit or the window, while the start or the end of the job reduces it.
};

// Averages over the last few seconds: what constrains the job, and how busy its workers are.
class UtilizationMeter {
 public:
  void add_interval(Constraint constraint, base::Duration duration);
  void add_usage(const pb::WorkerUsage& usage, uint32_t core_count);
  void add_read_units(int64_t count) { read_unit_count_ += static_cast<double>(count); }
  void add_committed_units(int64_t count) { committed_unit_count_ += static_cast<double>(count); }

  Constraint get_constraint() const;
  // Returns 0 before the first usage.
  uint32_t estimate_useful_worker_count(uint32_t worker_count) const;

 private:
  std::array<double, static_cast<size_t>(Constraint::kRamp) + 1> constraint_seconds_{};
  double busy_seconds_ = 0;
  double compute_seconds_ = 0;  // Part of busy_seconds_.
  double worker_seconds_ = 0;
  double read_unit_count_ = 0;
  double committed_unit_count_ = 0;
};

// Returns how many workers it takes to do the work of busy_worker_count without queueing.
uint32_t add_worker_headroom(double busy_worker_count);

}  // namespace spotps::coordinator
