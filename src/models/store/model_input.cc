#include "models/store/model_input.h"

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

Result<pb::Manifest> make_model_manifest(const pb::InputSchema& model_schema,
                                         data::InputOptions options,
                                         const std::string& scratch_directory) {
  options.model_schema = model_schema;
  options.is_scoring = true;
  return data::make_manifest(options, scratch_directory);
}

}  // namespace spotps::models
