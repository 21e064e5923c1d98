#include "data/synthetic/text_export.h"

#include <fmt/compile.h>

#include <algorithm>
#include <filesystem>

#include "base/ordered_tasks.h"
#include "data/feature_keys.h"
#include "data/features/columns.h"
#include "data/synthetic/synthetic_reader.h"
#include "object_store/output_file.h"

namespace spotps::data {
namespace {

constexpr uint64_t kRowsPerChunk = 2048;
constexpr size_t kMaxTokenSize = 48;  // Of a label or a feature, with its separator.

char* format_criteo_feature(uint64_t key, char separator, char* output) {
  *output++ = separator;
  const auto value = static_cast<uint32_t>(key);
  if (key >> 32 <= kCriteoIntegerCount) {
    const auto number = static_cast<uint32_t>(std::bit_cast<float>(value << kBucketShift));
    return fmt::format_to(output, FMT_COMPILE("{}"), number);
  }
  for (int shift = 28; shift >= 0; shift -= 4) *output++ = "0123456789abcdef"[value >> shift & 15];
  return output;
}

char* format_libsvm_feature(uint64_t key, float value, char* output) {
  if (value == 1) return fmt::format_to(output, FMT_COMPILE(" {}:1"), key);
  return fmt::format_to(output, FMT_COMPILE(" {}:{}"), key, value);
}

void append_rows(const ExampleBatch& batch, pb::InputFormat format, std::string& scratch,
                 std::string& text) {
  scratch.resize(
      std::max(scratch.size(), (batch.get_row_count() + batch.keys.size()) * kMaxTokenSize));
  const char separator = format == pb::FORMAT_CSV ? ',' : '\t';
  char* output = scratch.data();
  for (size_t row = 0; row < batch.get_row_count(); ++row) {
    output = fmt::format_to(output, FMT_COMPILE("{}"), batch.labels[row]);
    for (size_t index = batch.row_offsets[row]; index < batch.row_offsets[row + 1]; ++index) {
      const float value = batch.values.empty() ? 1 : batch.values[index];
      output = format == pb::FORMAT_LIBSVM
                   ? format_libsvm_feature(batch.keys[index], value, output)
                   : format_criteo_feature(batch.keys[index], separator, output);
    }
    *output++ = '\n';
  }
  text.append(scratch.data(), output);
}

std::string make_csv_header() {
  std::string header = "label";
  for (int field = 1; field <= kCriteoFieldCount; ++field) {
    header += ',' + get_criteo_field_name(field);
  }
  return header + '\n';
}

Status export_rows(const pb::SyntheticSpec& spec, pb::InputFormat format, uint64_t begin,
                   uint64_t end, const std::string& path, int thread_count) {
  ASSIGN_OR_RETURN(const auto file, object_store::OutputFile::create(path));
  if (format == pb::FORMAT_CSV) RETURN_IF_ERROR(file->append(make_csv_header()));
  std::vector<std::unique_ptr<ExampleReader>> readers(thread_count);
  std::vector<std::string> scratch_buffers(thread_count);
  const auto format_chunk = [&](uint64_t chunk_index,
                                int thread_index) -> Result<base::Completion> {
    if (!readers[thread_index]) readers[thread_index] = make_synthetic_reader(spec);
    const uint64_t chunk_begin = begin + chunk_index * kRowsPerChunk;
    std::string text;
    RETURN_IF_ERROR(readers[thread_index]->read_range(
        chunk_begin, std::min(chunk_begin + kRowsPerChunk, end), [&](const ExampleBatch& batch) {
          append_rows(batch, format, scratch_buffers[thread_index], text);
          return Status();
        }));
    return base::Completion([&file, text = std::move(text)] { return file->append(text); });
  };
  const uint64_t chunk_count = (end - begin + kRowsPerChunk - 1) / kRowsPerChunk;
  RETURN_IF_ERROR(base::run_ordered_tasks(chunk_count, thread_count, format_chunk));
  return file->commit();
}

const char* get_extension(pb::InputFormat format) {
  if (format == pb::FORMAT_CRITEO) return "tsv";
  return format == pb::FORMAT_CSV ? "csv" : "libsvm";
}

}  // namespace

Status export_synthetic_text(const pb::SyntheticSpec& spec, pb::InputFormat format,
                             const std::string& path, uint32_t file_count) {
  const bool requires_libsvm = spec.ratings() || spec.ad_log() || spec.interactions() ||
                               spec.real_values() || spec.uneven_lengths();
  if (format == pb::FORMAT_DETECT) format = requires_libsvm ? pb::FORMAT_LIBSVM : pb::FORMAT_CRITEO;
  if (requires_libsvm && format != pb::FORMAT_LIBSVM) {
    return {ErrorCode::kInvalidArgument,
            "--ad-log, --interactions, --ratings, --real-values and --uneven-lengths require "
            "--format libsvm"};
  }
  const int cpu_count = base::get_cpu_count();
  if (file_count == 0) return export_rows(spec, format, 0, spec.row_count(), path, cpu_count);
  if (path == "-") return {ErrorCode::kInvalidArgument, "--files requires --output DIRECTORY"};
  const auto get_part_path = [&](uint64_t index) {
    return fmt::format("{}/part-{:05}.{}", path, index, get_extension(format));
  };
  if (std::error_code error; std::filesystem::exists(get_part_path(file_count), error)) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{} exists, and would be read with the {} new parts; remove the old parts first",
        get_part_path(file_count), file_count);
  }
  const auto get_first_row = [&](uint64_t index) {
    return spec.row_count() / file_count * index + std::min(index, spec.row_count() % file_count);
  };
  return base::run_parallel_tasks(file_count, cpu_count, [&](uint64_t index) {
    return export_rows(spec, format, get_first_row(index), get_first_row(index + 1),
                       get_part_path(index), (cpu_count + file_count - 1) / file_count);
  });
}

}  // namespace spotps::data
