#pragma once

#include <string>
#include <vector>

#include "data/manifest.pb.h"

// What a manifest of release 0.1.0 shows of the command that made it.
namespace spotps::migration {

// Returns the names that 0.1.0 may have given to the conversion of this version of file.
std::vector<std::string> list_converted_names(pb::InputFile file, const pb::Manifest& manifest);

// Release 0.1.0 inferred only the label column, and took column options only from binary input.
bool omits_column_option(const pb::InputSchema& given_schema, const pb::Manifest& manifest);

}  // namespace spotps::migration
