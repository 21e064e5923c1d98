#include "models/custom/custom_manifest.h"

#include <algorithm>

#include "models/input_sample.h"

namespace spotps::models {
namespace {

constexpr const char* kGivenLabelTypeSetting = "label-type";
// Unlike the other, a warm start does not inherit it.
constexpr const char* kDetectedLabelTypeSetting = "detected-label-type";

Result<bool> has_real_labels(const pb::Manifest& manifest) {
  size_t row_count = 0;
  size_t real_label_count = 0;
  const auto count_labels = [&](const data::ExampleBatch& batch) {
    row_count += batch.get_row_count();
    real_label_count += std::ranges::count_if(
        batch.labels, [](float label) { return label != 0 && label != 1 && label != -1; });
  };
  RETURN_IF_ERROR(read_probes(manifest, /*probe_count=*/32,
                              /*rows_per_probe=*/128, count_labels));
  return real_label_count > std::max<size_t>(row_count / 100, 1);
}

}  // namespace

Result<pb::Manifest> make_manifest_with_detected_labels(
    absl::FunctionRef<Result<pb::Manifest>(pb::LabelType)> make_manifest) {
  Result<pb::Manifest> binary_manifest = make_manifest(pb::LABEL_BINARY);
  if (binary_manifest.ok() && binary_manifest->max_bad_row_count() == 0) return binary_manifest;
  Result<pb::Manifest> real_manifest = make_manifest(pb::LABEL_REAL);
  if (!real_manifest.ok()) return binary_manifest;
  ASSIGN_OR_RETURN(const bool is_real, has_real_labels(*real_manifest));
  return is_real ? real_manifest : binary_manifest;
}

void store_detected_label_type(const pb::Workload& workload, pb::ModelMetadata& model) {
  if (workload.model().kind() != pb::MODEL_CUSTOM || !workload.has_manifest() ||
      model.job_settings().contains(kGivenLabelTypeSetting)) {
    return;
  }
  (*model.mutable_job_settings())[kDetectedLabelTypeSetting] =
      pb::LabelType_Name(workload.manifest().label_type());
}

std::optional<pb::LabelType> find_label_type(const pb::ModelMetadata& model) {
  for (const char* name : {kGivenLabelTypeSetting, kDetectedLabelTypeSetting}) {
    const auto entry = model.job_settings().find(name);
    pb::LabelType label_type = {};
    if (entry != model.job_settings().end() && pb::LabelType_Parse(entry->second, &label_type)) {
      return label_type;
    }
  }
  if (model.model_settings().kind() == pb::MODEL_MF) return pb::LABEL_REAL;
  return std::nullopt;
}

Result<uint32_t> get_field_count(const pb::Manifest& manifest) {
  if (manifest.field_count() > 0) return manifest.field_count();
  return Status(
      ErrorCode::kInvalidArgument,
      "a binary input file has format version 1, which lacks the fields that a custom model "
      "gets; convert its text again");
}

}  // namespace spotps::models
