#pragma once

#include <memory>

#include "data/binary/binary_format.pb.h"
#include "data/file_reader.h"

namespace spotps::data {

// Whether file starts with the binary format's magic number.
Result<bool> is_binary_file(const pb::InputFile& file);

Result<pb::BinaryFooter> read_binary_footer(const pb::InputFile& file);

// Returns the index after the last row under index.
uint64_t get_end_row(const pb::BinaryIndex& index);

// manifest and file must outlive the reader.
Result<std::unique_ptr<FileReader>> open_binary_reader(const pb::Manifest& manifest,
                                                       const pb::InputFile& file,
                                                       ReaderOptions options);

}  // namespace spotps::data
