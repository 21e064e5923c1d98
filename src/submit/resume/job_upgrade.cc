#include "submit/resume/job_upgrade.h"

#include <spdlog/spdlog.h>

#include "migration/spec_conversion.h"
#include "models/workload.h"
#include "protocol/spec_version.h"
#include "submit/evaluation/validation_manifest.h"
#include "submit/export/commit_history.h"
#include "submit/planning/job_command.h"
#include "submit/planning/model_settings.h"
#include "submit/planning/plan_delay.h"
#include "submit/planning/plan_predictive_job.h"

namespace spotps::submit {
namespace {

// A second conversion would assign other rows to the units that were committed since the first.
Result<pb::JobSpec> revise_converted_spec(const pb::JobSpec& requested_spec, pb::JobSpec spec) {
  ASSIGN_OR_RETURN(const pb::Workload requested, models::parse_workload(requested_spec.workload()));
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  if (requested.has_manifest()) *workload.mutable_manifest() = requested.manifest();
  if (requested.has_validation_manifest()) {
    *workload.mutable_validation_manifest() = requested.validation_manifest();
  }
  spec.set_workload(workload.SerializeAsString());
  *spec.mutable_settings() = requested_spec.settings();
  spec.set_max_bad_row_count(requested_spec.max_bad_row_count());
  return spec;
}

// Plans the stored input as a new job with the same options, and takes all but its units.
Status tune_update_rule(const SubmitterOptions& run, pb::Workload& workload, pb::JobSpec& spec) {
  JobOptions options;
  pb::ModelMetadata stored_options;
  *stored_options.mutable_job_settings() = spec.settings();
  RETURN_IF_ERROR(inherit_model_settings(stored_options, options));
  options.model = spec.model();
  options.seed = spec.seed();
  options.input.max_bad_row_count = workload.manifest().max_bad_row_count();
  options.input.listing_filter = make_output_filter(run);
  options.validation_locations = run.validation_paths;
  options.epoch_count = workload.layout().epoch_count();
  options.order = workload.layout().shuffle_block_size() > 0 ? RowOrder::kShuffle : RowOrder::kTime;

  pb::Workload new_workload = workload;
  new_workload.clear_layout();
  pb::JobSpec new_spec;
  RETURN_IF_ERROR(
      plan_predictive_job(options, get_validation_scratch_directory(run), new_workload, new_spec));
  *spec.mutable_tables(0)->mutable_column_groups() = new_spec.tables(0).column_groups();
  *workload.mutable_training() = new_workload.training();
  // It counts the new plan's units. In the job's release, every unit counts towards admission.
  workload.mutable_training()->clear_admission_unit_count();
  options.unit_size = migration::get_unit_row_count(spec);
  const uint32_t staleness_bound = spec.staleness_bound();
  plan_delay(options, workload, spec);
  spec.set_staleness_bound(staleness_bound);
  return {};
}

}  // namespace

Result<pb::JobSpec> upgrade_spec(const SubmitterOptions& options, const pb::JobSpec& legacy_spec,
                                 const protocol::IntervalSet& committed_units, bool is_sealed) {
  spdlog::info("converting job {}, which an earlier release started", legacy_spec.job_id());
  return migration::convert_job_spec(legacy_spec, committed_units,
                                     [&](pb::Workload& workload, pb::JobSpec& spec) {
                                       Status status = tune_update_rule(options, workload, spec);
                                       // A sealed job applies no further update, and its input may
                                       // be gone.
                                       return is_sealed ? options.check_interrupt() : status;
                                     });
}

Result<pb::JobSpec> upgrade_resumed_spec(const SubmitterOptions& options,
                                         const pb::JobSpec& requested_spec,
                                         client::OperatorClient& client, pb::JobReply& job) {
  const base::Duration timeout = options.outage_timeout;
  const uint64_t job_id = requested_spec.job_id();
  protocol::IntervalSet committed_units;
  if (protocol::needs_conversion(job.spec())) {
    const auto add_unit = [&](protocol::UnitId unit, protocol::AttemptId /*attempt_id*/) {
      const uint64_t index = unit.clock * requested_spec.partition_count() + unit.partition;
      committed_units.insert(index, index + 1);
    };
    const uint64_t unit_count = requested_spec.clock_count() * requested_spec.partition_count();
    RETURN_IF_ERROR(visit_commit_history(client, job_id, unit_count, timeout, add_unit).status());
    // The history is final only if no other command has converted the job meanwhile.
    ASSIGN_OR_RETURN(job, client.fetch_job(job_id, timeout));
  }
  if (!protocol::needs_conversion(job.spec())) {
    return revise_converted_spec(requested_spec, job.spec());
  }
  return upgrade_spec(options, requested_spec, committed_units, job.sealed_index() != 0);
}

}  // namespace spotps::submit
