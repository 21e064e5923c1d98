#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "data/features/type_inference.h"
#include "data/manifest.h"
#include "data/parquet/hive_partitions.h"
#include "object_store/byte_source.h"

namespace spotps::data {

// Whether a file that starts with prefix is Parquet.
bool has_parquet_signature(std::string_view prefix);

struct ParquetHeader {
  pb::TextLayout layout;
  uint64_t row_count = 0;
  // For each stored column; nullopt if it has only nulls.
  std::vector<std::optional<StoredKind>> column_kinds = {};
  uint64_t segment_row_count = 0;  // The fewest rows that are worth opening the file for.
  uint64_t reader_byte_count = 0;  // As in pb::Manifest.
  uint64_t footer_byte_count = 0;  // The part of it that the parsed footer takes.
};

Result<ParquetHeader> read_parquet_header(const pb::InputFile& file,
                                          object_store::ByteSource& source,
                                          const pb::InputSchema& schema,
                                          std::span<const HivePartition> selecting_partitions);

// Returns about as many cells as sample_size bytes of CSV have, without the ignored columns.
Result<TableSample> sample_parquet_cells(const pb::InputFile& file, const pb::TextLayout& layout,
                                         const InputOptions& options, uint64_t sample_size);

}  // namespace spotps::data
