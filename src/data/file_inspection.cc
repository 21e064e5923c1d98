#include "data/file_inspection.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "data/conversion.h"
#include "data/features/column_contract.h"
#include "data/features/column_inheritance.h"
#include "data/features/column_resolution.h"
#include "data/features/converted_types.h"
#include "data/features/format_rules.h"
#include "data/features/kept_cells.h"
#include "data/features/label_columns.h"
#include "data/features/schema_compatibility.h"
#include "data/file_header.h"
#include "data/file_reader.h"
#include "data/input_files.h"
#include "data/inspection_sample.h"
#include "data/range_scan.h"
#include "data/synthetic/synthetic_spec.h"
#include "data/text/chunk_stream.h"
#include "data/text/compressed_reader.h"
#include "data/text/text_samples.h"
#include "data/text/tokens.h"
#include "object_store/name_order.h"

namespace spotps::data {
namespace {

// The stored bytes of a streamed file from which its rows are estimated, and its cells sampled.
constexpr uint64_t kDensitySampleSize = 1 << 20;
constexpr uint64_t kReservoirSampleSize = 8 << 20;
constexpr int kMaxSampledChunkCount = 256;

// Column types are inferred from this many bytes, of this many files and one of each other layout
// and column kind.
constexpr uint64_t kCellSampleSize = 2 << 20;
constexpr uint64_t kCellSampleFileCount = 8;
// Bounds the sample of an input with many layouts.
constexpr uint64_t kMaxCellSampleSize = 4 * kCellSampleSize;
constexpr uint64_t kMinFileSampleSize = 4 << 10;

// A column may be null throughout a shorter file by chance.
constexpr uint64_t kMinEmptyColumnRowCount = 100;

struct Candidate {
  SplittableFile result;
  TextHeader header;
  pb::InputSchema binary_schema;
  std::vector<std::optional<StoredKind>> column_kinds;  // As in ParquetHeader.
  uint64_t footer_byte_count = 0;

