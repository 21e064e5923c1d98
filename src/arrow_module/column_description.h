#pragma once

#include <vector>

#include "arrow_module/footer.h"

namespace spotps::arrow_module {

// Describes each leaf column. Throws on corrupt metadata.
std::vector<data::ParquetColumn> describe_columns(const Footer& footer);

// As ParquetFile::list_duration_units.
std::vector<uint32_t> list_duration_units(const parquet::FileMetaData& metadata);

}  // namespace spotps::arrow_module
