#include "data/file_inspection.h"

#include <algorithm>
#include <set>

#include "base/file_system.h"
#include "data/binary/binary_format.h"
#include "data/binary/binary_reader.h"
#include "data/conversion.h"
#include "data/features/column_contract.h"
#include "data/features/column_resolution.h"
#include "data/features/format_rules.h"
#include "data/features/schema_compatibility.h"
#include "data/input_files.h"
#include "data/parquet/parquet_inspection.h"
#include "data/synthetic/synthetic_spec.h"
#include "data/text/chunk_stream.h"
#include "data/text/compressed_reader.h"
#include "data/text/text_samples.h"

namespace spotps::data {
namespace {

// CSV files are searched for quoted newlines in this many bytes in all, and at least in the
// minimum per file.
constexpr uint64_t kTotalQuoteSampleSize = 32 << 20;
constexpr uint64_t kMinQuoteSampleSize = 128 << 10;

// Column types are inferred from this many bytes, of this many files and one of each other layout
// and column kind.
constexpr uint64_t kCellSampleSize = 2 << 20;
constexpr uint64_t kCellSampleFileCount = 8;

// A column may be null throughout a shorter file by chance.
constexpr uint64_t kMinEmptyColumnRowCount = 100;

struct Candidate {
  SplittableFile result;
  TextHeader header;
  pb::InputSchema binary_schema;
  TextReservoir reservoir;
  std::vector<std::optional<StoredKind>> column_kinds;  // As in ParquetHeader.

