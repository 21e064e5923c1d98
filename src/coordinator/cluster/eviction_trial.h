#pragma once

#include "base/executor.h"
#include "base/rate_average.h"
#include "protocol/log.pb.h"

namespace spotps::coordinator {

// Measures whether the latest verdict against slow servers has raised the job's rate. Until one
// has, each eviction doubles the lost time that the next verdict requires. Performs no I/O.
class EvictionTrial {
 public:
  EvictionTrial(const pb::HealthCheckpoint& checkpoint, base::TimePoint now);

  // rate_before is in units per second, while the job waited for the servers.
  void start(double rate_before, bool is_eviction, base::TimePoint now);

  // unit_count units have committed within duration. The copies are part of a verdict's cost, so
  // there is no result unless is_fully_synced.
  void update(double unit_count, base::Duration duration, bool is_fully_synced,
              base::TimePoint now);

  // Returns whether the latest verdict, if any, has raised the rate.
  bool has_paid() const { return rate_before_ == 0; }

  // Returns whether the workers' reports may still stem from before the latest verdict.
  bool is_settling(base::TimePoint now) const;

  // Multiplies the lost time that a verdict requires.
  int get_backoff_factor() const { return 1 << backoff_count_; }

  void fill_checkpoint(pb::HealthCheckpoint& checkpoint) const;

  // A verdict must raise the rate by this factor.
  static constexpr double kMinGain = 1.125;

 private:
  double rate_before_;
  base::RateAverage rate_after_;
  int backoff_count_;
  base::TimePoint start_time_;
  base::TimePoint backoff_time_;  // When backoff_count_ last changed.
};

}  // namespace spotps::coordinator
