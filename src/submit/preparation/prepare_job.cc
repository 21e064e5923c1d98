#include "submit/preparation/prepare_job.h"

#include "data/features/schema_compatibility.h"
#include "models/custom/custom_manifest.h"
#include "models/model.h"
#include "models/store/load_units.h"
#include "models/store/model_input.h"
#include "models/workload.h"
#include "submit/evaluation/custom_validation.h"
#include "submit/evaluation/quality_gate.h"
#include "submit/evaluation/validation_copy.h"
#include "submit/evaluation/validation_manifest.h"
#include "submit/job_errors.h"
#include "submit/planning/job_command.h"
#include "submit/training/init_model.h"
#include "submit/training/warm_start.h"

namespace spotps::submit {
namespace {

Status add_custom_validation(const SubmitterOptions& options, pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(pb::Manifest manifest, make_validation_manifest(options, spec));
  RETURN_IF_ERROR(check_validation_rows(manifest));
  return add_validation_clocks(std::move(manifest), spec);
}

Status add_warm_start(const SubmitterOptions& options, pb::JobSpec& spec) {
  const std::string& model_directory = options.init_model_directory;
  ASSIGN_OR_RETURN(const pb::ModelMetadata metadata, models::read_model_metadata(model_directory));
  RETURN_IF_ERROR(plan_warm_start(metadata, spec));
  if (models::has_block_checksums(metadata)) {
    spec.set_init_model_location(resolve_links(model_directory));
  }
  if (spec.validation_clock_count() > 0 && compares_with_initial_model(options, spec)) {
    add_init_model_clocks(metadata, options.quality_limits.has_given_max_regression, spec);
  }
  ASSIGN_OR_RETURN(pb::Workload workload, models::parse_workload(spec.workload()));
  models::include_libffm_fields(metadata.model_settings().field_count(), workload);
  spec.set_workload(workload.SerializeAsString());
  RETURN_IF_ERROR(
      data::check_same_keys(metadata.input_schema(), models::get_model_schema(workload)));
  return add_dropped_features(options, metadata, spec);
}

}  // namespace

Result<pb::JobSpec> prepare_job(const SubmitterOptions& options, pb::JobSpec spec) {
  RETURN_IF_ERROR(validate_quality_limits(options.quality_limits, spec));
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  if (!options.validation_paths.empty() &&
      !models::get_model(workload.model().kind()).is_predictive()) {
    RETURN_IF_ERROR(name_option("--validation", add_custom_validation(options, spec)));
  }
  if (!options.init_model_directory.empty()) {
    RETURN_IF_ERROR(
        name_option("--init-model " + object_store::redact_location(options.init_model_directory),
                    add_warm_start(options, spec)));
  }
  *spec.mutable_prices() = options.prices;
  spec.set_epoch_count(workload.layout().epoch_count());
  return spec;
}

Status add_init_model_comparison(const SubmitterOptions& options, pb::JobSpec& spec) {
  if (spec.validation_clock_count() == 0 || spec.validates_init_model() ||
      !compares_with_initial_model(options, spec)) {
    return {};
  }
  const bool is_requested = options.quality_limits.has_given_max_regression;
  const Result<std::string> location = locate_planned_init_model(options, spec);
  const Result<pb::ModelMetadata> metadata =
      location.ok() ? models::read_model_metadata(*location) : location.status();
  // A job may outlive a model it has loaded.
  if (metadata.status().code() == ErrorCode::kNotFound && !is_requested) return {};
  if (!metadata.ok()) return make_comparison_error(metadata.status());
  if (!spec.init_model_location().empty()) spec.set_init_model_location(resolve_links(*location));
  add_init_model_clocks(*metadata, is_requested, spec);
  return {};
}

}  // namespace spotps::submit
