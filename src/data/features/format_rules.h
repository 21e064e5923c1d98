#pragma once

#include "base/errors.h"
#include "data/features/columns.h"

// Which options and column names belong to which format.
namespace spotps::data {

// The --weight-column of LIBSVM rows that start with LABEL:WEIGHT.
inline constexpr const char* kLibsvmWeightColumn = "label";

// Whether schema sets an option that implies the keys of CSV.
bool has_column_options(const pb::InputSchema& schema);

// Returns the format, Criteo or CSV, that determines the keys of a table with these columns.
Result<pb::InputFormat> detect_table_format(const NameList& names, const pb::InputSchema& schema);

// Sets schema's format for a file that has named columns, or checks the format that it has.
Status resolve_table_format(const NameList& names, pb::InputSchema& schema);

// Returns kInvalidArgument if schema sets an option that its format lacks.
Status check_format_options(const pb::InputSchema& schema);

}  // namespace spotps::data
