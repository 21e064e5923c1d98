#include "models/store/model_input.h"

#include "models/model.h"

namespace spotps::models {

pb::InputSchema get_model_schema(const pb::Workload& workload) {
  // Synthetic rows have the same keys in every format that `generate` writes.
  const pb::Manifest& manifest = workload.manifest();
  pb::InputSchema schema = manifest.has_synthetic() ? pb::InputSchema() : manifest.schema();
  if (manifest.has_min_label_index_count()) {
    *schema.mutable_min_label_index_count() = manifest.min_label_index_count();
  }
  return schema;
}

Status describe_ignored_labels(const pb::ModelMetadata& metadata,
                               absl::FunctionRef<Result<bool>(uint64_t)> has_key,
                               pb::InputSchema& schema) {
  schema.set_has_real_labels(get_model(metadata.model_settings().kind()).has_real_labels());
  const pb::InputFormat format = metadata.input_schema().format();
  if (format == pb::FORMAT_CSV || format == pb::FORMAT_CRITEO) return {};
  for (const uint64_t index : {0, 1}) {
    ASSIGN_OR_RETURN(const bool is_known, has_key(index));
    if (!is_known) schema.add_unknown_label_indexes(index);
  }
  return {};
}

Status check_evaluation_rate(const pb::InputSchema& model_schema,
                             const pb::InputSchema& given_schema) {
  if (given_schema.negative_sampling_rate() != 0) return {};
  for (const pb::InputSchema* schema : {&given_schema, &model_schema}) {
    const double rate = schema->validation_negative_sampling_rate();
    if (rate == 0 || rate == 1) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{}--validation-negative-sampling-rate {} does not apply to --data; pass its "
                      "--negative-sampling-rate, which is 1 if it has all non-clicks",
                      schema == &model_schema ? "the model's " : "", rate);
  }
  return {};
}

Result<pb::Manifest> make_model_manifest(const pb::InputSchema& model_schema,
                                         data::InputOptions options,
                                         const std::string& scratch_directory) {
  options.model_schema = model_schema;
  options.is_scoring = true;
  return data::make_manifest(options, scratch_directory);
}

}  // namespace spotps::models