  bool has_named_columns() const { return !header.layout.column_names().empty(); }
  bool has_known_columns() const {
    return has_named_columns() ||
           (result.file.format() == pb::FORMAT_CRITEO && !header.layout.separator().empty());
  }
  bool needs_conversion() const {
    return !result.file.is_compressed() && (header.is_compressed || header.has_multiline_rows);
  }
  // Whether a sample from across the text would download more of a streamed file than planning may.
  bool is_sampled_at_start() const {
    return result.file.is_compressed() && header.is_compressed &&
           result.file.byte_count() > kReservoirSampleSize;
  }
};

// Tables hold Parquet files, so text is in none.
Status check_table_roots(const pb::InputSchema& schema, std::vector<Candidate>& candidates) {
  for (Candidate& candidate : candidates) {
    pb::InputFile& file = candidate.result.file;
    if (!file.unlisted_table_root().empty() && file.format() == pb::FORMAT_PARQUET &&
        !schema.has_plain_directories()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is below {}, which may not be listed. A Delta Lake or "
                        "Iceberg table there would include deleted rows; allow the listing, or "
                        "pass --plain-directories if it is no such table",
                        file.location(), file.unlisted_table_root());
    }
    file.clear_unlisted_table_root();
  }
  return {};
}

Result<std::vector<Candidate>> list_candidates(const InputOptions& options) {
  std::vector<std::string> locations = options.locations;
  if (!options.keeps_location_order && std::ranges::is_sorted(locations)) {
    std::ranges::stable_sort(locations, object_store::precedes_in_name_order);
  }
  const auto [actual, given] = std::ranges::mismatch(locations, options.locations);
  if (actual != locations.end() && options.label_type == pb::LABEL_IGNORED) {
    spdlog::warn("the files are read in name order, so the rows of {} precede those of {}",
                 object_store::redact_location(*actual), object_store::redact_location(*given));
  }
  std::vector<pb::InputFile> files;
  Listings new_listings;
  const auto list_location = [&](uint64_t index, int) -> Result<base::Completion> {
    const std::string& location = locations[index];
    if (location.starts_with(kSyntheticPrefix)) {
      return make_error(ErrorCode::kInvalidArgument, "{} cannot be combined with other inputs",
                        location);
    }
    const bool is_listed = options.listings && options.listings->contains(location);
    ASSIGN_OR_RETURN(std::vector<pb::InputFile> matches,
                     is_listed ? options.listings->at(location) : list_input_files(location));
    if (options.listing_filter) options.listing_filter(location, matches);
    if (matches.empty()) return make_error(ErrorCode::kNotFound, "no file matches {}", location);
    return base::Completion([&, is_listed, matches = std::move(matches)]() mutable {
      if (options.listings && !is_listed) new_listings[location] = matches;
      std::ranges::move(matches, std::back_inserter(files));
      return Status();
    });
  };
  RETURN_IF_ERROR(base::run_ordered_tasks(options.locations.size(),
                                          count_listing_threads(options.locations), list_location));
  if (!new_listings.empty()) options.listings->merge(new_listings);
  remove_duplicate_files(files);
  if (options.is_read_by_workers) mark_uninspected_files(files);
  std::vector<Candidate> candidates(files.size());
  for (size_t index = 0; index < files.size(); ++index)
    candidates[index].result.file = std::move(files[index]);
  return candidates;
}

Result<FileHeader> open_and_read_header(const pb::InputFile& file, const HeaderOptions& options,
                                        pb::InputSchema& schema) {
  ASSIGN_OR_RETURN(const auto source, open_input_file(file));
  return read_file_header(file, *source, options, schema);
}

Status inspect_candidate(Candidate& candidate, const HeaderOptions& options,
                         pb::InputSchema& schema) {
  SplittableFile& result = candidate.result;
  ASSIGN_OR_RETURN(FileHeader header, open_and_read_header(result.file, options, schema));
  result.file.clear_is_uninspected();
  result.file.set_format(header.format);
  result.file.set_data_offset(header.text.data_offset);
  result.binary_row_count = header.row_count;
  result.segment_row_count = header.parquet.segment_row_count;
  result.reader_byte_count = header.parquet.reader_byte_count;
  candidate.header = std::move(header.text);
  candidate.footer_byte_count = header.parquet.footer_byte_count;
  candidate.binary_schema = std::move(header.binary_schema);
  candidate.column_kinds = std::move(header.parquet.column_kinds);
  return {};
}

// Passes the chunks of about the first stored_size bytes of a streamed file to consume. Returns the
// file's estimated number of rows.
Result<uint64_t> read_first_chunks(const Candidate& candidate, const pb::InputSchema& schema,
                                   uint64_t stored_size,
                                   absl::FunctionRef<void(std::string_view)> consume) {
  const pb::InputFile& file = candidate.result.file;
  ASSIGN_OR_RETURN(const auto source, open_input_file(file));
  source->prefetch_ranges({{0, stored_size + kDensitySampleSize}});
  const RowDelimiter delimiter = make_row_delimiter(schema, candidate.header);
  ASSIGN_OR_RETURN(const auto stream,
                   ChunkStream::open(file, *source, file.data_offset(), delimiter));
  uint64_t row_count = 0;
  for (int index = 0; index < kMaxSampledChunkCount && stream->get_stored_offset() < stored_size;
       ++index) {
    ASSIGN_OR_RETURN(const TextChunk chunk, stream->read_chunk());
    std::string_view text = chunk.get_text();
    if (text.empty()) break;
    consume(text);
    while (const size_t size = delimiter.find_first_end(text) + 1) {
      text.remove_prefix(size);
      ++row_count;
    }
  }
  return get_part_offset(row_count + 1, file.byte_count(), stream->get_stored_offset());
}

// Leaves a remote file that cannot be split to the workers, which stream it.
Status plan_streaming(Candidate& candidate, const pb::InputSchema& schema) {
  pb::InputFile& file = candidate.result.file;
  if (!candidate.needs_conversion() || !object_store::is_url(file.location())) return {};
  file.set_is_compressed(true);
  file.set_has_multiline_rows(candidate.header.has_multiline_rows);
  candidate.result.reader_byte_count = kMaxRetainedRowBytes;
  if (file.byte_count() <= kMaxCountedFileSize) return {};
  ASSIGN_OR_RETURN(
      const uint64_t row_count,
      read_first_chunks(candidate, schema, kDensitySampleSize, [](std::string_view) {}));
  file.set_estimated_row_count(row_count);
  return {};
}

// Saves the round trips of the other files while the first is inspected. Its format is still
// unknown, so both of its ends are fetched.
void prefetch_headers(const std::vector<Candidate>& candidates) {
  constexpr size_t kMaxFileCount = 1024;
  size_t file_count = 0;
  for (const Candidate& candidate : candidates) {
    pb::InputFile file = candidate.result.file;
    if (file.is_uninspected() || !object_store::is_url(file.location())) continue;
    file.set_is_uninspected(true);
    if (file_count == 0) file.set_format(pb::FORMAT_PARQUET);
    if (const auto source = open_input_file(file); source.ok())
      prefetch_file_header(file, **source);
    if (++file_count == kMaxFileCount) return;
  }
}

// Reads the sampled files' headers or footers, and sets the format of options.schema if it is to be
// detected.
Status inspect_candidates(std::vector<Candidate>& candidates, pb::InputFormat given_format,
                          InputOptions& options) {
  if (options.schema.format() == pb::FORMAT_BINARY) options.schema.clear_format();
  if (options.schema.format() == pb::FORMAT_PARQUET) options.schema.set_format(pb::FORMAT_CSV);
  const std::vector<HivePartition> selecting_partitions =
      list_selecting_partitions(options.locations);
  const HeaderOptions header_options = {
      given_format, options.label_type, selecting_partitions,
      std::max(kTotalQuoteSampleSize / candidates.size(), kMinQuoteSampleSize)};
  const auto inspect = [&](Candidate& candidate, pb::InputSchema& schema) -> Status {
    RETURN_IF_ERROR(inspect_candidate(candidate, header_options, schema));
    return options.is_read_by_workers ? plan_streaming(candidate, schema) : Status();
  };
  prefetch_headers(candidates);
  // The first file with rows determines the format, and the memory that a footer takes.
  size_t first_index = 0;
  do {
    RETURN_IF_ERROR(inspect(candidates[first_index], options.schema));
  } while (candidates[first_index++].header.is_empty && first_index < candidates.size());
  const Candidate& first = candidates[first_index - 1];
  // Binary files must be checked against each other.
  const bool is_binary = first.result.file.format() == pb::FORMAT_BINARY;
  if (is_binary && options.schema.format() == pb::FORMAT_DETECT)
    options.schema.set_format(first.binary_schema.format());
  const int thread_count =
      count_sampling_threads(first.footer_byte_count, count_listing_threads(options.locations));
  std::vector<Candidate*> pending;
  for (Candidate& candidate : std::span(candidates).subspan(first_index)) {
    if (is_binary || !candidate.result.file.is_uninspected()) pending.push_back(&candidate);
  }
  return base::run_parallel_tasks(pending.size(), thread_count, [&](uint64_t index) {
    pb::InputSchema schema = options.schema;
    return inspect(*pending[index], schema);
  });
}

// An input has one sampling rate. That of a converted file must equal the command's, and applies to
// files of other formats only if the command gives it.
Status check_converted_rate(const std::vector<Candidate>& candidates, const InputOptions& options) {
  const auto converted = std::ranges::find_if(candidates, [](const Candidate& candidate) {
    return candidate.binary_schema.negative_sampling_rate() != 0;
  });
  if (converted == candidates.end() || options.label_type == pb::LABEL_IGNORED) return {};
  const double rate = converted->binary_schema.negative_sampling_rate();
  const double given_rate = options.schema.negative_sampling_rate();
  const std::string_view option =
      options.is_scoring ? "--validation-negative-sampling-rate" : "--negative-sampling-rate";
  const std::string description =
      fmt::format("{} was converted with --negative-sampling-rate {}",
                  object_store::redact_location(converted->result.file.location()), rate);
  if (given_rate == rate || (given_rate == 0 && rate == 1)) return {};
  if (given_rate != 0) {
    return make_error(ErrorCode::kInvalidArgument, "{}, but {} is {}", description, option,
                      given_rate);
  }
  const auto other = std::ranges::find_if(candidates, [](const Candidate& candidate) {
    return candidate.result.file.format() != pb::FORMAT_BINARY && !candidate.header.is_empty;
  });
  if (other == candidates.end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}, but {} has no stored rate; pass {} {} if all files have that rate, and "
                    "otherwise use --weight-column",
                    description, object_store::redact_location(other->result.file.location()),
                    option, rate);
}

