#include "data/manifest.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>

#include "data/file_inspection.h"
#include "data/input_files.h"
#include "data/parallel_scan.h"
#include "data/synthetic/synthetic_spec.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr uint64_t kSampleCount = 64;
constexpr uint64_t kFirstSampleRowCount = 64;
constexpr uint64_t kFirstSampleByteCount = 16 << 10;
constexpr uint64_t kMinSampledRowCount = 256;

// Labels are summed in fixed point, so that the sum does not depend on the order of the threads.
constexpr double kLabelResolution = 1 << 20;
constexpr double kMaxSampledLabel = 1e15;

struct SampleTotals {
  RowCounts counts;
  uint64_t position_count = 0;
  uint64_t feature_count = 0;
  __int128 label_sum = 0;
  bool has_values = false;
};

bool has_text_files(const pb::Manifest& manifest) {
  return std::ranges::any_of(manifest.files(), [](const pb::InputFile& file) {
    return file.format() != pb::FORMAT_BINARY;
  });
}

Result<SampleTotals> read_samples(const pb::Manifest& manifest, uint64_t stride, uint64_t size) {
  SampleTotals totals;
  totals.position_count = manifest.position_count() / stride * size +
                          std::min(manifest.position_count() % stride, size);
  std::mutex mutex;
  const auto add_batch = [&](const ExampleBatch& batch) {
    const std::lock_guard lock(mutex);
    totals.feature_count += batch.keys.size();
    totals.has_values |= !batch.values.empty();
    for (const double label : batch.labels) {
      totals.label_sum += static_cast<__int128>(
          std::clamp(label, -kMaxSampledLabel, kMaxSampledLabel) * kLabelResolution);
    }
    return Status();
  };
  ASSIGN_OR_RETURN(totals.counts, scan_samples(manifest, stride, size, add_batch));
  return totals;
}

// Enlarges the samples until they have enough rows or cover the input. The estimated row count is
// 0 only if the input has no rows.
Status estimate_statistics(pb::Manifest& manifest) {
  uint64_t size = has_text_files(manifest) ? kFirstSampleByteCount : kFirstSampleRowCount;
  SampleTotals totals;
  while (totals.counts.row_count < kMinSampledRowCount &&
         totals.position_count < manifest.position_count()) {
    const uint64_t stride = std::max(size, manifest.position_count() / kSampleCount + 1);
    ASSIGN_OR_RETURN(totals, read_samples(manifest, stride, size));
    size *= 8;
  }
  const double row_count = totals.counts.row_count;
  if (row_count == 0) return {};
  manifest.set_estimated_row_count(
      std::llround(row_count * manifest.position_count() / totals.position_count));
  manifest.set_mean_feature_count(totals.feature_count / row_count);
  manifest.set_mean_label(totals.label_sum / kLabelResolution / row_count);
  manifest.set_has_values(totals.has_values);
  return {};
}

void assign_positions(const std::vector<SplittableFile>& files, uint32_t positions_per_binary_row,
                      pb::Manifest& manifest) {
  uint64_t position = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    pb::InputFile& file = *manifest.mutable_files(index);
    position += file.format() == pb::FORMAT_BINARY
                    ? files[index].binary_row_count * positions_per_binary_row
                    : file.byte_count() - file.data_offset();
    file.set_end_position(position);
  }
  manifest.set_position_count(position);
  manifest.set_positions_per_binary_row(positions_per_binary_row);
}

// Returns the mean size of a text row, so that rows are equally dense in binary and text files.
Result<uint32_t> choose_positions_per_binary_row(const std::vector<SplittableFile>& files,
                                                 pb::Manifest text_manifest) {
  if (std::ranges::none_of(files, &SplittableFile::binary_row_count)) return 1;
  assign_positions(files, 0, text_manifest);
  RETURN_IF_ERROR(estimate_statistics(text_manifest));
  if (text_manifest.estimated_row_count() == 0) return 1;
  return std::clamp<uint64_t>(text_manifest.position_count() / text_manifest.estimated_row_count(),
                              1, 1 << 20);
}

Status add_files(InputOptions options, const std::string& scratch_directory,
                 pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(const std::vector<SplittableFile> files,
                   inspect_files(options, scratch_directory));
  *manifest.mutable_schema() = options.schema;
  std::map<std::string, int> layout_indexes;
  for (const SplittableFile& entry : files) {
    const auto [layout, is_new] =
        layout_indexes.try_emplace(entry.layout.SerializeAsString(), manifest.layouts_size());
    if (is_new) *manifest.add_layouts() = entry.layout;
    pb::InputFile& file = *manifest.add_files() = entry.file;
    file.set_layout_index(layout->second);
  }
  ASSIGN_OR_RETURN(const uint32_t stride, choose_positions_per_binary_row(files, manifest));
  assign_positions(files, stride, manifest);
  return {};
}

Status add_synthetic_spec(std::string_view location, pb::Manifest& manifest) {
  ASSIGN_OR_RETURN(*manifest.mutable_synthetic(),
                   parse_synthetic_spec(location.substr(kSyntheticPrefix.size())));
  if (manifest.synthetic().ratings() && manifest.label_type() == pb::LABEL_BINARY) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has real-valued labels; this model requires labels of 0 and 1", location);
  }
  manifest.set_position_count(manifest.synthetic().row_count());
  return {};
}

Status check_options(const InputOptions& options) {
  if (options.locations.empty()) return {ErrorCode::kInvalidArgument, "--data is required"};
  const std::string& separator = options.schema.separator();
  if (separator.size() > 1 || separator.find_first_of("\"\r\n") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--separator is {}; expected one character other than a quote or a line end",
                      quote_text(separator));
  }
  return {};
}

}  // namespace

Result<pb::Manifest> make_manifest(const InputOptions& options,
                                   const std::string& scratch_directory) {
  RETURN_IF_ERROR(check_options(options));
  pb::Manifest manifest;
  manifest.set_label_type(options.label_type);
  manifest.set_max_bad_row_count(options.max_bad_row_count);
  if (options.locations.size() == 1 && options.locations[0].starts_with(kSyntheticPrefix)) {
    RETURN_IF_ERROR(add_synthetic_spec(options.locations[0], manifest));
  } else {
    RETURN_IF_ERROR(add_files(options, scratch_directory, manifest));
  }
  RETURN_IF_ERROR(estimate_statistics(manifest));
  if (manifest.estimated_row_count() > 0) return manifest;
  return make_error(
      ErrorCode::kInvalidArgument, "{} has no usable rows",
      absl::StrJoin(options.locations, ", ", [](std::string* text, const std::string& location) {
        *text += object_store::redact_location(location);
      }));
}

}  // namespace spotps::data
