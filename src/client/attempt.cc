#include "client/attempt.h"

#include <algorithm>

#include "rpc/timing.h"

namespace spotps::client {
namespace {

uint64_t convert_to_microseconds(base::Duration duration) {
  return std::max<int64_t>(duration / std::chrono::microseconds(1), 0);
}

}  // namespace

pb::FailureKind classify_failure(const Status& error) {
  const bool is_malformed =
      error.code() == ErrorCode::kInvalidArgument || error.code() == ErrorCode::kDataLoss;
  return is_malformed ? pb::FAILURE_REPRODUCIBLE : pb::FAILURE_RETRYABLE;
}

void Attempt::set_phase(pb::AttemptPhase new_phase, base::TimePoint now) {
  if (phase == pb::ATTEMPT_COMPUTING) compute_time += now - phase_start_time;
  if (phase == pb::ATTEMPT_PULLING)
    pull_time += std::min(now - phase_start_time, rpc::kNodeTimeout);
  phase = new_phase;
  phase_start_time = now;
}

void Attempt::report_times(pb::WorkerReport::Attempt& entry, base::TimePoint now,
                           std::optional<base::Duration> inactive_time) const {
  entry.set_pulled_us(convert_to_microseconds(pull_time));
  const base::Duration phase_time = now - phase_start_time;
  const bool is_computing = phase == pb::ATTEMPT_COMPUTING;
  entry.set_compute_us(
      convert_to_microseconds(compute_time + (is_computing ? phase_time : base::Duration(0))));
  if (is_waiting_for_servers()) {
    entry.set_blocked_us(convert_to_microseconds(phase_time));
  } else if (is_computing && inactive_time) {
    entry.set_inactive_us(convert_to_microseconds(*inactive_time));
  }
}

}  // namespace spotps::client
