#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "server/replication/apply_round.h"

namespace spotps::server {

// Measures how many bytes of slices one thread applies in a second of CPU time, which predicts the
// duration of a replay. It is used on the event loop. See journal/replay-time.md.
class ApplyRateMeter {
 public:
  // See ServerOptions::measure_thread_seconds.
  explicit ApplyRateMeter(std::function<double()> measure_thread_seconds);

  // Returns the task to queue for one replica: round, or now and then a task that times it.
  std::shared_ptr<SweepTask> sample_round(const std::shared_ptr<ApplyRound>& round);

  // Returns nullopt until there are enough samples.
  std::optional<double> get_bytes_per_second() const;

 private:
  struct Samples;
  class TimedRound;

  const std::shared_ptr<Samples> samples_;  // Compute tasks may outlive this object.
  uint64_t round_count_ = 0;
};

}  // namespace spotps::server
