#pragma once

#include <yaml-cpp/node/node.h>

#include <string>

#include "base/errors.h"

namespace spotps::cli {

// Returns the only document of text, which is the contents of path. Throws YAML::Exception for
// invalid YAML.
Result<YAML::Node> parse_yaml_document(const std::string& path, const std::string& text);

}  // namespace spotps::cli
