#pragma once

#include <parquet/metadata.h>

#include <vector>

#include "data/parquet/module_interface.h"

namespace spotps::arrow_module {

// Describes each leaf column. Throws on corrupt metadata.
std::vector<data::ParquetColumn> describe_columns(const parquet::FileMetaData& metadata);

}  // namespace spotps::arrow_module
