#pragma once

#include <string>
#include <vector>

#include "data/manifest.h"

namespace spotps::data {

// A file that can be read by position.
struct SplittableFile {
  pb::InputFile file;  // With format and data_offset set.
  pb::TextLayout layout;
  uint64_t binary_row_count = 0;  // Of a binary or Parquet file.
  // These two are as in ParquetHeader.
  uint64_t segment_row_count = 0;
  uint64_t reader_byte_count = 0;
};

// Returns the schema that inspect_files resolves, without converting a file. It has no format if
// the input is empty or synthetic.
Result<pb::InputSchema> infer_input_schema(InputOptions options);

// Lists the files of options.locations in order, determines their formats, and converts those that
// cannot be split. Omits empty and repeated files. Resolves options.schema.
Result<std::vector<SplittableFile>> inspect_files(InputOptions& options,
                                                  const std::string& scratch_directory);

}  // namespace spotps::data
