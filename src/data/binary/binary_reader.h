#pragma once

#include <memory>

#include "data/binary/binary_format.pb.h"
#include "data/file_reader.h"

namespace spotps::data {

Result<pb::BinaryFooter> read_binary_footer(const pb::InputFile& file);

// Returns the index after the last row under index.
uint64_t get_end_row(const pb::BinaryIndex& index);

// manifest and file must outlive the reader.
Result<std::unique_ptr<FileReader>> open_binary_reader(const pb::Manifest& manifest,
                                                       const pb::InputFile& file,
                                                       ReaderOptions options);

}  // namespace spotps::data
