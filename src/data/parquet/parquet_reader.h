#pragma once

#include <memory>

#include "data/file_reader.h"

namespace spotps::data {

Result<std::unique_ptr<FileReader>> open_parquet_reader(OpenFile file);

}  // namespace spotps::data
