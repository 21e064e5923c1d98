#pragma once

#include <cstdint>

#include "input/run_builder.h"
#include "input/unit_source.h"
#include "models/training/encoded_run.h"

namespace spotps::models {

// Returns the most distinct keys that a run of a built-in model should have.
uint64_t get_max_run_key_count(const pb::ModelSettings& model);

// Returns the builder of a built-in model, whose prepared runs are EncodedRuns. workload must
// outlive it.
std::unique_ptr<input::RunBuilder> make_builtin_run_builder(const pb::JobSpec& spec,
                                                            const pb::Workload& workload);

// Reads and prepares runs on the calling thread, outside a job. Not thread-safe.
class UnitReader {
 public:
  // workload must have a manifest and outlive the reader.
  UnitReader(const pb::JobSpec& spec, const pb::Workload& workload);

  // Replaces examples. Fails as ExampleReader does, or with kInvalidArgument if a feature has the
  // intercept's key.
  Status read_unit(uint32_t partition, int64_t clock, EncodedRun& examples) {
    return read_units(partition, 1, clock, examples);
  }

  // As read_unit, for the units of unit_count consecutive partitions together.
  Status read_units(uint32_t first_partition, uint32_t unit_count, int64_t clock,
                    EncodedRun& examples);

 private:
  uint32_t partition_count_;
  input::UnitInput input_;
  std::unique_ptr<input::RunBuilder> builder_;
};

}  // namespace spotps::models
