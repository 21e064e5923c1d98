#include "data/parquet/parquet_inspection.h"

#include "data/features/feature_encoder.h"
#include "data/parquet/parquet_table.h"

namespace spotps::data {
namespace {

constexpr uint64_t kBytesPerCell = 8;
// Bounds the sample of lists and long texts, in bytes for each cell that was planned.
constexpr uint64_t kMaxBytesPerCell = 256;
constexpr uint64_t kRangeSize = 256 << 10;

NameSet get_named_columns(const pb::InputSchema& schema) {
  NameSet names;
  for (const NameList* list :
       {&schema.feature_columns(), &schema.optional_columns(), &schema.ignored_columns(),
        &schema.selected_columns(), &schema.categorical_columns(), &schema.numeric_columns(),
        &schema.real_columns(), &schema.further_label_columns(), &schema.kept_columns()}) {
    names.insert_all(*list);
  }
  for (const pb::ColumnCross& cross : schema.crosses()) names.insert_all(cross.columns());
  names.insert(schema.label_column());
  names.insert(schema.weight_column());
  return names;
}

// pandas' index is an unnamed column, as in its CSV files. An option or a model may name a column
// as release 0.2.0 did.
std::string choose_column_name(const ParquetColumn& column, const NameSet& named_columns) {
  if (column.name.starts_with("__index_level_")) return "";
  if (named_columns.contains(column.name)) return column.name;
  if (named_columns.contains(column.version_1_name)) return column.version_1_name;
  return column.is_unnamed_index ? "" : column.name;
}

// Returns the total size of one page of each column that is read, omitting those of up to min_size.
uint64_t estimate_large_page_sizes(ParquetTable& table, const pb::InputSchema& schema,
                                   uint64_t min_size) {
  const NameSet ignored_names = get_ignored_names(schema);
  const NameSet named_columns = get_named_columns(schema);
  const std::vector<ParquetColumn>& columns = table.get_columns();
  uint64_t total_size = 0;
  std::vector<int> uncounted_indexes;
  for (int index = 0; index < std::ssize(columns); ++index) {
    const ParquetColumn& column = columns[index];
    if (ignored_names.contains(column.name) ||
        ((schema.is_declared() || !schema.selected_columns().empty()) &&
         !named_columns.contains(column.name))) {
      continue;
    }
    if (column.page_size > min_size) total_size += column.page_size;
    if (column.page_size == 0 && column.chunk_size > min_size) uncounted_indexes.push_back(index);
  }
  if (uncounted_indexes.empty()) return total_size;
  // A header may take a request, so that of the largest chunk bounds the pages of the others.
  const int largest_index =
      std::ranges::max(uncounted_indexes, {}, [&](int index) { return columns[index].chunk_size; });
  const Result<uint64_t> page_size = table.read_page_size(largest_index);
  // Reading the column reports an error.
  if (!page_size.ok() || *page_size <= min_size) return total_size;
  for (const int index : uncounted_indexes) {
    total_size +=
        index == largest_index ? *page_size : std::min(*page_size, columns[index].chunk_size);
  }
  return total_size;
}

void estimate_costs(ParquetTable& table, uint64_t file_size, const pb::InputSchema& schema,
                    ParquetHeader& header) {
  // Of a column chunk's metadata, in the file and in memory.
  constexpr double kStoredMetadataSize = 128;
  constexpr double kParsedMetadataSize = 1024;
  constexpr double kMaxFooterFraction = 1.0 / 16;
  constexpr double kMinSegmentSize = 4 << 20;
  // A cursor has a decompressor, and a dictionary and a page of up to 1 MiB each.
  constexpr double kMinCursorSize = 192 << 10;
  constexpr double kMaxCursorSize = 2 << 20;
  constexpr double kCompressionRatio = 3;
  const std::vector<uint64_t>& offsets = table.get_group_offsets();
  double group_row_count = 0;
  for (size_t index = 1; index < offsets.size(); ++index) {
    group_row_count = std::max<double>(group_row_count, offsets[index] - offsets[index - 1]);
  }
  const double column_count = table.get_columns().size();
  const double chunk_count = column_count * (offsets.size() - 1);
  const double row_size = file_size / std::max<double>(table.get_row_count(), 1);
  header.segment_row_count = std::max(
      group_row_count,
      std::max(kMinSegmentSize, chunk_count * kStoredMetadataSize / kMaxFooterFraction) / row_size);
  header.footer_byte_count = chunk_count * kParsedMetadataSize;
  header.reader_byte_count =
      header.footer_byte_count +
      std::min(column_count * kMinCursorSize + kCompressionRatio * group_row_count * row_size,
               column_count * kMaxCursorSize);
  header.reader_byte_count += estimate_large_page_sizes(table, schema, kMaxCursorSize);
}

// Returns a value as CSV with the schema's decimal separator has it.
std::string format_sampled_cell(const Cell& cell, bool is_decimal, bool has_decimal_comma) {
  std::string text = format_cell(cell);
  const bool is_number =
      is_decimal || (has_decimal_comma && !std::holds_alternative<std::string_view>(cell));
  if (!is_number || !parse_fractional_number(text, /*has_decimal_comma=*/false)) return text;
  // Beside another file's 2.5, the text 2.50 would count as a version.
  if (text.find_first_of("eE") == std::string::npos) text.erase(text.find_last_not_of('0') + 1);
  if (has_decimal_comma) std::ranges::replace(text, '.', ',');
  return text;
}

Status sample_rows(ParquetTable& table, uint64_t begin_row, uint64_t end_row,
                   std::span<const int> column_indexes, bool has_decimal_comma,
                   std::span<ColumnSample* const> samples) {
  std::vector<int64_t> free_sizes(samples.size(), (end_row - begin_row) * kMaxBytesPerCell);
  while (begin_row < end_row) {
    ASSIGN_OR_RETURN(const uint64_t row_count, table.seek_rows(begin_row, end_row));
    for (size_t index = 0; index < samples.size(); ++index) {
      ColumnCursor& cursor = table.get_cursors()[index];
      RETURN_IF_ERROR(cursor.read_rows(row_count, [&](size_t /*row*/, size_t value_index) {
        if (free_sizes[index] <= 0) return;
        std::string text = format_sampled_cell(
            cursor.get_chunk().get_value(value_index, kReadingVersion),
            table.get_columns()[column_indexes[index]].is_decimal, has_decimal_comma);
        free_sizes[index] -= static_cast<int64_t>(sizeof(std::string) + text.size());
        if (!text.empty()) samples[index]->cells.push_back(std::move(text));
      }));
    }
    begin_row += row_count;
  }
  return {};
}

}  // namespace

// The magic number is followed by a Thrift field header, which text does not contain.
bool has_parquet_signature(std::string_view prefix) { return prefix.starts_with("PAR1\x15"); }

Result<ParquetHeader> read_parquet_header(const pb::InputFile& file,
                                          object_store::ByteSource& source,
                                          const pb::InputSchema& schema,
                                          std::span<const HivePartition> selecting_partitions) {
  ASSIGN_OR_RETURN(const auto table, ParquetTable::open(file, source));
  ParquetHeader header = {{}, table->get_row_count()};
  estimate_costs(*table, file.byte_count(), schema, header);
  pb::TextLayout& layout = header.layout;
  NameSet names;
  const NameSet named_columns = get_named_columns(schema);
  for (const ParquetColumn& column : table->get_columns()) {
    const std::string name = choose_column_name(column, named_columns);
    // A map or a variant has several leaf columns.
    const bool is_new = names.insert(name);
    layout.add_column_names(!column.unsupported_type.empty() && !is_new ? "" : name);
    header.column_kinds.push_back(column.has_only_nulls ? std::nullopt
                                                        : std::optional(column.kind));
  }
  for (const HivePartition& partition : parse_hive_partitions(file.location())) {
    if (std::ranges::count(selecting_partitions, partition) > 0 &&
        !named_columns.contains(partition.name)) {
      continue;
    }
    if (!names.insert(partition.name)) continue;
    layout.add_column_names(partition.name);
    layout.set_partition_column_count(layout.partition_column_count() + 1);
  }
  return header;
}

Result<TableSample> sample_parquet_cells(const pb::InputFile& file, const pb::TextLayout& layout,
                                         const InputOptions& options, uint64_t sample_size) {
  ASSIGN_OR_RETURN(const auto source, open_input_file(file));
  ASSIGN_OR_RETURN(const auto table, ParquetTable::open(file, *source));
  const std::vector<ParquetColumn>& columns = table->get_columns();
  const NameSet ignored_names = get_ignored_names(options.schema);
  const NameSet model_names = get_named_columns(options.schema);
  const bool needs_only_model_columns = options.is_scoring && options.model_schema;
  const std::vector<uint32_t> duration_units = table->list_duration_units();
  TableSample sample;
  std::vector<int> indexes;
  std::vector<ColumnSample*> samples;
  for (int index = 0; index < layout.column_names_size(); ++index) {
    const std::string& name = layout.column_names(index);
    if (name.empty() || ignored_names.contains(name)) continue;
    if (needs_only_model_columns && !model_names.contains(name)) continue;
    ColumnSample& column_sample = sample[convert_to_lowercase(name)];
    if (index >= std::ssize(columns)) {
      std::string value =
          find_partition_value(file.location(), name, options.schema.reading_version());
      if (!value.empty()) column_sample.cells.push_back(std::move(value));
    } else if (columns[index].unsupported_type.empty()) {
      column_sample.file_kind = columns[index].kind;
      column_sample.duration_unit_ns = duration_units[index];
      indexes.push_back(index);
      samples.push_back(&column_sample);
    }
  }
  table->select_columns(indexes);
  const uint64_t total_count = table->get_row_count();
  const uint64_t row_count =
      std::min(total_count, sample_size / kBytesPerCell / (indexes.size() + 1) + 1);
  const uint64_t range_count =
      row_count == total_count ? 1 : std::max<uint64_t>(sample_size / kRangeSize, 1);
  std::vector<PositionRange> ranges;
  for (uint64_t range = 0; range < range_count; ++range) {
    const uint64_t begin_row =
        (total_count - row_count / range_count) / std::max<uint64_t>(range_count - 1, 1) * range;
    ranges.push_back({begin_row, begin_row + row_count / range_count});
  }
  RETURN_IF_ERROR(table->explain_error(table->prefetch_rows(ranges)));
  for (const auto [begin_row, end_row] : ranges) {
    RETURN_IF_ERROR(table->explain_error(sample_rows(
        *table, begin_row, end_row, indexes, options.schema.decimal_separator() == ",", samples)));
  }
  return sample;
}

}  // namespace spotps::data
