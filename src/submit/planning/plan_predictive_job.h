#pragma once

#include <array>
#include <optional>

#include "models/workload.pb.h"
#include "submit/planning/plan_job.h"

namespace spotps::submit {

// What the plan of a network needs of the sample.
struct SampleSummary {
  float weight_variance_ratio = 0;         // The result of measure_weight_variance_ratio.
  double minority_fraction = 0;            // The result of measure_minority_fraction.
  size_t row_count = 0;                    // Of the input's sample, after any rows are split.
  std::optional<pb::Manifest> validation;  // Unless it has training rows.
  // By binary label, over the rows with a weight.
  std::array<double, 2> label_row_counts = {};
  std::array<double, 2> label_weight_sums = {};
  bool has_fractional_labels = false;
};

// Samples the input, searches the hyperparameters, and plans the table and the units of lr, fm or
// mf. Requires workload's model and manifest. Sets summary, if given. may_split_rows requires that
// the job keeps the planned units.
Status plan_predictive_job(const JobOptions& options, const std::string& scratch_directory,
                           pb::Workload& workload, pb::JobSpec& spec,
                           SampleSummary* summary = nullptr, bool may_split_rows = false);

}  // namespace spotps::submit
