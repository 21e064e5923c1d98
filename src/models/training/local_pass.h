#pragma once

#include <span>
#include <vector>

#include "models/training/wire_row_codec.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Permutes rows pseudo-randomly.
void shuffle_rows(uint64_t seed, std::span<uint32_t> rows);

// Turns the pulled rows of any number of units into one push for a table that blends updates. Not
// thread-safe; reuses its memory.
class LocalPass {
 public:
  LocalPass(const pb::JobSpec& spec, const pb::Workload& workload);

  // Trains on examples, which it normalizes. pulled_rows and updates have a row for each of its
  // keys. Returns the weighted mean loss times the row count, or kFailedPrecondition on overflow.
  // in_flight_unit_count is that of the grant, and includes the units of examples.
  Result<double> compute_updates(UnitExamples& examples, std::span<const float> pulled_rows,
                                 std::vector<float>& updates, uint64_t in_flight_unit_count = 1);

 private:
  PassSchedule make_schedule(const UnitExamples& examples, uint64_t in_flight_unit_count) const;

  pb::TrainingSettings training_;
  uint64_t job_unit_count_;
  double unit_row_count_;
  bool has_admission_;
  bool shuffles_rows_;
  WireRowCodec codec_;
  LocalModel model_;
  std::vector<float> key_scales_;
  std::vector<uint32_t> rows_;
};

}  // namespace spotps::models
