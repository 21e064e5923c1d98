#include "models/custom/custom_manifest.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "data/input_files.h"
#include "data/parallel_scan.h"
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
    real_label_count += std::ranges::count_if(batch.get_all_labels(), [](float label) {
      return label != 0 && label != 1 && label != -1 && !std::isnan(label);
    });
  };
  RETURN_IF_ERROR(read_probes(manifest, /*probe_count=*/32,
                              /*rows_per_probe=*/128, count_labels));
  return real_label_count > std::max<size_t>(row_count / 100, 1);
}

// A binary file does not record whether its text was libffm.
bool may_have_libffm_rows(const pb::Manifest& manifest) {
  return manifest.schema().format() == pb::FORMAT_LIBSVM &&
         (!std::ranges::all_of(manifest.files(), data::is_text_file) ||
          std::ranges::count(manifest.layouts(), pb::FEATURE_FIELD_INDEX_VALUE,
                             &pb::TextLayout::feature_syntax) > 0);
}

Result<uint32_t> scan_field_count(pb::Manifest manifest) {
  // The reader of the rows applies the limit.
  manifest.set_max_bad_row_count(std::numeric_limits<uint64_t>::max());
  uint32_t field_count = manifest.field_count();
  const auto scan_chunk = [&](data::ChunkReader read_chunk) -> Result<base::Completion> {
    uint32_t max_index = 0;
    RETURN_IF_ERROR(read_chunk([&](const data::ExampleBatch& batch) {
      for (const uint32_t index : batch.fields) max_index = std::max(max_index, index);
      return Status();
    }));
    return base::Completion([&field_count, max_index] {
      field_count = std::max(field_count, max_index + 1);
      return Status();
    });
  };
  RETURN_IF_ERROR(
      data::scan_chunks(manifest, base::get_cpu_count(), scan_chunk, {.includes_fields = true})
          .status());
  return field_count;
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
  if (manifest.field_count() > 0) {
    return may_have_libffm_rows(manifest) ? scan_field_count(manifest) : manifest.field_count();
  }
  return Status(
      ErrorCode::kInvalidArgument,
      "a binary input file has format version 1, which lacks the fields that dcn and custom "
      "models need; convert its text again");
}

void include_libffm_fields(uint32_t field_count, pb::Workload& workload) {
  if (workload.manifest().schema().format() == pb::FORMAT_LIBSVM &&
      field_count > workload.model().field_count()) {
    workload.mutable_model()->set_field_count(field_count);
  }
}

}  // namespace spotps::models
