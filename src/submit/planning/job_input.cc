#include "submit/planning/job_input.h"

#include "models/model.h"
#include "models/store/stored_model.h"
#include "object_store/byte_source.h"
#include "submit/job_errors.h"
#include "submit/planning/job_settings.h"
#include "submit/planning/model_settings.h"

namespace spotps::submit {

Result<JobOptions> add_model_input_options(JobOptions options,
                                           const std::string& init_model_directory) {
  ASSIGN_OR_RETURN(const pb::ModelKind kind, validate_job_options(options));
  pb::InputSchema& schema = options.input.schema;
  if (models::get_model(kind).has_real_labels() && schema.negative_sampling_rate() != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--negative-sampling-rate requires click labels, and --model is mf");
  }
  schema.set_reserves_intercept_key(models::get_model(kind).is_predictive());
  // A custom job's workers may read their own input.
  const bool has_input = !options.input.locations.empty() || kind == pb::MODEL_CUSTOM;
  if (init_model_directory.empty() || !has_input) return options;
  const Result<pb::ModelMetadata> metadata = models::read_model_metadata(init_model_directory);
  RETURN_IF_ERROR(name_option("--init-model " + object_store::redact_location(init_model_directory),
                              metadata.status()));
  // prepare_job refuses a model of another type.
  if (metadata->model() == options.model) {
    options.input.model_schema = metadata->input_schema();
    RETURN_IF_ERROR(inherit_model_settings(*metadata, options));
    if (options.initial_model) options.initial_model->location = init_model_directory;
  }
  return options;
}

}  // namespace spotps::submit