Status apply_binary_schemas(std::vector<Candidate>& candidates, const pb::InputSchema& given_schema,
                            InputOptions& options) {
  RETURN_IF_ERROR(check_converted_rate(candidates, options));
  const pb::InputSchema* first_schema = nullptr;
  const pb::InputSchema inherited_schema = options.schema;
  bool has_added_columns = false;
  TypeMerger merger(!given_schema.list_separator().empty());
  if (options.model_schema) RETURN_IF_ERROR(merger.add_schema(*options.model_schema));
  for (Candidate& candidate : candidates) {
    pb::InputSchema& schema = candidate.binary_schema;
    if (candidate.result.file.format() != pb::FORMAT_BINARY) continue;
    Status status = first_schema == nullptr ? apply_binary_schema(schema, given_schema, options)
                                            : check_same_conversion(*first_schema, schema);
    if (first_schema == nullptr) first_schema = &schema;
    if (status.ok() && (&schema == first_schema || options.merges_binary_types))
      status = check_converted_file(schema, inherited_schema, given_schema, options);
    if (&schema == first_schema && options.merges_binary_types) {
      inherit_optional_columns(inherited_schema, schema);
      inherit_optional_columns(inherited_schema, options.schema);
    }
    if (status.ok() && !options.is_scoring && options.merges_binary_types) {
      if (&schema == first_schema)
        has_added_columns = add_missing_columns(inherited_schema, options.schema);
      if (has_added_columns) status = check_same_keys(options.schema, schema);
      has_added_columns |= add_missing_columns(schema, options.schema);
    }
    if (status.ok() && options.uses_field_indexes) {
      status = check_same_field_indexes(options.model_schema.value_or(*first_schema), schema);
    }
    if (status.ok() && options.merges_binary_types) {
      status = options.is_scoring && options.model_schema
                   ? check_scored_types(*options.model_schema, schema)
                   : merger.add_schema(schema);
    }
    if (status.ok()) continue;
    return make_error(ErrorCode::kInvalidArgument, "{} was converted with other options: {}{}",
                      object_store::redact_location(candidate.result.file.location()),
                      status.message(),
                      options.model_schema ? " (`spotps convert --model` uses a model's)" : "");
  }
  if (first_schema != nullptr && !options.is_scoring && options.merges_binary_types)
    merger.store_types(options.schema);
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
  std::vector<uint64_t> sizes;
  for (const Candidate& candidate : candidates) {
    const pb::InputFile& file = candidate.result.file;
    sizes.push_back(candidate.has_known_columns() || file.is_uninspected() ? file.byte_count() : 0);
  }
  std::vector<const Candidate*> selection = select_distinct_layouts(candidates);
  select_distinct_kinds(candidates, selection);
  for (const size_t index : select_even_steps(sizes, kCellSampleFileCount)) {
    const auto candidate = std::ranges::find_if(candidates.begin() + index, candidates.end(),
                                                &Candidate::has_known_columns);
    if (candidate != candidates.end()) selection.push_back(&*candidate);
  }
  std::ranges::sort(selection);
  selection.erase(std::unique(selection.begin(), selection.end()), selection.end());
  return selection;
}

