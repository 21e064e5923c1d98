#pragma once

#include <mutex>

#include "base/errors.h"
#include "spotps/unit.h"

namespace spotps::models {

// The cores that a worker's attempts share. An attempt uses its share, or all under the mutex.
struct WorkerCores {
  size_t core_count;
  size_t attempt_count;  // In progress, this one included.
  std::mutex& mutex;

  size_t get_share() const { return core_count / attempt_count; }
};

// What a built-in worker computes in each attempt. Not thread-safe.
class UnitTrainer {
 public:
  virtual ~UnitTrainer() = default;

  // Pulls what the unit's prepared run needs, adds the updates to unit and returns its metrics. A
  // later attempt may use the run again. Returns kFailedPrecondition if the model has diverged.
  virtual Result<UnitMetrics> update_unit(Unit& unit, const WorkerCores& cores) = 0;
};

// Adds the scores of binary labels to the job's progressive quality. Each row has
// label_count logits and labels. weights may be empty.
void report_logits(Unit& unit, std::span<const float> logits, std::span<const float> labels,
                   std::span<const float> weights, size_t label_count = 1);

}  // namespace spotps::models
