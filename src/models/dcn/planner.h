#pragma once

// The defaults of dcn: its network, its optimizers and its delay. journal/dcn-baseline.md has the
// measurements behind the constants.

#include <optional>
#include <vector>

#include "base/errors.h"
#include "models/dcn/shape_options.h"
#include "models/workload.pb.h"
#include "protocol/job.pb.h"

namespace spotps::models::dcn {

// Returns the network for an input, without new value scales and logit offsets. initial_settings
// may be null. Returns kInvalidArgument if the shape is impossible, or differs from the initial
// model's.
Result<pb::DcnSettings> plan_network(const ShapeOptions& options, const pb::Manifest& manifest,
                                     const pb::DcnSettings* initial_settings);

// Returns kInvalidArgument if the model needs fields that the input lacks.
Status check_has_fields(const pb::DcnSettings& settings, const pb::Manifest& manifest);

struct OptimizerOptions {
  std::optional<float> embedding_learning_rate;
  std::optional<float> dense_learning_rate;
  std::optional<float> damping;
  uint32_t admission_count = 0;
  uint32_t expiry_run_count = 0;
};

// Returns kModelTable and kDenseTable.
std::vector<pb::TableSpec> plan_tables(const OptimizerOptions& options,
                                       const pb::DcnSettings& settings,
                                       const pb::Manifest& manifest);

// Sets the bits of a table's pulls and pushes. row_count includes all epochs.
void plan_wire_format(double row_count, pb::TableSpec& table);

// A round is one latency from pull to commit. It has at most one window, which is one step of the
// dense layers: with several, the same rate is less stable. See journal/deep-update-rule.md.
struct Schedule {
  double round_count;  // The job's rows over the most rows in flight.
  double window_count;
  uint32_t unit_row_count;
  uint32_t partition_count;
};

// row_count is that of all epochs. minority_fraction is the share of the rows that have the rarer
// value of the label. The result does not depend on the fleet.
Schedule plan_schedule(double row_count, double mean_feature_count,
                       std::optional<uint32_t> given_unit_row_count,
                       double minority_fraction = 0.5);

// Sets the windows, runs and in-flight limit of a job whose units are planned.
void apply_schedule(const Schedule& schedule, bool has_runs, pb::JobSpec& spec);

}  // namespace spotps::models::dcn
