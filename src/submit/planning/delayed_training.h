#pragma once

#include <span>

#include "models/training/local_model.h"
#include "protocol/job.pb.h"

namespace spotps::submit {

// A job on a sample, whose units are granted as early as scheduling allows and commit in order.
struct DelayedJob {
  models::LearnerSettings learner;
  pb::TrainingSettings training;
  pb::SchedulingSpec scheduling;
  uint64_t unit_count = 1;
};

// Trains model, which has the keys of examples and stands for the servers, on rows.
void train_with_delay(const DelayedJob& job, const models::UnitExamples& examples,
                      std::span<const uint32_t> rows, models::LocalModel& model);

}  // namespace spotps::submit
