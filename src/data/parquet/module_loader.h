#pragma once

#include "data/parquet/module_interface.h"

namespace spotps::data {

// Loads libspotps_parquet.so once, from parquet/, ../parquet/ or ../lib/spotps/parquet/ relative to
// the program or library that contains this function. Thread-safe.
Result<const ParquetModule*> load_parquet_module();

}  // namespace spotps::data
