#pragma once

#include <span>
#include <vector>

#include "models/training/wire_row_codec.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Permutes rows pseudo-randomly.
void shuffle_rows(uint64_t seed, std::span<uint32_t> rows);

struct RunUpdate {
  std::vector<base::Buffer> slices;  // One for each shard.
  double loss_sum = 0;               // The weighted mean loss times the row count.
};

// Turns the pulled rows of any number of units into one push for a table that blends updates. Not
// thread-safe; reuses its memory.
class LocalPass {
 public:
  LocalPass(const pb::JobSpec& spec, const pb::Workload& workload);

  // Trains on run, which must have rows. replies are those of its key_slices. in_flight_unit_count
  // is that of the grant, and includes the units of run. Returns kFailedPrecondition on overflow.
  // Up to thread_count threads convert the rows, which does not affect the result. row_scores is
  // empty, or receives the score before its step of each row that has a weight.
  Result<RunUpdate> compute_update(const EncodedRun& run, std::span<const base::Buffer> replies,
                                   uint64_t in_flight_unit_count = 1, size_t thread_count = 1,
                                   std::span<float> row_scores = {});

 private:
  PassSchedule make_schedule(const UnitExamples& examples, uint64_t in_flight_unit_count) const;

  pb::TrainingSettings training_;
  uint64_t job_unit_count_;
  double unit_row_count_;
  float initial_factor_rate_ratio_;
  bool shuffles_rows_;
  base::BackgroundThreads threads_;
  WireRowCodec codec_;
  LocalModel model_;
  std::vector<uint32_t> rows_;
};

}  // namespace spotps::models
