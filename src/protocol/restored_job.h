#pragma once

#include <absl/functional/function_ref.h>

#include "base/errors.h"
#include "protocol/identifiers.h"
#include "protocol/job.pb.h"

// A restored job continues a snapshot of another job. It starts with that snapshot's units
// committed, and its load units assign that snapshot's rows.
namespace spotps::protocol {

// Both return 0 for a job that is not restored.
uint64_t count_restored_units(const pb::JobSpec& spec);
// Returns the min_clock that follows the load units.
Clock get_first_clock(const pb::JobSpec& spec);

// Calls visit for each restored unit from first_clock on, in ascending order.
void visit_restored_units(const pb::JobSpec& spec, Clock first_clock,
                          absl::FunctionRef<void(UnitId)> visit);

// Returns the job with which the chain of restores has started. It may be the job of spec.
uint64_t get_original_job_id(const pb::JobSpec& spec);

// Returns whether the job of spec continues the job job_id, directly or through other restores.
bool is_successor_of(const pb::JobSpec& spec, uint64_t job_id);

// Returns kInvalidArgument unless a job can have committed the units of spec.restore().
Status validate_restore(const pb::JobSpec& spec);

// The failure_reason of a job that release 0.5.0 has cancelled before it submitted its successor.
inline constexpr const char* kReplacedJobReason = "a command with --restore has replaced the job";

}  // namespace spotps::protocol
