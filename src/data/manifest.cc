#include "data/manifest.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/hash.h"
#include "base/heap_prefault.h"
#include "base/step_timer.h"
#include "data/features/columns.h"
#include "data/features/field_coverage.h"
#include "data/file_inspection.h"
#include "data/input_files.h"
#include "data/input_segments.h"
#include "data/label_grouping.h"
#include "data/parallel_scan.h"
#include "data/sample_ranges.h"
#include "data/synthetic/synthetic_spec.h"
#include "object_store/read_buffer.h"

namespace spotps::data {
namespace {

constexpr uint64_t kSampleCount = 64;
constexpr uint64_t kFirstSampleRowCount = 64;
constexpr uint64_t kFirstSampleByteCount = 16 << 10;
constexpr uint64_t kMinSampledRowCount = 256;
// The ranges' bytes, with their dictionaries and decoders.
constexpr uint64_t kRangeMemorySize = 5 * kTotalSampleRangeSize;

struct SampleTotals {
  RowCounts counts;
  uint64_t position_count = 0;
  uint64_t feature_count = 0;
  double label_sum = 0;
  double weight_sum = 0;
  LabelGroupingTest grouping_test;
  uint32_t field_count = 0;
  std::optional<pb::LabelIndexCount> min_label_index_count;
  bool has_values = false;
  bool lacks_fields = false;
  FieldCoverage coverage;
};

void update_min_label_index_count(std::span<const uint64_t> row_keys,
                                  std::optional<pb::LabelIndexCount>& minimum) {
  pb::LabelIndexCount count;
  count.set_index_0(std::ranges::count(row_keys, 0U));
  count.set_index_1(std::ranges::count(row_keys, 1U));
  count.set_total(count.index_0() + count.index_1());
  if (!minimum) minimum = count;
  minimum->set_index_0(std::min(minimum->index_0(), count.index_0()));
  minimum->set_index_1(std::min(minimum->index_1(), count.index_1()));
  minimum->set_total(std::min(minimum->total(), count.total()));
}

uint32_t count_schema_fields(const pb::InputSchema& schema) {
  return schema.format() == pb::FORMAT_DETECT ? 0 : list_field_names(schema).size();
}

Result<SampleTotals> read_samples(const pb::Manifest& manifest,
                                  std::span<const PositionRange> ranges, uint64_t size) {
  SampleTotals totals;
  totals.coverage = FieldCoverage(count_schema_fields(manifest.schema()));
  std::vector<PositionRange> samples;
  for (const auto [begin, end] : ranges) {
    const uint64_t stride = std::max(size, (end - begin) * ranges.size() / kSampleCount + 1);
    for (uint64_t position = begin; position < end; position += stride) {
      samples.push_back({position, std::min(position + size, end)});
      totals.position_count += samples.back().get_length();
    }
  }
  const auto add_batch = [&](const ExampleBatch& batch) {
    totals.coverage.add_batch(batch);
    totals.grouping_test.add_batch(batch);
    totals.feature_count += batch.keys.size();
    totals.has_values |= !batch.values.empty();
    totals.lacks_fields |= batch.fields.size() != batch.keys.size();
    for (const uint32_t field_index : batch.fields) {
      totals.field_count = std::max(totals.field_count, field_index + 1);
    }
    for (size_t row = 0; row < batch.get_row_count(); ++row) {
      if (const float label = batch.get_labels(row).front(); !std::isnan(label)) {
        const double weight = batch.get_weight(row);
        totals.label_sum += weight * label;
        totals.weight_sum += weight;
      }
      update_min_label_index_count(std::span(batch.keys.data() + batch.row_offsets[row],
                                             batch.keys.data() + batch.row_offsets[row + 1]),
                                   totals.min_label_index_count);
    }
    return Status();
  };
  ASSIGN_OR_RETURN(totals.counts,
                   scan_samples(manifest, samples, add_batch, {.includes_fields = true}));
  return totals;
}

// Enlarges the samples until they have enough rows or cover the ranges.
Result<SampleTotals> read_enough_samples(const pb::Manifest& manifest,
                                         std::span<const PositionRange> ranges) {
  uint64_t position_count = 0;
  for (const PositionRange& range : ranges) position_count += range.get_length();
  uint64_t size = std::ranges::any_of(manifest.files(), is_text_file) ? kFirstSampleByteCount
                                                                      : kFirstSampleRowCount;
  SampleTotals totals;
  while ((totals.counts.row_count < kMinSampledRowCount || totals.weight_sum == 0) &&
         totals.position_count < position_count) {
    ASSIGN_OR_RETURN(totals, read_samples(manifest, ranges, size));
    size *= 8;
  }
  return totals;
}

// The estimated row count is 0 only if the input has no rows.
Result<FieldCoverage> estimate_statistics(pb::Manifest& manifest) {
  const base::StepTimer timer("estimating row statistics");
  const std::vector<PositionRange> ranges = list_sample_ranges(manifest);
  if (ranges.size() > 1 && has_remote_files(manifest)) base::prefault_heap(kRangeMemorySize);
  ASSIGN_OR_RETURN(SampleTotals totals, read_enough_samples(manifest, ranges));
  manifest.set_is_grouped_by_label(totals.weight_sum == 0 ||
                                   (manifest.label_type() != pb::LABEL_IGNORED &&
                                    totals.grouping_test.is_first_label_grouped()) ||
                                   totals.grouping_test.has_grouped_further_label());
  if (const auto new_ranges = list_sample_ranges(manifest); new_ranges != ranges) {
    ASSIGN_OR_RETURN(totals, read_enough_samples(manifest, new_ranges));
  }
  const double row_count = totals.counts.row_count;
  if (row_count == 0) return totals.coverage;
  manifest.set_estimated_row_count(
      std::llround(row_count * manifest.position_count() / totals.position_count));
  manifest.set_mean_feature_count(totals.feature_count / row_count);
  if (totals.weight_sum == 0) {
    return make_error(ErrorCode::kInvalidArgument, "all {} rows have the weight 0{}", row_count,
                      count_labels(manifest.schema()) > 1 ? " or lack the first label" : "");
  }
  manifest.set_mean_label(static_cast<double>(totals.label_sum) /
                          static_cast<double>(totals.weight_sum));
  if (!totals.lacks_fields)
    manifest.set_field_count(
        std::max({1U, totals.field_count, count_schema_fields(manifest.schema())}));
  manifest.set_has_values(totals.has_values);
  if (manifest.schema().format() == pb::FORMAT_LIBSVM && totals.min_label_index_count) {
    *manifest.mutable_min_label_index_count() = *totals.min_label_index_count;
  }
  return totals.coverage;
}

void assign_positions(const std::vector<SplittableFile>& files, uint32_t positions_per_binary_row,
                      pb::Manifest& manifest) {
  uint64_t position = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    pb::InputFile& file = *manifest.mutable_files(index);
    position += is_text_file(file)
                    ? file.byte_count() - (file.is_compressed() ? 0 : file.data_offset())
                    : files[index].binary_row_count * positions_per_binary_row;
    file.set_end_position(position);
    manifest.set_position_hash(base::hash_bytes(
        fmt::format("{} {} {}", position, file.estimated_row_count(), file.segment_count()),
        manifest.position_hash()));
  }
  manifest.set_position_count(position);
  manifest.set_positions_per_binary_row(positions_per_binary_row);
}

// Returns the mean size of a text row, so that rows are equally dense in binary and text files.
Result<uint32_t> choose_positions_per_binary_row(const std::vector<SplittableFile>& files,
                                                 pb::Manifest text_manifest) {
  if (std::ranges::none_of(files, &SplittableFile::binary_row_count)) return 1;
  assign_positions(files, 0, text_manifest);
  RETURN_IF_ERROR(estimate_statistics(text_manifest).status());
  if (text_manifest.estimated_row_count() == 0) return 1;
  return std::clamp<uint64_t>(text_manifest.position_count() / text_manifest.estimated_row_count(),
                              1, 1 << 20);
}

Status add_files(InputOptions options, const std::string& scratch_directory,
                 pb::Manifest& manifest) {
  const base::StepTimer timer("inspecting files");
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
    if (entry.segment_row_count > 0) {
      file.set_segment_count(
          std::llround(static_cast<double>(entry.binary_row_count) / entry.segment_row_count));
    }
    manifest.set_reader_byte_count(std::max(manifest.reader_byte_count(), entry.reader_byte_count));
  }
  ASSIGN_OR_RETURN(const uint32_t stride, choose_positions_per_binary_row(files, manifest));
  assign_positions(files, stride, manifest);
  return {};
}

