#pragma once

#include <memory>

#include "data/file_reader.h"
#include "data/manifest.pb.h"

namespace spotps::data {

// manifest and file must outlive the reader.
Result<std::unique_ptr<FileReader>> open_parquet_reader(const pb::Manifest& manifest,
                                                        const pb::InputFile& file,
                                                        ReaderOptions options);

}  // namespace spotps::data
