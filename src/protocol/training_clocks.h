#pragma once

#include "protocol/identifiers.h"
#include "protocol/job.pb.h"

namespace spotps::protocol {

// Returns the first validation clock, or clock_count if the job has none.
inline Clock get_training_clock_count(const pb::JobSpec& spec) {
  return spec.clock_count() - spec.validation_clock_count();
}

// Returns the first clock that scores --init-model, or clock_count if none does.
inline Clock get_first_init_model_clock(const pb::JobSpec& spec) {
  return spec.clock_count() - (spec.validates_init_model() ? spec.validation_clock_count() / 2 : 0);
}

// Returns the epoch, modulo 256, in which the updates of clock count towards admission.
inline uint8_t get_admission_epoch(const pb::JobSpec& spec, Clock clock) {
  const int64_t epoch_clock_count = spec.admission_epoch_clock_count();
  return epoch_clock_count > 0 && clock > 0 ? static_cast<uint8_t>(clock / epoch_clock_count) : 0;
}

// Returns a number that grows whenever the windowed optimizers take a step. Pulls wait for
// min_clock, so a step whenever that advances meets the staleness bound.
inline int64_t get_window_number(const pb::JobSpec& spec, Clock min_clock,
                                 uint64_t committed_unit_count) {
  return min_clock + (spec.window_unit_count() == 0
                          ? 0
                          : static_cast<int64_t>(committed_unit_count / spec.window_unit_count()));
}

// Returns the window number at the end of the training.
inline int64_t get_window_count(const pb::JobSpec& spec) {
  const Clock clock_count = get_training_clock_count(spec);
  return get_window_number(spec, clock_count, clock_count * spec.partition_count());
}

}  // namespace spotps::protocol
