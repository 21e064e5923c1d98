#include "submit/evaluation/custom_validation.h"

#include <cmath>

#include "data/input_files.h"
#include "models/custom/custom_manifest.h"
#include "models/workload.h"
#include "protocol/weighted_metrics.h"
#include "submit/evaluation/validation.h"
#include "submit/planning/job_settings.h"

namespace spotps::submit {

Status add_validation_clocks(pb::Manifest manifest, pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  const double clock_row_count =
      std::max<double>(spec.estimated_example_count(), 1) / spec.clock_count();
  spec.set_validation_clock_count(
      std::max(std::llround(manifest.estimated_row_count() / clock_row_count), 1LL));
  spec.set_clock_count(spec.clock_count() + spec.validation_clock_count());
  (*spec.mutable_settings())["validation"] = describe_input(manifest);
  ASSIGN_OR_RETURN(const uint32_t field_count, models::get_field_count(manifest));
  models::include_libffm_fields(field_count, workload);
  RETURN_IF_ERROR(data::add_fingerprints(manifest));
  *workload.mutable_validation_manifest() = std::move(manifest);
  spec.set_workload(workload.SerializeAsString());
  return {};
}

protocol::Json make_custom_validation(const pb::Workload& workload, const pb::JobStatus& status) {
  if (!workload.has_validation_manifest()) return protocol::Json::object();
  const pb::WeightedMetrics totals = protocol::get_weighted_metrics(status.validation_totals());
  if (totals.weight_sum() == 0 || totals.default_loss_example_count() == totals.example_count()) {
    return protocol::Json::object();
  }
  const double loss = totals.loss_sum() / totals.weight_sum();
  const double mean_label = totals.label_sum() / totals.weight_sum();
  protocol::Json fields = {{"validation_example_count", totals.example_count()},
                           {"validation_mean_label", mean_label},
                           {"validation_loss", loss}};
  if (workload.manifest().label_type() == pb::LABEL_BINARY) {
    fields["validation_log_loss"] = loss;
    fields["validation_base_log_loss"] = compute_entropy(mean_label);
    fields["validation_auc"] = nullptr;
  }
  return fields;
}

}  // namespace spotps::submit
