#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "data/features/type_inference.h"
#include "data/manifest.h"
#include "data/parquet/hive_partitions.h"

namespace spotps::data {

// Whether a file that starts with prefix is Parquet.
bool has_parquet_signature(std::string_view prefix);

struct ParquetHeader {
  pb::TextLayout layout;
  uint64_t row_count = 0;
  // For each stored column; nullopt if it has only nulls.
  std::vector<std::optional<StoredKind>> column_kinds = {};
};

Result<ParquetHeader> read_parquet_header(const pb::InputFile& file, const pb::InputSchema& schema,
                                          std::span<const HivePartition> selecting_partitions);

// Returns about as many cells as sample_size bytes of CSV have, without the ignored columns.
Result<TableSample> sample_parquet_cells(const pb::InputFile& file, const pb::TextLayout& layout,
                                         const InputOptions& options, uint64_t sample_size);

}  // namespace spotps::data