Result<TextReservoir> read_reservoir(const Candidate& candidate, const pb::InputSchema& schema) {
  const pb::InputFile& file = candidate.result.file;
  if (!file.is_compressed()) return TextReservoir();
  TextReservoir reservoir;
  const auto add_chunk = [&](std::string_view text) { reservoir.add_chunk(text); };
  RETURN_IF_ERROR(read_first_chunks(candidate, schema, kReservoirSampleSize, add_chunk).status());
  return reservoir;
}

Result<TableSample> sample_cells(const std::vector<Candidate>& candidates,
                                 const InputOptions& options) {
  const std::vector<const Candidate*> selection = select_sample_files(candidates);
  if (selection.empty()) return TableSample();
  const uint64_t size =
      std::clamp(kMaxCellSampleSize / selection.size(), kMinFileSampleSize,
                 kCellSampleSize / std::min(selection.size(), kCellSampleFileCount));
  TableSample sample;
  const auto sample_file = [&](uint64_t index, int) -> Result<base::Completion> {
    const Candidate& candidate = *selection[index];
    const pb::InputFile& file = candidate.result.file;
    // A file that planning reads whole anyway gets the column types of its uncompressed text.
    const bool decompresses_file =
        !candidate.is_sampled_at_start() && !options.is_scoring && file.format() == pb::FORMAT_CSV;
    ASSIGN_OR_RETURN(
        const TextReservoir reservoir,
        decompresses_file ? TextReservoir() : read_reservoir(candidate, options.schema));
    ASSIGN_OR_RETURN(TableSample part,
                     file.format() == pb::FORMAT_PARQUET
                         ? sample_parquet_cells(file, candidate.header.layout, options, size)
                         : sample_text_cells(file, candidate.header, options.schema, size,
                                             reservoir, decompresses_file));
    return base::Completion([&sample, &file, part = std::move(part)]() mutable {
      append_file_sample(object_store::redact_location(file.location()), std::move(part), sample);
      return Status();
    });
  };
  const int thread_count =
      count_sampling_threads(selection.back()->result.reader_byte_count, base::kIoThreadCount);
  RETURN_IF_ERROR(base::run_ordered_tasks(selection.size(), thread_count, sample_file));
  return sample;
}

