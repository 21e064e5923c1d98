#pragma once

#include <string>

#include "base/executor.h"
#include "models/store/model.pb.h"
#include "protocol/message_json.h"
#include "protocol/status.pb.h"
#include "submit/publication/job_timeline.h"

namespace spotps::submit {

// What one call of run_job measured.
struct JobMeasurements {
  uint64_t resumed_example_count = 0;  // Committed before the call.
  uint64_t restored_unit_count = 0;
  double wall_seconds = 0;
  double warm_start_seconds = 0;
  double export_seconds = 0;
  double evaluation_seconds = 0;
  JobTimeline timeline;
};

inline double get_seconds_since(base::TimePoint time) {
  return base::to_seconds(std::chrono::steady_clock::now() - time);
}

// Returns the contents of report.json. validation is validate_model's result, or an empty object.
protocol::Json make_report(const pb::JobStatus& status, const pb::ModelMetadata& metadata,
                           const JobMeasurements& measurements, const protocol::Json& validation);

// Returns the fields of report.json that describe the input's files and their order.
protocol::Json make_input_report(const pb::Workload& workload);

// Logs the order, if the input has several files.
void log_input_order(const pb::Workload& workload);

// Returns a few lines for the end of the log.
std::string format_report_summary(const protocol::Json& report);

}  // namespace spotps::submit
