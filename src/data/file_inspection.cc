#include "data/file_inspection.h"

#include <algorithm>
#include <set>

#include "data/binary/binary_reader.h"
#include "data/conversion.h"
#include "data/input_files.h"
#include "data/synthetic/synthetic_spec.h"
#include "data/text/columns.h"

namespace spotps::data {
namespace {

// CSV files are searched for quoted newlines in this many bytes in all, and at least in the
// minimum per file.
constexpr uint64_t kTotalQuoteSampleSize = 32 << 20;
constexpr uint64_t kMinQuoteSampleSize = 128 << 10;

struct Candidate {
  SplittableFile result;
  TextHeader header;
  bool needs_conversion = false;
};

Result<std::vector<Candidate>> list_candidates(const std::vector<std::string>& locations) {
  std::vector<Candidate> candidates;
  std::set<std::string> listed_locations;
  for (const std::string& location : locations) {
    if (location.starts_with(kSyntheticPrefix)) {
      return make_error(ErrorCode::kInvalidArgument, "{} cannot be combined with other inputs",
                        location);
    }
    ASSIGN_OR_RETURN(std::vector<pb::InputFile> files, list_input_files(location));
    if (files.empty()) return make_error(ErrorCode::kNotFound, "no file matches {}", location);
    for (pb::InputFile& file : files) {
      if (!listed_locations.insert(file.location()).second) continue;
      candidates.emplace_back().result.file = std::move(file);
    }
  }
  return candidates;
}

// Whether a binary file that was converted with stored has the keys that requested describes. A
// request that names no column leaves the choice of columns to the conversion.
bool is_compatible(pb::InputSchema requested, const pb::InputSchema& stored) {
  if ((requested.format() == pb::FORMAT_CRITEO && stored.format() == pb::FORMAT_CSV) ||
      (requested.format() == pb::FORMAT_CSV && stored.format() != pb::FORMAT_CSV)) {
    return false;
  }
  if (!has_column_options(requested)) return true;
  if (requested.label_column().empty()) requested.set_label_column(stored.label_column());
  return have_equal_columns(requested, stored);
}

std::string describe_schema(pb::InputSchema schema) {
  schema.clear_feature_columns();
  return schema.ShortDebugString();
}

Status inspect_binary_file(SplittableFile& result, pb::InputSchema& schema) {
  ASSIGN_OR_RETURN(const pb::BinaryFooter footer, read_binary_footer(result.file));
  result.file.set_format(pb::FORMAT_BINARY);
  result.binary_row_count = get_end_row(footer.pages());
  if (schema.format() == pb::FORMAT_DETECT && !has_column_options(schema)) schema = footer.schema();
  if (is_compatible(schema, footer.schema())) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} was converted with the options {{{}}}; expected {{{}}}",
                    object_store::redact_location(result.file.location()),
                    describe_schema(footer.schema()), describe_schema(schema));
}

Status inspect_text_file(Candidate& candidate, pb::LabelType label_type, uint64_t quote_sample_size,
                         pb::InputSchema& schema) {
  pb::InputFile& file = candidate.result.file;
  ASSIGN_OR_RETURN(candidate.header, read_text_header(file, label_type, schema));
  if (candidate.header.is_empty) return {};
  file.set_format(schema.format());
  file.set_data_offset(candidate.header.data_offset);
  candidate.result.layout = candidate.header.layout;
  const bool is_csv = schema.format() == pb::FORMAT_CSV;
  candidate.needs_conversion =
      candidate.header.is_compressed || (is_csv && schema.multiline_rows());
  if (is_csv && !candidate.needs_conversion) {
    ASSIGN_OR_RETURN(candidate.needs_conversion,
                     detect_multiline_rows(file, candidate.header, quote_sample_size));
  }
  return {};
}

Status inspect_candidates(std::vector<Candidate>& candidates, InputOptions& options) {
  const bool requires_binary = options.schema.format() == pb::FORMAT_BINARY;
  if (requires_binary) options.schema.clear_format();
  const uint64_t sample_size =
      std::max(kTotalQuoteSampleSize / candidates.size(), kMinQuoteSampleSize);
  const auto inspect = [&](Candidate& candidate, pb::InputSchema& schema) -> Status {
    const pb::InputFile& file = candidate.result.file;
    ASSIGN_OR_RETURN(const bool is_binary, is_binary_file(file));
    if (is_binary) return inspect_binary_file(candidate.result, schema);
    if (!requires_binary)
      return inspect_text_file(candidate, options.label_type, sample_size, schema);
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not in the binary format that `spotps convert` writes",
                      object_store::redact_location(file.location()));
  };
  // The first file with text resolves the schema; the later ones are only checked against it.
  size_t first_index = 0;
  for (bool is_resolved = false; !is_resolved && first_index < candidates.size(); ++first_index) {
    RETURN_IF_ERROR(inspect(candidates[first_index], options.schema));
    const pb::InputFormat format = candidates[first_index].result.file.format();
    is_resolved = format != pb::FORMAT_DETECT && format != pb::FORMAT_BINARY;
  }
  return base::run_parallel_tasks(candidates.size() - first_index, base::kIoThreadCount,
                                  [&](uint64_t index) {
                                    pb::InputSchema schema = options.schema;
                                    return inspect(candidates[first_index + index], schema);
                                  });
}

Status convert_candidates(std::vector<Candidate>& candidates, const InputOptions& options,
                          const std::string& scratch_directory) {
  std::vector<Candidate*> pending;
  for (Candidate& candidate : candidates) {
    if (candidate.needs_conversion) pending.push_back(&candidate);
  }
  // Decompression is sequential within a file, and keeps about this many parsing threads busy.
  constexpr int kMaxThreadsPerFile = 8;
  const int cpu_count = base::get_cpu_count();
  return base::run_parallel_tasks(pending.size(), cpu_count, [&](uint64_t index) -> Status {
    SplittableFile& result = pending[index]->result;
    const int thread_count = std::clamp<int>(cpu_count / pending.size(), 2, kMaxThreadsPerFile);
    ASSIGN_OR_RETURN(result.file,
                     convert_unsplittable_file(result.file, pending[index]->header, options,
                                               scratch_directory, thread_count));
    pb::InputSchema schema = options.schema;
    return inspect_binary_file(result, schema);
  });
}

}  // namespace

Result<std::vector<SplittableFile>> inspect_files(InputOptions& options,
                                                  const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(std::vector<Candidate> candidates, list_candidates(options.locations));
  RETURN_IF_ERROR(inspect_candidates(candidates, options));
  RETURN_IF_ERROR(convert_candidates(candidates, options, scratch_directory));
  std::vector<SplittableFile> files;
  for (Candidate& candidate : candidates) {
    if (!candidate.header.is_empty) files.push_back(std::move(candidate.result));
  }
  return files;
}

}  // namespace spotps::data
