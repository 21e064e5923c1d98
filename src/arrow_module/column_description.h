#pragma once

#include <vector>

#include "arrow_module/footer.h"

namespace spotps::arrow_module {

// Describes each leaf column. Throws on corrupt metadata.
std::vector<data::ParquetColumn> describe_columns(const Footer& footer);

}  // namespace spotps::arrow_module
