#pragma once

#include <memory>
#include <string>

#include "models/unit_trainer.h"
#include "models/workload.pb.h"

// In a job of `predict`, each attempt writes the lines of its rows to a file of its own, and then
// commits. The log thus names exactly one durable file for every unit.
namespace spotps::models {

// Returns the start of the names of all parts of the job.
std::string get_prediction_part_prefix(uint64_t job_id);

std::string get_prediction_part_name(uint64_t job_id, uint64_t first_unit, uint64_t attempt_id);

// job and workload must outlive the result, which takes the runs of make_scoring_run_builder.
Result<std::unique_ptr<UnitTrainer>> make_prediction_writer(const JobInfo& job,
                                                            const pb::Workload& workload);

}  // namespace spotps::models