// The files' own escapes replace those that the model has stored.
void resolve_sampled_quotes(const std::vector<Candidate>& candidates, pb::InputSchema& schema) {
  if (schema.format() != pb::FORMAT_CSV) schema.clear_sampled_quotes();
  if (schema.sampled_quotes() == pb::QUOTES_UNSET) return;
  std::set<pb::SampledQuotes> quotes;
  for (const Candidate& candidate : candidates) quotes.insert(candidate.header.sampled_quotes);
  // Declared escapes yield only to a row that is invalid with them.
  if (schema.is_declared() &&
      (schema.sampled_quotes() < pb::QUOTES_BACKSLASH || *quotes.rbegin() < pb::QUOTES_BACKSLASH)) {
    return;
  }
  if (*quotes.rbegin() < pb::QUOTES_BACKSLASH) quotes.insert(schema.sampled_quotes());
  const bool has_both = quotes.contains(pb::QUOTES_BACKSLASH) && quotes.contains(pb::QUOTES_DOUBLE);
  schema.set_sampled_quotes(has_both ? pb::QUOTES_ENCLOSING : *quotes.rbegin());
}

Status resolve_schema(const std::vector<Candidate>& candidates, const pb::InputSchema& given_schema,
                      InputOptions& options) {
  resolve_sampled_quotes(candidates, options.schema);
  if (options.schema.format() != pb::FORMAT_CSV) options.schema.clear_has_explicit_lists();
  std::vector<TableHeader> headers;
  for (const Candidate* candidate : select_distinct_layouts(candidates)) {
    const pb::TextLayout& layout = candidate->header.layout;
    if (layout.has_label_weights()) options.schema.set_weight_column(kLibsvmWeightColumn);
    headers.push_back({candidate->header.location, layout});
  }
  if (options.schema.format() == pb::FORMAT_LIBSVM) return {};
  RETURN_IF_ERROR(check_scoring_options(headers, given_schema, options));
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
  const int cpu_count = base::get_cpu_count();
  return base::run_parallel_tasks(pending.size(), cpu_count, [&](uint64_t index) -> Status {
    SplittableFile& result = pending[index]->result;
    const int thread_count = count_conversion_threads(pending.size());
    ASSIGN_OR_RETURN(result.file,
                     convert_unsplittable_file(result.file, pending[index]->header, options,
                                               scratch_directory, thread_count));
    pb::InputSchema schema;
    ASSIGN_OR_RETURN(
        const FileHeader header,
        open_and_read_header(result.file, {.given_format = pb::FORMAT_BINARY}, schema));
    result.file.set_format(header.format);
    result.binary_row_count = header.row_count;
    return {};
  });
}

