#include "submit/evaluation/validation_manifest.h"

#include "models/model.h"
#include "models/store/model_input.h"
#include "models/workload.h"
#include "submit/planning/job_command.h"

namespace spotps::submit {

std::string get_validation_scratch_directory(const SubmitterOptions& options) {
  return options.output_directory + "/converted-validation";
}

Result<pb::Manifest> make_validation_manifest(const SubmitterOptions& options,
                                              const pb::JobSpec& spec) {
  ASSIGN_OR_RETURN(const pb::Workload workload, models::parse_workload(spec.workload()));
  if (workload.model().kind() == pb::MODEL_INTEGER || !workload.has_manifest()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--model is {}; expected lr, fm, mf, dcn, or custom with --data",
                      spec.model());
  }
  const auto& model = models::get_model(workload.model().kind());
  return models::make_model_manifest(
      models::get_model_schema(workload),
      {.locations = options.validation_paths,
       .label_type = workload.manifest().label_type(),
       .max_bad_row_count = spec.max_bad_row_count(),
       .is_read_by_workers = !model.is_predictive() && !options.converts_remote_validation,
       .uses_field_indexes = model.has_network(),
       .keeps_location_order = true,
       .listing_filter = make_output_filter(options),
       .kept_columns = options.slice_column.empty() ? std::vector<std::string>()
                                                    : std::vector{options.slice_column}},
      get_validation_scratch_directory(options));
}

}  // namespace spotps::submit
