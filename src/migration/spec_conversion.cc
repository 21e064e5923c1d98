#include "migration/spec_conversion.h"

#include <algorithm>

#include "input/run_builder.h"
#include "migration/legacy_update_rule.h"
#include "migration/unit_conversion.h"
#include "models/workload.h"
#include "protocol/spec_version.h"

namespace spotps::migration {
namespace {

// Release 0.1.0 trained lr, fm and mf with summed gradients. Their stored weights and accumulators
// mean the same under the current rule, but their learning rates can be 15 times too high.
bool sums_gradients(const pb::JobSpec& spec) {
  return spec.model() != "custom" && spec.model() != "integer" && !spec.tables(0).blends_updates();
}

// Release 0.1.0 had no runs, and 0.2.0 had none with input that it read ahead.
void enable_runs(const pb::Manifest& manifest, pb::JobSpec& spec) {
  constexpr double kMaxRunRowCount = 1 << 18;
  if (spec.scheduling().max_run_length() > 0 || spec.scheduling().policy() != pb::POLICY_REASSIGN ||
      spec.model() == "custom" || spec.settings().contains("unit-size") ||
      spec.settings().contains("partitions")) {
    return;
  }
  const double row_count =
      std::min(kMaxRunRowCount, input::kMaxRunEntryCount / (manifest.mean_feature_count() + 1));
  spec.mutable_scheduling()->set_max_run_length(row_count / get_unit_row_count(spec));
}

}  // namespace

double get_unit_row_count(const pb::JobSpec& spec) {
  return std::max(static_cast<double>(spec.estimated_example_count()) /
                      static_cast<double>(spec.clock_count()) / spec.partition_count(),
                  1.0);
}

Result<pb::JobSpec> convert_job_spec(pb::JobSpec spec, const protocol::IntervalSet& committed_units,
                                     UpdateRuleTuner tune_update_rule) {
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  if (sums_gradients(spec)) {
    *spec.mutable_legacy_tables() = spec.tables();
    clear_legacy_options(*spec.mutable_tables(0));
    spec.mutable_tables(0)->set_blends_updates(true);
    RETURN_IF_ERROR(tune_update_rule(workload, spec));
  }
  if (workload.has_manifest()) {
    convert_units(committed_units, workload, spec);
    enable_runs(workload.manifest(), spec);
  }
  spec.set_workload(workload.SerializeAsString());
  spec.set_format_version(protocol::kJobSpecFormatVersion);
  return spec;
}

}  // namespace spotps::migration
