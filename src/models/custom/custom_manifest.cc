#include "models/custom/custom_manifest.h"

#include <algorithm>
#include <mutex>

#include "base/ordered_tasks.h"
#include "models/input_sample.h"

namespace spotps::models {
namespace {

Result<bool> has_real_labels(const pb::Manifest& manifest) {
  size_t row_count = 0;
  size_t real_label_count = 0;
  const auto count_labels = [&](const data::ExampleBatch& batch) {
    row_count += batch.get_row_count();
    real_label_count += std::ranges::count_if(
        batch.labels, [](float label) { return label != 0 && label != 1 && label != -1; });
  };
  RETURN_IF_ERROR(read_probes(manifest, {0, manifest.position_count()}, /*probe_count=*/32,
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

Result<uint32_t> count_fields(const pb::Manifest& manifest) {
  constexpr uint64_t kProbeCount = 32;
  const uint64_t probe_length = estimate_position_count(manifest, /*row_count=*/1024);
  std::mutex mutex;
  uint32_t field_count = std::max(manifest.schema().feature_columns_size(), 1);
  const auto add_batch = [&](const data::ExampleBatch& batch) {
    const std::lock_guard lock(mutex);
    for (const uint32_t field : batch.fields) field_count = std::max(field_count, field + 1);
    return check_has_fields(batch);
  };
  RETURN_IF_ERROR(base::run_parallel_tasks(kProbeCount, base::kIoThreadCount, [&](uint64_t probe) {
    const uint64_t begin = get_part_offset(manifest.position_count(), probe, kProbeCount);
    const uint64_t end = get_part_offset(manifest.position_count(), probe + 1, kProbeCount);
    return data::make_example_reader(manifest, {.includes_fields = true})
        ->read_range(begin, std::min(begin + probe_length, end), add_batch);
  }));
  return field_count;
}

Status check_has_fields(const data::ExampleBatch& batch) {
  if (batch.fields.size() == batch.keys.size()) return {};
  return {ErrorCode::kInvalidArgument,
          "a binary input file has format version 1, which lacks the fields that a custom model "
          "gets; convert its text again"};
}

}  // namespace spotps::models