  bool has_named_columns() const { return !header.layout.column_names().empty(); }
  bool needs_conversion() const {
    return !result.file.is_compressed() && (header.is_compressed || header.has_multiline_rows);
  }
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

Result<std::string> read_signature(const pb::InputFile& file) {
  if (file.byte_count() < kBinaryMagic.size()) return "";
  ASSIGN_OR_RETURN(const auto source, open_input_file(file));
  std::string signature(kBinaryMagic.size(), '\0');
  RETURN_IF_ERROR(source->read_at(0, signature));
  return signature;
}

Status inspect_binary_file(Candidate& candidate) {
  ASSIGN_OR_RETURN(const pb::BinaryFooter footer, read_binary_footer(candidate.result.file));
  candidate.result.file.set_format(pb::FORMAT_BINARY);
  candidate.result.binary_row_count = get_end_row(footer.pages());
  candidate.binary_schema = footer.schema();
  return {};
}

Status inspect_parquet_file(Candidate& candidate,
                            std::span<const HivePartition> selecting_partitions,
                            pb::InputSchema& schema) {
  pb::InputFile& file = candidate.result.file;
  ASSIGN_OR_RETURN(const ParquetHeader header,
                   read_parquet_header(file, schema, selecting_partitions));
  file.set_format(pb::FORMAT_PARQUET);
  candidate.result.binary_row_count = header.row_count;
  candidate.header.is_empty = header.row_count == 0;
  if (candidate.header.is_empty) return {};
  candidate.header.layout = header.layout;
  candidate.column_kinds = header.column_kinds;
  candidate.header.location = object_store::redact_location(file.location());
  const Status status = resolve_table_format(header.layout.column_names(), schema);
  return status.ok()
             ? status
             : make_error(status.code(), "{}: {}", candidate.header.location, status.message());
}

Status inspect_text_file(Candidate& candidate, pb::LabelType label_type, uint64_t quote_sample_size,
                         pb::InputSchema& schema) {
  pb::InputFile& file = candidate.result.file;
  ASSIGN_OR_RETURN(candidate.header, read_text_header(file, label_type, schema));
  if (candidate.header.is_empty) return {};
  file.set_format(schema.format());
  file.set_data_offset(candidate.header.data_offset);
  ASSIGN_OR_RETURN(candidate.header.has_multiline_rows,
                   detect_multiline_rows(file, candidate.header, schema, quote_sample_size));
  return {};
}

void defer_decompression(Candidate& candidate) {
  pb::InputFile& file = candidate.result.file;
  if (candidate.header.is_compressed && object_store::is_url(file.location()) &&
      file.byte_count() <= kMaxDirectCompressedSize) {
    file.set_is_compressed(true);
    file.set_has_multiline_rows(candidate.header.has_multiline_rows);
  }
}

// Reads each file's header or footer, and sets the format of options.schema if it is to be
// detected.
Status inspect_candidates(std::vector<Candidate>& candidates, pb::InputFormat given_format,
                          InputOptions& options) {
  if (options.schema.format() == pb::FORMAT_BINARY) options.schema.clear_format();
  if (options.schema.format() == pb::FORMAT_PARQUET) options.schema.set_format(pb::FORMAT_CSV);
  const std::vector<HivePartition> selecting_partitions =
      list_selecting_partitions(options.locations);
  const uint64_t sample_size =
      std::max(kTotalQuoteSampleSize / candidates.size(), kMinQuoteSampleSize);
  const auto inspect = [&](Candidate& candidate, pb::InputSchema& schema) -> Status {
    const pb::InputFile& file = candidate.result.file;
    ASSIGN_OR_RETURN(const std::string signature, read_signature(file));
    if (signature == kBinaryMagic) return inspect_binary_file(candidate);
    if (has_parquet_signature(signature) ||
        (given_format == pb::FORMAT_PARQUET && file.byte_count() > 0)) {
      return inspect_parquet_file(candidate, selecting_partitions, schema);
    }
    if (given_format != pb::FORMAT_BINARY) {
      return inspect_text_file(candidate, options.label_type, sample_size, schema);
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not in the binary format that `spotps convert` writes",
                      object_store::redact_location(file.location()));
  };
  size_t first_index = 0;
  while (options.schema.format() == pb::FORMAT_DETECT && first_index < candidates.size()) {
    Candidate& candidate = candidates[first_index++];
    RETURN_IF_ERROR(inspect(candidate, options.schema));
    if (candidate.result.file.format() != pb::FORMAT_BINARY) continue;
    options.schema.set_format(candidate.binary_schema.format());
  }
  const int thread_count = std::ranges::any_of(options.locations, object_store::is_url)
                               ? object_store::kMaxConcurrentRequestCount
                               : base::kIoThreadCount;
  return base::run_parallel_tasks(candidates.size() - first_index, thread_count,
                                  [&](uint64_t index) {
                                    pb::InputSchema schema = options.schema;
                                    return inspect(candidates[first_index + index], schema);
                                  });
}

Status apply_binary_schemas(const std::vector<Candidate>& candidates,
                            const pb::InputSchema& given_schema, InputOptions& options) {
  const pb::InputSchema* first_schema = nullptr;
  for (const Candidate& candidate : candidates) {
    const pb::InputSchema& schema = candidate.binary_schema;
    if (candidate.result.file.format() != pb::FORMAT_BINARY) continue;
    Status status = first_schema == nullptr ? apply_binary_schema(schema, given_schema, options)
                                            : check_same_conversion(*first_schema, schema);
    if (first_schema == nullptr) first_schema = &schema;
    if (status.ok() && options.uses_field_indexes) {
      status = check_same_field_indexes(options.model_schema.value_or(*first_schema), schema);
    }
    if (status.ok()) continue;
    return make_error(ErrorCode::kInvalidArgument, "{} was converted with other options: {}{}",
                      object_store::redact_location(candidate.result.file.location()),
                      status.message(),
                      options.model_schema ? " (`spotps convert --model` uses a model's)" : "");
  }
  return {};
}

// Returns the first candidate of each distinct layout.
std::vector<const Candidate*> select_distinct_layouts(const std::vector<Candidate>& candidates) {
  std::vector<const Candidate*> selection;
  std::set<std::string> layouts;
  for (const Candidate& candidate : candidates) {
    if (candidate.header.location.empty()) continue;
    if (layouts.insert(candidate.header.layout.SerializeAsString()).second) {
      selection.push_back(&candidate);
    }
  }
  return selection;
}

// Adds the first file that stores each column as each kind, such as a list or a double.
void select_distinct_kinds(const std::vector<Candidate>& candidates,
                           std::vector<const Candidate*>& selection) {
  absl::flat_hash_set<std::pair<std::string_view, StoredKind>> kinds;
  for (const Candidate& candidate : candidates) {
    const size_t previous_count = kinds.size();
    for (size_t index = 0; index < candidate.column_kinds.size(); ++index) {
      if (const std::optional<StoredKind> kind = candidate.column_kinds[index]) {
        kinds.emplace(candidate.header.layout.column_names(index), *kind);
      }
    }
    if (kinds.size() > previous_count) selection.push_back(&candidate);
  }
}

// Returns the first file in which each column is null throughout.
std::map<std::string, std::string> find_empty_columns(const std::vector<Candidate>& candidates) {
  std::map<std::string, std::string> locations;
  for (const Candidate& candidate : candidates) {
    if (candidate.result.binary_row_count < kMinEmptyColumnRowCount) continue;
    for (size_t index = 0; index < candidate.column_kinds.size(); ++index) {
      if (candidate.column_kinds[index]) continue;
      locations.try_emplace(candidate.header.layout.column_names(index), candidate.header.location);
    }
  }
  return locations;
}

// Returns files at even steps through the input's bytes, and a file of each layout and kind.
std::vector<const Candidate*> select_sample_files(const std::vector<Candidate>& candidates) {
  const auto get_size = [](const Candidate& candidate) {
    return candidate.has_named_columns() ? candidate.result.file.byte_count() : 0;
  };
  uint64_t total_size = 0;
  for (const Candidate& candidate : candidates) total_size += get_size(candidate);
  const uint64_t step = std::max<uint64_t>(total_size / kCellSampleFileCount, 1);
  std::vector<const Candidate*> selection = select_distinct_layouts(candidates);
  select_distinct_kinds(candidates, selection);
  uint64_t offset = 0;
  for (const Candidate& candidate : candidates) {
    const uint64_t begin = std::exchange(offset, offset + get_size(candidate));
    if (begin / step != offset / step) selection.push_back(&candidate);
  }
  std::ranges::sort(selection);
  selection.erase(std::unique(selection.begin(), selection.end()), selection.end());
  return selection;
}

// Conversion fills the reservoir of the other compressed files.
Result<TextReservoir> read_reservoir(const Candidate& candidate, const pb::InputSchema& schema) {
  const pb::InputFile& file = candidate.result.file;
  if (!file.is_compressed()) return candidate.reservoir;
  prefetch_input_bytes(file, 0, file.byte_count());
  ASSIGN_OR_RETURN(
      const auto stream,
      ChunkStream::open(file, file.data_offset(), make_row_delimiter(schema, candidate.header)));
  TextReservoir reservoir;
  while (true) {
    ASSIGN_OR_RETURN(const TextChunk chunk, stream->read_chunk());
    if (chunk.get_text().empty()) return reservoir;
    reservoir.add_chunk(chunk.get_text());
  }
}

Result<TableSample> sample_cells(const std::vector<Candidate>& candidates,
                                 const InputOptions& options) {
  const std::vector<const Candidate*> selection = select_sample_files(candidates);
  const uint64_t size = kCellSampleSize / std::min(selection.size(), kCellSampleFileCount);
  TableSample sample;
  const auto sample_file = [&](uint64_t index, int) -> Result<base::Completion> {
    const Candidate& candidate = *selection[index];
    const pb::InputFile& file = candidate.result.file;
    ASSIGN_OR_RETURN(const TextReservoir reservoir, read_reservoir(candidate, options.schema));
    ASSIGN_OR_RETURN(
        TableSample part,
        file.format() == pb::FORMAT_PARQUET
            ? sample_parquet_cells(file, candidate.header.layout, options, size)
            : sample_text_cells(file, candidate.header, options.schema, size, reservoir));
    return base::Completion([&sample, &file, part = std::move(part)]() mutable {
      append_file_sample(object_store::redact_location(file.location()), std::move(part), sample);
      return Status();
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(selection.size(), base::kIoThreadCount, sample_file));
  return sample;
}

Status resolve_schema(const std::vector<Candidate>& candidates, InputOptions& options) {
  std::vector<TableHeader> headers;
  for (const Candidate* candidate : select_distinct_layouts(candidates)) {
    const pb::TextLayout& layout = candidate->header.layout;
    if (layout.has_label_weights()) options.schema.set_weight_column(kLibsvmWeightColumn);
    headers.push_back({candidate->header.location, layout});
  }
  if (options.schema.format() == pb::FORMAT_LIBSVM) return {};
  RETURN_IF_ERROR(resolve_columns(
      headers, [&] { return sample_cells(candidates, options); }, options));
  return check_empty_columns(find_empty_columns(candidates), options);
}

Status convert_candidates(std::vector<Candidate>& candidates, const InputOptions& options,
                          const std::string& scratch_directory) {
  std::vector<Candidate*> pending;
  for (Candidate& candidate : candidates) {
    if (candidate.needs_conversion()) pending.push_back(&candidate);
  }
  // Decompression is sequential within a file, and keeps about this many parsing threads busy.
  constexpr int kMaxThreadsPerFile = 8;
  const std::vector<const Candidate*> sample_files = select_sample_files(candidates);
  const int cpu_count = base::get_cpu_count();
  return base::run_parallel_tasks(pending.size(), cpu_count, [&](uint64_t index) -> Status {
    SplittableFile& result = pending[index]->result;
    const bool is_sampled = pending[index]->header.is_compressed &&
                            std::ranges::binary_search(sample_files, pending[index]);
    const int thread_count = std::clamp<int>(cpu_count / pending.size(), 2, kMaxThreadsPerFile);
    ASSIGN_OR_RETURN(
        result.file,
        convert_unsplittable_file(result.file, pending[index]->header, options, scratch_directory,
                                  thread_count, is_sampled ? &pending[index]->reservoir : nullptr));
    return inspect_binary_file(*pending[index]);
  });
}

NameSet get_inferred_numeric_names(const pb::InputSchema& schema) {
  NameSet names;
  for (const pb::InferredColumn& column : schema.inferred_columns()) {
    if (column.mantissa_bit_count() > 0) names.insert(column.name());
  }
  return names;
}

// Only conversion sees beyond the start of a compressed file. If what it finds changes a column's
// type, the files are converted again.
Status resolve_and_convert(std::vector<Candidate>& candidates, InputOptions& options,
                           const std::string& scratch_directory) {
  InputOptions revised_options = options;
  RETURN_IF_ERROR(resolve_schema(candidates, options));
  std::vector<Candidate> text_candidates = candidates;
  RETURN_IF_ERROR(convert_candidates(candidates, options, scratch_directory));
  bool has_new_samples = false;
  for (size_t index = 0; index < candidates.size(); ++index) {
    has_new_samples |= !candidates[index].reservoir.get_windows().empty();
    std::swap(text_candidates[index].reservoir, candidates[index].reservoir);
  }
  if (!has_new_samples || options.is_scoring) return {};
  RETURN_IF_ERROR(resolve_schema(text_candidates, revised_options));
  if (get_inferred_numeric_names(revised_options.schema) ==
      get_inferred_numeric_names(options.schema)) {
    return {};
  }
  for (const Candidate& candidate : candidates) {
    if (!candidate.result.file.is_converted()) continue;
    RETURN_IF_ERROR(base::get_posix_file_system().remove_path(candidate.result.file.location()));
  }
  options = std::move(revised_options);
  candidates = std::move(text_candidates);
  return convert_candidates(candidates, options, scratch_directory);
}

}  // namespace

Result<std::vector<SplittableFile>> inspect_files(InputOptions& options,
                                                  const std::string& scratch_directory) {
  const pb::InputSchema given_schema = options.schema;
  RETURN_IF_ERROR(apply_model_schema(options));
  ASSIGN_OR_RETURN(std::vector<Candidate> candidates, list_candidates(options.locations));
  RETURN_IF_ERROR(inspect_candidates(candidates, given_schema.format(), options));
  RETURN_IF_ERROR(apply_binary_schemas(candidates, given_schema, options));
  RETURN_IF_ERROR(check_sampling_rate_is_given(options));
  if (options.is_read_by_workers) std::ranges::for_each(candidates, defer_decompression);
  RETURN_IF_ERROR(resolve_and_convert(candidates, options, scratch_directory));
  std::vector<SplittableFile> files;
  for (Candidate& candidate : candidates) {
    candidate.result.layout = std::move(candidate.header.layout);
    if (!candidate.header.is_empty) files.push_back(std::move(candidate.result));
  }
  return files;
}

}  // namespace spotps::data
