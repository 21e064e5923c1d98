#pragma once

#include <algorithm>

#include "protocol/job_state.h"
#include "protocol/messages.pb.h"

namespace spotps::coordinator {

inline bool has_shard_map(const protocol::JobState& state) {
  return !state.get_shard_map().shards().empty();
}

// Each epoch reports the same malformed rows, so this is a lower bound until the last epoch ends.
inline uint64_t count_distinct_bad_rows(const protocol::JobState& state) {
  const uint32_t epoch_count = std::max(state.get_spec().epoch_count(), 1U);
  return (state.get_totals().bad_row_count() + epoch_count - 1) / epoch_count;
}

inline Status check_bad_row_count(const protocol::JobState& state) {
  const uint64_t bad_row_count = count_distinct_bad_rows(state);
  if (bad_row_count <= state.get_spec().max_bad_row_count()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the input has at least {} malformed rows; --max-bad-rows is {}", bad_row_count,
                    state.get_spec().max_bad_row_count());
}

// Excludes the requests of `status` and of the dashboard, on which no job depends.
inline bool is_submitter_request(const pb::Message& message) {
  return message.has_submit_request() || message.has_job_request() ||
         message.has_history_request() || message.has_control_request() ||
         (message.has_status_request() && message.job_id() != 0);
}

// Accepts job_id 0, which a sender uses until it knows the job.
inline Status check_job_id(const protocol::JobState& state, uint64_t job_id) {
  const uint64_t current_job_id = state.get_spec().job_id();
  if (job_id == 0 || job_id == current_job_id) return {};
  if (state.has_job_ended(job_id)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "job {} has ended, and job {} has followed it", job_id, current_job_id);
  }
  if (current_job_id == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the request is for job {}, but the coordinators have no job", job_id);
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the request is for job {}, but the coordinators have job {}", job_id,
                    current_job_id);
}

}  // namespace spotps::coordinator
