#pragma once

#include <span>
#include <vector>

#include "models/training/local_model.h"
#include "protocol/job.pb.h"

namespace spotps::models {

// Finishes a job that release 0.1.0 planned, whose table takes each unit's summed gradients. They
// are the changes of a local pass with tiny constant steps. The interface is LocalPass's.
class SummedGradients {
 public:
  SummedGradients(const pb::JobSpec& spec, const pb::Workload& workload);

  Result<double> compute_updates(UnitExamples& examples, std::span<const float> pulled_rows,
                                 std::vector<float>& updates, uint64_t in_flight_unit_count = 1);

 private:
  void load_rows(const UnitExamples& examples, std::span<const float> pulled_rows);

  pb::TableSpec table_;
  pb::TrainingSettings training_;
  bool has_squared_loss_;
  LocalModel model_;
};

}  // namespace spotps::models
