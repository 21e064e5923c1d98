#pragma once

#include <string>

#include "base/errors.h"
#include "data/manifest.pb.h"

// The YAML of `spotps schema` and --schema. See docs/schema.md.
namespace spotps::cli {

// Returns the YAML of a resolved schema. Read back, it gives every row the same keys.
std::string format_schema(const pb::InputSchema& schema);

// Returns a schema with is_declared set. An error names the file, the line and the value.
Result<pb::InputSchema> read_schema_file(const std::string& path);

}  // namespace spotps::cli