// Returns the resolved schema with the separator of the text files, if they have a single one.
pb::InputSchema add_detected_separator(const std::vector<Candidate>& candidates,
                                       pb::InputSchema schema) {
  std::set<std::string> separators;
  for (const Candidate& candidate : candidates)
    separators.insert(candidate.header.layout.separator());
  separators.erase("");
  if (separators.size() == 1 && schema.separator().empty())
    schema.set_separator(*separators.begin());
  return schema;
}

void store_kept_columns(InputOptions& options) {
  options.schema.mutable_kept_columns()->Assign(options.kept_columns.begin(),
                                                options.kept_columns.end());
}

// A binary file's schema may have replaced the kept columns.
Status apply_kept_columns(const std::vector<Candidate>& candidates, InputOptions& options) {
  store_kept_columns(options);
  if (options.kept_columns.empty()) return {};
  for (const Candidate& candidate : candidates) {
    const pb::InputFile& file = candidate.result.file;
    if (file.is_uninspected() || candidate.header.is_empty) continue;
    const Status status =
        file.format() == pb::FORMAT_BINARY
            ? find_stored_columns(options.schema, candidate.binary_schema).status()
            : find_kept_columns(options.schema, candidate.header.layout).status();
    if (status.ok()) continue;
    return make_error(status.code(), "{}: {}", object_store::redact_location(file.location()),
                      status.message());
  }
  return {};
}

// Resolves options.schema.
Result<std::vector<Candidate>> resolve_candidates(InputOptions& options) {
  const pb::InputSchema given_schema = options.schema;
  RETURN_IF_ERROR(apply_model_schema(options));
  store_kept_columns(options);  // They decide which Parquet partitions are columns.
  ASSIGN_OR_RETURN(std::vector<Candidate> candidates, list_candidates(options));
  RETURN_IF_ERROR(inspect_candidates(candidates, given_schema.format(), options));
  RETURN_IF_ERROR(check_table_roots(options.schema, candidates));
  RETURN_IF_ERROR(apply_binary_schemas(candidates, given_schema, options));
  RETURN_IF_ERROR(check_sampling_rate_is_given(options));
  RETURN_IF_ERROR(resolve_schema(candidates, given_schema, options));
  if (options.model_schema && options.label_type != pb::LABEL_IGNORED)
    RETURN_IF_ERROR(check_same_labels(*options.model_schema, options.schema));
  RETURN_IF_ERROR(apply_kept_columns(candidates, options));
  if (options.report_schema && options.is_read_by_workers && !options.model_schema &&
      !options.schema.is_declared()) {
    options.report_schema(add_detected_separator(candidates, options.schema));
  }
  return candidates;
}

}  // namespace

Result<pb::InputSchema> infer_input_schema(InputOptions options) {
  if (options.locations.size() == 1 && options.locations[0].starts_with(kSyntheticPrefix)) {
    return pb::InputSchema();
  }
  ASSIGN_OR_RETURN(const std::vector<Candidate> candidates, resolve_candidates(options));
  return add_detected_separator(candidates, options.schema);
}

Result<std::vector<SplittableFile>> inspect_files(InputOptions& options,
                                                  const std::string& scratch_directory) {
  ASSIGN_OR_RETURN(std::vector<Candidate> candidates, resolve_candidates(options));
  RETURN_IF_ERROR(convert_candidates(candidates, options, scratch_directory));
  std::vector<SplittableFile> files;
  for (Candidate& candidate : candidates) {
    candidate.result.layout = std::move(candidate.header.layout);
    if (!candidate.header.is_empty) files.push_back(std::move(candidate.result));
  }
  estimate_uninspected_files(files);
  return files;
}

}  // namespace spotps::data
