#include "submit/job_upgrade.h"

#include <spdlog/spdlog.h>

#include "migration/spec_conversion.h"
#include "models/workload.h"
#include "protocol/spec_version.h"
#include "submit/commit_history.h"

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

}  // namespace

Result<pb::JobSpec> upgrade_resumed_spec(const pb::JobSpec& requested_spec,
                                         client::OperatorClient& client, base::Duration timeout,
                                         pb::JobReply& job) {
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
  spdlog::info("converting job {}, which an earlier release started", job_id);
  return migration::convert_job_spec(requested_spec, committed_units);
}

}  // namespace spotps::submit
