#pragma once

#include <optional>
#include <string>

#include "protocol/message_json.h"
#include "protocol/status.pb.h"

namespace spotps::client {

// Figures derived from a JobStatus, for the progress display, status, the report and the dashboard.

// Returns no_job, running, sealed, exported or failed.
std::string get_phase_name(pb::JobPhase phase);

// The units of all clocks >= 0.
uint64_t get_total_unit_count(const pb::JobStatus& status);

// The committed share of the job's work, in [0, 1].
double estimate_progress_fraction(const pb::JobStatus& status);

// Unset unless the job is running and committing, and a tenth of it is done.
std::optional<double> estimate_seconds_left(const pb::JobStatus& status);

// Returns whether a job is unfinished and cannot advance.
bool is_job_waiting(const pb::JobStatus& status);

// Returns "waiting" if is_job_waiting, "degraded" if it lacks a server, a replica or
// a coordinator, and otherwise "healthy".
std::string get_health(const pb::JobStatus& status);

// Returns the fraction of the workers' time for each activity; all are 0 without a measurement.
protocol::Json convert_time_fractions_to_json(const pb::WorkerUsage& usage);

// Returns, for example, "input 10%, compute 85%, ...", for convert_time_fractions_to_json's result.
std::string format_time_fractions(const protocol::Json& fractions);

// The workers' connected time at each of the user's prices.
struct WorkerCost {
  double spot = 0;
  double on_demand = 0;
};

// Unset if the job has no prices.
std::optional<WorkerCost> compute_worker_cost(const pb::JobStatus& status);

// Returns {"spot", "on_demand", "saved"}, or null if the job has no prices.
protocol::Json convert_cost_to_json(const pb::JobStatus& status);

// The object that `status --json` prints.
protocol::Json convert_status_to_json(const pb::JobStatus& status);

}  // namespace spotps::client
