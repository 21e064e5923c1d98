#include "data/file_reader.h"

#include "data/binary/binary_reader.h"
#include "data/features/column_names.h"
#include "data/features/column_resolution.h"
#include "data/features/kept_cells.h"
#include "data/file_header.h"
#include "data/input_files.h"
#include "data/input_segments.h"
#include "data/parquet/parquet_reader.h"
#include "data/text/compressed_reader.h"
#include "data/text/text_reader.h"
#include "data/text/tokens.h"

namespace spotps::data {
namespace {

constexpr uint64_t kHeaderSize = 16 << 10;
constexpr uint64_t kFooterSize = 128 << 10;
// Up to this size, a file costs less than a second round trip.
constexpr uint64_t kMaxSingleRequestFileSize = 1 << 20;

class EmptyFileReader final : public FileReader {
 public:
  Status read_range(uint64_t, uint64_t, uint64_t&, BatchCallback) override { return {}; }
  Status prefetch_ranges(std::span<const PositionRange>) override { return {}; }
};

// As at prediction, a column that the schema lacks is ignored.
Status check_columns(const pb::Manifest& manifest, const TextHeader& header) {
  const pb::InputSchema& schema = manifest.schema();
  if (header.is_empty || schema.format() == pb::FORMAT_LIBSVM) return {};
  if (const Status status = find_kept_columns(schema, header.layout).status(); !status.ok())
    return make_error(status.code(), "{}: {}", header.location, status.message());
  if (manifest.label_type() != pb::LABEL_IGNORED && !schema.weight_column().empty() &&
      !NameSet(header.layout.column_names()).contains(schema.weight_column())) {
    return make_error(ErrorCode::kInvalidArgument, "{}: the weight column {} is missing",
                      header.location, quote_text(schema.weight_column()));
  }
  InputOptions options = {
      .schema = schema, .label_type = manifest.label_type(), .is_scoring = true};
  const TableHeader table_header = {header.location, header.layout};
  return resolve_columns(
      {&table_header, 1}, []() -> Result<TableSample> { return TableSample(); }, options);
}

// Returns whether the file may have rows.
Result<bool> inspect_file(OpenFile& file) {
  pb::InputSchema schema = file.manifest.schema();
  // Only the directories that the schema names are columns.
  const std::vector<HivePartition> partitions = parse_hive_partitions(file.entry.location());
  ASSIGN_OR_RETURN(FileHeader header, read_file_header(file.entry, *file.source,
                                                       {.label_type = file.manifest.label_type(),
                                                        .selecting_partitions = partitions},
                                                       schema));
  if (header.format == pb::FORMAT_BINARY) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is in the binary format; expected text or Parquet, as in the other files",
                      file.get_redacted_location());
  }
  RETURN_IF_ERROR(check_columns(file.manifest, header.text));
  file.entry.set_format(header.format);
  file.entry.set_data_offset(header.text.data_offset);
  file.entry.set_is_compressed(header.is_sequential());
  file.entry.set_has_multiline_rows(header.text.has_multiline_rows);
  file.layout = std::move(header.text.layout);
  return !header.text.is_empty;
}

}  // namespace

object_store::ByteRange get_footer_range(const pb::InputFile& file) {
  return {file.byte_count() - std::min(file.byte_count(), kFooterSize), file.byte_count()};
}

bool is_fetched_with_header(const pb::InputFile& file) {
  return (file.is_uninspected() || !is_text_file(file)) &&
         file.byte_count() <= kMaxSingleRequestFileSize;
}

void prefetch_file_header(const pb::InputFile& file, object_store::ByteSource& source) {
  std::vector<object_store::ByteRange> ranges;
  if (file.is_uninspected()) ranges.push_back({0, kHeaderSize});
  if (!is_text_file(file)) ranges.push_back(get_footer_range(file));
  if (is_fetched_with_header(file)) ranges = {{0, file.byte_count()}};
  source.prefetch_ranges(std::move(ranges));
}

Result<std::optional<OpenFile>> inspect_manifest_file(
    const pb::Manifest& manifest, int file_index,
    std::unique_ptr<object_store::ByteSource> source) {
  const pb::InputFile& entry = manifest.files(file_index);
  OpenFile file = {.manifest = manifest,
                   .entry = entry,
                   .layout = manifest.layouts(entry.layout_index()),
                   .position_count = get_file_range(manifest, file_index).get_length(),
                   .source = std::move(source)};
  if (entry.is_uninspected()) {
    ASSIGN_OR_RETURN(const bool may_have_rows, inspect_file(file));
    if (!may_have_rows) return std::optional<OpenFile>();
  }
  return std::optional(std::move(file));
}

Result<std::unique_ptr<FileReader>> open_file_reader(
    const pb::Manifest& manifest, int file_index, std::unique_ptr<object_store::ByteSource> source,
    ReaderOptions options, object_store::ReadBuffer* buffer) {
  ASSIGN_OR_RETURN(std::optional<OpenFile> inspected,
                   inspect_manifest_file(manifest, file_index, std::move(source)));
  if (!inspected) return std::make_unique<EmptyFileReader>();
  OpenFile& file = *inspected;
  file.options = options;
  file.buffer = buffer;
  if (file.entry.format() == pb::FORMAT_PARQUET) return open_parquet_reader(std::move(file));
  if (file.entry.format() == pb::FORMAT_BINARY) return open_binary_reader(std::move(file));
  if (file.entry.is_compressed()) return make_compressed_reader(std::move(file));
  return make_text_reader(std::move(file));
}

}  // namespace spotps::data
