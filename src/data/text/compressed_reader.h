#pragma once

#include <memory>

#include "data/file_reader.h"
#include "data/manifest.pb.h"

namespace spotps::data {

// A larger compressed file is converted when the manifest is made.
inline constexpr uint64_t kMaxDirectCompressedSize = 32 << 20;

// Reads a compressed text file, whose rows are spread evenly over one position per compressed byte.
// The reader holds all rows in memory. manifest and file must outlive it.
Result<std::unique_ptr<FileReader>> open_compressed_reader(const pb::Manifest& manifest,
                                                           const pb::InputFile& file,
                                                           ReaderOptions options);

}  // namespace spotps::data