Status add_synthetic_spec(const InputOptions& options, pb::Manifest& manifest) {
  const std::string_view location = options.locations[0];
  const pb::InputSchema& schema = options.schema;
  if (!schema.crosses().empty() || !schema.weight_column().empty() ||
      schema.negative_sampling_rate() != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--cross, --weight-column and --negative-sampling-rate do not apply to {}",
                      location);
  }
  if (count_labels(schema) > 1 ||
      (options.model_schema && options.label_type != pb::LABEL_IGNORED &&
       count_labels(*options.model_schema) > 1)) {
    return make_error(ErrorCode::kInvalidArgument, "{} has one label; expected several", location);
  }
  if (!options.kept_columns.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no column \"{}\"", location,
                      options.kept_columns.front());
  }
  ASSIGN_OR_RETURN(*manifest.mutable_synthetic(),
                   parse_synthetic_spec(location.substr(kSyntheticPrefix.size())));
  if (manifest.synthetic().ratings() && manifest.label_type() == pb::LABEL_BINARY) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has real-valued labels; this model requires labels of 0 and 1", location);
  }
  manifest.set_position_count(manifest.synthetic().row_count());
  return {};
}

}  // namespace

Result<pb::Manifest> make_manifest(const InputOptions& options,
                                   const std::string& scratch_directory) {
  if (options.locations.empty())
    return make_error(ErrorCode::kInvalidArgument, "--data is required");
  const auto sample_buffer = object_store::ReadBuffer::get_shared_buffer();
  pb::Manifest manifest;
  manifest.set_label_type(options.label_type);
  manifest.set_max_bad_row_count(options.max_bad_row_count);
  if (options.locations.size() == 1 && options.locations[0].starts_with(kSyntheticPrefix)) {
    RETURN_IF_ERROR(add_synthetic_spec(options, manifest));
  } else {
    RETURN_IF_ERROR(add_files(options, scratch_directory, manifest));
  }
  ASSIGN_OR_RETURN(FieldCoverage coverage, estimate_statistics(manifest));
  if (!options.is_scoring && manifest.has_schema()) {
    RETURN_IF_ERROR(coverage.check_and_record(options.model_schema, *manifest.mutable_schema()));
  }
  if (manifest.estimated_row_count() > 0) return manifest;
  return make_error(
      ErrorCode::kInvalidArgument, "{} has no usable rows",
      absl::StrJoin(options.locations, ", ", [](std::string* text, const std::string& location) {
        *text += object_store::redact_location(location);
      }));
}

}  // namespace spotps::data
