#pragma once

#include <span>

#include "data/parquet/parquet_inspection.h"
#include "data/text/text_header.h"

namespace spotps::data {

// CSV files are searched for quoted newlines in this many bytes in all.
inline constexpr uint64_t kTotalQuoteSampleSize = 32 << 20;
// A CSV file is searched for quoted newlines in at least this many bytes.
inline constexpr uint64_t kMinQuoteSampleSize = 128 << 10;

struct HeaderOptions {
  pb::InputFormat given_format = pb::FORMAT_DETECT;  // --format
  pb::LabelType label_type = pb::LABEL_BINARY;
  std::span<const HivePartition> selecting_partitions;
  uint64_t quote_sample_size = kMinQuoteSampleSize;
};

// What the header or footer of a file of any format says about it.
struct FileHeader {
  pb::InputFormat format = pb::FORMAT_DETECT;
  TextHeader text;         // Of a Parquet file: is_empty, layout and location.
  uint64_t row_count = 0;  // Of a binary or Parquet file.
  pb::InputSchema binary_schema;
  ParquetHeader parquet;

  // Whether the rows can be found only by reading from the start.
  bool is_sequential() const { return text.is_compressed || text.has_multiline_rows; }
};

// Sets the format of schema if it is to be detected.
Result<FileHeader> read_file_header(const pb::InputFile& file, object_store::ByteSource& source,
                                    const HeaderOptions& options, pb::InputSchema& schema);

}  // namespace spotps::data
