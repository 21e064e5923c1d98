#pragma once

#include <memory>

#include "data/binary/binary_format.pb.h"
#include "data/file_reader.h"

namespace spotps::data {

Result<pb::BinaryFooter> read_binary_footer(const pb::InputFile& file,
                                            object_store::ByteSource& source);

// Returns the index after the last row under index.
uint64_t get_end_row(const pb::BinaryIndex& index);

Result<std::unique_ptr<FileReader>> open_binary_reader(OpenFile file);

}  // namespace spotps::data
